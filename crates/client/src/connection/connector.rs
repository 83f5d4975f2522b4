//! Opens TCP and TLS streams to one replica.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use parking_lot::Mutex;
use recallstore_api::{ReplicaUrl, is_loopback_host};
use rustls::crypto::ring::{self, kx_group};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::{CipherSuite, ClientConfig};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;

use crate::Error;

const HTTP2_PROTOCOL: &[u8] = b"h2";

pub(super) trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<S: AsyncRead + AsyncWrite + Send + Unpin> Stream for S {}

/// Two configurations that differ only in the protocols which they offer.
#[derive(Clone)]
struct TlsConnectors {
    http1: TlsConnector,
    http2: TlsConnector,
}

impl TlsConnectors {
    fn new(ca_certificates_pem: &[u8]) -> Result<Self, Error> {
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
        let mut provider = ring::default_provider();
        // The provider prefers P-384, which makes a handshake several times as expensive.
        provider.kx_groups = vec![kx_group::X25519, kx_group::SECP256R1, kx_group::SECP384R1];
        let preferred_suite = CipherSuite::TLS13_AES_128_GCM_SHA256;
        provider.cipher_suites.sort_by_key(|suite| suite.suite() != preferred_suite);
        let mut config = ClientConfig::builder_with_provider(provider.into())
            .with_safe_default_protocol_versions()
            .expect("ring supports the default protocol versions")
            .with_root_certificates(roots)
            .with_no_client_auth();
        let http1 = Arc::new(config.clone()).into();
        config.alpn_protocols = vec![HTTP2_PROTOCOL.to_vec(), b"http/1.1".to_vec()];
        Ok(Self { http1, http2: Arc::new(config).into() })
    }
}

/// The trusted certificate authorities, which follow the changes of their file.
#[derive(Clone)]
pub(crate) struct Authorities {
    file: Option<PathBuf>,
    /// The PEM text, and the connectors that trust it.
    loaded: Arc<Mutex<(Vec<u8>, TlsConnectors)>>,
}

impl Authorities {
    pub fn new(pem: &[u8], file: Option<PathBuf>) -> Result<Self, Error> {
        Ok(Self { file, loaded: Arc::new(Mutex::new((pem.to_vec(), TlsConnectors::new(pem)?))) })
    }

    /// Keeps the previous connectors if the file is unusable, or is a pipe.
    fn load_connectors(&self) -> TlsConnectors {
        let mut loaded = self.loaded.lock();
        if let Some(Ok(pem)) = self.file.as_ref().filter(|file| file.is_file()).map(std::fs::read)
            && pem != loaded.0
            && let Ok(connectors) = TlsConnectors::new(&pem)
        {
            *loaded = (pem, connectors);
        }
        loaded.1.clone()
    }
}

/// What the TLS handshake has selected.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Protocol {
    Http1,
    Http2,
    /// The stream has no TLS.
    Unknown,
}

pub(super) struct Connector {
    host: String,
    port: u16,
    tls: Option<(Authorities, ServerName<'static>)>,
}

impl Connector {
    /// The error completes a sentence that starts with the URL.
    pub fn new(url: &ReplicaUrl, tls: Option<&Authorities>) -> Result<Self, &'static str> {
        let host = url.host().to_owned();
        let tls = if url.uses_tls {
            Some((
                tls.ok_or("needs a CA certificate")?.clone(),
                ServerName::try_from(host.clone()).map_err(|_| "has an invalid host name")?,
            ))
        } else if is_loopback_host(&host) {
            None
        } else {
            return Err("would send the API key unencrypted; use https");
        };
        Ok(Self { host, port: url.port(), tls })
    }

    pub async fn open_stream(&self, offers_http2: bool) -> io::Result<(Box<dyn Stream>, Protocol)> {
        let stream = TcpStream::connect((self.host.as_str(), self.port)).await?;
        stream.set_nodelay(true)?;
        let Some((authorities, name)) = &self.tls else {
            return Ok((Box::new(stream), Protocol::Unknown));
        };
        let connectors = authorities.load_connectors();
        let connector = if offers_http2 { &connectors.http2 } else { &connectors.http1 };
        let stream = connector.connect(name.clone(), stream).await?;
        let is_http2 = stream.get_ref().1.alpn_protocol() == Some(HTTP2_PROTOCOL);
        Ok((Box::new(stream), if is_http2 { Protocol::Http2 } else { Protocol::Http1 }))
    }
}
