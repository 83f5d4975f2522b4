//! P1 and P2 across online splits: no answer, receipt, cursor or token changes its meaning.

use std::collections::BTreeSet;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use recallstore_client::api::MemoryBody;
use recallstore_client::{Client, ClientOptions, WriteOptions};
use recallstore_model::DateTime;
use recallstore_testkit::{Cluster, DEFAULT_TIMEOUT, ReplicaProcess, Response, wait_until};
use serde_json::{Value, json};

use crate::support::*;

/// `m` is the boundary of the first split. In UTF-16 order, the emoji would precede U+FEF5.
const ASSISTANTS: [&str; 6] = ["ada", "bob", "m", "zoe", "\u{fef5}", "😀"];

/// After a default split, `r1-1` and `r1-3` are in the lower child.
fn start_parent() -> Cluster {
    configure_cluster(1, 4).with_dimension(8).start().unwrap()
}

fn request_split(replica: &ReplicaProcess, id: &str, boundary: Option<&str>) -> Response {
    let body = json!({"id": id, "boundary": boundary});
    replica.send_json(&format!("POST /v1/shards/{id}/split"), body)
}

/// The members of a loaded machine can be briefly unreachable, which refuses a split.
#[track_caller]
fn start_split(replica: &ReplicaProcess, id: &str, boundary: Option<&str>) -> Value {
    let mut response = request_split(replica, id, boundary);
    wait_until("all members are ready for the split", || {
        if response.text.contains("not ready") {
            response = request_split(replica, id, boundary);
        }
        !response.text.contains("not ready")
    });
    response.expect_ok()
}

#[track_caller]
fn wait_until_split(replicas: &[&ReplicaProcess], parent_id: &str) {
    for replica in replicas {
        wait_until(&format!("{} has completed the split of {parent_id}", replica.name), || {
            let status = replica.get_status();
            get_string(&status, "shard_id").len() > parent_id.len()
                && (&status["shard_phase"], &status["state"])
                    == (&json!("complete"), &json!("ready"))
        });
    }
}

#[track_caller]
fn split_root(cluster: &Cluster) {
    start_split(&cluster["r1-1"], "s", Some("m"));
    wait_until_split(&Vec::from_iter(cluster.replicas()), "s");
}

fn build_path(assistant: &str, suffix: &str) -> String {
    let encoded = String::from_iter(assistant.bytes().map(|byte| format!("%{byte:02X}")));
    format!("/v1/assistants/{encoded}/{suffix}")
}

/// Gives each assistant the memories `0` to `3`, and returns the token of the session.
fn fill_assistants(replica: &ReplicaProcess) -> String {
    ASSISTANTS.into_iter().fold(String::new(), |token, assistant| {
        let build_put = |index: usize| {
            let (text, metadata) =
                (format!("tea of {assistant}"), json!({"is_even": index.is_multiple_of(2)}));
            json!({"op": "put", "id": index.to_string(), "text": text, "metadata": metadata})
        };
        let request = replica.build_request("POST", &build_path(assistant, "batch"));
        let request =
            request.with_body(json!({"operations": Value::from_iter((0..4).map(build_put))}));
        get_string(&request.with_header("recall-token", &token).send().expect_ok(), "token").into()
    })
}

fn list_keys(memories: &Value) -> Vec<(String, String)> {
    let get_key =
        |memory| (get_string(memory, "assistant").into(), get_string(memory, "id").into());
    memories.as_array().unwrap().iter().map(get_key).collect()
}

