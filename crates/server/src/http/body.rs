//! Receives and parses request bodies within limits on size, memory and time.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::{Body, Incoming};
use recallstore_api::parse_object;
use recallstore_model::limits::MAX_BODY_BYTES;
use recallstore_model::{ErrorCode, StoreError};
use recallstore_replica::ApiKey;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tokio::sync::SemaphorePermit;
use tokio::time::timeout;

use super::authentication::check_not_revoked;
use super::execution::MAX_INLINE_BYTES;
use super::{Api, ApiResult};

const DISCARD_TIMEOUT: Duration = Duration::from_secs(30);

pub(super) struct RequestBody {
    /// Checked again after the body, which a client could withhold until after a revocation.
    pub key: Option<Arc<ApiKey>>,
    api: &'static Api,
    stream: Incoming,
    is_complete: bool,
    /// Held until the response, because the parsed request is about as large as its body.
    memory_permit: Option<SemaphorePermit<'static>>,
}

impl RequestBody {
    pub fn new(api: &'static Api, stream: Incoming) -> Self {
        Self { key: None, api, is_complete: stream.is_end_stream(), stream, memory_permit: None }
    }

    /// Parses the body as JSON, whatever its Content-Type. An empty body counts as `{}`.
    pub async fn parse_json<T: DeserializeOwned + Send + 'static>(&mut self) -> ApiResult<T> {
        self.parse_and_convert(Ok).await
    }

    /// Also runs `convert` on the thread that parses, for work that grows with the body.
    pub async fn parse_and_convert<T: DeserializeOwned, U: Send + 'static>(
        &mut self,
        convert: impl FnOnce(T) -> ApiResult<U> + Send + 'static,
    ) -> ApiResult<U> {
        let limit = self.api.connection_timeout;
        let bytes = timeout(limit, self.receive_bytes()).await.map_err(|_| {
            StoreError::invalid_request(format!("body did not arrive within {limit:?}"))
        })??;
        self.key.as_deref().map_or(Ok(()), check_not_revoked)?;
        self.api.process_bytes(bytes.len(), move || convert(parse_object("body", &bytes)?)).await?
    }

    /// Refuses any field. An erase that ignored a `filter` would remove every memory.
    pub async fn check_empty(&mut self) -> ApiResult<()> {
        #[derive(Deserialize)]
        #[serde(deny_unknown_fields)]
        struct NoFields {}

        if self.is_complete { Ok(()) } else { self.parse_json::<NoFields>().await.map(drop) }
    }

    async fn receive_bytes(&mut self) -> ApiResult<Bytes> {
        check_size(self.stream.size_hint().lower() as usize)?;
        // A body that arrives as one chunk, as most do, is not copied.
        let (mut first_chunk, mut joined) = (Bytes::new(), Vec::new());
        while !self.stream.is_end_stream()
            && let Some(frame) = self.stream.frame().await
        {
            let frame = frame.map_err(|error| {
                StoreError::invalid_request(format!("body is incomplete: {error}"))
            })?;
            let Ok(chunk) = frame.into_data() else { continue };
            let byte_count = first_chunk.len() + joined.len() + chunk.len();
            check_size(byte_count)?;
            if byte_count > MAX_INLINE_BYTES {
                self.reserve_memory(chunk.len())?;
            }
            if byte_count == chunk.len() {
                first_chunk = chunk;
            } else {
                joined.extend_from_slice(&std::mem::take(&mut first_chunk));
                joined.extend_from_slice(&chunk);
            }
        }
        self.is_complete = true;
        Ok(if joined.is_empty() { first_chunk } else { joined.into() })
    }

    fn reserve_memory(&mut self, byte_count: usize) -> ApiResult<()> {
        let permit = self.api.body_permits.try_acquire_many(byte_count as u32).map_err(|_| {
            StoreError::new(ErrorCode::Overloaded, "too many large request bodies are in memory")
        })?;
        match &mut self.memory_permit {
            Some(held) => held.merge(permit),
            None => self.memory_permit = Some(permit),
        }
        Ok(())
    }

    /// Reads the rest of a refused request's body in the background. Closing a socket with unread
    /// data resets it, and a client that is still sending would lose the response.
    pub fn discard_remainder(self) {
        if !self.is_complete {
            let mut stream = self.stream;
            let read_frames = async move { while let Some(Ok(_)) = stream.frame().await {} };
            tokio::spawn(timeout(DISCARD_TIMEOUT, read_frames));
        }
    }
}

fn check_size(byte_count: usize) -> ApiResult<()> {
    if byte_count <= MAX_BODY_BYTES {
        return Ok(());
    }
    let message =
        format!("body has at least {byte_count} bytes, but the limit is {MAX_BODY_BYTES}");
    Err(StoreError::new(ErrorCode::BodyTooLarge, message))
}
