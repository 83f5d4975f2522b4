//! `export`: one task fetches pages, a pool formats them, and this thread writes them in order.

use std::io::{self, IsTerminal, Write};

use anyhow::{Context, Result};
use indicatif::ProgressBar;
use recallstore_client::Session;
use recallstore_client::api::{AssistantSelection, Embedding, ListRequest, Memory, MemoryRecord};
use serde::Serialize;
use tokio::sync::mpsc;
use tokio::task::{JoinHandle, spawn_blocking};

use crate::output::escape_json;
use crate::read::warn_about_unreached;
use crate::transfer::{TransferArguments, count_worker_threads, create_progress_bar};

const TARGET_PAGE_BYTES: usize = 2 << 20;
const MIN_PAGE_LIMIT: usize = 16;
const MAX_PAGE_LIMIT: usize = 2000;

#[derive(clap::Args)]
pub struct ExportArguments {
    /// Export only this assistant; may be repeated
    #[arg(long = "assistant", value_name = "NAME")]
    assistants: Vec<String>,
    /// Export only the assistants whose names start with this
    #[arg(long, conflicts_with = "assistants")]
    prefix: Option<String>,
    /// Write embeddings as base64 of little-endian f32 values, which is smaller and faster
    #[arg(long)]
    base64: bool,
    #[command(flatten)]
    transfer: TransferArguments,
}

struct Page {
    memory_count: usize,
    lines: JoinHandle<String>,
}

pub async fn run_export(arguments: ExportArguments) -> Result<()> {
    let ExportArguments { assistants, prefix, base64, transfer } = arguments;
    let (session, _) = transfer.connect_to_cluster().await?;
    let selection = if assistants.is_empty() {
        AssistantSelection::All
    } else {
        AssistantSelection::Named(assistants)
    };
    let request = ListRequest {
        assistants: prefix.is_none().then_some(selection),
        assistant_prefix: prefix,
        limit: Some(MIN_PAGE_LIMIT),
        include_client_embedding: true,
        ..ListRequest::default()
    };
    let progress =
        if io::stdout().is_terminal() { ProgressBar::hidden() } else { create_progress_bar(None) };
    let (sender, mut receiver) = mpsc::channel(count_worker_threads());
    // A task of its own, so that a request cannot time out while standard output blocks.
    let fetcher = tokio::spawn(fetch_pages(session, request, base64, progress.clone(), sender));
    let mut exported_count = 0;
    while let Some(Page { memory_count, lines }) = receiver.recv().await {
        let lines = lines.await?;
        match io::stdout().write_all(lines.as_bytes()).and_then(|()| io::stdout().flush()) {
            Err(error) if error.kind() == io::ErrorKind::BrokenPipe => return Ok(()),
            result => result.context("cannot write to standard output")?,
        }
        exported_count += memory_count;
        progress.set_message(exported_count.to_string());
        progress.inc(lines.len() as u64);
    }
    fetcher.await?.with_context(|| format!("the export stopped after {exported_count} memories"))
}

async fn fetch_pages(
    session: Session,
    mut request: ListRequest,
    uses_base64: bool,
    progress: ProgressBar,
    sender: mpsc::Sender<Page>,
) -> Result<()> {
    let mut has_warned = false;
    loop {
        let response = session.list_across_assistants(&request).await?;
        if !has_warned && !response.read.unreached_replicas.is_empty() {
            progress.suspend(|| {
                warn_about_unreached(response.read.replica, &response.read.unreached_replicas)
            });
            has_warned = true;
        }
        let (memory_count, memories) = (response.memories.len(), response.memories);
        request.limit = Some(compute_page_limit(&memories));
        request.cursor = response.next_cursor;
        let lines = spawn_blocking(move || {
            if uses_base64 {
                format_lines(memories, |embedding| embedding)
            } else {
                format_lines(memories, |embedding| embedding.0)
            }
        });
        if sender.send(Page { memory_count, lines }).await.is_err() || request.cursor.is_none() {
            return Ok(());
        }
    }
}

/// Assumes that the next page's memories are as large as these.
fn compute_page_limit(memories: &[Memory<'_>]) -> usize {
    let count_bytes = |memory: &Memory<'_>| {
        let embedding = memory.client_embedding.as_ref().and_then(Option::as_ref);
        let embedding_bytes = embedding.map_or(0, |embedding| size_of_val(&embedding.0[..]));
        memory.text.len() + memory.metadata.get().len() + embedding_bytes
    };
    let byte_count = memories.iter().map(count_bytes).sum::<usize>().max(1);
    (TARGET_PAGE_BYTES * memories.len() / byte_count).clamp(MIN_PAGE_LIMIT, MAX_PAGE_LIMIT)
}

fn format_lines<E: Serialize>(
    memories: Vec<Memory<'_>>,
    convert_embedding: fn(Embedding) -> E,
) -> String {
    let mut lines = String::new();
    for memory in memories {
        let record = MemoryRecord {
            assistant: memory.assistant.into_owned(),
            id: Some(memory.id.into_owned()),
            text: memory.text.into_owned(),
            metadata: Some(memory.metadata.into_owned()),
            created_at: Some(memory.created_at),
            updated_at: Some(memory.updated_at),
            embedding: memory.client_embedding.map(|embedding| embedding.map(convert_embedding)),
        };
        // Metadata is stored as it was written, line breaks included.
        lines += &escape_json(&serde_json::to_string(&record).expect("records always serialize"));
        lines.push('\n');
    }
    lines
}
