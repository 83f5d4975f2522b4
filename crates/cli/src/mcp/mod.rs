//! `mcp`: one assistant's memories as Model Context Protocol tools, over standard input and output.
//! A model reads the doc comments of the tools and of their fields.

mod json;
mod transport;

use std::borrow::Cow;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use recallstore_client::api::{
    BatchOperation, BatchOperationKind, BatchRequest, CountRequest, Embedding, ListOrder,
    ListRequest, Memory, MemoryBody, ReadFields, Receipt, SearchRequest,
    deserialize_optional_integer,
};
use recallstore_client::{DateTime, Error, Session, WriteOptions};
use recallstore_model::limits::{MAX_K, MAX_LIST_LIMIT, check_assistant};
use rmcp::handler::server::tool::{ToolCallContext, ToolRouter};
use rmcp::handler::server::wrapper::Parameters;
use rmcp::model::{
    CallToolRequestParams, CallToolResponse, CallToolResult, ContentBlock, InitializeRequestParams,
    InitializeResult, ProtocolVersion,
};
use rmcp::schemars::{self, JsonSchema};
use rmcp::service::RequestContext;
use rmcp::{ErrorData, RoleServer, ServerHandler, ServiceExt, tool, tool_handler, tool_router};
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;

use self::json::{Json, JsonObject};
use crate::connection::ClientArguments;
use crate::embedding::{Embedder, EmbeddingArguments};
use crate::values::{parse_expiry, parse_score};

/// Smaller than the API's default, because a page goes into a model's context.
const DEFAULT_PAGE_LIMIT: usize = 20;
/// About 20,000 tokens. Hosts refuse or cut larger results.
const MAX_PAGE_BYTES: usize = 64 << 10;
const PIPE_BUFFER_BYTES: usize = 64 << 10;
const HYBRID_SEARCH_DESCRIPTION: &str =
    "Find the memories that are closest to a query in meaning and in words, best first.";

#[derive(clap::Args)]
pub struct McpArguments {
    /// The assistant whose memories are served. The tools can reach no other
    #[arg(long, value_name = "NAME")]
    assistant: String,
    /// Share of the vector score in a search with --embedding-url, from 0 to 1 [default: 0.3]
    #[arg(long, value_name = "WEIGHT", value_parser = parse_score, requires = "embedding_url")]
    vector_weight: Option<f64>,
    #[command(flatten)]
    client: ClientArguments,
    #[command(flatten)]
    model: EmbeddingArguments,
}

pub async fn run_mcp(arguments: McpArguments) -> Result<()> {
    let McpArguments { assistant, vector_weight, client, model } = arguments;
    check_assistant(&assistant)?;
    if let Some(weight) = vector_weight {
        ensure!(
            (0.0..=1.0).contains(&weight),
            "--vector-weight is {weight}, but must be from 0 to 1"
        );
    }
    let embedder = model.create_embedder(client.timeout())?;
    let (session, call_lock) = (client.create_session()?, Arc::new(Mutex::new(())));
    let server = MemoryServer {
        assistant,
        session,
        embedder,
        vector_weight,
        call_lock: Arc::clone(&call_lock),
    };
    let (request_writer, request_reader) = tokio::io::duplex(PIPE_BUFFER_BYTES);
    // `rmcp` must never wait for a slow host: after the end of its input, it discards the responses
    // that it cannot write within a few seconds.
    let (response_writer, response_reader) = tokio::io::duplex(usize::MAX);
    tokio::spawn(transport::forward_requests(request_writer));
    // `rmcp` cancels the queued calls a few seconds after the end of its input.
    let request_reader = transport::delay_end_of_input(request_reader, async move {
        // This task starts after those of all calls.
        let _ = tokio::spawn(async move { drop(call_lock.lock().await) }).await;
    });
    let serve = async {
        let service = server.serve((request_reader, response_writer)).await;
        service.context("no MCP client connected on standard input")?.waiting().await?;
        Ok(())
    };
    // A host that has closed standard output expects no further response.
    tokio::join!(serve, transport::forward_responses(response_reader)).0
}

