//! The typed operations on memories.

mod reads;

use bytes::Bytes;
use http::{HeaderValue, Method, StatusCode};
use recallstore_api::headers::is_valid_request_id;
use recallstore_api::{
    AssistantsResponse, BatchOperation, BatchOperationKind, BatchRequest, BatchResponse,
    ConflictsResponse, CountResponse, DeleteMatchingRequest, DeleteMatchingResponse, EraseRequest,
    GetResponse, ImportRequest, ImportResponse, ListResponse, MemoryBody, MemoryPatch, Receipt,
    SearchResponse, TraceResponse,
};
use recallstore_model::{DateTime, EntityTag, choose_request_timestamp, limits};
use serde::de::DeserializeOwned;
use serde_json::value::RawValue;
use tokio::time::Instant;

use crate::attempts::{LatestKeyTimestamp, advance_key_timestamp, generate_key};
use crate::body::FromBody;
use crate::call::{dispatch_in_call, dispatch_request, refresh_server_time};
use crate::error::parse_body;
use crate::request::Request;
use crate::shard_router::RoutingKey;
use crate::target::Target;
use crate::token::RequestToken;
use crate::unresolved::{OutcomeGuard, WriteSet};
use crate::{Client, Error, Precondition, SessionToken, WriteOptions};

/// A sequence of requests that sees its own acknowledged writes on every replica.
/// It holds no connection. Clones share the token, and requests may run concurrently.
#[derive(Clone, Debug)]
pub struct Session {
    client: Client,
    token: SessionToken,
    key_timestamp: LatestKeyTimestamp,
    request_id: Option<HeaderValue>,
}

impl Client {
    pub fn create_session(&self) -> Session {
        self.resume_session(SessionToken::default())
    }

    /// Returns a session that reads and advances `token`.
    pub fn resume_session(&self, token: SessionToken) -> Session {
        Session::new(self.clone(), token)
    }
}

impl Session {
    pub(crate) fn new(client: Client, token: SessionToken) -> Self {
        Self { client, token, key_timestamp: LatestKeyTimestamp::default(), request_id: None }
    }

    /// Returns the same session, whose requests have `request_id` in the replicas' logs and in their
    /// lists of slow requests.
    pub fn with_request_id(&self, request_id: &str) -> Result<Self, Error> {
        let value = HeaderValue::from_str(request_id).ok();
        let value = value.filter(|value| is_valid_request_id(value.as_bytes())).ok_or_else(|| {
            Error::InvalidArgument(format!(
                "request_id is {request_id:?}, but must be 1 to 128 ASCII letters, digits or -_.:"
            ))
        })?;
        Ok(Self { request_id: Some(value), ..self.clone() })
    }

    pub fn token(&self) -> &SessionToken {
        &self.token
    }

    pub(crate) fn client(&self) -> &Client {
        &self.client
    }

    /// Returns a timestamped key for [`WriteOptions`]. Store it before the write, so that the write
    /// can be repeated safely after a crash. The write is ordered at the time of this call.
    pub async fn generate_idempotency_key(&self) -> Result<String, Error> {
        refresh_server_time(&self.client, Instant::now(), true).await?;
        let server_time = self.client.cluster.estimate_server_time();
        let token_timestamp = self.token.take_snapshot().get_latest_timestamp();
        let timestamp = choose_request_timestamp(server_time, token_timestamp);
        Ok(generate_key(advance_key_timestamp(&self.key_timestamp, timestamp)))
    }

