//! TLS configurations for peers and clients, from the replica's certificate.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use rustls::client::Resumption;
use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::WebPkiClientVerifier;
use rustls::{CipherSuite, ClientConfig, RootCertStore};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::ServerConfig;

pub(crate) struct TlsEndpoints {
    pub peer_connector: TlsConnector,
    pub peer_acceptor: TlsAcceptor,
    pub client_acceptor: TlsAcceptor,
}

impl TlsEndpoints {
    pub fn load(config: &ServerConfig) -> Result<Self> {
        let chain = read_certificates(&config.certificate_file)?;
        let key = PrivateKeyDer::from_pem_file(&config.private_key_file)
            .with_context(|| format!("cannot read {}", config.private_key_file.display()))?;
        let mut roots = RootCertStore::empty();
        for certificate in read_certificates(&config.ca_certificate_file)? {
            roots.add(certificate)?;
        }
        let roots = Arc::new(roots);
        let provider = Arc::new(build_provider());

        let mut dialer = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_root_certificates(roots.clone())
            .with_client_auth_cert(chain.clone(), key.clone_key())
            .context("private_key_file does not match certificate_file")?;
        dialer.resumption = Resumption::disabled();

        let server = rustls::ServerConfig::builder_with_provider(provider.clone())
            .with_safe_default_protocol_versions()?;
        let verifier = WebPkiClientVerifier::builder_with_provider(roots, provider).build()?;
        let for_peers = server
            .clone()
            .with_client_cert_verifier(verifier)
            .with_single_cert(chain.clone(), key.clone_key())?;
        let mut for_clients = server.with_no_client_auth().with_single_cert(chain, key)?;
        for_clients.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];

        Ok(Self {
            peer_connector: Arc::new(dialer).into(),
            peer_acceptor: Arc::new(for_peers).into(),
            client_acceptor: Arc::new(for_clients).into(),
        })
    }
}

fn build_provider() -> CryptoProvider {
    #[allow(deprecated, reason = "ring lacks post-quantum key exchange, as the docs state")]
    let mut provider = ring::default_provider();
    // AES-128 has 10 rounds against AES-256's 14, and every replicated byte is encrypted.
    let preferred = CipherSuite::TLS13_AES_128_GCM_SHA256;
    provider.cipher_suites.sort_by_key(|suite| suite.suite() != preferred);
    provider
}

fn read_certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>> {
    let certificates: Vec<_> = CertificateDer::pem_file_iter(path)
        .and_then(Iterator::collect)
        .with_context(|| format!("cannot read {}", path.display()))?;
    ensure!(!certificates.is_empty(), "{} holds no PEM certificate", path.display());
    Ok(certificates)
}

/// Returns bytes from the operating system's secure random number generator.
pub(crate) fn generate_random_bytes<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    let generator = build_provider().secure_random;
    generator.fill(&mut bytes).expect("the operating system provides no random numbers");
    bytes
}