/// An error is a tool result, not a protocol error, so that the model can correct its call.
type ToolError = String;

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
struct AddInput {
    /// One self-contained fact.
    text: String,
    /// Fields that filters can test, such as {"kind": "preference"}.
    metadata: Option<JsonObject>,
    /// Creates or wholly replaces the memory with this id. By default a new id is generated.
    id: Option<String>,
    /// When a temporary fact is forgotten, as an RFC 3339 time such as 2030-01-31T12:00:00Z. By
    /// default the memory stays.
    expires_at: Option<String>,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
struct UpdateInput {
    /// The id of an existing memory.
    id: String,
    /// The new text. If it is missing or empty, the text stays.
    text: Option<String>,
    /// The metadata keys to set. A null value removes its key, and all other keys stay.
    metadata_patch: Option<JsonObject>,
    /// When the memory is forgotten, as an RFC 3339 time, or "never". By default that stays as it is.
    expires_at: Option<String>,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
struct SearchInput {
    /// A question, or words that the memory's text is likely to contain.
    query: String,
    /// The maximum number of results. The default is 10.
    #[schemars(with = "Option<i64>", range(min = 1, max = MAX_K))]
    #[serde(default, deserialize_with = "deserialize_optional_integer")]
    k: Option<usize>,
    /// A MongoDB-style condition on the metadata, such as {"importance": {"$gte": 3}}.
    filter: Option<JsonObject>,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
struct ListInput {
    /// A MongoDB-style condition on the metadata, such as {"kind": "preference"}. The keys $id,
    /// $text, $created_at and $updated_at name the memory's own fields: {"$text": {"$icontains": "tea"}}.
    filter: Option<JsonObject>,
    /// The maximum number of memories. The default is 20.
    #[schemars(with = "Option<i64>", range(min = 1, max = MAX_LIST_LIMIT))]
    #[serde(default, deserialize_with = "deserialize_optional_integer")]
    limit: Option<usize>,
    /// The next_cursor of the previous page.
    cursor: Option<String>,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
struct CountInput {
    /// A condition, as for list_memories. Without it, all memories are counted.
    filter: Option<JsonObject>,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
struct MemoryId {
    /// The id of the memory.
    id: String,
}

#[derive(Serialize, JsonSchema)]
struct WriteOutput {
    /// The id of the memory.
    id: String,
    /// Why the write may have had no effect.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    warnings: Vec<String>,
}

#[derive(Serialize, JsonSchema)]
struct MemoryOutput {
    id: String,
    text: String,
    metadata: JsonObject,
    created_at: String,
    updated_at: String,
    /// When the memory will be forgotten.
    #[serde(skip_serializing_if = "Option::is_none")]
    expires_at: Option<String>,
    /// How well the memory matches the query. It is about 1 for a close match.
    #[serde(skip_serializing_if = "Option::is_none")]
    score: Option<f64>,
}

#[derive(Serialize, JsonSchema)]
struct SearchOutput {
    results: Vec<MemoryOutput>,
    /// Why memories may be missing.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    warnings: Vec<String>,
}

#[derive(Serialize, JsonSchema)]
struct ListOutput {
    memories: Vec<MemoryOutput>,
    /// Null on the last page.
    next_cursor: Option<String>,
    /// Why memories may be missing.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    warnings: Vec<String>,
}

#[derive(Serialize, JsonSchema)]
struct CountOutput {
    // The schema of `usize` has the format "uint", of which the TypeScript SDK warns.
    #[schemars(with = "i64")]
    count: usize,
    /// Why memories may be missing.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    warnings: Vec<String>,
}

/// All calls share one session, so each sees the earlier writes, also after a failover.
struct MemoryServer {
    assistant: String,
    session: Session,
    embedder: Option<Embedder>,
    vector_weight: Option<f64>,
    /// Runs the calls in the order of their arrival. The lock is fair, and the runtime's only thread
    /// starts their tasks in that order.
    call_lock: Arc<Mutex<()>>,
}

impl MemoryServer {
    /// Returns the `embedding` of a write of `text`, which is absent without an endpoint.
    async fn embed_text(&self, text: Option<&str>) -> Result<Option<Option<Embedding>>, ToolError> {
        let Some((embedder, text)) = self.embedder.as_ref().zip(text) else { return Ok(None) };
        embedder.embed_text(text).await.map(Some).map_err(|error| format!("{error:#}"))
    }

    /// Tells the model whether a search matches only words.
    fn describe_tools(&self) -> ToolRouter<Self> {
        let mut router = Self::tool_router();
        if self.embedder.is_some() {
            let route = router.map.get_mut("search_memories").expect("the tool exists");
            route.attr.description = Some(HYBRID_SEARCH_DESCRIPTION.into());
        }
        router
    }
}

#[tool_router]
impl MemoryServer {
    /// Store a memory for later conversations, and return its id.
    #[tool(annotations(open_world_hint = false))]
    async fn add_memory(
        &self,
        Parameters(input): Parameters<AddInput>,
    ) -> Result<Json<WriteOutput>, ToolError> {
        let Self { assistant, session, .. } = self;
        let metadata = input.metadata.map(JsonObject::into_raw);
        let expires_at = convert_expiry(input.expires_at)?.flatten();
        let embedding = self.embed_text(Some(&input.text)).await?;
        let memory = MemoryBody {
            text: input.text,
            metadata,
            embedding,
            expires_at,
            ..MemoryBody::default()
        };
        convert_receipt(match input.id {
            Some(id) => session.put_memory(assistant, &id, &memory, WriteOptions::default()).await,
            None => session.add_memory(assistant, &memory, WriteOptions::default()).await,
        })
    }

