//! Requests for one assistant that arrive at a replica of another shard.

use std::time::Duration;

use recallstore_testkit::{Cluster, ClusterBuilder, Request, wait_until};
use serde_json::{Value, json};

use crate::support::*;

/// The assistant `a` belongs to `s0`, which has the replicas with odd numbers. `s1` has the others.
fn configure_two_shards(region_count: usize, replicas_per_region: usize) -> ClusterBuilder {
    configure_cluster(region_count, replicas_per_region).with_shard_boundaries(&["m"])
}

fn create_key(cluster: &Cluster, description: Value) -> String {
    // All shards derive the same key from the same request.
    let keys = ["r1-1", "r1-2"].map(|name| {
        let request =
            cluster[name].build_route("POST /v1/keys").with_header("idempotency-key", "k");
        request.with_body(&description).send().expect_ok()["key"].take()
    });
    assert_eq!(keys[0], keys[1]);
    format!("Bearer {}", keys[0].as_str().unwrap())
}

fn with_token(request: Request, response: &Value) -> Request {
    request.with_header("recall-token", get_string(response, "token"))
}

#[test]
fn every_route_of_an_assistant_works_through_another_shard() {
    let cluster = configure_two_shards(1, 2).start().unwrap();
    let forwarder = &cluster["r1-2"];
    let put = forwarder.build_put("x", "tea").with_header("x-request-id", "id-1").send();
    for (name, expected) in
        [("recall-shard", "s0"), ("recall-forwarded", "true"), ("x-request-id", "id-1")]
    {
        assert_eq!(put.get_header(name), Some(expected), "{name}");
    }
    let etag = put.get_header("etag").unwrap().to_owned();
    let receipt = put.expect_ok();
    assert!(get_string(&receipt, "token").ends_with(".s0"));
    let patch = forwarder.build_route("PATCH A/memories/x").with_body(json!({"text": "coffee"}));
    let patch = with_token(patch, &receipt).with_header("if-match", &etag);
    let receipt = patch.clone().send().expect_ok();
    assert_error(&patch.send(), 412, "precondition_failed", "");

    let send_read =
        |route, body| with_token(forwarder.build_route(route), &receipt).with_body(body).send();
    assert_eq!(
        send_read("GET /v1/assistants/-/memories/-?assistant=a&id=x", json!({})).expect_ok()["text"],
        "coffee"
    );
    assert_eq!(
        send_read("GET A/memories/x/trace", json!({})).expect_ok()["current"]["op"],
        "update"
    );
    assert_eq!(
        send_read("POST A/search", json!({"text": "coffee"})).expect_ok()["results"][0]["id"],
        "x"
    );
    assert!(send_read("GET A/memories/y", json!({})).json["token"].is_string());
    assert_error(
        &send_read("POST A/search", json!({"text": "tea", "k": 0})),
        400,
        "invalid_request",
        "k is 0",
    );

    // Both the request and the response exceed the window of a stream.
    let build_put =
        |index| json!({"op": "put", "id": format!("{index:03}"), "text": "t".repeat(60_000)});
    let operations: Value = (0..100).map(build_put).collect();
    let batch = forwarder.send_json("POST A/batch", json!({"operations": operations})).expect_ok();
    let list =
        with_token(forwarder.build_route("POST A/list"), &batch).with_http2().send().expect_ok();
    assert_eq!(list["memories"][99]["text"].as_str().unwrap().len(), 60_000);
    assert_eq!(
        with_token(forwarder.build_erase("a"), &batch).send().expect_ok()["erased_count"],
        101
    );

    let own = forwarder.send_json("PUT /v1/assistants/m/memories/x", json!({"text": "own"}));
    assert_eq!(
        (own.get_header("recall-shard"), own.get_header("recall-forwarded")),
        (Some("s1"), None)
    );
    let overview = forwarder.send_empty("GET /v1/cluster?shard=s0").expect_ok();
    assert_eq!(collect_field(&overview["members"], "name"), json!(["r1-1", "r1-3"]));
    assert_error(&forwarder.send_empty("GET /v1/cluster?shard=s00"), 404, "not_found", "s00");
    assert_error(&forwarder.send_empty("POST /peer/gossip"), 404, "not_found", "matches no route");
}

#[test]
fn a_direct_request_gets_the_owner_without_bounds_outside_its_scope() {
    let cluster = configure_two_shards(1, 2).start().unwrap();
    let replica = &cluster["r1-2"];
    let map = replica.send_empty("GET /v1/shards").expect_ok();
    assert_eq!(
        (&map["shard_id"], collect_field(&map["shards"], "end")),
        (&json!("s1"), json!(["m", null]))
    );
    assert_eq!(
        map["shards"][0]["members"][1],
        json!({"name": "r1-3", "region": "r1", "url": cluster["r1-3"].url})
    );
    let direct_put = replica.build_put("x", "tea").with_header("recall-direct", "true");
    let refusal = direct_put.clone().send();
    assert_error(&refusal, 421, "wrong_shard", "s1");
    assert_eq!(refusal.json["shards"], json!([map["shards"][0]]));
    assert_eq!(replica.get_text("x"), None);

    let key = create_key(&cluster, json!({"role": "write", "assistant": "a"}));
    let scoped_map =
        replica.build_route("GET /v1/shards").with_header("authorization", &key).send().expect_ok();
    assert_eq!(collect_field(&scoped_map["shards"], "end"), json!([null]));
    assert_eq!(
        direct_put.with_header("authorization", &key).send().json["shards"],
        scoped_map["shards"]
    );
    let forbidden = cluster["r1-1"]
        .build_route("GET /v1/assistants/z/memories/x")
        .with_header("recall-direct", "true");
    assert_error(&forbidden.with_header("authorization", &key).send(), 403, "forbidden", "z");
}