    /// Stores a memory under a generated id.
    pub async fn add_memory(
        &self,
        assistant: &str,
        memory: &MemoryBody,
        options: WriteOptions<'_>,
    ) -> Result<Receipt<'static>, Error> {
        let request = build_assistant_request(assistant, "/memories")?;
        self.send_request(request.with_body(memory)?.into_write(options)?).await
    }

    /// Creates or replaces the memory `id`.
    pub async fn put_memory(
        &self,
        assistant: &str,
        id: &str,
        memory: &MemoryBody,
        options: WriteOptions<'_>,
    ) -> Result<Receipt<'static>, Error> {
        let MemoryBody { text, metadata, embedding, created_at, updated_at, expires_at } =
            memory.clone();
        let operation = BatchOperation {
            op: BatchOperationKind::Put,
            text: Some(text),
            metadata,
            embedding,
            created_at,
            updated_at,
            expires_at: expires_at.map(Some),
            ..BatchOperation::default()
        };
        self.send_operation(assistant, id, operation, options).await
    }

    /// Replaces an existing memory. Unlike a put, it loses to a concurrent delete.
    pub async fn update_memory(
        &self,
        assistant: &str,
        id: &str,
        precondition: Precondition,
        memory: &MemoryBody,
        options: WriteOptions<'_>,
    ) -> Result<Receipt<'static>, Error> {
        // A proxy may repeat a PUT on another replica, so this uses the equivalent POST route.
        let target = build_memory_target(assistant, id)?.with_path("/put");
        let request = build_request(Method::POST, assistant, target)?.with_body(memory)?;
        let request = request.with_write_set(WriteSet::for_update(assistant, id));
        self.send_request(request.with_precondition(precondition).into_write(options)?).await
    }

    /// Replaces the given fields of a memory that is unchanged since the response with `etag`.
    pub async fn patch_memory(
        &self,
        assistant: &str,
        id: &str,
        etag: EntityTag,
        patch: &MemoryPatch,
        options: WriteOptions<'_>,
    ) -> Result<Receipt<'static>, Error> {
        let request = build_memory_request(Method::PATCH, assistant, id)?.with_body(patch)?;
        let request = request.with_write_set(WriteSet::for_update(assistant, id));
        let request = request.with_precondition(Precondition::Matches(etag));
        self.send_request(request.into_write(options)?).await
    }

    /// Sets the top-level metadata keys of the object `changes`, and removes those that are null.
    pub async fn patch_metadata(
        &self,
        assistant: &str,
        id: &str,
        changes: &RawValue,
        options: WriteOptions<'_>,
    ) -> Result<Receipt<'static>, Error> {
        let patch = MemoryPatch { metadata_patch: Some(changes.to_owned()), ..Default::default() };
        self.send_unconditional_patch(assistant, id, &patch, options).await
    }

    /// Changes when a memory expires, or with `None` removes its expiry. It keeps `updated_at`, and
    /// fails if the memory has already expired.
    pub async fn set_expiry(
        &self,
        assistant: &str,
        id: &str,
        expires_at: Option<DateTime>,
        options: WriteOptions<'_>,
    ) -> Result<Receipt<'static>, Error> {
        let patch = MemoryPatch { expires_at: Some(expires_at), ..Default::default() };
        self.send_unconditional_patch(assistant, id, &patch, options).await
    }

    async fn send_unconditional_patch(
        &self,
        assistant: &str,
        id: &str,
        patch: &MemoryPatch,
        options: WriteOptions<'_>,
    ) -> Result<Receipt<'static>, Error> {
        let request = build_memory_request(Method::PATCH, assistant, id)?.with_body(patch)?;
        let request = request.with_write_set(WriteSet::for_update(assistant, id));
        self.send_request(request.into_write(options)?).await
    }

    /// Succeeds also if the memory is absent.
    pub async fn delete_memory(
        &self,
        assistant: &str,
        id: &str,
        options: WriteOptions<'_>,
    ) -> Result<Receipt<'static>, Error> {
        let operation =
            BatchOperation { op: BatchOperationKind::Delete, ..BatchOperation::default() };
        self.send_operation(assistant, id, operation, options).await
    }

    /// Sends a batch of one, which is a POST. A proxy may repeat a PUT or DELETE on another replica,
    /// whose refusal would hide that the first one has committed it.
    async fn send_operation(
        &self,
        assistant: &str,
        id: &str,
        operation: BatchOperation,
        options: WriteOptions<'_>,
    ) -> Result<Receipt<'static>, Error> {
        limits::check_id(id).map_err(Error::from_limit)?;
        let operations = vec![BatchOperation { id: Some(id.to_owned()), ..operation }];
        let SingleOperationResponse { receipts: [receipt], .. } =
            self.send_batch(assistant, &BatchRequest { operations }, options).await?;
        Ok(receipt)
    }

    /// Applies the operations atomically, in order.
    pub async fn write_batch(
        &self,
        assistant: &str,
        batch: &BatchRequest,
        options: WriteOptions<'_>,
    ) -> Result<BatchResponse<'static>, Error> {
        self.send_batch(assistant, batch, options).await
    }

    async fn send_batch<T: SessionResponse>(
        &self,
        assistant: &str,
        batch: &BatchRequest,
        options: WriteOptions<'_>,
    ) -> Result<T, Error> {
        let mut write_set = WriteSet::new(assistant);
        for operation in &batch.operations {
            write_set.has_delete |= matches!(operation.op, BatchOperationKind::Delete);
            if matches!(operation.op, BatchOperationKind::Put) {
                write_set.put_ids.extend(operation.id.clone());
            }
            let ids = match operation.op {
                BatchOperationKind::Add => continue,
                BatchOperationKind::Put | BatchOperationKind::Delete => &mut write_set.replaced_ids,
                BatchOperationKind::Update => &mut write_set.updated_ids,
            };
            ids.extend(operation.id.clone());
        }
        let request = build_assistant_request(assistant, "/batch")?.with_write_set(write_set);
        self.send_request(request.with_body(batch)?.into_write(options)?).await
    }

    /// Creates the memories whose ids were never written, and reports the state of the others.
    pub async fn import_memories(
        &self,
        assistant: &str,
        import: &ImportRequest,
        options: WriteOptions<'_>,
    ) -> Result<ImportResponse, Error> {
        let mut write_set = WriteSet::new(assistant);
        if import.overwrite {
            write_set.replaced_ids.extend(import.memories.iter().map(|memory| memory.id.clone()));
            write_set.put_ids.clone_from(&write_set.replaced_ids);
        }
        let request = build_assistant_request(assistant, "/import")?.with_write_set(write_set);
        self.send_request(request.with_body(import)?.into_write(options)?).await
    }

    /// Deletes up to 10,000 matches atomically. Repeat it while `has_more` is set.
    /// With `selection.dry_run`, it is a read, and `options` do not apply.
    pub async fn delete_matching(
        &self,
        assistant: &str,
        selection: &DeleteMatchingRequest,
        options: WriteOptions<'_>,
    ) -> Result<DeleteMatchingResponse, Error> {
        let request = build_assistant_request(assistant, "/delete")?;
        let request = request.with_body(selection)?.mark_long_if(true);
        if selection.dry_run {
            return self.send_request(request).await;
        }
        let write_set = WriteSet { is_filter_delete: true, ..WriteSet::new(assistant) };
        let request = request.with_write_set(write_set).require_new_time_sample();
        self.send_request(request.into_write(options)?).await
    }

    /// Deletes everything that was written to `assistant` earlier, in any region.
    pub async fn erase_assistant(
        &self,
        assistant: &str,
        options: WriteOptions<'_>,
    ) -> Result<Receipt<'static>, Error> {
        let request = build_assistant_request(assistant, "/erase")?
            .with_body(&EraseRequest { assistant: assistant.to_owned() })?
            .with_write_set(WriteSet { is_erase: true, ..WriteSet::new(assistant) })
            .require_new_time_sample();
        self.send_request(request.into_write(options)?).await
    }

    pub(crate) async fn send_request<T: SessionResponse>(
        &self,
        mut request: Request,
    ) -> Result<T, Error> {
        let started_at = Instant::now();
        if !request.write_set.updated_ids.is_empty() {
            Box::pin(self.resolve_writes(&request, started_at)).await?;
        }
        self.attach_session(&mut request);
        let mut guard = OutcomeGuard::new(&self.client.cluster.unresolved_writes, &request);
        let body: Bytes = dispatch_in_call(&self.client, &request, started_at).await?;
        let mut response: T =
            parse_body(StatusCode::OK, &body).map_err(|failure| request.build_error(failure))?;
        self.merge_response(&request, &mut response);
        guard.mark_acknowledged();
        Ok(response)
    }

    /// Advances the session's token, and gives `response` the parts of the other shards.
    pub(crate) fn merge_response(&self, request: &Request, response: &mut impl SessionResponse) {
        self.token.merge_response(request.token.get_selected().as_ref(), response.token());
        if let Some(token) = request.token.complete_response(response.token()) {
            response.set_token(token);
        }
    }

    pub(crate) async fn dispatch_with_token<B: FromBody>(
        &self,
        request: &mut Request,
    ) -> Result<B, Error> {
        self.attach_session(request);
        dispatch_request(&self.client, request).await
    }

    fn attach_session(&self, request: &mut Request) {
        request.token = RequestToken::new(&self.token);
        request.session_token = Some(self.token.clone());
        request.request_id = self.request_id.clone();
        if let Some(attempts) = &mut request.attempts {
            attempts.get_mut().session_timestamp = Some(self.key_timestamp.clone());
        }
    }

    /// Repeats the client's unresolved puts of the ids that `request` updates.
    async fn resolve_writes(&self, request: &Request, started_at: Instant) -> Result<(), Error> {
        let writes = &self.client.cluster.unresolved_writes;
        let find_write = || writes.lock().find_write(request);
        while let Some(write) = find_write() {
            if !write.is_repeatable() {
                return Err(Error::InvalidArgument(format!(
                    "the update was not sent, because a write with a put of its id has an unknown \
                     outcome; repeat that write with idempotency key {:?}, or put the memory again",
                    write.request.get_key()
                )));
            }
            let mut repeat = write.request.to_repeat();
            // The caller does not see a refusal of the repeat, so that must not change a token.
            let original_token = repeat.session_token.take();
            match dispatch_in_call::<Bytes>(&self.client, &repeat, started_at).await {
                Ok(body) => {
                    let TokenField { token } =
                        parse_body(StatusCode::OK, &body).map_err(Error::Unavailable)?;
                    // The updates of both sessions must wait for the write from now on.
                    for session_token in original_token.iter().chain([&self.token]) {
                        session_token.merge_response(None, &token);
                        session_token.resolve_puts(repeat.get_key_timestamp());
                    }
                }
                // The update itself was not sent.
                Err(Error::Unknown(unknown)) => return Err(Error::Unavailable(unknown.cause)),
                Err(error) if error.is_retryable() => return Err(error),
                // The write is invalid, so no further repeat would succeed.
                Err(_) => {}
            }
            writes.lock().remove_write(&write);
        }
        Ok(())
    }
}

