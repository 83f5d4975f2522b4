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

pub(super) trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<S: AsyncRead + AsyncWrite + Send + Unpin> Stream for S {}

fn build_tls_connector(ca_certificates_pem: &[u8]) -> Result<TlsConnector, Error> {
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
    let config = ClientConfig::builder_with_provider(provider.into())
        .with_safe_default_protocol_versions()
        .expect("ring supports the default protocol versions")
        .with_root_certificates(roots)
        .with_no_client_auth();
    Ok(Arc::new(config).into())
}

/// The trusted certificate authorities, which follow the changes of their file.
#[derive(Clone)]
pub(crate) struct Authorities {
    file: Option<PathBuf>,
    /// The PEM text, and the connector that trusts it.
    loaded: Arc<Mutex<(Vec<u8>, TlsConnector)>>,
}

impl Authorities {
    pub fn new(pem: &[u8], file: Option<PathBuf>) -> Result<Self, Error> {
        Ok(Self { file, loaded: Arc::new(Mutex::new((pem.to_vec(), build_tls_connector(pem)?))) })
    }

    /// Keeps the previous connector if the file is unusable, or is a pipe.
    fn load_connector(&self) -> TlsConnector {
        let mut loaded = self.loaded.lock();
        if let Some(Ok(pem)) = self.file.as_ref().filter(|file| file.is_file()).map(std::fs::read)
            && pem != loaded.0
            && let Ok(connector) = build_tls_connector(&pem)
        {
            *loaded = (pem, connector);
        }
        loaded.1.clone()
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Protocol {
    Framed,
    Http2,
    Http1,
}

impl Protocol {
    fn to_alpn_name(self) -> &'static [u8] {
        match self {
            Self::Framed => recallstore_framed::ALPN_PROTOCOL,
            Self::Http2 => b"h2",
            Self::Http1 => b"http/1.1",
        }
    }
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

    /// Also returns which of the `offered` protocols TLS has selected, or `None` without TLS.
    pub async fn open_stream(
        &self,
        offered: &[Protocol],
    ) -> io::Result<(Box<dyn Stream>, Option<Protocol>)> {
        let stream = TcpStream::connect((self.host.as_str(), self.port)).await?;
        stream.set_nodelay(true)?;
        let Some((authorities, name)) = &self.tls else { return Ok((Box::new(stream), None)) };
        let names = offered.iter().map(|protocol| protocol.to_alpn_name().to_vec()).collect();
        let connector = authorities.load_connector();
        let stream = connector.with_alpn(names).connect(name.clone(), stream).await?;
        let selected_name = stream.get_ref().1.alpn_protocol();
        let selected = offered.iter().find(|each| Some(each.to_alpn_name()) == selected_name);
        let protocol = selected.copied().unwrap_or(Protocol::Http1);
        Ok((Box::new(stream), Some(protocol)))
    }
}