#[test]
fn a_repeated_write_gets_its_first_receipt_after_a_split_and_a_restart() {
    let cluster = start_parent();
    let add_memory = |name: &str, assistant: &str, key: &str, token: &str| {
        let request = cluster[name].build_request("POST", &build_path(assistant, "memories"));
        let request =
            request.with_header("idempotency-key", key).with_header("recall-token", token);
        request.with_body(json!({"text": "tea"})).send().expect_ok()
    };
    let get_identity =
        |receipt: &Value| ["id", "origin", "sequence", "etag"].map(|key| receipt[key].clone());
    let early_receipts = ["ada", "zoe"].map(|assistant| add_memory("r1-1", assistant, "early", ""));
    split_root(&cluster);
    let late_receipt = add_memory("r1-2", "zoe", "late", "");
    // The files of the replica still name the parent.
    cluster["r1-2"].restart();
    cluster["r1-2"].wait_until_ready();
    let token = get_string(&late_receipt, "token");
    for name in ["r1-1", "r1-2", "r1-3", "r1-4"] {
        for (assistant, receipt) in ["ada", "zoe"].into_iter().zip(&early_receipts) {
            assert_eq!(
                get_identity(&add_memory(name, assistant, "early", "")),
                get_identity(receipt)
            );
        }
        assert_eq!(
            get_identity(&add_memory(name, "zoe", "late", token)),
            get_identity(&late_receipt)
        );
    }
    let count =
        cluster["r1-3"].send_json("POST /v1/count", json!({"assistants": "all", "token": token}));
    assert_eq!(count.expect_ok()["count"], 3);
}

#[test]
fn both_children_hide_and_delete_their_memories_that_expire() {
    let cluster = start_parent();
    let time = SystemTime::now().duration_since(UNIX_EPOCH).unwrap() + Duration::from_secs(4);
    let (soon, late) = (DateTime(time.as_micros() as i64).to_string(), "2100-01-01T00:00:00Z");
    for assistant in ASSISTANTS {
        let operations = [("soon", &*soon), ("late", late)]
            .map(|(id, time)| json!({"op": "put", "id": id, "text": "tea", "expires_at": time}));
        let route = format!("POST {}", build_path(assistant, "batch"));
        cluster["r1-1"].send_json(&route, json!({"operations": operations})).expect_ok();
    }
    split_root(&cluster);
    for replica in cluster.replicas() {
        for assistant in ASSISTANTS {
            let path = build_path(assistant, "memories/soon/trace");
            wait_until(&format!("{path} shows a delete on {}", replica.name), || {
                replica.build_request("GET", &path).send().json["current"]["op"] == "delete"
            });
        }
        let page = replica.send_json("POST /v1/list", json!({"assistants": "all"})).expect_ok();
        assert_eq!(collect_field(&page["memories"], "expires_at"), json!(vec![late; 6]));
        let shard_times = page["shard_read_at"].as_object().unwrap();
        assert_eq!(shard_times.len(), 2);
        assert!(shard_times.values().any(|time| *time == page["read_at"]), "{page}");
    }
}

#[test]
fn one_boundary_holds_after_competing_requests_and_a_crash_of_their_replica() {
    let cluster = start_parent();
    let token = fill_assistants(&cluster["r1-1"]);
    std::thread::scope(|scope| {
        let competitor = cluster["r1-2"].build_route("POST /v1/shards/s/split");
        scope.spawn(|| competitor.with_body(json!({"id": "s", "boundary": "c"})).send_once());
        start_split(&cluster["r1-1"], "s", None);
        cluster["r1-1"].kill();
    });
    // These writes would move a default boundary. The upper child has both of its members.
    let batch = Value::from_iter((0..100).map(|_| json!({"op": "add", "text": "more"})));
    let request = cluster["r1-2"].build_request("POST", &build_path("😀", "batch"));
    request.with_body(json!({"operations": batch})).send().expect_ok();
    cluster["r1-1"].start();
    cluster["r1-1"].wait_until_ready();
    wait_until_split(&Vec::from_iter(cluster.replicas()), "s");
    let plan = start_split(&cluster["r1-1"], "s", None);
    assert_eq!((&plan["child_ids"], &plan["phase"]), (&json!(["s0", "s1"]), &json!("complete")));
    let boundary = get_string(&plan, "boundary");
    assert_error(
        &request_split(&cluster["r1-4"], "s", Some("y")),
        412,
        "precondition_failed",
        boundary,
    );
    let repeat_split = |upper_members: &[&str]| {
        let body = json!({"id": "s", "upper_members": upper_members});
        cluster["r1-4"].send_json("POST /v1/shards/s/split", &body)
    };
    assert_error(&repeat_split(&["r1-3", "r1-4"]), 412, "precondition_failed", "r1-2,r1-4");
    assert_eq!(repeat_split(&["r1-4", "r1-2"]).expect_ok(), plan);
    for replica in cluster.replicas() {
        assert_eq!(start_split(replica, "s", Some(boundary)), plan);
        let is_upper = replica.get_status()["shard_id"] == "s1";
        for assistant in ASSISTANTS {
            let request = replica.build_request("GET", &build_path(assistant, "memories/0"));
            let request =
                request.with_header("recall-direct", "true").with_header("recall-token", &token);
            let expected_status = if is_upper == (assistant >= boundary) { 200 } else { 421 };
            assert_eq!(
                request.send_once().status,
                expected_status,
                "{assistant} on {}",
                replica.name
            );
        }
    }
}

