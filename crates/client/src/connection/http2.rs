//! HTTP/2 connections, for a server without the framed protocol, such as a proxy.

use std::io;
use std::task::{Context, Poll, Waker};

use bytes::Bytes;
use h2::client::SendRequest;
use h2::{Reason, RecvStream};
use http::{Request, Response, header};

use super::connector::Stream;
use super::transport_error::TransportError;

/// The windows let a large response cross regions in one round trip.
const STREAM_WINDOW_BYTES: u32 = 4 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 16 << 20;

pub(super) type Driver = h2::client::Connection<Box<dyn Stream>>;

/// The returned driver performs the socket I/O, and ends once nothing refers to the connection.
pub(super) async fn perform_handshake(
    stream: Box<dyn Stream>,
) -> io::Result<(Http2Sender, Driver)> {
    let mut builder = h2::client::Builder::new();
    (builder.enable_push(false))
        .initial_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES);
    let (sender, driver) = builder.handshake(stream).await.map_err(io::Error::other)?;
    Ok((Http2Sender(sender), driver))
}

/// Returns whether the server answers an HTTP/2 ping.
pub(super) async fn probe_server(driver: &mut Driver) -> bool {
    let mut pings = driver.ping_pong().expect("a connection is probed once");
    tokio::select! {
        result = pings.ping(h2::Ping::opaque()) => result.is_ok(),
        _ = driver => false,
    }
}

#[derive(Clone)]
pub(crate) struct Http2Sender(SendRequest<Bytes>);

impl Http2Sender {
    pub(super) fn is_open(&self) -> bool {
        let readiness = self.0.clone().poll_ready(&mut Context::from_waker(Waker::noop()));
        !matches!(readiness, Poll::Ready(Err(_)))
    }

    /// `request` must have an absolute URI.
    pub(super) async fn send_request(
        &mut self,
        request: Request<Bytes>,
    ) -> Result<Response<RecvStream>, TransportError> {
        let (mut head, body) = request.into_parts();
        if !body.is_empty() {
            head.headers.insert(header::CONTENT_LENGTH, body.len().into());
        }
        let result = self.0.send_request(Request::from_parts(head, ()), body.is_empty());
        let (response, mut upload) = result.map_err(|error| TransportError::new(false, error))?;
        if !body.is_empty() {
            // If the stream has already ended, `response` has the server's answer or the cause.
            _ = upload.send_data(body, true);
        }
        response.await.map_err(|error| TransportError::new(!is_unprocessed(&error), error))
    }
}

/// Whether the server guarantees that it has not processed the stream (RFC 9113, section 8.7).
fn is_unprocessed(error: &h2::Error) -> bool {
    let reason = if error.is_go_away() { Reason::NO_ERROR } else { Reason::REFUSED_STREAM };
    error.is_remote() && error.reason() == Some(reason)
}

pub(super) async fn read_chunk(body: &mut RecvStream) -> io::Result<Option<Bytes>> {
    let Some(chunk) = body.data().await.transpose().map_err(io::Error::other)? else {
        return Ok(None);
    };
    body.flow_control().release_capacity(chunk.len()).map_err(io::Error::other)?;
    Ok(Some(chunk))
}
