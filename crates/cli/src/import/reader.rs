//! Cuts the input into chunks of whole lines. Each element of a JSON array becomes one line.

use std::fmt;
use std::io::{self, BufRead, BufReader, Read};

use anyhow::{Context, Result, bail, ensure};
use futures_util::{Stream, stream};
use tokio::sync::mpsc;

const CHUNK_BYTES: usize = 256 << 10;
/// Holds the largest memory that a merge can produce, even if every character is escaped.
pub const MAX_LINE_BYTES: usize = 32 << 20;

/// It can start any line, because files are often concatenated.
pub const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// What the number of a record counts.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum RecordUnit {
    Line,
    Element,
}

impl fmt::Display for RecordUnit {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(if *self == Self::Line { "line" } else { "element" })
    }
}

pub struct Chunk {
    pub first_line_number: u64,
    pub bytes: Vec<u8>,
    /// Whether the chunk stands for one line of more than `MAX_LINE_BYTES`, and has no bytes.
    pub is_oversized: bool,
}

pub struct Input {
    reader: BufReader<Box<dyn Read + Send>>,
    pub unit: RecordUnit,
    /// The lines or elements that have been read.
    record_count: u64,
}

impl Input {
    /// Waits for the first character other than whitespace, which shows whether `source` is an array.
    pub fn open(source: Box<dyn Read + Send>) -> io::Result<Self> {
        let mut reader = BufReader::with_capacity(CHUNK_BYTES, source);
        if reader.fill_buf()?.starts_with(BYTE_ORDER_MARK) {
            reader.consume(BYTE_ORDER_MARK.len());
        }
        Ok(match skip_whitespace(&mut reader)? {
            (Some(b'['), _) => Self { reader, unit: RecordUnit::Element, record_count: 0 },
            (_, line_count) => Self { reader, unit: RecordUnit::Line, record_count: line_count },
        })
    }

    /// Reads on a thread that nothing joins, because a read of standard input cannot be cancelled.
    pub fn read_chunks(self) -> impl Stream<Item = Result<Chunk>> {
        let Self { mut reader, unit, mut record_count } = self;
        let (sender, mut receiver) = mpsc::channel(2);
        std::thread::spawn(move || {
            let send_result = |result| sender.blocking_send(result).is_ok();
            if unit == RecordUnit::Element {
                let mut chunk =
                    Chunk { first_line_number: 1, bytes: Vec::new(), is_oversized: false };
                let result = read_array(&mut reader, &mut chunk, |chunk| send_result(Ok(chunk)));
                send_result(Ok(chunk));
                _ = result.map_err(|error| send_result(Err(error)));
                return;
            }
            let mut is_inside_line = false;
            while let Some(result) =
                read_chunk(&mut reader, &mut record_count, &mut is_inside_line).transpose()
            {
                let is_last = result.is_err();
                if !send_result(result) || is_last {
                    break;
                }
            }
        });
        stream::poll_fn(move |context| receiver.poll_recv(context))
    }
}

/// Returns the next byte without consuming it, and the number of line breaks before it.
fn skip_whitespace(reader: &mut impl BufRead) -> io::Result<(Option<u8>, u64)> {
    let mut line_count = 0;
    loop {
        match reader.fill_buf()?.first().copied() {
            Some(byte) if byte.is_ascii_whitespace() => line_count += u64::from(byte == b'\n'),
            next_byte => return Ok((next_byte, line_count)),
        }
        reader.consume(1);
    }
}

/// Appends each element to `chunk` as a line, and passes full chunks to `send_chunk` until that
/// returns false. The last elements stay in `chunk`.
fn read_array(
    reader: &mut impl BufRead,
    chunk: &mut Chunk,
    send_chunk: impl Fn(Chunk) -> bool,
) -> Result<()> {
    reader.consume(1);
    let mut number = 0;
    loop {
        match skip_whitespace(reader)?.0 {
            Some(b']') => break,
            Some(b',') if number > 0 => reader.consume(1),
            Some(_) if number == 0 => {}
            Some(_) => bail!("element {number} is followed by neither `,` nor `]`"),
            None => bail!("the JSON array is cut off after element {number}"),
        }
        number += 1;
        let start = chunk.bytes.len();
        read_object(reader, &mut chunk.bytes)
            .inspect_err(|_| chunk.bytes.truncate(start))
            .with_context(|| format!("cannot read element {number} of the JSON array"))?;
        chunk.bytes.push(b'\n');
        if chunk.bytes.len() >= CHUNK_BYTES {
            let next =
                Chunk { first_line_number: number + 1, bytes: Vec::new(), is_oversized: false };
            if !send_chunk(std::mem::replace(chunk, next)) {
                return Ok(());
            }
        }
    }
    reader.consume(1);
    ensure!(skip_whitespace(reader)?.0.is_none(), "the input continues after its JSON array");
    Ok(())
}

/// Appends the next object to `output`, with a space for each line break between its tokens. It only
/// finds the object's end, so that the parser's threads do most of the work.
fn read_object(reader: &mut impl BufRead, output: &mut Vec<u8>) -> Result<()> {
    ensure!(skip_whitespace(reader)?.0 == Some(b'{'), "it must be a JSON object");
    let (start, mut depth, mut is_in_string, mut is_escaped) = (output.len(), 0, false, false);
    loop {
        let (buffer, offset) = (reader.fill_buf()?, output.len());
        ensure!(!buffer.is_empty(), "the input is cut off");
        let end_index = buffer.iter().position(|byte| {
            match byte {
                _ if is_escaped => is_escaped = false,
                b'\\' => is_escaped = true,
                b'"' => is_in_string = !is_in_string,
                // The line break ends the search, and is reported below.
                b'\n' if is_in_string => return true,
                b'{' if !is_in_string => depth += 1,
                b'}' if !is_in_string => depth -= 1,
                _ => {}
            }
            depth == 0
        });
        output.extend_from_slice(&buffer[..end_index.map_or(buffer.len(), |index| index + 1)]);
        reader.consume(output.len() - offset);
        for byte in &mut output[offset..] {
            *byte = if *byte == b'\n' { b' ' } else { *byte };
        }
        ensure!(output.len() - start <= MAX_LINE_BYTES, "it has more than {MAX_LINE_BYTES} bytes");
        if end_index.is_some() {
            ensure!(!is_in_string, "a string has an unescaped line break");
            return Ok(());
        }
    }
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
