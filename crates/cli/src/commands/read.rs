//! `get`, `search`, `list`, `count` and `trace`.

use anyhow::{Context, Result};
use clap::Args;
use recallstore_client::DateTime;
use recallstore_client::api::{
    AssistantSelection, CountRequest, DEFAULT_K, Embedding, EntryId, FieldSources, ListOrder,
    ListRequest, Memory, SearchRequest,
};
use recallstore_model::{OperationKind, ReplicaName};
use serde_json::value::RawValue;

use crate::connection::ClientArguments;
use crate::embedding::EmbeddingArguments;
use crate::output::{
    join_values, print_diagnostic, print_fields, print_json, print_line, print_table,
};
use crate::values::{parse_embedding, parse_json, parse_order, parse_score};

/// Longer text and metadata are cut in tables; `get` and `--json` show all of it.
const MAX_CELL_CHARACTERS: usize = 100;

#[derive(Args)]
pub struct MemoryArguments {
    /// Name of the assistant
    assistant: String,
    /// Id of the memory
    id: String,
    #[command(flatten)]
    client: ClientArguments,
}

impl MemoryArguments {
    fn describe_absence(&self) -> String {
        format!("assistant {:?} has no memory with id {:?}", self.assistant, self.id)
    }
}

#[derive(Args)]
pub struct GetArguments {
    /// Show the embedding too
    #[arg(long)]
    include_embedding: bool,
    #[command(flatten)]
    memory: MemoryArguments,
}

#[derive(Args)]
pub struct SearchArguments {
    /// Name of the assistant
    assistant: String,
    /// Words to find in the memories' texts. With --embedding, --embedding-url or --text, the search
    /// is hybrid
    #[arg(required_unless_present_any = ["embedding", "text"])]
    keywords: Option<String>,
    /// Text to compare by its built-in embedding, or by that of --embedding-url
    #[arg(long, conflicts_with = "embedding")]
    text: Option<String>,
    /// A JSON array or base64 of f32 values to compare with clients' embeddings
    #[arg(long, value_parser = parse_embedding)]
    embedding: Option<Embedding>,
    /// Share of the vector score in a hybrid score, from 0 to 1 [default: 0.3]
    #[arg(long, value_name = "WEIGHT", value_parser = parse_score, allow_negative_numbers = true)]
    vector_weight: Option<f64>,
    /// Number of results
    #[arg(short, long, default_value_t = DEFAULT_K)]
    k: usize,
    /// Condition on the metadata, such as '{"kind": "fact"}'
    #[arg(long, value_name = "JSON", value_parser = parse_json)]
    filter: Option<Box<RawValue>>,
    /// Leave out results with a lower score
    #[arg(long, value_name = "SCORE", value_parser = parse_score, allow_negative_numbers = true)]
    min_score: Option<f64>,
    /// Search every assistant whose name starts with ASSISTANT
    #[arg(long)]
    prefix: bool,
    #[command(flatten)]
    client: ClientArguments,
    #[command(flatten)]
    model: EmbeddingArguments,
}

#[derive(Args)]
pub struct ListArguments {
    /// Name of the assistant. Without it, the assistants are listed
    assistant: Option<String>,
    /// Condition on the metadata, such as '{"kind": "fact"}'
    #[arg(long, value_name = "JSON", value_parser = parse_json, requires = "assistant")]
    filter: Option<Box<RawValue>>,
    /// Number of memories in a page [default: 100]
    #[arg(long, requires = "assistant")]
    limit: Option<usize>,
    /// id or newest [default: id]
    #[arg(long, value_parser = parse_order, requires = "assistant")]
    order: Option<ListOrder>,
    /// Continue after the page that printed this cursor
    #[arg(long, allow_hyphen_values = true)]
    cursor: Option<String>,
    /// List the memories of every assistant whose name starts with ASSISTANT
    #[arg(long, requires = "assistant")]
    prefix: bool,
    #[command(flatten)]
    client: ClientArguments,
}

#[derive(Args)]
pub struct CountArguments {
    /// Name of the assistant. Without it, the memories of all assistants are counted
    assistant: Option<String>,
    /// Condition on the metadata, such as '{"kind": "fact"}'
    #[arg(long, value_name = "JSON", value_parser = parse_json)]
    filter: Option<Box<RawValue>>,
    /// Count the memories of every assistant whose name starts with ASSISTANT
    #[arg(long, requires = "assistant")]
    prefix: bool,
    #[command(flatten)]
    client: ClientArguments,
}

