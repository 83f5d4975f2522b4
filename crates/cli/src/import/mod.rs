//! `import`: one thread reads, a pool parses, and this thread assigns ids and schedules batches.

pub mod disk_map;
mod embeddings;
mod escapes;
mod history;
mod ids;
mod mapping;
mod misreads;
mod parser;
mod reader;
mod scheduler;
mod writer;

use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::{Stream, StreamExt};
use indicatif::ProgressBar;
use recallstore_client::api::ImportOutcome;
use recallstore_client::{Error, ErrorCode, Session};
use serde_json::json;
use tokio::task::{JoinSet, spawn_blocking};

use self::embeddings::LineEmbedder;
use self::escapes::Escapes;
use self::history::{History, SkippedLine};
use self::ids::IdGenerator;
use self::mapping::Mapping;
use self::misreads::MisreadDetector;
use self::parser::{Line, Parser};
use self::reader::{Chunk, Input, RecordUnit};
use self::scheduler::{Batch, Scheduler};
use self::writer::BatchWriter;
use crate::connection::ClientArguments;
use crate::embedding::EmbeddingArguments;
use crate::output::{print_diagnostic, print_fields, print_json};
use crate::partial_write::PartialWrite;
use crate::transfer::{TransferArguments, count_worker_threads, create_progress_bar};
use crate::watermarks::wait_for_region;

const VISIBILITY_TIMEOUT: Duration = Duration::from_secs(10);
const TEMPORARY_FILE_ERROR: &str = "cannot use a temporary file in TMPDIR";

#[derive(clap::Args)]
pub struct ImportArguments {
    /// JSON Lines or a JSON array of records with assistant and text, and optionally id, metadata,
    /// embedding, created_at, updated_at and expires_at; or - to read standard input
    file: PathBuf,
    /// Report every invalid line and import the others, instead of stopping at the first
    #[arg(long)]
    skip_invalid: bool,
    /// Also replace memories that differ from their line, and restore deleted and erased ones
    #[arg(long)]
    overwrite: bool,
    /// How backslashes are written. It is needed only if the file is ambiguous
    #[arg(long, value_name = "FORMAT")]
    escapes: Option<Escapes>,
    /// Store the records of mem0 as plain memories, which the mem0 adapter does not find
    #[arg(long)]
    allow_mem0_records: bool,
    #[command(flatten)]
    mapping: Mapping,
    #[command(flatten)]
    model: EmbeddingArguments,
    #[command(flatten)]
    transfer: TransferArguments,
}

/// The size of a chunk of input, and its lines.
type ParsedChunk = (usize, Vec<Result<Line>>);

pub async fn run_import(arguments: ImportArguments) -> Result<()> {
    let ImportArguments {
        file,
        skip_invalid,
        overwrite,
        escapes,
        allow_mem0_records,
        mapping,
        model,
        transfer,
    } = arguments;
    mapping.check_options()?;
    let (input, total_bytes) =
        open_input(&file).with_context(|| format!("cannot open {}", file.display()))?;
    let (session, status) = transfer.connect_to_cluster().await?;
    let dimension = status.dimension;
    let input = Input::open(input).with_context(|| format!("cannot read {}", file.display()))?;
    let unit = input.unit;
    let embedder = match model.create_embedder(transfer.client.timeout())? {
        Some(embedder) => Some(Arc::new(LineEmbedder::connect(embedder, dimension, unit).await?)),
        None => None,
    };
    let parser = Arc::new(Parser { dimension, unit, mapping, escapes, allow_mem0_records });
    // Each chunk has a task, so that its requests progress while the scheduler is full.
    let start_chunk = |chunk| {
        let task = tokio::spawn(prepare_chunk(chunk, parser.clone(), embedder.clone()));
        async { task.await? }
    };
    let chunks = input.read_chunks().map(start_chunk).buffered(2 * count_worker_threads());
    let mut importer = Importer {
        scheduler: Scheduler::new(dimension),
        ids: IdGenerator::default(),
        misreads: MisreadDetector::default(),
        unit,
        progress: create_progress_bar(total_bytes),
        skip_invalid,
        line_count: 0,
        invalid_count: 0,
        last_assistant: None,
    };
    let history = History::new().into();
    let writer = Arc::new(BatchWriter {
        session: session.clone(),
        history,
        overwrite,
        skip_invalid,
        invalid_count: 0.into(),
        unit,
        has_computed_embeddings: embedder.is_some(),
    });
    let result = importer.import_chunks(&writer, chunks).await;
    let Importer { line_count, invalid_count, last_assistant, progress, misreads, .. } = importer;
    progress.finish_and_clear();
    misreads.print_warnings(unit);
    let skipped_count = report_skipped_lines(&mut *writer.history.lock().await, unit)?;
    let refused_count = writer.invalid_count.load(Ordering::Relaxed);
    let invalid_count = invalid_count + refused_count;
    let imported_count = line_count.saturating_sub(skipped_count + refused_count);
    if result.is_err() {
        print_diagnostic(&format!(
            "Stopped after {imported_count} memories. Running the import again duplicates nothing."
        ));
        // Other batches may have been in flight, even if none has finished.
        return result.context(PartialWrite("the import is incomplete".to_owned()));
    }
    if !status.shard_id.is_root() {
        // Every memory is durable, so a replica that is down or cut off does not fail the import.
        let wait = wait_for_region(&transfer.client, &status.region);
        let _ = tokio::time::timeout(VISIBILITY_TIMEOUT, wait).await;
    } else if let Some(assistant) = last_assistant {
        wait_for_preferred_replica(&transfer.client, &session, &assistant).await?;
    }
    let token = session.token().export();
    if transfer.client.json {
        print_json(
            &json!({"imported_count": imported_count, "skipped_count": skipped_count, "invalid_count": invalid_count, "token": token}),
        )?;
    } else {
        print_fields([
            ("imported", imported_count.to_string()),
            ("skipped", skipped_count.to_string()),
            ("token", token),
        ])?;
    }
    ensure!(invalid_count == 0, "invalid lines were skipped: {invalid_count}");
    ensure!(
        skipped_count == 0,
        "lines were skipped to keep other writes: {skipped_count}; --overwrite imports them"
    );
    Ok(())
}

