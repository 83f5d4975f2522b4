//! The life of an API key, also under partitions, compaction, damage and old disks.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::process::Command;

use recallstore_testkit::{ReplicaProcess, Request, Response, wait_until};
use serde_json::{Value, json};

use crate::support::*;

pub struct Key {
    pub id: String,
    pub text: String,
}

impl Key {
    pub fn build_route(&self, replica: &ReplicaProcess, route: &str) -> Request {
        replica.build_route(route).with_header("authorization", &format!("Bearer {}", self.text))
    }

    /// The status is the one route that a replica serves in every state, so only the key decides.
    fn request_status(&self, replica: &ReplicaProcess) -> Response {
        self.build_route(replica, "GET /v1/status").send()
    }
}

#[track_caller]
pub fn create_key(replica: &ReplicaProcess, request: Value) -> Key {
    let response = replica.send_json("POST /v1/keys", request).expect_ok();
    Key {
        id: get_string(&response, "id").to_owned(),
        text: get_string(&response, "key").to_owned(),
    }
}

#[track_caller]
pub fn revoke_key(replica: &ReplicaProcess, key: &Key) -> Value {
    replica.build_revocation(&key.id).send().expect_ok()
}

/// Fails if the replica accepts the key even once.
#[track_caller]
fn assert_revoked(replica: &ReplicaProcess, key: &Key) {
    wait_until_listening(replica);
    wait_until("the replica decides on the key", || {
        let response = key.request_status(replica);
        (response.status != 503)
            .then(|| assert_error(&response, 401, "unauthorized", "revoked"))
            .is_some()
    });
}

fn wait_until_listening(replica: &ReplicaProcess) {
    wait_until("the replica listens", || replica.build_route("GET /healthz").try_send().is_ok());
}

pub fn run_erasure(replica: &ReplicaProcess) {
    replica.send_empty("POST /v1/compact").expect_ok();
    wait_until("the erasure ends", || replica.get_status()["compaction"].is_null());
}

#[test]
fn keys_work_in_a_cut_off_region_and_revocations_win_after_the_heal() {
    let cluster = configure_cluster(2, 2).with_proxies().start().unwrap();
    let (first, second) = (&cluster["r1-1"], &cluster["r2-1"]);
    let [kept, revoked] = [(); 2].map(|()| create_key(first, json!({"role": "write"})));
    cluster.wait_until_converged();
    cluster.partition_network(&["r1"]);
    [first, second].iter().for_each(|replica| wait_until_unreachable(replica, 2));

    let local = create_key(second, json!({"role": "write", "assistant": "a"}));
    for key in [&kept, &local] {
        let request = key.build_route(&cluster["r2-2"], "PUT A/memories/m");
        request.with_body(json!({"text": "note"})).send().expect_ok();
    }
    assert_eq!(revoke_key(first, &revoked)["pending_replicas"], json!(["r2-1", "r2-2"]));
    assert_revoked(&cluster["r1-2"], &revoked);
    revoked.request_status(second).expect_ok();

    // One key is revoked where it is unknown, and one is created again after its revocation.
    let unseen = create_key(second, json!({"role": "admin"}));
    revoke_key(first, &unseen);
    let create_repeatably = |replica: &ReplicaProcess| {
        let request = replica.build_route("POST /v1/keys").with_header("idempotency-key", "k");
        let response = request.with_body(json!({"role": "admin"})).send().expect_ok();
        Key { id: get_string(&response, "id").into(), text: get_string(&response, "key").into() }
    };
    let retried = create_repeatably(first);
    revoke_key(first, &retried);
    assert_eq!(create_repeatably(second).text, retried.text);

    cluster.heal_network();
    assert_converged(&cluster, 1);
    let list_keys =
        |replica: &ReplicaProcess| replica.send_empty("GET /v1/keys").expect_ok()["keys"].take();
    for replica in cluster.replicas() {
        [&revoked, &unseen, &retried].iter().for_each(|key| assert_revoked(replica, key));
        [&kept, &local].iter().for_each(|key| _ = key.request_status(replica).expect_ok());
        assert_eq!(list_keys(replica), list_keys(first));
    }
}

