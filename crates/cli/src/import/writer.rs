//! Sends the requests of one batch.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering};

use anyhow::{Context, Result, ensure};
use futures_util::future::BoxFuture;
use futures_util::{StreamExt, TryStreamExt, stream};
use recallstore_client::api::{Embedding, ImportOutcome, ImportRequest, ImportedMemory, Memory};
use recallstore_client::{Error, Session, WriteOptions};
use recallstore_model::ErrorCode;
use recallstore_model::metadata::normalize_metadata;
use recallstore_vector::embed_text;
use tokio::sync::Mutex;

use super::TEMPORARY_FILE_ERROR;
use super::embeddings::differ_only_by_noise;
use super::history::{DeferredLine, History, LineVersion, SkippedLine, VersionHash};
use super::reader::RecordUnit;
use crate::output::print_diagnostic;

/// Concurrent replacements of one batch. Each needs a socket.
const MAX_REPLACEMENT_COUNT: usize = 8;
/// Stands for the built-in embedding in a hash. No vector has this length.
const BUILT_IN_EMBEDDING: &[u8] = &[0];

pub struct BatchWriter {
    pub session: Session,
    pub history: Mutex<History>,
    pub overwrite: bool,
    pub skip_invalid: bool,
    /// The lines that a replica has refused, and that `skip_invalid` has skipped.
    pub invalid_count: AtomicUsize,
    pub unit: RecordUnit,
    /// Whether an endpoint embeds the lines, so that each run gives slightly different values.
    pub has_computed_embeddings: bool,
}

/// A line that differs from the stored version of its id.
struct DifferentLine {
    number: u64,
    memory: ImportedMemory,
    /// The version of an earlier line that was stored.
    replaceable: Option<VersionHash>,
}

impl BatchWriter {
    /// No other batch with one of these ids may be in flight.
    pub async fn write_lines(
        &self,
        assistant: &str,
        line_numbers: &[u64],
        memories: Vec<ImportedMemory>,
    ) -> Result<()> {
        let request = ImportRequest { memories, overwrite: self.overwrite };
        let outcomes = match self.send_request(assistant, &request).await {
            Err(error) if is_embedding_mismatch(&error) => {
                let search =
                    self.find_refused_lines(assistant, line_numbers, request.memories, error);
                return search.await;
            }
            result => result?,
        };
        let mut different_lines = BTreeMap::<String, DifferentLine>::new();
        let mut history = self.history.lock().await;
        for ((&number, memory), outcome) in line_numbers.iter().zip(request.memories).zip(outcomes)
        {
            let hash = hash_line(&memory);
            let version = LineVersion { hash, is_found: outcome == ImportOutcome::Unchanged };
            let previous = history.record_line(assistant, &memory.id, version);
            let previous = previous.context(TEMPORARY_FILE_ERROR)?.filter(|_| !self.overwrite);
            let has_dates = memory.created_at.or(memory.updated_at).is_some();
            // The outcome ignores the dates, in which an earlier line can still differ.
            let comparison =
                if outcome == ImportOutcome::Unchanged && previous.is_some() && has_dates {
                    different_lines.remove(&memory.id);
                    (ImportOutcome::Different, Some(LineVersion { hash, is_found: true }))
                } else {
                    (outcome, previous)
                };
            match comparison {
                (
                    ImportOutcome::Created | ImportOutcome::Unchanged | ImportOutcome::Replaced,
                    _,
                ) => {
                    different_lines.remove(&memory.id);
                }
                (ImportOutcome::Different, Some(LineVersion { hash, is_found: true })) => {
                    let line = DeferredLine {
                        number,
                        assistant: assistant.to_owned(),
                        memory,
                        replaceable: hash,
                    };
                    history.defer_line(&line).context(TEMPORARY_FILE_ERROR)?;
                }
                (ImportOutcome::Different, previous) => {
                    let replaceable = previous.map(|version| version.hash);
                    let superseded = different_lines.remove(&memory.id);
                    let replaceable = superseded.map_or(replaceable, |line| line.replaceable);
                    different_lines
                        .insert(memory.id.clone(), DifferentLine { number, memory, replaceable });
                }
                (ImportOutcome::Deleted | ImportOutcome::Erased, _) => {
                    let line = SkippedLine {
                        number,
                        assistant: assistant.to_owned(),
                        id: memory.id,
                        outcome,
                    };
                    history.record_skip(&line).context(TEMPORARY_FILE_ERROR)?;
                }
            }
        }
        drop(history);
        let lines = stream::iter(different_lines.into_values()).map(Ok);
        lines
            .try_for_each_concurrent(MAX_REPLACEMENT_COUNT, |line| {
                self.replace_or_skip(assistant, line)
            })
            .await
    }