#[test]
fn reads_of_several_assistants_stay_exact_during_nested_splits() {
    let cluster = configure_cluster(1, 6).with_dimension(8).start().unwrap();
    let token = fill_assistants(&cluster["r1-1"]);
    let queries = [
        ("search", "results", json!({"assistants": ASSISTANTS, "text": "tea", "k": 100})),
        ("search", "results", json!({"assistants": "all", "keywords": "tea", "k": 100})),
        ("list", "memories", json!({"assistants": "all", "order": "newest"})),
        ("list", "memories", json!({"assistants": ["bob", "😀"]})),
        ("count", "count", json!({"assistants": "all"})),
    ];
    let run_queries = |replica: &ReplicaProcess| {
        queries.each_ref().map(|(route, field, body)| {
            let request = replica.build_route(&format!("POST /v1/{route}")).with_body(body);
            request.with_header("recall-token", &token).send().expect_ok()[field].take()
        })
    };
    let expected = run_queries(&cluster["r1-1"]);
    assert_eq!((list_keys(&expected[1]).len(), &expected[4]), (24, &json!(24)));
    let is_finished = AtomicBool::new(false);
    std::thread::scope(|scope| {
        for replica in cluster.replicas() {
            scope.spawn(|| {
                while !is_finished.load(Ordering::Relaxed) {
                    assert_eq!(run_queries(replica), expected);
                    std::thread::sleep(Duration::from_millis(10));
                }
            });
        }
        let splits = scope.spawn(|| {
            let upper = ["r1-3", "r1-4", "r1-5", "r1-6"];
            let body = json!({"id": "s", "boundary": "m", "upper_members": upper});
            wait_until("the split is accepted", || {
                cluster["r1-1"].send_json("POST /v1/shards/s/split", &body).status == 200
            });
            wait_until_split(&Vec::from_iter(cluster.replicas()), "s");
            // A member of another shard forwards the request.
            start_split(&cluster["r1-1"], "s1", Some("\u{fef5}"));
            wait_until_split(&upper.map(|name| &cluster[name]), "s1");
        });
        let result = splits.join();
        is_finished.store(true, Ordering::Relaxed);
        result.unwrap();
    });
    for replica in cluster.replicas() {
        assert_eq!(run_queries(replica), expected);
        let shards = &replica.send_empty("GET /v1/shards").expect_ok()["shards"];
        assert_eq!(collect_field(shards, "id"), json!(["s0", "s10", "s11"]));
        let audit = replica.send_empty("POST /v1/audit").expect_ok();
        assert_eq!((&audit["ok"], &audit["row_count"]), (&json!(true), &json!(8)), "{audit}");
    }
    let upper_files =
        String::from_utf8_lossy(&read_files(&cluster["r1-4"].directory.join("data"))).into_owned();
    assert!(upper_files.contains("tea of 😀") && !upper_files.contains("tea of zoe"));
}

