//! API keys and the shard map reach all shards, through the push of a key route or through gossip.

use std::time::Duration;

use recallstore_testkit::{Cluster, ReplicaProcess, wait_until};
use serde_json::{Value, json};

use crate::support::*;

/// `r1-1` and `r1-3` are the shard `s0`, and `r1-2` and `r1-4` are `s1`.
fn start_two_shards() -> Cluster {
    configure_cluster(1, 2).with_shard_boundaries(&["m"]).with_proxies().start().unwrap()
}

/// A change that is not confirmed within 0.8 s, as on a loaded machine, is repeated until it is.
#[track_caller]
fn send_until_confirmed(replica: &ReplicaProcess, route: &str, body: &Value) -> Value {
    let (idempotency_key, mut receipt) = (fastrand::u64(..).to_string(), Value::Null);
    wait_until("no replica or shard is pending", || {
        let request = replica.build_route(route).with_header("idempotency-key", &idempotency_key);
        receipt = request.with_body(body).send().expect_ok();
        receipt["pending_replicas"] == json!([]) && receipt["pending_shards"] == json!([])
    });
    receipt
}

fn create_key(replica: &ReplicaProcess) -> Value {
    send_until_confirmed(replica, "POST /v1/keys", &json!({"role": "read"}))
}

fn revoke_key(replica: &ReplicaProcess, key: &Value) -> Value {
    replica.build_revocation(get_string(key, "id")).send().expect_ok()
}

/// Returns the status of a request with `key` that `replica` answers by itself, or 0 if it is down.
fn try_key(replica: &ReplicaProcess, key: &Value) -> u16 {
    let request = replica.build_route("GET /v1/shards").without_header("authorization");
    let request =
        request.with_header("authorization", &format!("Bearer {}", get_string(key, "key")));
    request.try_send().map_or(0, |response| response.status)
}

fn list_keys(replica: &ReplicaProcess) -> Value {
    replica.send_empty("GET /v1/keys?limit=1000").expect_ok()["keys"].take()
}

#[test]
fn a_confirmed_change_is_in_force_on_every_replica_and_survives_without_the_other_shards() {
    let builder = configure_cluster(1, 2).with_shard_boundaries(&["g", "m"]);
    let cluster = builder.start().unwrap();
    let [kept, revoked] = ["r1-1", "r1-2"].map(|name| create_key(&cluster[name]));
    for replica in cluster.replicas() {
        assert_eq!([&kept, &revoked].map(|key| try_key(replica, key)), [200, 200]);
    }
    let id = get_string(&revoked, "id");
    send_until_confirmed(
        &cluster["r1-3"],
        &format!("POST /v1/keys/{id}/revoke"),
        &json!({"id": id}),
    );
    let expected = list_keys(&cluster["r1-3"]);
    for replica in cluster.replicas() {
        assert_eq!(try_key(replica, &revoked), 401);
        assert_eq!(list_keys(replica), expected);
    }

    cluster.replicas().iter().for_each(ReplicaProcess::kill);
    let survivors = cluster.select_replicas("s00");
    survivors.iter().for_each(|replica| replica.start());
    for replica in survivors {
        replica.wait_until_ready();
        assert_eq!([&kept, &revoked].map(|key| try_key(replica, key)), [200, 401]);
    }
}

#[test]
fn a_partitioned_shard_is_reported_as_pending_and_both_sides_converge_after_the_heal() {
    let cluster = start_two_shards();
    let (lower, upper) = (&cluster["r1-1"], &cluster["r1-2"]);
    let revoked = create_key(lower);
    cluster.partition_network(&["s1"]);
    assert_eq!(revoke_key(lower, &revoked)["pending_shards"], json!(["s1"]));
    let created = upper.send_json("POST /v1/keys", json!({"role": "read"})).expect_ok();
    assert_eq!(created["pending_shards"], json!(["s0"]));
    assert_eq!([try_key(upper, &revoked), try_key(lower, &created)], [200, 401]);

    cluster.heal_network();
    wait_until("all replicas have both changes", || {
        let has_both =
            |replica| [&created, &revoked].map(|key| try_key(replica, key)) == [200, 401];
        cluster.replicas().iter().all(has_both)
    });
}

#[test]
fn a_shard_with_a_dead_member_is_pending_although_its_other_members_have_the_change() {
    let cluster = configure_cluster(1, 3).with_shard_boundaries(&["m"]).start().unwrap();
    let key = create_key(&cluster["r1-1"]);
    cluster["r1-2"].kill();
    assert_eq!(revoke_key(&cluster["r1-1"], &key)["pending_shards"], json!(["s1"]));
    wait_until("the others refuse the key", || {
        ["r1-4", "r1-6"].map(|name| try_key(&cluster[name], &key)) == [401, 401]
    });
}

#[test]
fn a_shard_that_was_down_as_a_whole_never_accepts_a_key_that_was_revoked_meanwhile() {
    let cluster = start_two_shards();
    let (key, restarted) = (create_key(&cluster["r1-1"]), cluster.select_replicas("s1"));
    restarted.iter().for_each(|replica| replica.kill());
    assert_eq!(revoke_key(&cluster["r1-1"], &key)["pending_shards"], json!(["s1"]));
    let created = cluster["r1-1"].send_json("POST /v1/keys", json!({"role": "read"})).expect_ok();
    // The shard is ready before a round of gossip could end, unless its readiness waits.
    cluster.set_delay("s0", "s1", Duration::from_millis(80));
    std::thread::scope(|scope| {
        for replica in restarted {
            scope.spawn(|| {
                replica.start();
                wait_until("the key is refused", || {
                    let status = try_key(replica, &key);
                    assert_ne!(status, 200);
                    status == 401
                });
                assert_eq!(try_key(replica, &created), 200);
            });
        }
    });
}

