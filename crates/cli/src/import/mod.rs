//! `import`: one thread reads, a pool parses, and this thread assigns ids and schedules batches.

mod ids;
mod parser;
mod reader;
mod scheduler;

use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::{Stream, StreamExt};
use indicatif::ProgressBar;
use recallstore_client::{Error, ErrorCode, Session};
use serde_json::json;
use tokio::task::{JoinSet, spawn_blocking};

use self::ids::IdGenerator;
use self::parser::{Line, parse_chunk};
use self::scheduler::{Batch, Scheduler};
use crate::connection::ClientArguments;
use crate::output::{print_diagnostic, print_fields, print_json};
use crate::transfer::{TransferArguments, count_worker_threads, create_progress_bar};

const VISIBILITY_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct ImportArguments {
    /// JSON Lines with assistant and text, and optionally id, metadata, embedding, created_at and
    /// updated_at; or - to read standard input
    file: PathBuf,
    /// Report every invalid line and import the others, instead of stopping at the first
    #[arg(long)]
    skip_invalid: bool,
    #[command(flatten)]
    transfer: TransferArguments,
}

/// The size of a chunk of input, and its lines.
type ParsedChunk = (usize, Vec<Result<Line>>);

pub async fn run_import(arguments: ImportArguments) -> Result<()> {
    let ImportArguments { file, skip_invalid, transfer } = arguments;
    let (input, total_bytes) =
        open_input(&file).with_context(|| format!("cannot open {}", file.display()))?;
    let (session, dimension) = transfer.connect_to_cluster().await?;
    let parse_in_pool = |chunk: Result<reader::Chunk>| async move {
        let chunk = chunk?;
        Ok(spawn_blocking(move || (chunk.bytes.len(), parse_chunk(&chunk, dimension))).await?)
    };
    let chunks = reader::read_chunks(input).map(parse_in_pool).buffered(2 * count_worker_threads());
    let mut importer = Importer {
        scheduler: Scheduler::new(dimension),
        ids: IdGenerator::default(),
        progress: create_progress_bar(total_bytes),
        skip_invalid,
        imported_count: 0,
        invalid_count: 0,
        last_assistant: None,
    };
    let result = importer.import_chunks(&session, chunks).await;
    let Importer { imported_count, invalid_count, last_assistant, progress, .. } = importer;
    progress.finish_and_clear();
    if result.is_err() {
        print_diagnostic(&format!(
            "Stopped after {imported_count} memories. Running the import again duplicates nothing."
        ));
        return result;
    }
    if let Some(assistant) = last_assistant {
        wait_for_preferred_replica(&transfer.client, &session, &assistant).await?;
    }
    let token = session.token().export();
    if transfer.client.json {
        print_json(
            &json!({"imported_count": imported_count, "invalid_count": invalid_count, "token": token}),
        )?;
    } else {
        print_fields([("imported", imported_count.to_string()), ("token", token)])?;
    }
    ensure!(invalid_count == 0, "invalid lines were skipped: {invalid_count}");
    Ok(())
}

/// Backpressure moves batches to other replicas, but a later command without the token reads the
/// first one. `assistant` is any within the key's scope.
async fn wait_for_preferred_replica(
    client: &ClientArguments,
    session: &Session,
    assistant: &str,
) -> Result<()> {
    let url = client.create_client()?.list_replicas()[0].url().to_owned();
    let session = client.create_client_for(vec![url])?.resume_session(session.token().clone());
    let is_behind = |error: Error| error.refusal_code() == Some(ErrorCode::BehindToken);
    let poll_replica =
        async { while session.get_memory(assistant, "-").await.is_err_and(is_behind) {} };
    // Every memory is durable, so a replica that is down or cut off does not fail the import.
    let _ = tokio::time::timeout(VISIBILITY_TIMEOUT, poll_replica).await;
    Ok(())
}

/// Also returns the size, if the input is a regular file.
fn open_input(path: &Path) -> io::Result<(Box<dyn Read + Send>, Option<u64>)> {
    if path == "-" {
        return Ok((Box::new(io::stdin()), None));
    }
    let file = File::open(path)?;
    let metadata = file.metadata()?;
    Ok((Box::new(file), metadata.is_file().then_some(metadata.len())))
}

struct Importer {
    scheduler: Scheduler,
    ids: IdGenerator,
    progress: ProgressBar,
    skip_invalid: bool,
    imported_count: usize,
    invalid_count: usize,
    last_assistant: Option<String>,
}

impl Importer {
    /// After an error in the input, it still writes all lines that precede the error.
    async fn import_chunks(
        &mut self,
        session: &Session,
        chunks: impl Stream<Item = Result<ParsedChunk>>,
    ) -> Result<()> {
        let (mut chunks, mut requests) = (pin!(chunks), JoinSet::new());
        let mut input_result = None;
        loop {
            while let Some(batch) = self.scheduler.start_batch() {
                requests.spawn(write_batch(session.clone(), batch));
            }
            tokio::select! {
                biased;
                Some(result) = requests.join_next() => {
                    let (batch, latency) = result??;
                    self.scheduler.finish_batch(&batch, latency);
                    self.imported_count += batch.memory_count();
                    self.last_assistant = Some(batch.assistant);
                    self.progress.set_message(self.imported_count.to_string());
                }
                chunk = chunks.next(), if input_result.is_none() && self.scheduler.has_capacity() => {
                    input_result = match chunk {
                        Some(chunk) => chunk.and_then(|chunk| self.queue_chunk(chunk)).err().map(Err),
                        None => Some(Ok(())),
                    };
                }
                else => return input_result.expect("an idle scheduler has capacity"),
            }
        }
    }

    fn queue_chunk(&mut self, (byte_count, lines): ParsedChunk) -> Result<()> {
        for line in lines {
            match line {
                Ok(Line { number, mut record, content_hash }) => {
                    if let Some(content_hash) = content_hash {
                        let id = self.ids.generate_id(content_hash);
                        record.id = Some(id.context("cannot use a temporary file in TMPDIR")?);
                    }
                    self.scheduler.push_record(number, record);
                }
                Err(error) if self.skip_invalid => {
                    self.invalid_count += 1;
                    self.progress.suspend(|| print_diagnostic(&error.to_string()));
                }
                Err(error) => return Err(error),
            }
        }
        self.progress.inc(byte_count as u64);
        Ok(())
    }
}

async fn write_batch(session: Session, mut batch: Batch) -> Result<(Batch, Duration)> {
    // Taken, so that its memory is freed here and not on the scheduler's thread.
    let request = std::mem::take(&mut batch.request);
    let Batch { assistant, first_line_number, .. } = &batch;
    let start = Instant::now();
    session.write_batch(assistant, &request, Default::default()).await.with_context(|| {
        format!("line {first_line_number}: cannot write a batch of assistant {assistant:?}")
    })?;
    Ok((batch, start.elapsed()))
}