#[test]
fn only_the_target_counts_a_forwarded_request_against_the_rate_limit() {
    let cluster = configure_two_shards(1, 2).start().unwrap();
    let key = create_key(&cluster, json!({"role": "read", "rate_limit": 1}));
    let send_list = |assistant: &str| {
        let route = format!("POST /v1/assistants/{assistant}/list");
        cluster["r1-2"].build_route(&route).with_header("authorization", &key).send()
    };
    wait_until("the target refuses a request", || send_list("a").status == 429);
    assert_eq!(send_list("z").status, 200);
}

#[test]
fn a_token_carries_the_parts_of_both_shards() {
    let cluster = configure_two_shards(1, 2).start().unwrap();
    let replica = &cluster["r1-1"];
    let first = replica.put_text("x", "tea");
    let second =
        replica.build_route("PUT /v1/assistants/z/memories/x").with_body(json!({"text": "z"}));
    let second = with_token(second, &first).send().expect_ok();
    let (own_part, other_part) = get_string(&second, "token").split_once(',').unwrap();
    assert_eq!((&own_part[own_part.len() - 3..], other_part), (".s1", get_string(&first, "token")));

    let batch = with_token(replica.build_batch("b", 2), &second).send().expect_ok();
    assert_eq!(
        batch["token"],
        format!("{},{own_part}", get_string(&batch["receipts"][1], "token"))
    );

    let send_get = |token: &str| {
        cluster["r1-2"].build_route("GET A/memories/x").with_header("recall-token", token).send()
    };
    let refusal = send_get(&format!("{own_part},.s0"));
    assert_error(&refusal, 409, "token_part_required", ".s0");
    assert_eq!(refusal.json["error"]["shard_ids"], json!(["s0"]));
    assert!(
        get_string(&send_get(&format!("{other_part},.s1")).expect_ok(), "token").ends_with(",.s1")
    );
    let invalid = send_get(&format!("{own_part},{}", own_part.replace(".s1", ".s0")));
    assert_error(&invalid, 400, "invalid_token", "shard s0");
    assert!(get_string(&invalid.json, "token").ends_with(own_part));
}

#[test]
fn requests_move_past_killed_and_paused_members() {
    let cluster = configure_two_shards(2, 2).start().unwrap();
    let forwarder = &cluster["r1-2"];
    let get_replica =
        || get_string(&forwarder.send_empty("POST A/list").expect_ok(), "replica").to_owned();
    let first = get_replica();
    assert!(first.starts_with("r1-"), "{first}");

    cluster[first.as_str()].pause();
    // This read was sent to the paused member.
    let second =
        get_string(&forwarder.build_route("POST A/list").send_once().expect_ok(), "replica")
            .to_owned();
    assert!(second.starts_with("r1-") && second != first, "{second}");
    assert!(get_string(&forwarder.put_text("x", "tea"), "origin").starts_with(&second));
    cluster[second.as_str()].kill();
    assert!(get_replica().starts_with("r2-"));

    cluster[first.as_str()].resume();
    wait_until("the resumed member answers again", || get_replica() == first);
    cluster.select_replicas("s0").into_iter().for_each(|replica| replica.kill());
    let refusal = forwarder.build_route("POST A/list").send_once();
    assert_error(&refusal, 503, "no_peer", "no member of shard s0");
    assert_eq!(refusal.get_header("recall-forwarded"), Some("true"));
    assert_error(&forwarder.build_put("x", "tea").send_once(), 503, "no_peer", "s0");
}

#[test]
fn a_write_whose_response_is_lost_is_unknown_and_is_not_repeated() {
    let cluster = configure_two_shards(1, 2).with_proxies().start().unwrap();
    let forwarder = &cluster["r1-2"];
    let target = get_string(&forwarder.send_empty("POST A/list").expect_ok(), "replica").to_owned();
    // The target has the write for a round trip before it can acknowledge it.
    cluster.set_delay("r1-1", "r1-3", Duration::from_millis(600));
    let response = std::thread::scope(|scope| {
        let add = forwarder.build_route("POST A/memories").with_body(json!({"text": "tea"}));
        let response = scope.spawn(|| add.send_once());
        wait_until("the target has the write", || {
            cluster[target.as_str()].send_empty("POST A/list").expect_ok()["memories"] != json!([])
        });
        cluster.partition_links("r1-2", &target);
        response.join().unwrap()
    });
    assert_error(&response, 504, "replication_timeout", "was forwarded");
    cluster.wait_until_converged();
    let memories = forwarder.send_empty("POST A/list").expect_ok()["memories"].take();
    assert_eq!(collect_field(&memories, "text"), json!(["tea"]));
}