/// The filter reads every memory, so nearly always a read is running at the activation.
#[test]
fn a_read_that_an_activation_overtakes_names_the_parent() {
    let cluster = start_parent();
    let put = |index: usize| json!({"op": "put", "id": index.to_string(), "text": "é".repeat(500)});
    let batch = json!({"operations": Value::from_iter((0..1000).map(put))});
    cluster["r1-1"].send_json("POST /v1/assistants/ada/batch", batch).expect_ok();
    let body = json!({"assistants": "all", "filter": {"$text": {"$icontains": "absent"}}});
    let deadline = Instant::now() + DEFAULT_TIMEOUT;
    let read_until_split = |replica: &ReplicaProcess| loop {
        let response = replica.send_json("POST /v1/count", &body);
        let Some(shard_id) = response.get_header("recall-shard") else { break };
        assert_eq!(shard_id, "s", "{}", response.text);
        assert!(Instant::now() < deadline, "{} has not activated the split", replica.name);
    };
    std::thread::scope(|scope| {
        for replica in cluster.replicas() {
            scope.spawn(move || read_until_split(replica));
        }
        start_split(&cluster["r1-1"], "s", Some("m"));
    });
}

#[test]
fn the_data_of_the_other_child_is_refused_although_the_files_name_the_parent() {
    let cluster = start_parent();
    fill_assistants(&cluster["r1-1"]);
    split_root(&cluster);
    let [lower, upper] = ["r1-1", "r1-2"].map(|name| &cluster[name]);
    lower.kill();
    upper.kill();
    upper.wipe_data();
    std::fs::rename(lower.directory.join("data"), upper.directory.join("data")).unwrap();
    upper.start();
    assert!(!upper.wait_for_exit().success());
    assert!(upper.read_output().contains("the log belongs to shard s0"));
    std::fs::rename(upper.directory.join("data"), lower.directory.join("data")).unwrap();
    lower.start();
    lower.wait_until_ready();
    assert_eq!(lower.send_empty("POST /v1/audit").expect_ok()["row_count"], 8);
}

#[test]
fn cursors_from_before_a_split_continue_through_both_children() {
    let cluster = start_parent();
    let token = fill_assistants(&cluster["r1-1"]);
    let fetch_page = |name: &str, listing: &str, cursor: &Value| {
        let request = match listing {
            "assistants" => {
                let query = format!("limit=1&cursor={}", cursor.as_str().unwrap_or_default());
                cluster[name].build_route(&format!("GET /v1/assistants?{query}"))
            }
            order => cluster[name].build_route("POST /v1/list").with_body(json!({
                "assistants": "all", "filter": {"is_even": true}, "order": order, "limit": 3, "cursor": cursor
            })),
        };
        let mut page = request.with_header("recall-token", &token).send().expect_ok();
        let field = if listing == "assistants" { listing } else { "memories" };
        (page[field].as_array().unwrap().clone(), page["next_cursor"].take())
    };
    let fetch_remainder =
        |name: &str, listing: &str, (mut items, mut cursor): (Vec<Value>, Value)| {
            while !cursor.is_null() {
                let page = fetch_page(name, listing, &cursor);
                items.extend(page.0);
                cursor = page.1;
            }
            items
        };
    let listings = ["id", "newest", "assistants"].map(|listing| {
        let first_page = fetch_page("r1-1", listing, &Value::Null);
        (listing, first_page.clone(), fetch_remainder("r1-1", listing, first_page))
    });
    split_root(&cluster);
    for (listing, first_page, expected) in listings {
        assert_eq!(expected.len(), if listing == "assistants" { 6 } else { 12 });
        for name in ["r1-1", "r1-2"] {
            assert_eq!(fetch_remainder(name, listing, first_page.clone()), expected, "{listing}");
        }
    }
}

