use std::sync::Arc;
use std::sync::atomic::Ordering;

use http::Version;
use recallstore_client::{Client, ClientOptions, Error, Failure};
use recallstore_framed::{ALPN_PROTOCOL, ClientFrame, PREFACE, decode_frame};
use rustls::pki_types::PrivatePkcs8KeyDer;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio_rustls::TlsAcceptor;

use crate::mock::*;

/// Returns an acceptor and its self-signed certificate.
fn create_acceptor(alpn_name: Option<&[u8]>) -> (TlsAcceptor, String) {
    let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let key = PrivatePkcs8KeyDer::from(identity.signing_key.serialize_der());
    #[allow(deprecated, reason = "the same provider as the client's")]
    let provider = rustls::crypto::ring::default_provider();
    let builder = rustls::ServerConfig::builder_with_provider(provider.into());
    let builder = builder.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
    let mut config =
        builder.with_single_cert(vec![identity.cert.der().clone()], key.into()).unwrap();
    config.alpn_protocols.extend(alpn_name.map(<[u8]>::to_vec));
    (Arc::new(config).into(), identity.cert.pem())
}

/// Returns a replica and its client for HTTP/1.1 and HTTP/2, without and with TLS.
fn start_each_protocol(
    is_framed_protocol_enabled: bool,
) -> impl Iterator<Item = (MockReplica, Client, Version)> {
    let cases =
        [Version::HTTP_11, Version::HTTP_2].map(|version| [(version, false), (version, true)]);
    cases.into_iter().flatten().map(move |(version, uses_tls)| {
        let supports_http2 = version == Version::HTTP_2;
        let (acceptor, certificate) = create_acceptor(supports_http2.then_some(b"h2"));
        let replica =
            MockReplica::start_with_protocols(uses_tls.then_some(acceptor), supports_http2);
        let options = ClientOptions {
            ca_certificates_pem: Some(certificate.into()),
            is_framed_protocol_enabled,
            ..build_untimed_options()
        };
        let client = Client::new([&replica.url], "key", options).unwrap();
        (replica, client, version)
    })
}

#[tokio::test]
async fn requests_use_the_protocol_of_the_server_and_reuse_their_connection() {
    for (mut replica, client, version) in start_each_protocol(true) {
        let mut connection_counts = Vec::new();
        // The long token makes the response span several reads.
        for token in ["a".to_owned(), "b".repeat(5 << 20), "c".to_owned()] {
            let write = spawn_write(&client.create_session());
            let request = replica.receive_request().await;
            assert_eq!(request.head.version, version);
            request.send_success(&token);
            assert_eq!(write.await.unwrap().unwrap(), token);
            connection_counts.push(replica.connection_count.load(Ordering::Relaxed));
        }
        assert_eq!(connection_counts[0], connection_counts[2]);
    }
}

#[tokio::test]
async fn stalled_and_abandoned_requests_share_few_connections() {
    for (mut replica, client, _) in
        start_each_protocol(false).filter(|case| case.2 == Version::HTTP_2)
    {
        let mut requests = Vec::new();
        for _ in 0..5 {
            let searches = Vec::from_iter((0..50).map(|_| spawn_search(&client.create_session())));
            for _ in &searches {
                requests.push(replica.receive_request().await);
            }
            searches.iter().for_each(|search| search.abort());
        }
        assert_eq!(replica.connection_count.load(Ordering::Relaxed), 3);
    }
}

/// Returns the target of the next frame, which must be a request.
async fn read_framed_target(stream: &mut (impl AsyncRead + Unpin)) -> String {
    let mut frame = vec![0; stream.read_u32_le().await.unwrap() as usize];
    stream.read_exact(&mut frame).await.unwrap();
    let ClientFrame::Request { target, .. } = decode_frame(&frame).unwrap() else { panic!() };
    target.to_owned()
}

#[tokio::test]
async fn the_framed_protocol_is_selected_by_alpn_or_by_its_preface() {
    for uses_tls in [false, true] {
        let ((socket, url), (acceptor, pem)) =
            (reserve_port(), create_acceptor(Some(ALPN_PROTOCOL)));
        let listener = socket.listen(1).unwrap();
        let url = if uses_tls { url.replace("http", "https") } else { url };
        let options = ClientOptions {
            ca_certificates_pem: Some(pem.into()),
            max_round_count: 1,
            ..build_untimed_options()
        };
        let search = spawn_search(&Client::new([url], "key", options).unwrap().create_session());
        let (mut stream, _) = listener.accept().await.unwrap();
        let target = if uses_tls {
            read_framed_target(&mut acceptor.accept(stream).await.unwrap()).await
        } else {
            let mut preface = [0; PREFACE.len()];
            stream.read_exact(&mut preface).await.unwrap();
            stream.write_all(&preface).await.unwrap();
            read_framed_target(&mut { stream }).await
        };
        assert_eq!(target, "/v1/assistants/assistant/search");
        let result = search.await.unwrap();
        let is_lost = matches!(result, Err(Error::Unavailable(Failure::ConnectionLost { .. })));
        assert!(is_lost, "{result:?}");
    }
}

#[tokio::test]
async fn https_trusts_only_the_given_authority() {
    let (acceptor, certificate) = create_acceptor(Some(b"h2"));
    let mut replica = MockReplica::start(Some(acceptor));
    // As an editor on Windows saves it.
    let certificate = format!("\u{feff}{}", certificate.replace('\n', "\r\n"));
    let [trusting, distrusting] = [certificate, create_acceptor(Some(b"h2")).1].map(|pem| {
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
        "http://localhost/v1?a",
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