#[test]
fn a_revocation_survives_erasure_restarts_and_old_or_empty_disks() {
    let builder = configure_cluster(1, 3).with_proxies();
    let cluster = builder.with_tuning("history_retention_seconds", 0).start().unwrap();
    let [first, second, third] = cluster.replicas() else { unreachable!() };
    let [kept, revoked] = [(); 2].map(|()| create_key(first, json!({"role": "admin"})));
    let check_keys = |replica: &ReplicaProcess| {
        assert_revoked(replica, &revoked);
        kept.request_status(replica).expect_ok();
    };
    cluster.wait_until_converged();
    third.kill();
    let (data, old_data) = (third.directory.join("data"), third.directory.join("old"));
    assert!(Command::new("cp").arg("-r").args([&data, &old_data]).status().unwrap().success());
    third.start();
    cluster.wait_until_connected();

    // The repeat makes the first revocation a dead entry, which the erasure removes.
    revoke_key(first, &revoked);
    cluster.wait_until_converged();
    revoke_key(second, &revoked);
    cluster.wait_until_converged();
    cluster.replicas().iter().for_each(run_erasure);
    cluster.replicas().iter().for_each(ReplicaProcess::kill);
    for derived in ["data/rows", "data/index"] {
        fs::remove_dir_all(second.directory.join(derived)).unwrap();
    }
    cluster.replicas().iter().for_each(ReplicaProcess::start);
    cluster.replicas().iter().for_each(check_keys);

    third.wipe_data();
    fs::rename(old_data, data).unwrap();
    cluster.partition_network(&["r1-3"]);
    third.start();
    wait_until_listening(third);
    assert_error(&revoked.build_route(third, "GET /v1/status").send_once(), 503, "catching_up", "");
    cluster.heal_network();
    check_keys(third);

    first.wipe_data();
    first.start();
    check_keys(first);
    assert_converged(&cluster, 0);
}

#[test]
fn a_retry_on_a_replica_that_holds_the_first_attempt_gets_its_receipt() {
    let cluster = start_pair();
    let build_request = |replica: &ReplicaProcess, route: &str, idempotency_key: &str| {
        replica.build_route(route).with_header("idempotency-key", idempotency_key)
    };
    let replicas = ["r1-1", "r1-1", "r1-2"].map(|name| &cluster[name]);
    let responses = replicas.map(|replica| {
        let request = build_request(replica, "POST /v1/keys", "create");
        request.with_body(json!({"role": "read"})).send().expect_ok()
    });
    assert!(responses.iter().all(|response| response["key"] == responses[0]["key"]));

    let send_revocation = |replica: &ReplicaProcess, id: &str| {
        replica.build_revocation(id).with_header("idempotency-key", "revoke").send()
    };
    for replica in replicas {
        send_revocation(replica, get_string(&responses[0], "id")).expect_ok();
    }
    let response =
        send_revocation(replicas[0], &create_key(replicas[0], json!({"role": "read"})).id);
    assert_error(&response, 409, "idempotency_conflict", "Idempotency-Key was already used");
}

#[test]
fn a_damaged_revocation_neither_revives_its_key_nor_hides_a_member() {
    let cluster = configure_cluster(2, 2).with_proxies().start().unwrap();
    let (intact, damaged) = (&cluster["r1-1"], &cluster.replicas()[2..]);
    let [kept, revoked] = [(); 2].map(|()| create_key(intact, json!({"role": "read"})));
    revoke_key(intact, &revoked);
    let silent_member = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = silent_member.local_addr().unwrap();
    let url = format!("http://{address}");
    let member = json!({"name": "r3-1", "region": "r3", "url": url, "peer_address": address});
    intact.send_json("POST /v1/cluster/members", member).expect_ok();
    intact.put_text("m", "note");
    cluster.wait_until_converged();
    // An erasure flushes the rows, so recovery does not read these entries and cut the log.
    damaged.iter().for_each(run_erasure);
    cluster.partition_network(&["r2"]);
    for replica in damaged {
        replica.kill();
        for file in fs::read_dir(replica.directory.join("data/log")).unwrap() {
            let path = file.unwrap().path();
            let mut bytes = fs::read(&path).unwrap();
            if let Some(offset) = memchr::memmem::find(&bytes, b"/revoked") {
                bytes[offset] ^= 1;
                fs::write(path, bytes).unwrap();
            }
        }
    }
    damaged.iter().for_each(ReplicaProcess::start);
    for replica in damaged {
        replica.wait_until_ready();
        assert_error(&revoked.request_status(replica), 503, "repairing", "API keys");
        assert_eq!(replica.get_status()["peers"][3]["name"], "r3-1");
    }
    cluster.heal_network();
    for replica in damaged {
        assert_revoked(replica, &revoked);
        kept.request_status(replica).expect_ok();
    }
}

