//! An HTTP server that hands each request to the test.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use http::Response;
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper_util::rt::{TokioExecutor, TokioIo};
use recallstore_client::api::{ErrorDetail, SearchRequest};
use recallstore_client::{Client, ClientOptions, Error, ErrorCode, Session, WriteOptions};
use recallstore_model::{StoreError, Timestamp, TimestampedKey};
use serde_json::{Value, json};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpSocket};
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinHandle;
use tokio_rustls::TlsAcceptor;

/// Far from the wall clock, so that keys derived from the wall clock would be noticed.
pub const SERVER_TIME: u64 = 1_000_000_000_000_000;
/// Longer than any test runs.
pub const LONG_DURATION: Duration = Duration::from_secs(600);

pub struct MockRequest {
    pub head: http::request::Parts,
    pub body: Bytes,
    /// Whether the response has `Recall-Forwarded`.
    pub is_forwarded: bool,
    /// The value of the `Recall-Warmup` header in the response.
    pub warmup_percent: Option<u32>,
    responder: oneshot::Sender<Response<Full<Bytes>>>,
}

/// Dropping a request closes its connection or stream without an answer.
impl MockRequest {
    pub fn get_header(&self, name: &str) -> Option<String> {
        self.head.headers.get(name).map(|value| value.to_str().unwrap().to_owned())
    }

    pub fn get_key(&self) -> String {
        self.get_header("idempotency-key").unwrap()
    }

    pub fn get_key_time(&self) -> u64 {
        TimestampedKey::parse(self.get_key().as_bytes()).unwrap().unwrap().0
    }

    pub fn is_first_attempt(&self) -> bool {
        self.get_header("recall-first-attempt").is_some_and(|value| value == "true")
    }

    pub fn send_invalid_timestamp(self, required_time: u64) {
        let mut error = ErrorDetail::from(StoreError::new(ErrorCode::InvalidTimestamp, "scripted"));
        error.timestamp = Some(Timestamp(required_time));
        self.send_response(409, json!({ "error": error }));
    }

    pub fn send_response(self, status: u16, body: Value) {
        let mut response = Response::builder().status(status).header("recall-time", SERVER_TIME);
        if let Some(percent) = self.warmup_percent {
            response = response.header("recall-warmup", percent);
        }
        if self.is_forwarded {
            response = response.header("recall-forwarded", "true");
        }
        let _ = self.responder.send(response.body(body.to_string().into()).unwrap());
    }

    /// Sends a body that is valid as the response to a write, a batch of one and a search.
    pub fn send_success(self, token: &str) {
        let body = json!({
            "token": token, "origin": "r1-1.1", "sequence": 1,
            "receipts": [{"token": token, "origin": "r1-1.1", "sequence": 1}],
            "deleted_count": 0, "has_more": false,
            "results": [], "skipped_count": 0, "replica": "r1-1", "watermark": {},
        });
        self.send_response(200, body);
    }

    pub fn send_error(self, code: ErrorCode) {
        let error = ErrorDetail::from(StoreError::new(code, "scripted"));
        self.send_response(code.to_http_status(), json!({ "error": error }));
    }
}

pub struct MockReplica {
    pub url: String,
    pub connection_count: Arc<AtomicUsize>,
    pub status_request_count: Arc<AtomicUsize>,
    requests: mpsc::UnboundedReceiver<MockRequest>,
}

impl MockReplica {
    pub fn start(tls: Option<TlsAcceptor>) -> Self {
        Self::start_with_protocols(tls, true)
    }

    pub fn start_with_protocols(tls: Option<TlsAcceptor>, supports_http2: bool) -> Self {
        let (socket, url) = reserve_port();
        let url = if tls.is_some() { url.replace("http", "https") } else { url };
        let (sender, requests) = mpsc::unbounded_channel();
        let connection_count = Arc::new(AtomicUsize::new(0));
        let status_request_count = Arc::new(AtomicUsize::new(0));
        let listener = socket.listen(128).unwrap();
        tokio::spawn(accept_connections(
            listener,
            tls,
            supports_http2,
            sender,
            connection_count.clone(),
            status_request_count.clone(),
        ));
        Self { url, connection_count, status_request_count, requests }
    }

