//! HTTP versions, TLS for clients, and the authentication of peers.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;

use recallstore_framed::{ALPN_PROTOCOL, ClientFrame, ServerFrame, append_frame};
use recallstore_testkit::{Cluster, ReplicaProcess, wait_until};
use rustls::client::WantsClientCert;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{ClientConfig, ConfigBuilder};

use crate::support::*;

fn wait_until_logged(replica: &ReplicaProcess, fragment: &str) {
    wait_until(&format!("{fragment:?} is logged"), || replica.read_output().contains(fragment));
}

/// Starts `r1-1` and `r1-2`, and checks that they log the fragments and never connect.
fn assert_link_refused(cluster: &Cluster, fragments: [&str; 2]) {
    let pair = &cluster.replicas()[..2];
    pair.iter().for_each(ReplicaProcess::start);
    pair.iter().zip(fragments).for_each(|(replica, fragment)| wait_until_logged(replica, fragment));
    for replica in pair {
        assert_eq!(replica.get_status()["peers"][0]["state"], "unreachable");
        assert!(!replica.read_output().contains("connected to"));
    }
}

fn configure_tls(cluster: &Cluster) -> ConfigBuilder<ClientConfig, WantsClientCert> {
    let mut roots = rustls::RootCertStore::empty();
    roots.add(CertificateDer::from_pem_file(cluster.directory().join("ca.crt")).unwrap()).unwrap();
    #[allow(deprecated, reason = "ring is the only provider in this workspace")]
    ClientConfig::builder().with_root_certificates(roots)
}

fn copy_identity(source: &ReplicaProcess, target: &ReplicaProcess) {
    for file_name in ["replica.crt", "replica.key"] {
        fs::copy(source.directory.join(file_name), target.directory.join(file_name)).unwrap();
    }
}

#[test]
fn http2_works_and_the_content_type_is_ignored() {
    let cluster = start_pair();
    let request = cluster["r1-1"].build_put("m", "note").with_header("content-type", "text/plain");
    request.with_http2().send().expect_ok();
    let response = cluster["r1-1"].build_route("GET A/memories/m").with_http2().send();
    assert_eq!(response.get_header("content-type"), Some("application/json"));
    assert_eq!(response.expect_ok()["text"], "note");
}

#[test]
fn https_url_serves_clients_with_a_certificate_of_the_cluster_authority() {
    let cluster = configure_cluster(1, 2).create_stopped().unwrap();
    let replica = &cluster["r1-1"];
    replica.set_member_field(0, "url", format!("https://{}", replica.address));
    replica.start();
    wait_until_logged(replica, "listens");

    let config = configure_tls(&cluster).with_no_client_auth();
    let session =
        rustls::ClientConnection::new(config.into(), replica.address.ip().into()).unwrap();
    let mut stream =
        rustls::StreamOwned::new(session, TcpStream::connect(replica.address).unwrap());
    stream
        .write_all(b"GET /healthz HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n")
        .unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).unwrap();
    assert!(response.starts_with("HTTP/1.1 200"), "{response}");
    assert!(replica.build_route("GET /healthz").try_send().is_err());

    let mut config = configure_tls(&cluster).with_no_client_auth();
    config.alpn_protocols = vec![ALPN_PROTOCOL.to_vec(), b"h2".to_vec()];
    let session =
        rustls::ClientConnection::new(config.into(), replica.address.ip().into()).unwrap();
    let mut stream =
        rustls::StreamOwned::new(session, TcpStream::connect(replica.address).unwrap());
    let (mut ping, mut expected) = (Vec::new(), Vec::new());
    append_frame(&mut ping, &ClientFrame::Ping);
    append_frame(&mut expected, &ServerFrame::Pong);
    stream.write_all(&ping).unwrap();
    let mut answer = vec![0; expected.len()];
    stream.read_exact(&mut answer).unwrap();
    assert_eq!(answer, expected);
}

#[test]
fn plain_http_is_refused_outside_loopback() {
    let cluster = configure_cluster(1, 2).create_stopped().unwrap();
    let replica = &cluster["r1-1"];
    let address = format!("0.0.0.0:{}", replica.address.port());
    replica.edit_config(|config| _ = config.insert("listen_address".into(), address.into()));
    replica.start();
    assert!(!replica.wait_for_exit().success());
    assert!(replica.read_output().contains("https://"));
}

#[test]
fn peer_of_another_cluster_is_refused() {
    let [cluster, other] = [(); 2].map(|()| configure_cluster(1, 2).create_stopped().unwrap());
    copy_identity(&other["r1-1"], &cluster["r1-1"]);
    assert_link_refused(&cluster, ["cannot connect", "invalid peer certificate"]);
}