async fn prepare_chunk(
    chunk: Result<Chunk>,
    parser: Arc<Parser>,
    embedder: Option<Arc<LineEmbedder>>,
) -> Result<ParsedChunk> {
    let chunk = chunk?;
    let byte_count = chunk.bytes.len();
    let mut lines = spawn_blocking(move || parser.parse_chunk(&chunk)).await?;
    if let Some(embedder) = embedder {
        embedder.embed_lines(&mut lines).await?;
    }
    Ok((byte_count, lines))
}

/// Prints each line that was not stored, and returns their number.
fn report_skipped_lines(history: &mut History, unit: RecordUnit) -> Result<usize> {
    let mut skipped_count = 0;
    let report_line = |SkippedLine { number, assistant, id, outcome }| {
        let cause = match outcome {
            ImportOutcome::Deleted => "was deleted or has expired",
            ImportOutcome::Erased => "was erased, or is new in an erased assistant",
            _ => "has a different stored version",
        };
        print_diagnostic(&format!(
            "{unit} {number}: memory {id:?} of assistant {assistant:?} {cause}"
        ));
        skipped_count += 1;
    };
    history.visit_skipped_lines(report_line).context(TEMPORARY_FILE_ERROR)?;
    Ok(skipped_count)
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
    misreads: MisreadDetector,
    unit: RecordUnit,
    progress: ProgressBar,
    skip_invalid: bool,
    /// The valid lines whose batches have finished.
    line_count: usize,
    invalid_count: usize,
    last_assistant: Option<String>,
}

impl Importer {
    /// After an error in the input, it still writes the preceding lines that are not deferred.
    async fn import_chunks(
        &mut self,
        writer: &Arc<BatchWriter>,
        chunks: impl Stream<Item = Result<ParsedChunk>>,
    ) -> Result<()> {
        let (mut chunks, mut requests) = (pin!(chunks), JoinSet::new());
        let mut input_result: Option<Result<()>> = None;
        loop {
            while let Some(batch) = self.scheduler.start_batch() {
                requests.spawn(write_batch(writer.clone(), batch));
            }
            tokio::select! {
                biased;
                Some(result) = requests.join_next() => {
                    let (batch, latency) = result??;
                    self.scheduler.finish_batch(&batch, latency);
                    self.line_count += batch.memory_count();
                    self.last_assistant = Some(batch.assistant);
                    self.progress.set_message(self.line_count.to_string());
                }
                chunk = chunks.next(), if input_result.is_none() && self.scheduler.has_capacity() => {
                    input_result = match chunk {
                        Some(chunk) => chunk.and_then(|chunk| self.queue_chunk(chunk)).err().map(Err),
                        None => Some(Ok(())),
                    };
                }
                else => break,
            }
        }
        // The unread lines can include later ones for the ids of the deferred lines.
        input_result.expect("an idle scheduler has capacity")?;
        writer.write_deferred_lines().await
    }

    fn queue_chunk(&mut self, (byte_count, lines): ParsedChunk) -> Result<()> {
        for line in lines {
            let check_line = |line| self.misreads.check_line(&line, self.unit).map(|()| line);
            match line.and_then(check_line) {
                Ok(Line { number, mut record, content_hash, .. }) => {
                    if let Some(content_hash) = content_hash {
                        let id = self.ids.generate_id(content_hash);
                        record.id = Some(id.context(TEMPORARY_FILE_ERROR)?);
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

async fn write_batch(writer: Arc<BatchWriter>, mut batch: Batch) -> Result<(Batch, Duration)> {
    // Taken, so that their memory is freed here and not on the scheduler's thread.
    let memories = std::mem::take(&mut batch.memories);
    let Batch { assistant, line_numbers, .. } = &batch;
    let start = Instant::now();
    writer.write_lines(assistant, line_numbers, memories).await.with_context(|| {
        let (unit, number) = (writer.unit, line_numbers[0]);
        format!("cannot write the batch of assistant {assistant:?} from {unit} {number}")
    })?;
    Ok((batch, start.elapsed()))
}
