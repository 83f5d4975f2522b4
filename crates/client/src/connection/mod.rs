//! The connections to one replica: HTTP/2 where the server has it, and HTTP/1.1 otherwise.

mod base_url;
mod connector;
mod http1;
mod http2;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http::uri::{Authority, Scheme};
use http::{HeaderValue, Uri, header};
use hyper::body::Incoming;
use parking_lot::Mutex;
use recallstore_api::message::{Request, ResponseHead};
use tokio::time::{Instant, timeout};

use self::base_url::BaseUrl;
pub(crate) use self::connector::Authorities;
use self::connector::{Connector, Protocol};
use self::http1::{Http1Connection, Http1Pool};
use self::http2::{ConnectResult, Http2Pool, Http2Stream, StreamSlot};
use crate::token::split_token_header;
use crate::{Error, Failure};

/// Shorter than the idle timeouts of common load balancers and NAT gateways.
const IDLE_TIMEOUT: Duration = Duration::from_secs(20);
/// Later requests join a shared connection that is being opened, so TCP's own backoff would delay
/// them long after a partition has healed.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(8);
/// How long HTTP/2 is not tried after a server has declined it.
const FALLBACK_DURATION: Duration = Duration::from_secs(60);

/// Carries one request.
pub(crate) enum Connection {
    Http1(Http1Connection),
    Http2(Http2Stream),
}

/// The unread part of a response.
pub(crate) enum ResponseBody {
    Http1 { frames: Incoming, connection: Http1Connection },
    Http2 { frames: h2::RecvStream, _slot: StreamSlot },
}

struct TransportError {
    /// False only if the server cannot have processed the request.
    was_sent: bool,
    cause: io::Error,
}

impl TransportError {
    fn new(was_sent: bool, cause: impl std::error::Error + Send + Sync + 'static) -> Self {
        Self { was_sent, cause: io::Error::other(cause) }
    }
}

pub(crate) struct ConnectionPool {
    pub url: String,
    scheme: Scheme,
    authority: Authority,
    host_header: HeaderValue,
    path_prefix: String,
    connector: Connector,
    http1: Http1Pool,
    http2: Http2Pool,
    /// Until this time, all requests use HTTP/1.1.
    fallback_end: Mutex<Option<Instant>>,
}

impl ConnectionPool {
    pub fn new(
        url: &str,
        balancer_url: Option<&str>,
        tls: Option<&Authorities>,
    ) -> Result<Self, Error> {
        let reject_url = |reason: &str| Error::InvalidArgument(format!("URL {url:?} {reason}"));
        let reject_syntax = || reject_url(&format!("must be {}", base_url::SYNTAX));
        let BaseUrl { server: parsed_url, path_prefix } =
            BaseUrl::resolve(url, balancer_url).ok_or_else(reject_syntax)?;
        Ok(Self {
            url: url.trim_end_matches('/').to_owned(),
            scheme: if parsed_url.uses_tls { Scheme::HTTPS } else { Scheme::HTTP },
            host_header: parsed_url.authority.as_str().parse().map_err(|_| reject_syntax())?,
            connector: Connector::new(&parsed_url, tls).map_err(reject_url)?,
            authority: parsed_url.authority,
            path_prefix,
            http1: Http1Pool::default(),
            http2: Http2Pool::default(),
            fallback_end: Mutex::default(),
        })
    }

    pub fn uses_tls(&self) -> bool {
        self.scheme == Scheme::HTTPS
    }

    pub async fn acquire_connection(
        self: &Arc<Self>,
        allows_http2: bool,
    ) -> Result<Connection, Failure> {
        let build_failure = |cause| self.build_failure(TransportError { was_sent: false, cause });
        if allows_http2 && let Some(stream) = self.acquire_stream().await.map_err(build_failure)? {
            return Ok(Connection::Http2(stream));
        }
        if let Some(connection) = self.http1.take_connection() {
            return Ok(Connection::Http1(connection));
        }
        // Boxed, since the TLS handshake would add kilobytes to the future of every request.
        Box::pin(self.open_http1_connection()).await.map(Connection::Http1).map_err(build_failure)
    }

