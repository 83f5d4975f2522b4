//! HTTP/1.1 connections, each of which carries one request at a time.
//!
//! A connection has no task of its own. The request's future drives it, which saves two task
//! wake-ups per request.

use std::collections::VecDeque;
use std::io;
use std::pin::{Pin, pin};
use std::task::{Context, Waker};

use bytes::Bytes;
use http::{Request, Response};
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::client::conn::http1;
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::connector::Stream;
use super::shared::IDLE_TIMEOUT;
use super::transport_error::TransportError;

pub(crate) struct Http1Connection {
    sender: http1::SendRequest<Full<Bytes>>,
    /// Performs the socket I/O. It is `None` once the connection has closed.
    driver: Option<Pin<Box<dyn Future<Output = hyper::Result<()>> + Send>>>,
}

impl Http1Connection {
    pub(super) async fn from_stream(stream: Box<dyn Stream>) -> io::Result<Self> {
        let (sender, driver) =
            http1::handshake(TokioIo::new(stream)).await.map_err(io::Error::other)?;
        Ok(Self { sender, driver: Some(Box::pin(driver)) })
    }

    pub(super) async fn send_request(
        &mut self,
        request: Request<Bytes>,
    ) -> Result<Response<Incoming>, TransportError> {
        let response = self.sender.try_send_request(request.map(Full::new));
        let result = self.drive_until(response).await;
        result.map_err(|error| TransportError::new(error.message().is_none(), error.into_error()))
    }

    pub(super) async fn read_chunk(&mut self, body: &mut Incoming) -> io::Result<Option<Bytes>> {
        let frame = self.drive_until(body.frame()).await.transpose().map_err(io::Error::other)?;
        Ok(frame.map(|frame| frame.into_data().unwrap_or_default()))
    }

    fn poll_driver(&mut self, context: &mut Context<'_>) {
        // Dropping a finished driver delivers its error to the request in flight.
        self.driver.take_if(|driver| driver.as_mut().poll(context).is_ready());
    }

    /// Detects a close by the server, so that a write is not needlessly put in doubt.
    fn is_reusable(&mut self) -> bool {
        self.poll_driver(&mut Context::from_waker(Waker::noop()));
        self.driver.is_some() && self.sender.is_ready()
    }

    async fn drive_until<T>(&mut self, future: impl Future<Output = T>) -> T {
        let mut future = pin!(future);
        std::future::poll_fn(|context| {
            self.poll_driver(context);
            future.as_mut().poll(context)
        })
        .await
    }
}

/// Holds the idle connections with the times of their last use, oldest first.
#[derive(Default)]
pub(super) struct Http1Pool(Mutex<VecDeque<(Http1Connection, Instant)>>);

impl Http1Pool {
    pub fn take_connection(&self) -> Option<Http1Connection> {
        loop {
            let (mut connection, last_use) = self.0.lock().pop_back()?;
            if last_use.elapsed() < IDLE_TIMEOUT && connection.is_reusable() {
                return Some(connection);
            }
        }
    }

    pub fn release_connection(&self, connection: Http1Connection) {
        let now = Instant::now();
        let mut idle_connections = self.0.lock();
        idle_connections.pop_front_if(|(_, last_use)| now - *last_use >= IDLE_TIMEOUT);
        idle_connections.push_back((connection, now));
    }
}