    /// Change the text, the expiry or some metadata keys of a memory, and keep its other fields.
    #[tool(annotations(idempotent_hint = true, open_world_hint = false))]
    async fn update_memory(
        &self,
        Parameters(input): Parameters<UpdateInput>,
    ) -> Result<Json<WriteOutput>, ToolError> {
        let operation = BatchOperation {
            op: BatchOperationKind::Update,
            id: Some(input.id),
            expires_at: convert_expiry(input.expires_at)?,
            embedding: self.embed_text(input.text.as_deref()).await?,
            text: input.text,
            metadata_patch: input
                .metadata_patch
                .filter(|keys| !keys.is_empty())
                .map(JsonObject::into_raw),
            ..BatchOperation::default()
        };
        let batch = BatchRequest { operations: vec![operation] };
        let result = self.session.write_batch(&self.assistant, &batch, WriteOptions::default());
        convert_receipt(result.await.map(|mut response| response.receipts.remove(0)))
    }

    /// Find the memories that contain words of a query, best first. Rare words count most. One must
    /// occur, in any inflection, so add synonyms.
    #[tool(annotations(read_only_hint = true, open_world_hint = false))]
    async fn search_memories(
        &self,
        Parameters(input): Parameters<SearchInput>,
    ) -> Result<Json<SearchOutput>, ToolError> {
        let embedding = self.embed_text(Some(&input.query)).await?.flatten();
        let request = SearchRequest {
            keywords: Some(input.query),
            vector_weight: self.vector_weight.filter(|_| embedding.is_some()),
            embedding,
            k: input.k,
            filter: input.filter.map(JsonObject::into_raw),
            ..SearchRequest::default()
        };
        let response = self.session.search_memories(&self.assistant, &request).await;
        let response = response.map_err(|error| error.to_string())?;
        let mut warnings = list_warnings(&response.read);
        if let count @ 1.. = response.skipped_count {
            warnings.push(format!(
                "{count} memories lack the model's embedding; only their words match"
            ));
        }
        let mut results = convert_memories(response.results);
        if let Some(count) = count_fitting_memories(&results) {
            warnings.push(format!("only the best {count} results fit in {MAX_PAGE_BYTES} bytes"));
            results.truncate(count);
        }
        Ok(Json(SearchOutput { results, warnings }))
    }

    /// List a page of memories, most recently updated first.
    #[tool(annotations(read_only_hint = true, open_world_hint = false))]
    async fn list_memories(
        &self,
        Parameters(input): Parameters<ListInput>,
    ) -> Result<Json<ListOutput>, ToolError> {
        let mut request = ListRequest {
            filter: input.filter.map(JsonObject::into_raw),
            limit: input.limit.or(Some(DEFAULT_PAGE_LIMIT)),
            cursor: input.cursor,
            order: Some(ListOrder::Newest),
            ..ListRequest::default()
        };
        loop {
            let response = self.session.list_memories(&self.assistant, &request).await;
            let response = response.map_err(|error| error.to_string())?;
            let memories = convert_memories(response.memories);
            // Only a replica can make the cursor of a shorter page.
            request.limit = count_fitting_memories(&memories);
            if request.limit.is_none() {
                let (next_cursor, warnings) = (response.next_cursor, list_warnings(&response.read));
                return Ok(Json(ListOutput { memories, next_cursor, warnings }));
            }
        }
    }

    /// Count the memories that match a filter.
    #[tool(annotations(read_only_hint = true, open_world_hint = false))]
    async fn count_memories(
        &self,
        Parameters(input): Parameters<CountInput>,
    ) -> Result<Json<CountOutput>, ToolError> {
        let filter = input.filter.map(JsonObject::into_raw);
        let request = CountRequest { filter, ..CountRequest::default() };
        let response = self.session.count_memories(&self.assistant, &request).await;
        let response = response.map_err(|error| error.to_string())?;
        Ok(Json(CountOutput { count: response.count, warnings: list_warnings(&response.read) }))
    }