    /// Sends `request` and waits for the head of its response.
    pub async fn send_request(
        self: Arc<Self>,
        connection: Connection,
        request: Request,
    ) -> Result<(ResponseHead, ResponseBody), Failure> {
        let build_failure = |error| self.build_failure(error);
        let mut request = convert_request(request, &self.path_prefix).map_err(build_failure)?;
        let response = match connection {
            Connection::Http1(mut connection) => {
                request.headers_mut().insert(header::HOST, self.host_header.clone());
                let response = connection.send_request(request).await.map_err(build_failure)?;
                response.map(|frames| ResponseBody::Http1 { frames, connection })
            }
            Connection::Http2(mut stream) => {
                let mut parts = std::mem::take(request.uri_mut()).into_parts();
                parts.scheme = Some(self.scheme.clone());
                parts.authority = Some(self.authority.clone());
                *request.uri_mut() = Uri::from_parts(parts).expect("the URI has all its parts");
                let response = stream.send_request(request).await.map_err(build_failure)?;
                response.map(|frames| ResponseBody::Http2 { frames, _slot: stream.slot })
            }
        };
        let (head, body) = response.into_parts();
        Ok((ResponseHead::from_http(&head), body))
    }

    /// Reads all of `body`, and makes its connection or stream available again.
    pub async fn read_body(&self, mut body: ResponseBody) -> Result<Bytes, Failure> {
        let mut chunks = smallvec::SmallVec::<[Bytes; 2]>::new();
        while let Some(chunk) = self.read_chunk(&mut body).await? {
            chunks.push(chunk);
        }
        if let ResponseBody::Http1 { connection, .. } = body {
            self.http1.release_connection(connection);
        }
        Ok(if chunks.len() == 1 { chunks.remove(0) } else { chunks.concat().into() })
    }

    /// Reads the next bytes of `body`, or returns `None` at its end.
    pub async fn read_chunk(&self, body: &mut ResponseBody) -> Result<Option<Bytes>, Failure> {
        let result = match body {
            ResponseBody::Http1 { frames, connection } => connection.read_chunk(frames).await,
            ResponseBody::Http2 { frames, .. } => http2::read_chunk(frames).await,
        };
        result.map_err(|cause| self.build_failure(TransportError { was_sent: true, cause }))
    }

    fn build_failure(&self, TransportError { was_sent, cause }: TransportError) -> Failure {
        let url = self.url.clone();
        if was_sent {
            Failure::ConnectionLost { url, cause }
        } else {
            Failure::Connect { url, cause }
        }
    }

    /// Returns `None` if the server speaks only HTTP/1.1.
    async fn acquire_stream(self: &Arc<Self>) -> io::Result<Option<Http2Stream>> {
        let now = Instant::now();
        if Some(now) < *self.fallback_end.lock() {
            return Ok(None);
        }
        let slot = self.http2.reserve_stream(now, |result_sender| {
            let pool = self.clone();
            // The handshake has its own task, so that it outlives an abandoned request.
            tokio::spawn(async move {
                let result = timeout(CONNECT_TIMEOUT, pool.open_http2_connection()).await;
                let result = result.unwrap_or_else(|_| Err(io::ErrorKind::TimedOut.into()));
                if matches!(result, Ok(None)) {
                    *pool.fallback_end.lock() = Some(Instant::now() + FALLBACK_DURATION);
                }
                result_sender.send_replace(Some(result));
            });
        });
        slot.wait_until_open().await
    }

    async fn open_http1_connection(&self) -> io::Result<Http1Connection> {
        let (stream, _) = self.connector.open_stream(false).await?;
        Http1Connection::from_stream(stream).await
    }

    async fn open_http2_connection(&self) -> ConnectResult {
        let (stream, protocol) = self.connector.open_stream(true).await?;
        if protocol == Protocol::Http1 {
            self.http1.release_connection(Http1Connection::from_stream(stream).await?);
            return Ok(None);
        }
        let (sender, mut driver) = http2::perform_handshake(stream).await?;
        if protocol == Protocol::Unknown && !http2::probe_server(&mut driver).await {
            return Ok(None);
        }
        tokio::spawn(driver);
        Ok(Some(sender))
    }
}

fn convert_request(
    Request { mut head, body }: Request,
    path_prefix: &str,
) -> Result<http::Request<Bytes>, TransportError> {
    head.target.insert_str(0, path_prefix);
    // There is room for `Content-Type`, and for `Host` or `Content-Length`.
    let mut headers = head.headers.into_http(2);
    split_token_header(&mut headers);
    if !body.is_empty() {
        headers.insert(header::CONTENT_TYPE, HeaderValue::from_static("application/json"));
    }
    let request = http::Request::builder().method(head.method).uri(head.target).body(body);
    let mut request = request.map_err(|error| TransportError::new(false, error))?;
    *request.headers_mut() = headers;
    Ok(request)
}