#[test]
fn a_body_that_arrives_after_the_revocation_is_refused() {
    let cluster = start_pair();
    let (replica, body) = (&cluster["r1-1"], r#"{"role": "admin"}"#);
    let key = create_key(replica, body.parse().unwrap());
    let stream = TcpStream::connect(replica.address).unwrap();
    let head = "POST /v1/keys HTTP/1.1\r\nHost: h\r\nExpect: 100-continue\r\nContent-Length: 17";
    write!(&stream, "{head}\r\nAuthorization: Bearer {}\r\n\r\n", key.text).unwrap();
    let mut lines = BufReader::new(&stream).lines().map(Result::unwrap);
    // The server asks for the body only after it has accepted the key.
    assert_eq!(lines.next().unwrap(), "HTTP/1.1 100 Continue");
    revoke_key(&cluster["r1-2"], &key);
    write!(&stream, "{body}").unwrap();
    assert_eq!(lines.nth(1).unwrap(), "HTTP/1.1 401 Unauthorized");
}

#[test]
fn keys_are_validated_listed_and_rate_limited() {
    let cluster = start_pair();
    let replica = &cluster["r1-1"];
    for (request, fragment) in [
        (json!({}), "role"),
        (json!({"role": "owner"}), "owner"),
        (json!({"role": "read", "asistant": "a"}), "asistant"),
        (json!({"role": "read", "assistant": ""}), "assistant length"),
        (json!({"role": "read", "prefix": ""}), "prefix length"),
        (json!({"role": "read", "assistant": "a", "prefix": "a"}), "not both"),
        (json!({"role": "read", "rate_limit": 0}), "rate_limit is 0"),
        (json!({"role": "read", "name": "n".repeat(257)}), "name length"),
    ] {
        assert_error(
            &replica.send_json("POST /v1/keys", request),
            400,
            "invalid_request",
            fragment,
        );
    }

    let admin = create_key(replica, json!({"role": "admin", "prefix": "a"}));
    let request = json!({"role": "write", "assistant": "a", "rate_limit": 1, "name": "bot"});
    let response =
        admin.build_route(replica, "POST /v1/keys").with_body(&request).send().expect_ok();
    let limited =
        Key { id: get_string(&response, "id").into(), text: get_string(&response, "key").into() };
    let mistyped = format!("{}{}", if admin.id.starts_with('0') { 1 } else { 0 }, &admin.id[1..]);
    assert_error(&replica.build_revocation(&mistyped).send(), 404, "not_found", &mistyped);

    let mut acknowledged_count = 0;
    wait_until("the rate limit refuses a write", || {
        let response = limited
            .build_route(replica, "POST A/memories")
            .with_body(json!({"text": "note"}))
            .send();
        acknowledged_count += usize::from(response.status == 200);
        (response.status != 200)
            .then(|| assert_error(&response, 429, "rate_limited", &limited.id))
            .is_some()
    });
    admin.request_status(replica).expect_ok();
    wait_until("the key is admitted again", || limited.request_status(replica).status == 200);
    assert_converged(&cluster, acknowledged_count.max(1));

    revoke_key(replica, &limited);
    let first_page = replica.send_empty("GET /v1/keys?limit=1").expect_ok();
    let route = format!("GET /v1/keys?limit=1&cursor={}", get_string(&first_page, "next_cursor"));
    let last_page = cluster["r1-2"].send_empty(&route).expect_ok();
    assert!(last_page["next_cursor"].is_null());
    let mut keys = [&first_page["keys"][0], &last_page["keys"][0]];
    keys.sort_by_key(|key| key["id"] == limited.id);
    assert!(
        keys[0]["id"] == admin.id && keys[0]["revoked_at"].is_null() && keys[0]["prefix"] == "a"
    );
    assert!(keys[1]["created_by"] == admin.id && keys[1]["revoked_at"].is_string());
    assert!(request.as_object().unwrap().iter().all(|(name, value)| keys[1][name] == *value));
    assert_eq!(keys[1].as_object().unwrap().len(), 9, "no field may hold the hash: {}", keys[1]);
}