/// A resumed shard once asked only one ready replica, which had missed the revocation too.
#[test]
fn a_paused_shard_learns_of_a_revocation_that_the_nearest_ready_shard_has_missed() {
    let cluster = configure_cluster(1, 2).with_shard_boundaries(&["h", "p"]).with_proxies();
    let cluster = cluster.start().unwrap();
    let shard_ids = ["r1-1", "r1-2", "r1-3"].map(|name| {
        let status = cluster[name].send_empty("GET /v1/status").expect_ok();
        get_string(&status, "shard_id").to_owned()
    });
    let [revoking_id, uninformed_id, paused_id] = shard_ids.each_ref().map(String::as_str);
    let (key, paused) = (create_key(&cluster["r1-1"]), cluster.select_replicas(paused_id));
    paused.iter().for_each(|replica| replica.pause());
    cluster.partition_links(revoking_id, uninformed_id);
    // The open connections fail meanwhile, so that the push cannot wait in a socket.
    std::thread::sleep(Duration::from_secs(3));
    let receipt = revoke_key(&cluster["r1-1"], &key);
    assert_eq!(receipt["pending_shards"].as_array().unwrap().len(), 2);
    // The push waits 2 s for each member.
    std::thread::sleep(Duration::from_secs(4));
    cluster.set_delay(revoking_id, paused_id, Duration::from_millis(80));
    assert_eq!(try_key(cluster.select_replicas(uninformed_id)[0], &key), 200);

    paused.iter().for_each(|replica| replica.resume());
    wait_until("the key is refused", || {
        let statuses = Vec::from_iter(paused.iter().map(|replica| try_key(replica, &key)));
        assert!(!statuses.contains(&200), "{statuses:?}");
        statuses == [401, 401]
    });
}

#[test]
fn a_revocation_arrives_before_readiness_even_if_no_replica_of_its_shard_is_ready() {
    let cluster = start_two_shards();
    let (key, restarted) = (create_key(&cluster["r1-1"]), cluster.select_replicas("s1"));
    restarted.iter().for_each(|replica| replica.kill());
    revoke_key(&cluster["r1-1"], &key);
    cluster["r1-3"].kill();
    cluster["r1-1"].restart();
    wait_until("r1-1 listens", || try_key(&cluster["r1-1"], &key) == 503);
    restarted.iter().for_each(|replica| replica.start());
    for replica in restarted {
        replica.wait_until_ready();
        assert_eq!(try_key(replica, &key), 401);
    }
    assert!(!cluster["r1-1"].is_ready());
}

#[test]
fn concurrent_changes_reach_a_shard_whose_disks_were_all_lost() {
    let cluster = start_two_shards();
    std::thread::scope(|scope| {
        for replica in cluster.replicas().iter().cycle().take(16) {
            scope.spawn(move || {
                let keys = [(); 4].map(|()| create_key(replica));
                revoke_key(replica, &keys[0]);
            });
        }
    });
    let count_keys = |replica: &ReplicaProcess| {
        let keys = list_keys(replica);
        let keys = keys.as_array().unwrap();
        (keys.len(), keys.iter().filter(|key| key["revoked_at"].is_string()).count())
    };
    wait_until("s0 has all changes", || count_keys(&cluster["r1-1"]) == (64, 16));
    let wiped = cluster.select_replicas("s1");
    wiped.iter().for_each(|replica| replica.wipe_data());
    wiped.iter().for_each(|replica| replica.start());
    cluster.wait_until_connected();
    wait_until("s1 has logged each key and revocation", || {
        let watermark = cluster["r1-2"].get_status()["watermark"].take();
        let sequences = watermark.as_object().unwrap().values();
        sequences.map(|sequence| sequence.as_u64().unwrap()).sum::<u64>() >= 80
    });
    assert_eq!(wiped.into_iter().map(count_keys).collect::<Vec<_>>(), [(64, 16); 2]);
}

#[test]
fn a_removal_and_a_new_address_reach_the_map_of_another_shard_and_its_file() {
    let cluster = configure_cluster(1, 3).with_shard_boundaries(&["m"]).start().unwrap();
    let (observer, moved, removed) = (&cluster["r1-1"], &cluster["r1-4"], &cluster["r1-6"]);
    let url = moved.url.replace("127.0.0.1", "localhost");
    moved.set_member_field(1, "url", &url);
    moved.edit_config(|config| {
        _ = config.insert("listen_address".into(), moved.address.to_string().into())
    });
    moved.restart();
    cluster.wait_until_connected();
    cluster["r1-2"]
        .send_json("POST /v1/cluster/members/r1-6/remove", json!({"name": "r1-6"}))
        .expect_ok();
    let list_urls = || {
        let map = observer.send_empty("GET /v1/shards").expect_ok();
        collect_field(&map["shards"][1]["members"], "url")
    };
    let expected = json!([cluster["r1-2"].url, url]);
    wait_until("s0 has both changes", || list_urls() == expected);
    let addition =
        json!({"name": "r1-6", "region": "r1", "url": removed.url, "peer_address": "localhost:1"});
    assert_error(
        &observer.send_json("POST /v1/cluster/members", addition),
        400,
        "invalid_request",
        "shard s1",
    );

    wait_until("the file has both changes", || {
        let text = std::fs::read_to_string(observer.directory.join("replica.shards")).unwrap();
        text.contains(&url) && !text.contains(&removed.url)
    });
    cluster.select_replicas("s1").iter().for_each(|replica| replica.kill());
    observer.restart();
    observer.wait_until_ready();
    assert_eq!(list_urls(), expected);
}