/// The delay lets region `r2` activate the split before `r1` knows that it can.
#[test]
fn both_sides_of_a_partition_serve_an_unfinished_split_and_honor_each_others_tokens() {
    let cluster = configure_cluster(2, 4).with_dimension(8).with_proxies().start().unwrap();
    let put_text = |name: &str, assistant: &str, id: &str| {
        let request =
            cluster[name].build_request("PUT", &build_path(assistant, &format!("memories/{id}")));
        get_string(&request.with_body(json!({"text": id})).send().expect_ok(), "token").to_owned()
    };
    let build_get = |name: &str, assistant: &str, id: &str, token: &str| {
        let request =
            cluster[name].build_request("GET", &build_path(assistant, &format!("memories/{id}")));
        request.with_header("recall-token", token)
    };
    cluster.set_delay("r1", "r2", Duration::from_millis(400));
    start_split(&cluster["r1-1"], "s", Some("m"));
    wait_until("r2 has activated the split", || cluster["r2-1"].get_status()["shard_id"] == "s0");
    cluster.partition_network(&["r1"]);
    let mut writes = Vec::new();
    for (assistant, number) in [("ada", 1), ("zoe", 2)] {
        for (region, other_region) in [("r1", "r2"), ("r2", "r1")] {
            // One of these two replicas has to forward the write after an activation.
            for name in [format!("{region}-1"), format!("{region}-2")] {
                let token = put_text(&name, assistant, &name);
                let other = format!("{other_region}-{number}");
                let response = build_get(&other, assistant, &name, &token).send_once();
                assert_eq!(response.json["error"]["code"], "behind_token", "{}", response.text);
                writes.push((assistant, name, token));
            }
        }
    }
    assert!(writes.iter().any(|(.., token)| token.ends_with(".s0")), "{writes:?}");
    cluster.set_delay("r1", "r2", Duration::ZERO);
    cluster.heal_network();
    wait_until_split(&Vec::from_iter(cluster.replicas()), "s");
    for (assistant, id, token) in &writes {
        for replica in cluster.replicas() {
            let memory = build_get(&replica.name, assistant, id, token).send().expect_ok();
            assert_eq!(memory["text"], *id);
        }
    }
}

