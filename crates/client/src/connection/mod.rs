//! The connections to one replica: the framed protocol, or else HTTP/2, or else HTTP/1.1.

mod base_url;
mod connector;
mod http1;
mod http2;
mod shared;
mod transport_error;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http::uri::{Authority, Scheme};
use http::{HeaderValue, Uri, header};
use hyper::body::Incoming;
use parking_lot::Mutex;
use recallstore_api::message::{Request, ResponseHead};
use recallstore_framed::PREFACE;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{Instant, timeout};

use self::base_url::BaseUrl;
use self::connector::{Connector, Protocol, Stream};
use self::http1::{Http1Connection, Http1Pool};
use self::http2::Http2Sender;
use self::shared::{ConnectResult, Sender, SharedPool, StreamSlot};
use self::transport_error::TransportError;
use crate::token::split_token_header;
use crate::{ClientOptions, Error, Failure};

pub(crate) use self::connector::Authorities;

/// Later requests join a shared connection that is being opened, so TCP's own backoff would delay
/// them long after a partition has healed.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(8);
/// How long no shared connection is tried after a server has accepted only HTTP/1.1.
const FALLBACK_DURATION: Duration = Duration::from_secs(60);

/// Carries one request.
pub(crate) enum Connection {
    Http1(Http1Connection),
    Shared(Sender, StreamSlot),
}

impl Connection {
    pub fn is_framed(&self) -> bool {
        matches!(self, Self::Shared(Sender::Framed(_), _))
    }
}

/// The unread part of a response.
pub(crate) enum ResponseBody {
    Http1 { frames: Incoming, connection: Http1Connection },
    Http2 { frames: h2::RecvStream, _slot: StreamSlot },
    Framed { frames: recallstore_framed::ResponseBody, _slot: StreamSlot },
}

pub(crate) struct ConnectionPool {
    pub url: String,
    scheme: Scheme,
    authority: Authority,
    host_header: HeaderValue,
    path_prefix: String,
    connector: Connector,
    http1: Http1Pool,
    shared: SharedPool,
    offers_framed_protocol: bool,
    /// Until this time, all requests use HTTP/1.1.
    fallback_end: Mutex<Option<Instant>>,
}

impl ConnectionPool {
    pub fn new(
        url: &str,
        tls: Option<&Authorities>,
        options: &ClientOptions,
    ) -> Result<Self, Error> {
        let reject_url = |reason: &str| Error::InvalidArgument(format!("URL {url:?} {reason}"));
        let reject_syntax = || reject_url(&format!("must be {}", base_url::SYNTAX));
        let BaseUrl { server: parsed_url, path_prefix } =
            BaseUrl::resolve(url, options.balancer_url.as_deref()).ok_or_else(reject_syntax)?;
        Ok(Self {
            url: url.trim_end_matches('/').to_owned(),
            scheme: if parsed_url.uses_tls { Scheme::HTTPS } else { Scheme::HTTP },
            host_header: parsed_url.authority.as_str().parse().map_err(|_| reject_syntax())?,
            connector: Connector::new(&parsed_url, tls).map_err(reject_url)?,
            authority: parsed_url.authority,
            // Only an HTTP proxy removes a prefix.
            offers_framed_protocol: options.is_framed_protocol_enabled && path_prefix.is_empty(),
            path_prefix,
            http1: Http1Pool::default(),
            shared: SharedPool::default(),
            fallback_end: Mutex::default(),
        })
    }

    pub fn uses_tls(&self) -> bool {
        self.scheme == Scheme::HTTPS
    }

