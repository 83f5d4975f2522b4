//! Reads the streamed response of `POST /v1/export`.

use std::time::Duration;

use bytes::BytesMut;
use http::{Method, StatusCode};
use recallstore_api::{ExportHeader, ExportRequest, Memory};
use tokio::time::{Instant, timeout};

use crate::body::OpenBody;
use crate::error::parse_body;
use crate::health::RequestClass;
use crate::request::Request;
use crate::{Error, Failure, Session};

/// A replica that sends nothing for this long counts as failed.
const STREAM_IDLE_TIMEOUT: Duration = Duration::from_secs(20);

/// All memories of one or more assistants, from one snapshot.
pub struct ExportPage {
    pub header: ExportHeader,
    remaining_count: usize,
    reader: LineReader,
}

impl Session {
    /// Starts reading a page of whole assistants. Its `header.next_cursor` selects the next page.
    pub async fn export_memories(&self, export: &ExportRequest) -> Result<ExportPage, Error> {
        let request = Request::new(Method::POST, "/v1/export".to_owned())?.with_body(export)?;
        let ExportRequest { assistants, assistant_prefix, token, .. } = export;
        let mut request = (request.mark_long_if(true)).with_scan_fields(
            assistants.as_ref(),
            assistant_prefix.as_deref(),
            token.as_deref(),
        );
        let body = self.dispatch_with_token(&mut request).await?;
        let idle_timeout = self.client().cluster.options.timeout.min(STREAM_IDLE_TIMEOUT);
        let mut reader = LineReader { idle_timeout, body, buffer: BytesMut::new() };
        let mut header: ExportHeader = reader.parse_line().await?;
        self.merge_response(&request, &mut header);
        Ok(ExportPage { remaining_count: header.memory_count, header, reader })
    }
}

impl ExportPage {
    /// Returns the next memory, or `None` after the last.
    ///
    /// After an error the snapshot is gone. Discard the page's memories and request it again.
    pub async fn read_memory(&mut self) -> Result<Option<Memory<'static>>, Error> {
        if self.remaining_count == 0 {
            return Ok(None);
        }
        let memory = self.reader.parse_line().await?;
        self.remaining_count -= 1;
        Ok(Some(memory))
    }
}

struct LineReader {
    idle_timeout: Duration,
    body: OpenBody,
    buffer: BytesMut,
}

impl LineReader {
    /// Parses the next line. After a failure, the next request prefers another replica.
    async fn parse_line<T: serde::de::DeserializeOwned>(&mut self) -> Result<T, Error> {
        let result = self.read_line().await.and_then(|line| parse_body(StatusCode::OK, &line));
        result.map_err(|failure| {
            self.body.endpoint.lock_health(RequestClass::Long).record_failure(Instant::now());
            Error::Unavailable(failure)
        })
    }

    async fn read_line(&mut self) -> Result<BytesMut, Failure> {
        let (pool, frames, limit) =
            (&self.body.endpoint.pool, &mut self.body.frames, self.idle_timeout);
        let mut start = 0;
        loop {
            if let Some(offset) = self.buffer[start..].iter().position(|byte| *byte == b'\n') {
                return Ok(self.buffer.split_to(start + offset + 1));
            }
            start = self.buffer.len();
            let result = timeout(limit, pool.read_chunk(frames)).await;
            let Some(chunk) = result.map_err(|_| Failure::Timeout(limit))?? else {
                let cause = std::io::ErrorKind::UnexpectedEof.into();
                return Err(Failure::ConnectionLost { url: pool.url.clone(), cause });
            };
            self.buffer.extend_from_slice(&chunk);
        }
    }
}