pub async fn run_get(arguments: GetArguments) -> Result<()> {
    let MemoryArguments { assistant, id, client } = &arguments.memory;
    let session = client.create_session()?;
    let response = if arguments.include_embedding {
        session.get_memory_with_embedding(assistant, id).await?
    } else {
        session.get_memory(assistant, id).await?
    };
    let response = response.with_context(|| arguments.memory.describe_absence())?;
    if client.json {
        return print_json(&response);
    }
    warn_about_unreached(response.read.replica, &response.read.unreached_replicas);
    let memory = response.memory;
    let mut fields = vec![
        ("id", memory.id.into_owned()),
        ("text", memory.text.into_owned()),
        ("metadata", memory.metadata.to_string()),
        ("created_at", memory.created_at.to_string()),
        ("updated_at", memory.updated_at.to_string()),
        ("origin", memory.origin.to_string()),
        ("sequence", memory.sequence.to_string()),
        ("vector_id", memory.vector_id.to_string()),
        ("etag", memory.etag.to_string()),
    ];
    fields.extend(memory.expires_at.map(|date| ("expires_at", date.to_string())));
    if let Some(embedding) = memory.embedding {
        fields.push(("embedding", serde_json::to_string(&embedding)?));
    }
    print_fields(fields)
}

pub async fn run_search(arguments: SearchArguments) -> Result<()> {
    let SearchArguments {
        assistant,
        keywords,
        mut text,
        mut embedding,
        vector_weight,
        k,
        filter,
        min_score,
        prefix,
        client,
        model,
    } = arguments;
    let session = client.create_session()?;
    if let (None, Some(embedder)) = (&embedding, model.create_embedder(client.timeout())?) {
        let query = text.take().or_else(|| keywords.clone()).unwrap_or_default();
        embedding = embedder.embed_text(&query).await?;
    }
    let mut request = SearchRequest {
        keywords,
        text,
        embedding,
        vector_weight,
        k: Some(k),
        filter,
        min_score,
        ..Default::default()
    };
    let response = if prefix {
        request.assistant_prefix = Some(assistant);
        session.search_across_assistants(&request).await?
    } else {
        session.search_memories(&assistant, &request).await?
    };
    if client.json {
        return print_json(&response);
    }
    warn_about_unreached(response.read.replica, &response.read.unreached_replicas);
    if response.skipped_count > 0 {
        let effect = if request.keywords.is_some() { "ranked only by keywords" } else { "skipped" };
        print_diagnostic(&format!(
            "warning: {} memories were {effect}, because built-in embeddings and clients' \
             embeddings are not comparable",
            response.skipped_count
        ));
    }
    print_memories("SCORE", &response.results, |memory| {
        format!("{:.4}", memory.score.unwrap_or_default())
    })
}

pub async fn run_list(arguments: ListArguments) -> Result<()> {
    let ListArguments { assistant, filter, limit, order, cursor, prefix, client } = arguments;
    let Some(assistant) = assistant else {
        return list_assistants(cursor.as_deref(), &client).await;
    };
    let session = client.create_session()?;
    let mut request = ListRequest { filter, limit, cursor, order, ..ListRequest::default() };
    let response = if prefix {
        request.assistant_prefix = Some(assistant);
        session.list_across_assistants(&request).await?
    } else {
        session.list_memories(&assistant, &request).await?
    };
    if client.json {
        return print_json(&response);
    }
    warn_about_unreached(response.read.replica, &response.read.unreached_replicas);
    print_memories("UPDATED", &response.memories, |memory| format!("{:.0}", memory.updated_at))?;
    print_cursor(response.next_cursor);
    Ok(())
}

pub async fn run_count(arguments: CountArguments) -> Result<()> {
    let CountArguments { assistant, filter, prefix, client } = arguments;
    let session = client.create_session()?;
    let mut request = CountRequest { filter, ..CountRequest::default() };
    let response = match assistant {
        Some(assistant) if !prefix => session.count_memories(&assistant, &request).await?,
        assistant_prefix => {
            request.assistants = assistant_prefix.is_none().then_some(AssistantSelection::All);
            request.assistant_prefix = assistant_prefix;
            session.count_across_assistants(&request).await?
        }
    };
    if client.json {
        return print_json(&response);
    }
    warn_about_unreached(response.read.replica, &response.read.unreached_replicas);
    print_line(&response.count.to_string())
}

async fn list_assistants(cursor: Option<&str>, client: &ClientArguments) -> Result<()> {
    let session = client.create_session()?;
    let mut response = session.list_assistants("", cursor).await?;
    while response.assistants.is_empty()
        && let Some(cursor) = &response.next_cursor
    {
        let mut page = session.list_assistants("", Some(cursor)).await?;
        // The shards of the empty pages can lack the writes of their unreached replicas too.
        page.read.unreached_replicas.append(&mut response.read.unreached_replicas);
        page.read.unreached_replicas.sort();
        page.read.unreached_replicas.dedup();
        response = page;
    }
    if client.json {
        return print_json(&response);
    }
    warn_about_unreached(response.read.replica, &response.read.unreached_replicas);
    print_table(["ASSISTANT"], response.assistants.into_iter().map(|name| [name]))?;
    print_cursor(response.next_cursor);
    Ok(())
}

