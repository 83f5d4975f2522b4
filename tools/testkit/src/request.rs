//! A minimal HTTP client without sessions or failover, so that tests see what one replica answers.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use bytes::Bytes;
use http::{HeaderMap, HeaderName, Version};
use http_body_util::{BodyExt, Full};
use hyper::client::conn::{http1, http2};
use hyper_util::rt::{TokioExecutor, TokioIo};
use serde_json::Value;
use tokio::net::TcpStream;

use crate::wait::POLL_INTERVAL;
use crate::{DEFAULT_TIMEOUT, RUNTIME};

/// The refusals that a slow sync or a scheduling gap can cause. They have no effect (W2).
const TRANSIENT_REFUSAL_CODES: [&str; 4] = ["stalled", "overloaded", "catching_up", "no_peer"];
/// A refusal that lasts longer is returned to the test.
const MAX_REFUSAL_DURATION: Duration = Duration::from_secs(10);

/// One request, sent on a connection of its own.
#[derive(Clone)]
#[must_use]
pub struct Request {
    address: SocketAddr,
    message: http::Request<Full<Bytes>>,
}

impl Request {
    pub(crate) fn new(address: SocketAddr, method: &str, path: &str) -> Self {
        let builder = http::Request::builder().method(method).uri(path);
        let message = builder.header("host", address.to_string()).body(Full::default());
        Self { address, message: message.expect("invalid method or path") }
    }

    pub fn with_header(mut self, name: &str, value: &str) -> Self {
        let name: HeaderName = name.parse().expect("invalid header name");
        self.message.headers_mut().insert(name, value.parse().expect("invalid header value"));
        self
    }

    pub fn without_header(mut self, name: &str) -> Self {
        self.message.headers_mut().remove(name);
        self
    }

    /// `body` is a `serde_json::Value`, or text that is sent unchanged.
    pub fn with_body(mut self, body: impl ToString) -> Self {
        *self.message.body_mut() = body.to_string().into();
        self
    }

    pub fn with_http2(mut self) -> Self {
        let uri = format!("http://{}{}", self.address, self.message.uri());
        *self.message.uri_mut() = uri.parse().expect("invalid path");
        *self.message.version_mut() = Version::HTTP_2;
        self
    }

    /// Repeats the request while it gets a transient refusal, and returns the last response.
    #[track_caller]
    pub fn send(self) -> Response {
        self.try_send_with_retries().expect("the request got no response")
    }

    pub fn try_send_with_retries(self) -> Result<Response> {
        let deadline = Instant::now() + MAX_REFUSAL_DURATION;
        loop {
            let response = self.clone().try_send()?;
            let code = response.json["error"]["code"].as_str().unwrap_or_default();
            if !TRANSIENT_REFUSAL_CODES.contains(&code) || Instant::now() > deadline {
                return Ok(response);
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    /// Sends one attempt, for tests that require or forbid a transient refusal.
    #[track_caller]
    pub fn send_once(self) -> Response {
        self.try_send().expect("the request got no response")
    }

    /// Sends one attempt.
    pub fn try_send(self) -> Result<Response> {
        // `block_on` would panic if the caller is inside another runtime.
        let (sender, receiver) = std::sync::mpsc::channel();
        let task = RUNTIME.spawn(async move { sender.send(self.fetch_response().await) });
        let result = receiver.recv_timeout(DEFAULT_TIMEOUT);
        task.abort();
        result.context("timeout waiting for the response")?
    }

    async fn fetch_response(self) -> Result<Response> {
        let stream = TcpStream::connect(self.address).await?;
        stream.set_nodelay(true)?;
        let stream = TokioIo::new(stream);
        let response = if self.message.version() == Version::HTTP_2 {
            let (mut sender, connection) = http2::handshake(TokioExecutor::new(), stream).await?;
            tokio::spawn(connection);
            sender.send_request(self.message).await?
        } else {
            let (mut sender, connection) = http1::handshake(stream).await?;
            tokio::spawn(connection);
            sender.send_request(self.message).await?
        };
        let (head, body) = response.into_parts();
        let text = String::from_utf8_lossy(&body.collect().await?.to_bytes()).into_owned();
        let json = serde_json::from_str(&text).unwrap_or_default();
        Ok(Response { status: head.status.as_u16(), headers: head.headers, text, json })
    }
}

#[derive(Clone, Debug)]
pub struct Response {
    pub status: u16,
    pub headers: HeaderMap,
    pub text: String,
    /// `Null` if `text` is not JSON.
    pub json: Value,
}

impl Response {
    /// Returns the body, and panics unless the status is 200.
    #[track_caller]
    pub fn expect_ok(self) -> Value {
        assert_eq!(self.status, 200, "{}", self.text);
        self.json
    }

    pub fn get_header(&self, name: &str) -> Option<&str> {
        self.headers.get(name)?.to_str().ok()
    }
}