    pub async fn receive_request(&mut self) -> MockRequest {
        let request = tokio::time::timeout(Duration::from_secs(60), self.requests.recv()).await;
        request.expect("no request arrived").unwrap()
    }

    /// Counts the requests that arrived and that the test has not received.
    pub fn count_requests(&self) -> usize {
        self.requests.len()
    }
}

/// Returns a socket that refuses connections until it listens, and its URL.
pub fn reserve_port() -> (TcpSocket, String) {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let url = format!("http://{}", socket.local_addr().unwrap());
    (socket, url)
}

async fn accept_connections(
    listener: TcpListener,
    tls: Option<TlsAcceptor>,
    supports_http2: bool,
    requests: mpsc::UnboundedSender<MockRequest>,
    connection_count: Arc<AtomicUsize>,
    status_request_count: Arc<AtomicUsize>,
) {
    while let Ok((stream, _)) = listener.accept().await {
        connection_count.fetch_add(1, Ordering::Relaxed);
        stream.set_nodelay(true).unwrap();
        let (requests, status_request_count) = (requests.clone(), status_request_count.clone());
        if let Some(acceptor) = &tls {
            let Ok(stream) = acceptor.accept(stream).await else { continue };
            tokio::spawn(serve_connection(stream, supports_http2, requests, status_request_count));
        } else {
            tokio::spawn(serve_connection(stream, supports_http2, requests, status_request_count));
        }
    }
}

async fn serve_connection(
    stream: impl AsyncRead + AsyncWrite + Unpin + 'static,
    supports_http2: bool,
    requests: mpsc::UnboundedSender<MockRequest>,
    status_request_count: Arc<AtomicUsize>,
) {
    let service = hyper::service::service_fn(|request: http::Request<Incoming>| {
        let (requests, status_request_count) = (requests.clone(), status_request_count.clone());
        async move {
            let (head, body) = request.into_parts();
            let body = body.collect().await.map(|body| body.to_bytes()).unwrap_or_default();
            let (responder, response) = oneshot::channel();
            let request =
                MockRequest { head, body, is_forwarded: false, warmup_percent: None, responder };
            if request.head.uri.path() == "/v1/status" {
                status_request_count.fetch_add(1, Ordering::Relaxed);
                request.send_response(200, json!({}));
            } else {
                let _ = requests.send(request);
            }
            response.await
        }
    });
    let server = hyper_util::server::conn::auto::Builder::new(TokioExecutor::new());
    let server = if supports_http2 { server } else { server.http1_only() };
    let _ = server.serve_connection(TokioIo::new(stream), service).await;
}

/// Options with which no timer of the client fires, apart from backoff.
pub fn build_untimed_options() -> ClientOptions {
    ClientOptions {
        timeout: LONG_DURATION,
        hedge_delay: LONG_DURATION,
        avoidance_period: LONG_DURATION,
        ..ClientOptions::default()
    }
}

pub fn start_replicas<const N: usize>(options: ClientOptions) -> ([MockReplica; N], Session) {
    let replicas = std::array::from_fn(|_| MockReplica::start(None));
    let client = Client::new(replicas.iter().map(|replica| &replica.url), "key", options).unwrap();
    (replicas, client.create_session())
}

/// Starts a write. The task returns the token of its receipt.
pub fn spawn_write(session: &Session) -> JoinHandle<Result<String, Error>> {
    let session = session.clone();
    tokio::spawn(async move {
        let receipt = session.delete_memory("assistant", "id", WriteOptions::default()).await?;
        Ok(receipt.token.into_owned())
    })
}

/// Starts a search. The task returns the token of its response.
pub fn spawn_search(session: &Session) -> JoinHandle<Result<String, Error>> {
    let session = session.clone();
    tokio::spawn(async move {
        Ok(session.search_memories("assistant", &SearchRequest::default()).await?.read.token)
    })
}