/// The field that all responses of a session share.
#[derive(serde::Deserialize)]
struct TokenField {
    token: String,
}

#[derive(serde::Deserialize)]
struct SingleOperationResponse {
    receipts: [Receipt<'static>; 1],
    token: String,
}

// Names are checked here because an empty path segment could select another route.
fn build_assistant_target(assistant: &str) -> Result<Target, Error> {
    limits::check_assistant(assistant).map_err(Error::from_limit)?;
    Ok(Target::new("/v1/assistants").with_segment("assistant", assistant))
}

fn build_memory_target(assistant: &str, id: &str) -> Result<Target, Error> {
    limits::check_id(id).map_err(Error::from_limit)?;
    Ok(build_assistant_target(assistant)?.with_path("/memories").with_segment("id", id))
}

fn build_request(method: Method, assistant: &str, target: Target) -> Result<Request, Error> {
    let routing_key = RoutingKey::Assistant(assistant.to_owned());
    Ok(Request::new(method, target.into())?.with_routing_key(routing_key))
}

fn build_assistant_request(assistant: &str, suffix: &str) -> Result<Request, Error> {
    build_request(Method::POST, assistant, build_assistant_target(assistant)?.with_path(suffix))
}

fn build_memory_request(method: Method, assistant: &str, id: &str) -> Result<Request, Error> {
    build_request(method, assistant, build_memory_target(assistant, id)?)
}

pub(crate) trait SessionResponse: DeserializeOwned {
    fn token(&self) -> &str;

    fn set_token(&mut self, token: String);
}

macro_rules! implement_session_response {
    ($($type:ty => $($field:ident).+ $([$receipts:ident])?,)+) => {
        $(impl SessionResponse for $type {
            fn token(&self) -> &str {
                &self.$($field).+
            }

            fn set_token(&mut self, token: String) {
                $(self.$receipts.iter_mut().for_each(|receipt| receipt.set_token(token.clone()));)?
                self.$($field).+ = token.into();
            }
        })+
    };
}

implement_session_response! {
    Receipt<'static> => token,
    BatchResponse<'static> => token [receipts],
    SingleOperationResponse => token [receipts],
    DeleteMatchingResponse => read.token,
    GetResponse<'static> => read.token,
    TraceResponse<'static> => read.token,
    SearchResponse<'static> => read.token,
    ListResponse<'static> => read.token,
    CountResponse => read.token,
    AssistantsResponse => read.token,
    ConflictsResponse => read.token,
    ImportResponse => token,
    recallstore_api::ExportHeader => read.token,
    recallstore_api::CreateKeyResponse => receipt.token,
    recallstore_api::KeyReceipt => token,
    recallstore_api::KeysResponse => read.token,
}
