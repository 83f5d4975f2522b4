//! The body of a request as its protocol delivers it.

use std::future::poll_fn;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::{Body, Incoming};
use recallstore_model::StoreError;
use tokio::time::timeout;

use super::ApiResult;
use super::framed::DeferredUpload;
use crate::admission::fair_semaphore::FairPermit;

const DISCARD_TIMEOUT: Duration = Duration::from_secs(30);

/// The part of a body that the request has not read.
pub(super) enum Upload {
    /// It is empty once it has been read.
    Complete(Bytes),
    Http {
        body: Incoming,
        is_http2: bool,
    },
    Deferred(DeferredUpload),
}

impl Upload {
    pub fn is_finished(&self) -> bool {
        match self {
            Self::Complete(bytes) => bytes.is_empty(),
            Self::Http { body, .. } => body.is_end_stream(),
            Self::Deferred(upload) => upload.remaining_bytes() == 0,
        }
    }

    /// Returns 0 if the client has declared no length.
    pub fn get_declared_bytes(&self) -> usize {
        match self {
            Self::Complete(bytes) => bytes.len(),
            Self::Http { body, .. } => body.size_hint().lower() as usize,
            Self::Deferred(upload) => upload.remaining_bytes(),
        }
    }

    /// Whether unread data would fill the flow-control window of the whole connection.
    pub fn blocks_connection(&self) -> bool {
        matches!(self, Self::Http { is_http2: true, .. })
    }

    /// Returns the next bytes, which may be none. It is cancel safe.
    pub async fn read_chunk(&mut self) -> ApiResult<Bytes> {
        match self {
            Self::Complete(bytes) => Ok(std::mem::take(bytes)),
            Self::Deferred(upload) => Ok(poll_fn(|context| upload.poll_chunk(context)).await),
            Self::Http { body, .. } => match body.frame().await {
                Some(Ok(frame)) => Ok(frame.into_data().unwrap_or_default()),
                Some(Err(error)) => {
                    Err(StoreError::invalid_request(format!("body is incomplete: {error}")))
                }
                None => {
                    *self = Self::Complete(Bytes::new());
                    Ok(Bytes::new())
                }
            },
        }
    }

    /// Reads the rest of a refused HTTP request's body in the background. Closing a socket with
    /// unread data resets it, and a client that is still sending would lose the response.
    pub fn discard_remainder(self, acquire_stream: impl FnOnce() -> Option<FairPermit>) {
        let Self::Http { mut body, is_http2 } = self else { return };
        if body.is_end_stream() {
            return;
        }
        // An open HTTP/2 stream needs a permit. Without one it is reset after its response.
        let stream_permit = is_http2.then(acquire_stream).flatten();
        if !is_http2 || stream_permit.is_some() {
            let read_frames = async move {
                let _permit = stream_permit;
                while let Some(Ok(_)) = body.frame().await {}
            };
            tokio::spawn(timeout(DISCARD_TIMEOUT, read_frames));
        }
    }
}
