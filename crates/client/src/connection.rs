//! Pooled HTTP/1.1 connections to one replica.
//!
//! A connection has no task of its own: the request's future drives it. That saves two task
//! wake-ups per request, and dropping an abandoned attempt closes its socket.

use std::collections::VecDeque;
use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Waker};
use std::time::Duration;

use bytes::Bytes;
use http::{HeaderValue, Request, Response, header};
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::client::conn::http1;
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use recallstore_api::{ReplicaUrl, is_loopback_host};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::time::Instant;
use tokio_rustls::TlsConnector;

use crate::{Error, Failure};

/// Shorter than the idle timeouts of common load balancers and NAT gateways.
const IDLE_TIMEOUT: Duration = Duration::from_secs(20);

pub(crate) fn build_tls_connector(ca_certificates_pem: &[u8]) -> Result<TlsConnector, Error> {
    let mut roots = rustls::RootCertStore::empty();
    // After a byte order mark, the parser would silently skip the first certificate.
    let pem =
        ca_certificates_pem.strip_prefix("\u{feff}".as_bytes()).unwrap_or(ca_certificates_pem);
    let certificates = CertificateDer::pem_slice_iter(pem).map_while(Result::ok);
    roots.add_parsable_certificates(certificates);
    if roots.is_empty() {
        let message = "the CA certificate contains no valid PEM certificate";
        return Err(Error::InvalidArgument(message.to_owned()));
    }
    #[allow(deprecated, reason = "ring lacks post-quantum key exchange, as the server does")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let config = rustls::ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .expect("ring supports the default protocol versions")
        .with_root_certificates(roots)
        .with_no_client_auth();
    Ok(Arc::new(config).into())
}

pub(crate) struct Connection {
    sender: http1::SendRequest<Full<Bytes>>,
    /// Performs the socket I/O. `None` once the connection has closed.
    driver: Option<Pin<Box<dyn Future<Output = hyper::Result<()>> + Send>>>,
}

impl Connection {
    async fn from_stream<S>(stream: S) -> io::Result<Self>
    where
        S: AsyncRead + AsyncWrite + Send + Unpin + 'static,
    {
        let (sender, driver) =
            http1::handshake(TokioIo::new(stream)).await.map_err(io::Error::other)?;
        Ok(Self { sender, driver: Some(Box::pin(driver)) })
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

pub(crate) struct ConnectionPool {
    pub url: String,
    host_header: HeaderValue,
    host: String,
    port: u16,
    tls: Option<(TlsConnector, ServerName<'static>)>,
    /// Each with the time of its last use, oldest first.
    idle_connections: Mutex<VecDeque<(Connection, Instant)>>,
}

impl ConnectionPool {
    pub fn new(url: &str, tls_connector: Option<&TlsConnector>) -> Result<Self, Error> {
        let reject_url = |reason: &str| Error::InvalidArgument(format!("URL {url:?} {reason}"));
        let reject_syntax = || reject_url(&format!("must be {}", ReplicaUrl::SYNTAX));
        let parsed_url = ReplicaUrl::parse(url).ok_or_else(reject_syntax)?;
        let host = parsed_url.host().to_owned();
        let tls = if parsed_url.uses_tls {
            Some((
                tls_connector.ok_or_else(|| reject_url("needs a CA certificate"))?.clone(),
                ServerName::try_from(host.clone()).map_err(|_| reject_syntax())?,
            ))
        } else if is_loopback_host(&host) {
            None
        } else {
            return Err(reject_url("would send the API key unencrypted; use https"));
        };
        Ok(Self {
            url: url.trim_end_matches('/').to_owned(),
            host_header: parsed_url.authority.as_str().parse().map_err(|_| reject_syntax())?,
            port: parsed_url.port(),
            host,
            tls,
            idle_connections: Mutex::default(),
        })
    }

    pub async fn acquire_connection(&self) -> Result<Connection, Failure> {
        if let Some(connection) = self.take_idle_connection() {
            return Ok(connection);
        }
        // Boxed, since the TLS handshake would add kilobytes to the future of every request.
        let result = Box::pin(self.open_connection()).await;
        result.map_err(|cause| Failure::Connect { url: self.url.clone(), cause })
    }

    /// Sends `request` and waits for the head of its response.
    pub async fn send_request(
        &self,
        connection: &mut Connection,
        mut request: Request<Full<Bytes>>,
    ) -> Result<Response<Incoming>, Failure> {
        request.headers_mut().insert(header::HOST, self.host_header.clone());
        let response = connection.sender.try_send_request(request);
        let result = connection.drive_until(response).await;
        result.map_err(|error| self.build_failure(error.message().is_none(), error.into_error()))
    }

    /// Reads all of `body` and returns `connection` to the pool.
    pub async fn read_body(
        &self,
        mut connection: Connection,
        body: Incoming,
    ) -> Result<Bytes, Failure> {
        let result = connection.drive_until(body.collect()).await;
        let bytes = result.map_err(|error| self.build_failure(true, error))?.to_bytes();
        self.release_connection(connection);
        Ok(bytes)
    }

    /// Reads the next bytes of `body`, and fails at its end.
    pub async fn read_chunk(
        &self,
        connection: &mut Connection,
        body: &mut Incoming,
    ) -> Result<Bytes, Failure> {
        match connection.drive_until(body.frame()).await {
            Some(Ok(frame)) => Ok(frame.into_data().unwrap_or_default()),
            Some(Err(error)) => Err(self.build_failure(true, error)),
            None => Err(Failure::ConnectionLost {
                url: self.url.clone(),
                cause: io::ErrorKind::UnexpectedEof.into(),
            }),
        }
    }

    fn build_failure(&self, was_sent: bool, error: hyper::Error) -> Failure {
        let (url, cause) = (self.url.clone(), io::Error::other(error));
        if was_sent {
            Failure::ConnectionLost { url, cause }
        } else {
            Failure::Connect { url, cause }
        }
    }

    fn take_idle_connection(&self) -> Option<Connection> {
        loop {
            let (mut connection, last_use) = self.idle_connections.lock().pop_back()?;
            if last_use.elapsed() < IDLE_TIMEOUT && connection.is_reusable() {
                return Some(connection);
            }
        }
    }

    fn release_connection(&self, connection: Connection) {
        let now = Instant::now();
        let mut idle_connections = self.idle_connections.lock();
        idle_connections.pop_front_if(|(_, last_use)| now - *last_use >= IDLE_TIMEOUT);
        idle_connections.push_back((connection, now));
    }

    async fn open_connection(&self) -> io::Result<Connection> {
        let stream = TcpStream::connect((self.host.as_str(), self.port)).await?;
        stream.set_nodelay(true)?;
        match &self.tls {
            Some((connector, name)) => {
                Connection::from_stream(connector.connect(name.clone(), stream).await?).await
            }
            None => Connection::from_stream(stream).await,
        }
    }
}