pub async fn run_trace(arguments: MemoryArguments) -> Result<()> {
    let session = arguments.client.create_session()?;
    let response = session.trace_memory(&arguments.assistant, &arguments.id).await?;
    let response = response.with_context(|| arguments.describe_absence())?;
    if arguments.client.json {
        return print_json(&response);
    }
    warn_about_unreached(response.read.replica, &response.read.unreached_replicas);
    if response.history_truncated {
        print_diagnostic("warning: the history has older entries that are not shown");
    }
    let greatest = response.stored.as_ref().unwrap_or(&response.current);
    let rows = [greatest].into_iter().chain(&response.history).enumerate().map(|(index, entry)| {
        let id = EntryId { origin: entry.origin, sequence: entry.sequence };
        let fields = response.fields.as_ref().map_or(Vec::new(), |all| list_fields(all, id));
        let state = match entry.lost_to {
            Some(EntryId { origin, sequence }) => format!("lost to {origin}:{sequence}"),
            None if index == 0 && response.expired_at.is_some() => "expired".to_owned(),
            None if index == 0 && response.stored.is_none() => "current".to_owned(),
            None if fields.is_empty() => "superseded".to_owned(),
            None => "merged".to_owned(),
        };
        [
            state,
            format!("{:?}", entry.op).to_lowercase(),
            entry.origin.to_string(),
            entry.sequence.to_string(),
            format!("{:.3}", DateTime::from(entry.timestamp)),
            if fields.is_empty() { "-".to_owned() } else { truncate_cell(&fields.join(",")) },
            truncate_cell(entry.text.as_deref().unwrap_or("-")),
        ]
    });
    print_table(["STATE", "OPERATION", "ORIGIN", "SEQUENCE", "TIMESTAMP", "FIELDS", "TEXT"], rows)?;
    if response.stored.is_some() {
        let text = truncate_cell(response.current.text.as_deref().unwrap_or_default());
        print_line(&format!("The current text, after the merge of these entries: {text}"))?;
    }
    match (response.expired_at, response.current.expires_at) {
        (Some(date), _) => print_line(&format!("Expired at {date}, and not deleted yet"))?,
        (None, Some(date)) if response.current.op == OperationKind::Delete => {
            print_line(&format!("Deleted because it expired at {date}"))?;
        }
        (None, Some(date)) => print_line(&format!("Expires at {date}"))?,
        (None, None) => {}
    }
    print_line(&format!("Held by at least {}", join_values(&response.held_by)))
}

/// Returns the names of the fields that the entry `id` supplies.
fn list_fields(sources: &FieldSources, id: EntryId) -> Vec<String> {
    let FieldSources { text, embedding, metadata, expires_at, metadata_keys } = sources;
    let fields = [("text", text), ("embedding", embedding), ("metadata", metadata)];
    let expiry = expires_at.iter().map(|source| ("expires_at", source));
    (fields.into_iter().chain(expiry).map(|(name, source)| (name.to_owned(), source)))
        .chain(metadata_keys.iter().map(|(key, source)| (format!("metadata.{key}"), source)))
        .filter_map(|(name, source)| (*source == id).then_some(name))
        .collect()
}

/// Prints a table whose first column is the value that the memories are ordered by.
fn print_memories(
    key_header: &str,
    memories: &[Memory<'_>],
    format_key: impl Fn(&Memory<'_>) -> String,
) -> Result<()> {
    let rows = memories.iter().map(|memory| {
        [
            format_key(memory),
            memory.assistant.to_string(),
            memory.id.to_string(),
            truncate_cell(&memory.text),
            truncate_cell(memory.metadata.get()),
        ]
    });
    print_table([key_header, "ASSISTANT", "ID", "TEXT", "METADATA"], rows)
}

fn truncate_cell(text: &str) -> String {
    match text.char_indices().nth(MAX_CELL_CHARACTERS) {
        Some((end, _)) => format!("{}…", &text[..end]),
        None => text.to_owned(),
    }
}

pub fn print_cursor(cursor: Option<String>) {
    if let Some(cursor) = cursor {
        print_diagnostic(&format!("For the next page, add: --cursor {cursor}"));
    }
}

pub fn warn_about_unreached(replica: ReplicaName, unreached_replicas: &[ReplicaName]) {
    if !unreached_replicas.is_empty() {
        print_diagnostic(&format!(
            "warning: {replica} cannot reach {}, so writes made there may be missing",
            join_values(unreached_replicas)
        ));
    }
}