#[test]
fn peer_with_the_certificate_of_another_member_is_refused() {
    let cluster = configure_cluster(1, 3).create_stopped().unwrap();
    copy_identity(&cluster["r1-3"], &cluster["r1-1"]);
    assert_link_refused(&cluster, ["the peer refused", "another's certificate"]);
}

#[test]
fn peer_that_is_not_a_member_is_refused() {
    let cluster = configure_cluster(1, 2).create_stopped().unwrap();
    cluster["r1-2"].set_member_field(0, "name", "r1-0");
    assert_link_refused(&cluster, ["the peer refused", "[[members]]"]);
}

#[test]
fn peer_with_another_dimension_cluster_id_or_restore_is_refused() {
    for (key, value) in [
        ("dimension", 8.into()),
        ("cluster_id", "1".into()),
        ("restored_at", "2026-01-01T00:00:00Z".into()),
    ] {
        let cluster = configure_cluster(1, 2).create_stopped().unwrap();
        cluster["r1-1"].edit_config(|config| _ = config.insert(key.into(), value));
        assert_link_refused(&cluster, [&format!("r1-2 has {key}"), &format!("r1-1 has {key}")]);
        let config = cluster["r1-2"].read_config();
        assert!(!cluster["r1-1"].read_output().contains(config["cluster_id"].as_str().unwrap()));
    }
}

#[test]
fn peer_with_another_wire_version_is_refused() {
    let cluster = configure_cluster(1, 2).create_stopped().unwrap();
    let (identity, replica) = (&cluster["r1-1"].directory, &cluster["r1-2"]);
    replica.start();
    wait_until_logged(replica, "listens");
    let certificate = CertificateDer::from_pem_file(identity.join("replica.crt")).unwrap();
    let key = PrivateKeyDer::from_pem_file(identity.join("replica.key")).unwrap();
    let config = configure_tls(&cluster).with_client_auth_cert(vec![certificate], key).unwrap();
    let session = rustls::ClientConnection::new(config.into(), "r1-2".try_into().unwrap()).unwrap();
    let mut stream =
        rustls::StreamOwned::new(session, TcpStream::connect(replica.peer_address).unwrap());
    // The first bytes of release 0.4.0.
    let (length_prefix, max_version, min_version) = (2_u32.to_le_bytes(), 4, 2);
    stream.write_all(&[&length_prefix[..], &[max_version, min_version]].concat()).unwrap();
    wait_until_logged(replica, "the peer has wire version 4, but this replica has");
}

#[test]
fn data_of_another_cluster_or_format_version_is_refused_and_kept() {
    let cluster = start_pair();
    let replica = &cluster["r1-1"];
    replica.build_put("m", "note").send().expect_ok();
    replica.kill();
    let mut paths = fs::read_dir(replica.directory.join("data/log"))
        .unwrap()
        .map(|entry| entry.unwrap().path());
    let path = paths.find(|path| path.extension().is_some_and(|suffix| suffix == "log")).unwrap();
    let original = fs::read(&path).unwrap();
    for (header_offset, expected) in
        [(8, "belongs to cluster"), (16, "but this release reads only disk formats 1 to")]
    {
        let mut bytes = original.clone();
        bytes[header_offset] ^= 64;
        let checksum = crc32fast::hash(&[&bytes[..20], &[0; 4]].concat());
        bytes[20..24].copy_from_slice(&checksum.to_le_bytes());
        fs::write(&path, &bytes).unwrap();
        replica.start();
        assert!(!replica.wait_for_exit().success());
        assert!(replica.read_output().contains(expected));
        assert!(fs::read(&path).unwrap() == bytes);
    }
}

#[test]
fn unknown_peer_with_entries_is_admitted_only_with_the_token_key() {
    let cluster = start_pair();
    let (unknown, replica) = (&cluster["r1-1"], &cluster["r1-2"]);
    unknown.build_put("m", "note").send().expect_ok();
    cluster.replicas().iter().for_each(ReplicaProcess::kill);
    replica.set_member_field(0, "name", "r1-0");
    fs::write(unknown.directory.join("token.key"), "another key ".repeat(4)).unwrap();
    cluster.replicas().iter().for_each(ReplicaProcess::start);
    wait_until_logged(replica, "has not been added");

    fs::copy(replica.directory.join("token.key"), unknown.directory.join("token.key")).unwrap();
    unknown.restart();
    unknown.wait_until_ready();
    assert_eq!(replica.get_status()["peers"][1]["name"], "r1-1");
}
