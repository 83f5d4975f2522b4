//! An operator's own certificates, and their rotation on running replicas.

use std::fs;
use std::sync::atomic::{AtomicUsize, Ordering};

use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, ExtendedKeyUsagePurpose, IsCa,
    KeyPair, date_time_ymd,
};
use recallstore_client::{Client, ClientOptions};
use recallstore_testkit::{ReplicaProcess, wait_until};

use crate::support::*;

type Authority = CertifiedIssuer<'static, KeyPair>;

fn build_parameters(name: &str, expiry_year: i32) -> CertificateParams {
    let mut parameters = CertificateParams::new([name.to_owned()]).unwrap();
    parameters.distinguished_name.push(DnType::CommonName, name);
    parameters.not_after = date_time_ymd(expiry_year, 1, 1);
    parameters
}

fn create_authority(name: &str, expiry_year: i32, parent: Option<&Authority>) -> Authority {
    let (mut parameters, key) = (build_parameters(name, expiry_year), KeyPair::generate().unwrap());
    parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    match parent {
        Some(parent) => Authority::signed_by(parameters, key, parent).unwrap(),
        None => Authority::self_signed(parameters, key).unwrap(),
    }
}

/// Returns the chain and the private key.
fn issue_identity(parameters: CertificateParams, issuer: &Authority) -> [String; 2] {
    let key = KeyPair::generate().unwrap();
    [parameters.signed_by(&key, issuer).unwrap().pem() + &issuer.pem(), key.serialize_pem()]
}

/// Writes the files, and waits until the replica has logged `fragment` once more.
fn install_files(replica: &ReplicaProcess, files: &[(&str, &String)], fragment: &str) {
    let count_messages = || replica.read_output().matches(fragment).count();
    let previous_count = count_messages();
    files
        .iter()
        .for_each(|(name, content)| fs::write(replica.directory.join(name), content).unwrap());
    wait_until(&format!("{fragment:?} is logged"), || count_messages() > previous_count);
}

fn install_identity(replica: &ReplicaProcess, [chain, key]: [String; 2], fragment: &str) {
    install_files(replica, &[("replica.crt", &chain), ("replica.key", &key)], fragment);
}

#[test]
fn the_authority_is_replaced_without_a_failed_write() {
    const LOADED: &str = "loaded new certificates";
    let cluster = configure_cluster(1, 3).start().unwrap();
    let (first, write_count) = (&cluster["r1-1"], AtomicUsize::new(0));
    let root = create_authority("root", 2070, None);
    let intermediate = create_authority("intermediate", 2080, Some(&root));
    let get_expiry = |name| cluster[name].get_status()["certificate_expires_at"].take();
    let rotate_authority = || {
        let old_root = fs::read_to_string(first.directory.join("ca.crt")).unwrap();
        // As an editor on Windows saves it.
        let bundle = format!("\u{feff}{}{old_root}", root.pem()).replace('\n', "\r\n");
        cluster
            .replicas()
            .iter()
            .for_each(|replica| install_files(replica, &[("ca.crt", &bundle)], LOADED));

        let build_valid = || build_parameters("r1-1", 2049);
        let mut server_only = build_valid();
        server_only.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
        let [chain, key] = issue_identity(build_valid(), &intermediate);
        for (identity, fragment) in [
            ([chain.clone(), key.replace('\n', " ")], "no unencrypted PEM private key"),
            ([chain, root.key().serialize_pem()], "does not match"),
            (
                issue_identity(build_valid(), &create_authority("other", 2070, None)),
                "UnknownIssuer",
            ),
            (issue_identity(build_parameters("r1-2", 2049), &intermediate), "not valid for name"),
            (issue_identity(build_parameters("r1-1", 2001), &intermediate), "expired"),
            (issue_identity(server_only, &intermediate), "client authentication"),
        ] {
            install_identity(first, identity, fragment);
            assert_eq!(get_expiry("r1-1"), "4096-01-01T00:00:00Z");
        }
        assert!(!first.read_output().contains(key.lines().nth(1).unwrap()));

        for (replica, expiry_year) in cluster.replicas().iter().zip([2049, 2060, 2090]) {
            install_identity(
                replica,
                issue_identity(build_parameters(&replica.name, expiry_year), &intermediate),
                LOADED,
            );
        }
        cluster
            .replicas()
            .iter()
            .for_each(|replica| install_files(replica, &[("ca.crt", &root.pem())], LOADED));
    };
    let old_identity = ["replica.crt", "replica.key"].map(|name| {
        let path = cluster["r1-2"].directory.join(name);
        (fs::read(&path).unwrap(), path)
    });
    std::thread::scope(|scope| {
        let rotation = scope.spawn(rotate_authority);
        while !rotation.is_finished() {
            let index = write_count.fetch_add(1, Ordering::Relaxed);
            let put = cluster.replicas()[index % 3].build_put(&format!("m{index}"), "note");
            put.send_once().expect_ok();
            std::thread::sleep(std::time::Duration::from_millis(10));
        }
    });
    let expected = [2049, 2060, 2070].map(|year| format!("{year}-01-01T00:00:00Z"));
    assert_eq!(["r1-1", "r1-2", "r1-3"].map(get_expiry), expected);

    // r1-1 dials r1-2 and r1-3 accepts it, both with what they loaded while running.
    cluster["r1-2"].restart();
    cluster.wait_until_connected();
    assert_converged(&cluster, write_count.into_inner());
    cluster["r1-2"].kill();
    old_identity.iter().for_each(|(content, path)| fs::write(path, content).unwrap());
    cluster["r1-2"].start();
    wait_until("the old CA is refused", || cluster["r1-3"].read_output().contains("UnknownIssuer"));
    assert!(!cluster["r1-2"].is_ready());
}

#[tokio::test]
async fn clients_get_the_https_certificate_and_keep_their_connections_when_it_changes() {
    let cluster = configure_cluster(1, 2).create_stopped().unwrap();
    let replica = &cluster["r1-1"];
    let url = format!("https://{}", replica.address);
    replica.set_member_field(0, "url", &url);
    replica.edit_config(|config| {
        config.insert("https_certificate_file".into(), "https.crt".into());
        config.insert("https_private_key_file".into(), "https.key".into());
    });
    let create_client = |authority: &Authority| {
        let options = ClientOptions {
            ca_certificates_pem: Some(authority.pem().into()),
            ..Default::default()
        };
        Client::new([&url], cluster.admin_key(), options).unwrap().list_replicas().remove(0)
    };
    let [old, new] = ["old", "new"].map(|name| create_authority(name, 2070, None));
    let [chain, key] = issue_identity(build_parameters("127.0.0.1", 2060), &old);
    fs::write(replica.directory.join("https.crt"), chain).unwrap();
    fs::write(replica.directory.join("https.key"), key).unwrap();
    replica.start();
    wait_until("r1-1 listens", || replica.read_output().contains("listens"));
    let connected = create_client(&old);
    connected.get_status().await.unwrap();

    let [chain, key] = issue_identity(build_parameters("127.0.0.1", 2061), &new);
    install_files(replica, &[("https.crt", &chain), ("https.key", &key)], "expire at 2061");
    connected.get_status().await.unwrap();
    create_client(&new).get_status().await.unwrap();
    let error = create_client(&old).get_status().await.unwrap_err();
    assert!(error.to_string().contains("UnknownIssuer"), "{error}");
}
