//! Cuts the input into chunks of whole lines.

use std::io::{BufRead, BufReader, Read};

use anyhow::{Context, Result};
use futures_util::{Stream, stream};
use tokio::sync::mpsc;

const CHUNK_BYTES: usize = 256 << 10;
/// Holds the largest memory that a merge can produce, even if every character is escaped.
pub const MAX_LINE_BYTES: usize = 32 << 20;

pub struct Chunk {
    pub first_line_number: u64,
    pub bytes: Vec<u8>,
    /// Whether the chunk stands for one line of more than `MAX_LINE_BYTES`, and has no bytes.
    pub is_oversized: bool,
}

/// Reads on a thread that nothing joins, because a read of standard input cannot be cancelled.
pub fn read_chunks(input: impl Read + Send + 'static) -> impl Stream<Item = Result<Chunk>> {
    let (sender, mut receiver) = mpsc::channel(2);
    std::thread::spawn(move || {
        let (mut reader, mut line_count) = (BufReader::with_capacity(CHUNK_BYTES, input), 0);
        let mut is_inside_line = false;
        while let Some(result) =
            read_chunk(&mut reader, &mut line_count, &mut is_inside_line).transpose()
        {
            let is_last = result.is_err();
            if sender.blocking_send(result).is_err() || is_last {
                break;
            }
        }
    });
    stream::poll_fn(move |context| receiver.poll_recv(context))
}

/// Only a chunk's first line can block or fail, so a slow pipe never holds back complete lines.
fn read_chunk(
    reader: &mut BufReader<impl Read>,
    line_count: &mut u64,
    is_inside_line: &mut bool,
) -> Result<Option<Chunk>> {
    // An oversized line is reported before its remainder is read, because that may never end.
    if std::mem::take(is_inside_line) {
        reader.skip_until(b'\n').with_context(|| format!("cannot read line {line_count}"))?;
    }
    let (first_line_number, mut bytes) = (*line_count + 1, Vec::new());
    let result = reader.take(MAX_LINE_BYTES as u64 + 1).read_until(b'\n', &mut bytes);
    if result.with_context(|| format!("cannot read line {first_line_number}"))? == 0 {
        return Ok(None);
    }
    if bytes.len() > MAX_LINE_BYTES {
        *line_count += 1;
        *is_inside_line = bytes.last() != Some(&b'\n');
        return Ok(Some(Chunk { first_line_number, bytes: Vec::new(), is_oversized: true }));
    }
    let buffer = reader.buffer();
    let end = buffer.iter().rposition(|byte| *byte == b'\n').map_or(0, |index| index + 1);
    *line_count += 1 + memchr::memchr_iter(b'\n', buffer).count() as u64;
    bytes.extend_from_slice(&buffer[..end]);
    reader.consume(end);
    Ok(Some(Chunk { first_line_number, bytes, is_oversized: false }))
}
