//! Converts the route, the headers and the body of a write into the replica's action.

use recallstore_api::headers::Headers;
use recallstore_api::{
    BatchOperation, BatchOperationKind, BatchRequest, DeleteMatchingRequest, Embedding,
    EraseRequest, ImportRequest, MemoryBody, MemoryPatch,
};
use recallstore_model::{ErrorCode, StoreError};
use recallstore_replica::{EmbeddingInput, MemoryChanges, MemoryInput, Precondition, WriteAction};
use serde_json::value::RawValue;

use crate::http::body::RequestBody;
use crate::http::route::{WriteRoute, check_target};
use crate::http::{ApiResult, headers};
use recallstore_replica::Operation;

/// A delete by filter holds its filter in the request, in a list request and in that of one page.
const DELETE_FILTER_COPY_COUNT: usize = 3;

/// Sets `is_dry_run` if the request only asks for the effect of its action.
pub(super) async fn parse_action(
    assistant: &str,
    route: WriteRoute,
    headers: &Headers,
    body: &mut RequestBody,
    is_dry_run: &mut bool,
) -> ApiResult<WriteAction> {
    let supports_if_match = matches!(route, WriteRoute::Put { .. } | WriteRoute::Patch { .. });
    let operation = match (route, headers::parse_precondition(headers, supports_if_match)?) {
        (WriteRoute::Add, _) => Operation::Add { memory: convert_memory(body.parse_json().await?) },
        (WriteRoute::Put { id }, None) => {
            Operation::Put { id, memory: convert_memory(body.parse_json().await?) }
        }
        (WriteRoute::Put { id }, Some(precondition)) => {
            let changes = convert_memory(body.parse_json().await?).into();
            Operation::Update { id, precondition, changes }
        }
        (WriteRoute::Patch { id }, precondition) => {
            let precondition = precondition.unwrap_or(Precondition::Exists);
            let patch: MemoryPatch = body.parse_json().await?;
            let replaces_field =
                patch.text.is_some() || patch.metadata.is_some() || patch.embedding.is_some();
            if replaces_field && matches!(precondition, Precondition::Exists) {
                let message = "a PATCH of more than metadata_patch and expires_at needs an If-Match \
                               header with the ETag of a get or write, not *";
                return Err(StoreError::new(ErrorCode::PreconditionRequired, message));
            }
            Operation::Update { id, precondition, changes: convert_patch(patch) }
        }
        (WriteRoute::Delete { id }, _) => Operation::Delete { id },
        (WriteRoute::Batch, _) => return body.parse_and_convert(convert_batch).await,
        (WriteRoute::Import, _) => return Ok(convert_import(body.parse_json().await?)),
        (WriteRoute::DeleteMatching, _) => {
            let request: DeleteMatchingRequest = body.parse_json().await?;
            *is_dry_run = request.dry_run;
            let filter =
                body.executor.parse_filter(request.filter, DELETE_FILTER_COPY_COUNT).await?;
            return Ok(WriteAction::DeleteMatching(filter));
        }
        (WriteRoute::Erase, _) => {
            let request: EraseRequest = body.parse_json().await?;
            check_target("assistant", &request.assistant.as_str(), &assistant)?;
            return Ok(WriteAction::Erase);
        }
    };
    Ok(WriteAction::Batch(vec![operation]))
}

fn convert_import(request: ImportRequest) -> WriteAction {
    let memories = request.memories.into_iter().map(|memory| {
        let replaces = memory.replaces;
        let (id, body) = memory.into_parts();
        (id, MemoryInput { is_imported: true, replaces, ..convert_memory(body) })
    });
    if request.overwrite {
        WriteAction::Batch(memories.map(|(id, memory)| Operation::Put { id, memory }).collect())
    } else {
        WriteAction::Import(memories.collect())
    }
}

fn convert_batch(batch: BatchRequest) -> ApiResult<WriteAction> {
    let operations = batch.operations.into_iter().enumerate().map(|(index, operation)| {
        convert_operation(operation)
            .map_err(|error| StoreError::new(error.code, format!("operations[{index}]: {error}")))
    });
    operations.collect::<ApiResult<_>>().map(WriteAction::Batch)
}

fn convert_operation(operation: BatchOperation) -> ApiResult<Operation> {
    use BatchOperationKind::{Add, Delete, Put, Update};

    let BatchOperation {
        op,
        id,
        if_match,
        text,
        metadata,
        metadata_patch,
        embedding,
        created_at,
        updated_at,
        expires_at,
    } = operation;
    let creates = matches!(op, Add | Put);
    for (name, is_present, is_allowed, is_required) in [
        ("id", id.is_some(), op != Add, op != Add),
        ("if_match", if_match.is_some(), op == Update, false),
        ("text", text.is_some(), op != Delete, creates),
        ("metadata", metadata.is_some(), op != Delete, false),
        ("metadata_patch", metadata_patch.is_some(), op == Update, false),
        ("embedding", embedding.is_some(), op != Delete, false),
        ("created_at", created_at.is_some(), op != Delete, false),
        ("updated_at", updated_at.is_some(), op != Delete, false),
        ("expires_at", expires_at.is_some(), op != Delete, false),
    ] {
        let rule = match is_present {
            true if !is_allowed => "not allowed",
            false if is_required => "required",
            _ => continue,
        };
        let op = format!("{op:?}").to_lowercase();
        return Err(StoreError::invalid_request(format!("field {name} is {rule} when op is {op}")));
    }
    let id = id.unwrap_or_default();
    Ok(match op {
        Add | Put => {
            let (text, metadata) =
                (text.unwrap_or_default(), metadata.filter(|json| json.get() != "null"));
            let memory = convert_memory(MemoryBody {
                text,
                metadata,
                embedding,
                created_at,
                updated_at,
                expires_at: expires_at.flatten(),
            });
            if op == Add { Operation::Add { memory } } else { Operation::Put { id, memory } }
        }
        Update => {
            let precondition = headers::parse_if_match(if_match.as_deref().unwrap_or("*"));
            let changes = convert_patch(MemoryPatch {
                text,
                metadata,
                metadata_patch,
                embedding,
                expires_at,
            });
            let changes = MemoryChanges { created_at, updated_at, ..changes };
            Operation::Update { id, precondition, changes }
        }
        Delete => Operation::Delete { id },
    })
}

fn convert_memory(body: MemoryBody) -> MemoryInput {
    MemoryInput {
        text: body.text,
        metadata: body.metadata.map(convert_metadata),
        embedding: body.embedding.map_or(EmbeddingInput::BuiltIn, convert_embedding),
        created_at: body.created_at,
        updated_at: body.updated_at,
        expires_at: body.expires_at,
        ..MemoryInput::default()
    }
}

fn convert_patch(patch: MemoryPatch) -> MemoryChanges {
    MemoryChanges {
        text: patch.text,
        metadata: patch.metadata.map(convert_metadata),
        metadata_patch: patch.metadata_patch.map(convert_metadata),
        embedding: patch.embedding.map(convert_embedding),
        expires_at: patch.expires_at,
        ..MemoryChanges::default()
    }
}

fn convert_metadata(json: Box<RawValue>) -> String {
    Box::<str>::from(json).into()
}

fn convert_embedding(embedding: Option<Embedding>) -> EmbeddingInput {
    embedding.map_or(EmbeddingInput::None, |embedding| EmbeddingInput::Client(embedding.0))
}