    pub async fn acquire_connection(
        self: &Arc<Self>,
        allows_sharing: bool,
    ) -> Result<Connection, Failure> {
        let build_failure = |cause| self.build_failure(TransportError { was_sent: false, cause });
        if allows_sharing
            && let Some(connection) = self.acquire_stream().await.map_err(build_failure)?
        {
            return Ok(connection);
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
        let result = match connection {
            Connection::Shared(Sender::Framed(connection), slot) => {
                let result = slot.wait_for_response(connection.send_request(&request)).await;
                let (head, frames) = result.map_err(|error| self.build_failure(error.into()))?;
                return Ok((head, ResponseBody::Framed { frames, _slot: slot }));
            }
            Connection::Shared(Sender::Http2(sender), slot) => {
                Box::pin(self.send_http2_request(sender, slot, request)).await
            }
            Connection::Http1(connection) => {
                Box::pin(self.send_http1_request(connection, request)).await
            }
        };
        let (head, body) = result.map_err(|error| self.build_failure(error))?.into_parts();
        Ok((ResponseHead::from_http(&head), body))
    }

    async fn send_http1_request(
        &self,
        mut connection: Http1Connection,
        request: Request,
    ) -> Result<http::Response<ResponseBody>, TransportError> {
        let mut request = convert_request(request, &self.path_prefix)?;
        request.headers_mut().insert(header::HOST, self.host_header.clone());
        let response = connection.send_request(request).await?;
        Ok(response.map(|frames| ResponseBody::Http1 { frames, connection }))
    }

    async fn send_http2_request(
        &self,
        mut sender: Http2Sender,
        slot: StreamSlot,
        request: Request,
    ) -> Result<http::Response<ResponseBody>, TransportError> {
        let mut request = convert_request(request, &self.path_prefix)?;
        let mut parts = std::mem::take(request.uri_mut()).into_parts();
        parts.scheme = Some(self.scheme.clone());
        parts.authority = Some(self.authority.clone());
        *request.uri_mut() = Uri::from_parts(parts).expect("the URI has all its parts");
        let response = slot.wait_for_response(sender.send_request(request)).await?;
        Ok(response.map(|frames| ResponseBody::Http2 { frames, _slot: slot }))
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
            ResponseBody::Framed { frames, .. } => {
                frames.read_chunk().await.map_err(io::Error::other)
            }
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
    async fn acquire_stream(self: &Arc<Self>) -> io::Result<Option<Connection>> {
        let now = Instant::now();
        if Some(now) < *self.fallback_end.lock() {
            return Ok(None);
        }
        let slot = self.shared.reserve_stream(now, |result_sender| {
            let pool = self.clone();
            // The handshake has its own task, so that it outlives an abandoned request.
            tokio::spawn(async move {
                let result = timeout(CONNECT_TIMEOUT, pool.open_shared_connection()).await;
                let result = result.unwrap_or_else(|_| Err(io::ErrorKind::TimedOut.into()));
                if matches!(result, Ok(None)) {
                    *pool.fallback_end.lock() = Some(Instant::now() + FALLBACK_DURATION);
                }
                result_sender.send_replace(Some(result));
            });
        });
        Ok(slot.wait_until_open().await?.map(|sender| Connection::Shared(sender, slot)))
    }

    async fn open_http1_connection(&self) -> io::Result<Http1Connection> {
        let (stream, _) = self.connector.open_stream(&[]).await?;
        Http1Connection::from_stream(stream).await
    }

    async fn open_shared_connection(&self) -> ConnectResult {
        const PROTOCOLS: [Protocol; 3] = [Protocol::Framed, Protocol::Http2, Protocol::Http1];
        let offered = if self.offers_framed_protocol { &PROTOCOLS } else { &PROTOCOLS[1..] };
        let (mut stream, mut protocol) = self.connector.open_stream(offered).await?;
        if protocol.is_none() && self.offers_framed_protocol {
            if exchange_prefaces(&mut stream).await.unwrap_or(false) {
                protocol = Some(Protocol::Framed);
            } else {
                (stream, _) = self.connector.open_stream(offered).await?;
            }
        }
        match protocol {
            Some(Protocol::Framed) => {
                let (connection, driver) = recallstore_framed::Connection::new(stream);
                tokio::spawn(driver);
                Ok(Some(Sender::Framed(connection)))
            }
            Some(Protocol::Http1) => {
                self.http1.release_connection(Http1Connection::from_stream(stream).await?);
                Ok(None)
            }
            Some(Protocol::Http2) | None => {
                let (sender, mut driver) = http2::perform_handshake(stream).await?;
                if protocol.is_none() && !http2::probe_server(&mut driver).await {
                    return Ok(None);
                }
                tokio::spawn(driver);
                Ok(Some(Sender::Http2(sender)))
            }
        }
    }
}

/// Returns whether the server of a `stream` without TLS has the framed protocol.
async fn exchange_prefaces(stream: &mut Box<dyn Stream>) -> io::Result<bool> {
    stream.write_all(PREFACE).await?;
    // An HTTP/2 server can send fewer bytes than a preface has, and then wait.
    if stream.read_u8().await? != PREFACE[0] {
        return Ok(false);
    }
    let mut rest = [0; PREFACE.len() - 1];
    stream.read_exact(&mut rest).await?;
    Ok(rest == PREFACE[1..])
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