    /// Delete a memory. It also succeeds if no memory has the id.
    #[tool(annotations(destructive_hint = true, idempotent_hint = true, open_world_hint = false))]
    async fn delete_memory(
        &self,
        Parameters(input): Parameters<MemoryId>,
    ) -> Result<Json<WriteOutput>, ToolError> {
        let Self { assistant, session, .. } = self;
        convert_receipt(session.delete_memory(assistant, &input.id, WriteOptions::default()).await)
    }
}

#[tool_handler(
    router = self.describe_tools(),
    name = "recallstore",
    instructions = "Long-term memory. Search it before answering a question that may depend on earlier conversations, and add the facts that are worth keeping."
)]
impl ServerHandler for MemoryServer {
    /// Leaves out the one version that requires JSON-RPC batches, which `rmcp` refuses.
    fn supported_protocol_versions(&self) -> Cow<'static, [ProtocolVersion]> {
        let versions = ProtocolVersion::KNOWN_VERSIONS.iter();
        versions.filter(|version| **version != ProtocolVersion::V_2025_03_26).cloned().collect()
    }

    async fn initialize(
        &self,
        mut request: InitializeRequestParams,
        context: RequestContext<RoleServer>,
    ) -> Result<InitializeResult, ErrorData> {
        // The default is the newest version, which such a client cannot know.
        if request.protocol_version == ProtocolVersion::V_2025_03_26 {
            request.protocol_version = ProtocolVersion::V_2024_11_05;
        }
        context.peer.set_peer_info(request.clone());
        self.negotiate_initialize(&request)
    }

    async fn call_tool(
        &self,
        request: CallToolRequestParams,
        context: RequestContext<RoleServer>,
    ) -> Result<CallToolResponse, ErrorData> {
        let parse_error = request
            .arguments
            .as_ref()
            .and_then(|arguments| arguments.get(transport::PARSE_ERROR_ARGUMENT)?.as_str());
        if let Some(message) = parse_error {
            return Ok(CallToolResult::error(vec![ContentBlock::text(message)]).into());
        }
        let cancellation = context.ct.clone();
        let call = async {
            let _guard = self.call_lock.lock().await;
            Self::tool_router().call(ToolCallContext::new(self, request, context)).await
        };
        // A retry of a cancelled write would get a new timestamp, and undo later calls.
        tokio::select! {
            biased;
            () = cancellation.cancelled() => {
                Err(ErrorData::internal_error("the call was cancelled", None))
            }
            result = call => result,
        }
    }
}

/// Returns `Some(None)` for "never".
fn convert_expiry(text: Option<String>) -> Result<Option<Option<DateTime>>, ToolError> {
    let Some(text) = text.filter(|text| !text.is_empty()) else { return Ok(None) };
    let expiry = parse_expiry(&text).map_err(|cause| format!("expires_at is invalid: {cause}"))?;
    Ok(Some(expiry.0))
}

fn convert_receipt(result: Result<Receipt<'_>, Error>) -> Result<Json<WriteOutput>, ToolError> {
    let receipt = result.map_err(|error| error.to_string())?;
    let warning = "a concurrent write has superseded this one, wholly or in one field";
    let warnings = Vec::from_iter(receipt.superseded.then(|| warning.to_owned()));
    Ok(Json(WriteOutput { id: receipt.id.unwrap_or_default().into_owned(), warnings }))
}

fn convert_memories(memories: Vec<Memory<'_>>) -> Vec<MemoryOutput> {
    let convert_memory = |memory: Memory<'_>| MemoryOutput {
        metadata: JsonObject((*memory.metadata).to_owned()),
        id: memory.id.into_owned(),
        text: memory.text.into_owned(),
        created_at: memory.created_at.to_string(),
        updated_at: memory.updated_at.to_string(),
        expires_at: memory.expires_at.map(|date| date.to_string()),
        score: memory.score,
    };
    memories.into_iter().map(convert_memory).collect()
}

/// Returns `None` if all `memories` fit in a page. The first one always does.
fn count_fitting_memories(memories: &[MemoryOutput]) -> Option<usize> {
    let mut byte_count = 0;
    let overflow_index = memories.iter().position(|memory| {
        byte_count += serde_json::to_vec(memory).expect("a memory serializes").len();
        byte_count > MAX_PAGE_BYTES
    })?;
    Some(overflow_index.max(1)).filter(|count| *count < memories.len())
}

fn list_warnings(read: &ReadFields) -> Vec<String> {
    let describe_replica =
        |name| format!("replica {name} is unreachable; its writes may be missing");
    read.unreached_replicas.iter().map(describe_replica).collect()
}
