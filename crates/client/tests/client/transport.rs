use std::sync::Arc;
use std::sync::atomic::Ordering;

use recallstore_client::{Client, ClientOptions, Error, Failure};
use rustls::pki_types::PrivatePkcs8KeyDer;
use tokio_rustls::TlsAcceptor;

use crate::mock::*;

/// Returns an acceptor and its self-signed certificate.
fn create_acceptor() -> (TlsAcceptor, String) {
    let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let key = PrivatePkcs8KeyDer::from(identity.signing_key.serialize_der());
    #[allow(deprecated, reason = "the same provider as the client's")]
    let provider = rustls::crypto::ring::default_provider();
    let builder = rustls::ServerConfig::builder_with_provider(provider.into());
    let builder = builder.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
    let config = builder.with_single_cert(vec![identity.cert.der().clone()], key.into()).unwrap();
    (Arc::new(config).into(), identity.cert.pem())
}

#[tokio::test]
async fn sessions_reuse_one_connection() {
    let mut replica = MockReplica::start(None);
    let client = Client::new([&replica.url], "key", build_untimed_options()).unwrap();
    // The long token makes the response span several reads.
    for token in ["a".to_owned(), "b".repeat(1 << 20), "c".to_owned()] {
        let write = spawn_write(&client.create_session());
        replica.receive_request().await.send_success(&token);
        assert_eq!(write.await.unwrap().unwrap(), token);
    }
    assert_eq!(replica.connection_count.load(Ordering::Relaxed), 1);
}

#[tokio::test]
async fn https_trusts_only_the_given_authority() {
    let (acceptor, certificate) = create_acceptor();
    let mut replica = MockReplica::start(Some(acceptor));
    // As an editor on Windows saves it.
    let certificate = format!("\u{feff}{}", certificate.replace('\n', "\r\n"));
    let [trusting, distrusting] = [certificate, create_acceptor().1].map(|pem| {
        let options = ClientOptions {
            ca_certificates_pem: Some(pem.into()),
            max_round_count: 1,
            ..build_untimed_options()
        };
        Client::new([&replica.url], "key", options).unwrap().create_session()
    });
    let result = spawn_search(&distrusting).await.unwrap();
    assert!(matches!(result, Err(Error::Unavailable(Failure::Connect { .. }))), "{result:?}");

    let search = spawn_search(&trusting);
    let request = replica.receive_request().await;
    assert_eq!(request.get_header("authorization").unwrap(), "Bearer key");
    request.send_success("a");
    search.await.unwrap().unwrap();
}

#[test]
fn invalid_urls_are_rejected() {
    let urls = [
        "localhost:7400",
        "ftp://localhost",
        "http://localhost/v1",
        "http://localhost:99999",
        "http://user@localhost:7400",
        "https://localhost",
        "http://replica.invalid:7400",
        "http://192.0.2.1:7400",
    ];
    for url in urls {
        let error = Client::new([url], "key", ClientOptions::default()).unwrap_err();
        assert!(error.to_string().contains(url), "{error}");
    }
    Client::new(["http://[::1]:7400/", "http://localhost"], "key", ClientOptions::default())
        .unwrap();
}