#[test]
fn the_first_split_starts_the_exchange_of_keys() {
    let cluster = start_parent();
    let create_key = |name: &str| cluster[name].send_json("POST /v1/keys", json!({"role": "read"}));
    let get_status = |name: &str, key: &Value| {
        let request = cluster[name].build_route("GET /v1/status");
        request
            .with_header("authorization", &format!("Bearer {}", get_string(key, "key")))
            .send()
            .status
    };
    let early_key = create_key("r1-1").expect_ok();
    split_root(&cluster);
    // The upper child is down during both changes, so only gossip can deliver them.
    let upper = ["r1-2", "r1-4"].map(|name| &cluster[name]);
    upper.iter().for_each(|replica| replica.kill());
    let late_key = create_key("r1-3").expect_ok();
    let receipt = cluster["r1-1"].build_revocation(get_string(&early_key, "id")).send().expect_ok();
    assert_eq!(receipt["pending_shards"], json!(["s1"]));
    upper.iter().for_each(|replica| replica.start());
    for replica in upper {
        replica.wait_until_ready();
        wait_until("the keys have arrived", || {
            [&early_key, &late_key].map(|key| get_status(&replica.name, key)) == [401, 200]
        });
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_rust_client_writes_and_reads_through_a_split_without_an_error() {
    let cluster = start_parent();
    let is_finished = &AtomicBool::new(false);
    let run_session = async |region: Option<&str>| {
        let (id, region) = (format!("{region:?}"), region.map(str::to_owned));
        let options =
            ClientOptions { region, timeout: DEFAULT_TIMEOUT, ..ClientOptions::default() };
        let client = Client::new([&cluster["r1-1"].url], cluster.admin_key(), options).unwrap();
        let (session, mut readers) = (client.create_session(), BTreeSet::new());
        for round in 0.. {
            let is_last_round = is_finished.load(Ordering::Relaxed);
            let memory = MemoryBody { text: round.to_string(), ..MemoryBody::default() };
            for assistant in ASSISTANTS {
                session.put_memory(assistant, &id, &memory, WriteOptions::default()).await.unwrap();
                let response = session.get_memory(assistant, &id).await.unwrap().unwrap();
                assert_eq!(response.memory.text, memory.text);
                readers.extend(is_last_round.then_some((assistant >= "m", response.read.replica)));
            }
            if is_last_round {
                break;
            }
        }
        for (is_upper, name) in readers {
            assert_eq!(is_upper, ["r1-2", "r1-4"].contains(&name.as_str()));
        }
    };
    let runtime = tokio::runtime::Handle::current();
    std::thread::scope(|scope| {
        for region in [None, Some("r1")] {
            let runtime = &runtime;
            scope.spawn(move || runtime.block_on(run_session(region)));
        }
        let result = scope.spawn(|| split_root(&cluster)).join();
        is_finished.store(true, Ordering::Relaxed);
        result.unwrap();
    });
}

#[test]
fn invalid_requests_start_no_split() {
    let cluster = start_parent();
    let replica = &cluster["r1-1"];
    let long_boundary = "x".repeat(300);
    for (path_id, body, status, fragment) in [
        ("s", json!({"id": "s0"}), 400, "as in the path"),
        ("t", json!({"id": "t"}), 400, "must be s followed by"),
        ("s1", json!({"id": "s1", "boundary": "m"}), 404, "s1"),
        ("s", json!({"id": "s", "boundary": ""}), 400, "boundary length"),
        ("s", json!({"id": "s", "boundary": long_boundary}), 400, "boundary length"),
        ("s", json!({"id": "s", "at": "m"}), 400, "unknown field"),
        ("s", json!({"id": "s", "boundary": "m", "upper_members": ["r9-9"]}), 400, "r9-9"),
        ("s", json!({"id": "s", "boundary": "m", "upper_members": ["r1-1"]}), 412, "2 members"),
        ("s", json!({"id": "s"}), 412, "fewer than two assistants"),
    ] {
        let response = replica.send_json(&format!("POST /v1/shards/{path_id}/split"), &body);
        assert!(
            response.status == status && response.text.contains(fragment),
            "{body}: {}",
            response.text
        );
    }
    let key = replica.send_json("POST /v1/keys", json!({"role": "admin", "prefix": "a"}));
    let authorization = format!("Bearer {}", get_string(&key.expect_ok(), "key"));
    let request = replica.build_route("POST /v1/shards/s/split").with_body(json!({"id": "s"}));
    assert_eq!(request.with_header("authorization", &authorization).send().status, 403);
    let dry_run = json!({"id": "s", "boundary": "m", "dry_run": true});
    wait_until("a dry run succeeds", || {
        replica.send_json("POST /v1/shards/s/split", &dry_run).json["boundary"] == "m"
    });
    cluster["r1-4"].kill();
    wait_until_unreachable(replica, 1);
    assert_error(&request_split(replica, "s", Some("m")), 412, "precondition_failed", "r1-4");
    assert_eq!(replica.get_status()["shard_phase"], "complete");

    cluster["r1-4"].start();
    cluster["r1-4"].wait_until_ready();
    let token = fill_assistants(replica);
    split_root(&cluster);
    assert_error(
        &request_split(replica, "s0", Some("x")),
        400,
        "invalid_request",
        "strictly inside",
    );
    // The signature covers the id, so a parent's part cannot pass for a child's.
    let request = replica.build_route("GET /v1/assistants/ada/memories/0");
    let response = request.with_header("recall-token", &format!("{token}.s0")).send();
    assert_eq!(response.json["error"]["code"], "invalid_token");
}

#[test]
fn two_shards_never_both_add_one_name() {
    let cluster = configure_cluster(1, 2).with_shard_boundaries(&["m"]).start().unwrap();
    // The ports after the last replica's belong to this cluster too.
    let free_port = cluster["r1-4"].address.port() + 2;
    let add_member = |name: &str, shard_id: &str, port: u16| {
        let (url, peer_address) =
            (format!("http://127.0.0.1:{port}"), format!("127.0.0.1:{}", port + 1));
        let member = json!({
            "name": "new", "region": "r1", "url": url, "peer_address": peer_address, "initial_shard_id": shard_id
        });
        cluster[name].build_route("POST /v1/cluster/members").with_body(member).send()
    };
    let responses = std::thread::scope(|scope| {
        let lower = scope.spawn(|| add_member("r1-1", "s0", free_port));
        [add_member("r1-2", "s1", free_port + 2), lower.join().unwrap()]
    });
    let refusals = Vec::from_iter(responses.iter().filter(|response| response.status != 200));
    assert!(!refusals.is_empty());
    for refusal in refusals {
        assert_error(refusal, 400, "invalid_request", "a name is never reused");
    }
}

/// By the time `r1-3` asks for a copy, its only peer has removed the entry too.
#[test]
fn a_corrupt_entry_of_the_other_child_neither_blocks_the_cleanup_nor_counts_as_lost() {
    let cluster = start_parent();
    fill_assistants(&cluster["r1-1"]);
    cluster.wait_until_converged();
    let replica = &cluster["r1-3"];
    replica.send_empty("POST /v1/compact").expect_ok();
    wait_until("the rows are flushed", || replica.get_status()["compaction"].is_null());
    let mut corrupt_count = 0;
    for entry in std::fs::read_dir(replica.directory.join("data/log")).unwrap().flatten() {
        let bytes = std::fs::read(entry.path()).unwrap_or_default();
        if let Some(offset) = bytes.windows(10).position(|window| window == b"tea of zoe") {
            let file = std::fs::File::options().write(true).open(entry.path()).unwrap();
            file.write_all_at(b"corrupt", offset as u64).unwrap();
            corrupt_count += 1;
        }
    }
    assert_eq!(corrupt_count, 1);
    split_root(&cluster);
    let (status, audit) = (replica.get_status(), replica.send_empty("POST /v1/audit").expect_ok());
    assert_eq!([&status["counters"]["damage_found_count"], &status["lost_entry_count"]], [1, 0]);
    assert_eq!((&audit["ok"], &audit["row_count"]), (&json!(true), &json!(8)), "{audit}");
}

#[test]
fn a_list_of_conflicts_starts_again_in_both_children() {
    let cluster = configure_cluster(2, 2).with_dimension(8).with_proxies().start().unwrap();
    cluster.partition_network(&["r1"]);
    for (name, assistant) in [("r1-1", "ada"), ("r1-1", "zoe"), ("r2-1", "ada"), ("r2-1", "zoe")] {
        let request = cluster[name].build_request("PUT", &build_path(assistant, "memories/m"));
        request.with_body(json!({"text": name})).send().expect_ok();
    }
    cluster.heal_network();
    cluster.wait_until_converged();
    let fetch_page = |name: &str, cursor: &Value| {
        let query = format!("limit=1&cursor={}", cursor.as_str().unwrap_or_default());
        cluster[name].send_empty(&format!("GET /v1/conflicts?{query}")).expect_ok()
    };
    let parent_cursor = fetch_page("r1-1", &Value::Null)["next_cursor"].take();
    assert!(parent_cursor.is_string());
    let body = json!({"id": "s", "boundary": "m", "allow_single_member_regions": true});
    wait_until("the split is accepted", || {
        cluster["r1-1"].send_json("POST /v1/shards/s/split", &body).status == 200
    });
    wait_until_split(&Vec::from_iter(cluster.replicas()), "s");
    for name in ["r1-1", "r2-2"] {
        let (mut cursor, mut assistants) = (parent_cursor.clone(), Vec::new());
        while !cursor.is_null() {
            let mut page = fetch_page(name, &cursor);
            let conflicts = page["conflicts"].as_array().unwrap().iter();
            assistants.extend(conflicts.map(|conflict| conflict["assistant"].clone()));
            cursor = page["next_cursor"].take();
        }
        assert_eq!(assistants, ["ada", "zoe"]);
    }
}