    /// Writes each half of a batch that was refused with `error`, until one line remains.
    fn find_refused_lines<'a>(
        &'a self,
        assistant: &'a str,
        line_numbers: &'a [u64],
        mut memories: Vec<ImportedMemory>,
        error: anyhow::Error,
    ) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move {
            if let [number] = line_numbers {
                let error = error.context(format!("{} {number}", self.unit));
                if !self.skip_invalid {
                    return Err(error);
                }
                print_diagnostic(&format!("{error:#}"));
                self.invalid_count.fetch_add(1, Ordering::Relaxed);
                return Ok(());
            }
            let (first_numbers, second_numbers) = line_numbers.split_at(line_numbers.len() / 2);
            let second_half = memories.split_off(first_numbers.len());
            self.write_lines(assistant, first_numbers, memories).await?;
            self.write_lines(assistant, second_numbers, second_half).await
        })
    }

    /// Call once all batches have finished.
    pub async fn write_deferred_lines(&self) -> Result<()> {
        let lines =
            self.history.lock().await.take_deferred_lines().context(TEMPORARY_FILE_ERROR)?;
        let lines = stream::iter(lines.map(|line| line.context(TEMPORARY_FILE_ERROR)));
        lines
            .try_for_each_concurrent(MAX_REPLACEMENT_COUNT, |line| self.write_deferred_line(line))
            .await
    }

    async fn write_deferred_line(&self, line: DeferredLine) -> Result<()> {
        if !self.history.lock().await.is_last_line(&line).context(TEMPORARY_FILE_ERROR)? {
            return Ok(());
        }
        let DeferredLine { number, assistant, memory, replaceable } = line;
        let line = DifferentLine { number, memory, replaceable: Some(replaceable) };
        let result = self.replace_or_skip(&assistant, line).await;
        result.with_context(|| {
            format!("{} {number}: cannot write a memory of assistant {assistant:?}", self.unit)
        })
    }

    async fn send_request(
        &self,
        assistant: &str,
        request: &ImportRequest,
    ) -> Result<Vec<ImportOutcome>> {
        let options = WriteOptions::default();
        let outcomes = self.session.import_memories(assistant, request, options).await?.outcomes;
        ensure!(
            outcomes.len() == request.memories.len(),
            "the response lacks the outcome of a line"
        );
        Ok(outcomes)
    }

    /// Replaces the version of an earlier line. The replica keeps one that has the same content,
    /// but comes from a put or update.
    async fn replace_or_skip(&self, assistant: &str, line: DifferentLine) -> Result<()> {
        let (id, mut outcome) = (line.memory.id.clone(), ImportOutcome::Different);
        let stored = if line.replaceable.is_some() || self.has_computed_embeddings {
            self.session.get_memory_with_embedding(assistant, &id).await?
        } else {
            None
        };
        if self.has_computed_embeddings
            && line.replaceable.is_none()
            && stored.as_ref().is_some_and(|stored| is_same_but_noise(&stored.memory, &line.memory))
        {
            return Ok(());
        }
        if let Some((replaceable, stored)) = line.replaceable.zip(stored) {
            let replaces = has_version(&stored.memory, replaceable).then_some(stored.memory.etag);
            let memory = ImportedMemory { replaces, ..line.memory };
            let request = ImportRequest { memories: vec![memory], overwrite: false };
            outcome = self.send_request(assistant, &request).await?[0];
        }
        if let ImportOutcome::Different | ImportOutcome::Deleted | ImportOutcome::Erased = outcome {
            let assistant = assistant.to_owned();
            let line = SkippedLine { number: line.number, assistant, id, outcome };
            self.history.lock().await.record_skip(&line).context(TEMPORARY_FILE_ERROR)?;
        }
        Ok(())
    }
}

/// Whether a line without an embedding would have replaced a memory that has a client embedding.
fn is_embedding_mismatch(error: &anyhow::Error) -> bool {
    error.downcast_ref().and_then(Error::refusal_code) == Some(ErrorCode::EmbeddingMismatch)
}

fn is_same_but_noise(stored: &Memory<'_>, line: &ImportedMemory) -> bool {
    let line_metadata = line.metadata.as_ref().map_or("{}", |json| json.get());
    let (Some(Some(stored_values)), Some(Some(Embedding(values)))) =
        (&stored.embedding, &line.embedding)
    else {
        return false;
    };
    stored.text == line.text
        && stored.expires_at == line.expires_at
        && normalize_metadata(stored.metadata.get()) == normalize_metadata(line_metadata)
        && differ_only_by_noise(stored_values, values)
}

fn hash_line(memory: &ImportedMemory) -> VersionHash {
    let metadata = normalize_metadata(memory.metadata.as_ref().map_or("{}", |json| json.get()));
    let embedding: &[u8] = match &memory.embedding {
        Some(Some(Embedding(values))) => bytemuck::cast_slice(values),
        Some(None) => &[],
        None => BUILT_IN_EMBEDDING,
    };
    let expiry = bytemuck::cast_slice(memory.expires_at.as_slice());
    VersionHash::new([memory.text.as_bytes(), metadata.as_bytes(), embedding, expiry])
}

/// Whether `stored`, which includes its embedding, is what the line with `version` has written.
fn has_version(stored: &Memory<'_>, version: VersionHash) -> bool {
    let metadata = normalize_metadata(stored.metadata.get());
    let (text, metadata) = (stored.text.as_bytes(), metadata.as_bytes());
    let expiry = bytemuck::cast_slice(stored.expires_at.as_slice());
    let matches_with = |embedding| VersionHash::new([text, metadata, embedding, expiry]) == version;
    match stored.embedding.as_ref().and_then(Option::as_deref) {
        None => matches_with(&[]),
        Some(values) => {
            matches_with(bytemuck::cast_slice(values))
                || matches_with(BUILT_IN_EMBEDDING)
                    && embed_text(&stored.text, values.len()) == values
        }
    }
}
