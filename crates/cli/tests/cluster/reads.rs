//! The routes that read.

use recallstore_testkit::{ReplicaProcess, wait_until};
use serde_json::{Value, json};

use crate::support::*;

/// Follows `next_cursor` to the end, and returns `key` of each memory.
fn list_all_pages(replica: &ReplicaProcess, route: &str, mut body: Value, key: &str) -> Value {
    let mut memories = Vec::new();
    loop {
        let mut page = replica.send_json(route, &body).expect_ok();
        memories.append(page["memories"].as_array_mut().unwrap());
        body["cursor"] = page.get("next_cursor").unwrap().clone();
        if body["cursor"].is_null() {
            return collect_field(&memories.into(), key);
        }
    }
}

#[test]
fn search_by_embedding_ranks_filters_and_skips_the_other_kind() {
    let cluster = configure_cluster(1, 2).with_dimension(2).start().unwrap();
    let replica = &cluster["r1-1"];
    let batch = json!({"operations": [
        {"op": "put", "id": "orthogonal", "text": "x", "embedding": [0, 1], "metadata": {"a": 1}},
        {"op": "put", "id": "equal", "text": "x", "embedding": "AACAPwAAAAA="},
        {"op": "put", "id": "close", "text": "x", "embedding": [4, 3]},
        {"op": "put", "id": "none", "text": "x", "embedding": null},
    ]});
    let receipts = replica.send_json("POST A/batch", batch).expect_ok()["receipts"].take();
    assert_error(
        &replica.send_json("POST A/search", json!({"text": "x"})),
        422,
        "embedding_mismatch",
        "",
    );
    let patch = replica.build_route("PATCH A/memories/close").with_body(json!({"text": "y"}));
    assert_error(
        &patch.with_header("if-match", get_string(&receipts[2], "etag")).send(),
        422,
        "embedding_mismatch",
        "",
    );

    replica.put_text("built-in", "x");
    let search_field = |mut body: Value, key| {
        body["embedding"] = json!([1, 0]);
        let response = replica.send_json("POST A/search", body).expect_ok();
        assert_eq!(response["skipped_count"], 1);
        collect_field(&response["results"], key)
    };
    assert_eq!(search_field(json!({}), "score"), json!([1.0, 0.8, 0.0]));
    assert_eq!(search_field(json!({"min_score": 0.5}), "id"), json!(["equal", "close"]));
    assert_eq!(search_field(json!({"k": 1, "filter": {"a": 1}}), "id"), json!(["orthogonal"]));
    assert_eq!(
        search_field(json!({"k": 1, "include_embedding": true}), "embedding"),
        json!([[1.0, 0.0]])
    );
    let memory = replica.send_empty("GET A/memories/none?include_embedding=true").expect_ok();
    assert_eq!(memory.get("embedding"), Some(&Value::Null));
}

#[test]
fn search_by_text_finds_shared_words_and_defaults_apply() {
    let cluster = start_pair();
    let replica = &cluster["r1-1"];
    replica.put_batch("m", 1000).expect_ok();
    replica.put_text("tea", "prefers green tea in the morning");
    let results =
        replica.send_json("POST A/search", json!({"text": "green tea"})).expect_ok()["results"]
            .take();
    assert_eq!((&results[0]["id"], results.as_array().unwrap().len()), (&json!("tea"), 10));
    for (body, memory_count) in
        [(json!({}), 100), (json!({"limit": 10_000, "include_embedding": true}), 1001)]
    {
        let page = replica.send_json("POST A/list", body).expect_ok();
        assert_eq!(page["memories"].as_array().unwrap().len(), memory_count);
    }
}

#[test]
fn large_memories_end_a_page_early_but_not_a_delete_by_filter() {
    let cluster = start_pair();
    let replica = &cluster["r1-1"];
    let ids: Vec<_> = (0..600).map(|index| format!("{index:03}")).collect();
    let text = "x".repeat(65_536);
    let build_put = |id| {
        json!({
            "op": "put", "id": id, "text": text, "metadata": {"a": 1}, "embedding": null,
            "updated_at": "2024-01-01T00:00:00Z",
        })
    };
    for batch in ids.chunks(10) {
        let operations = Vec::from_iter(batch.iter().map(build_put));
        replica.send_json("POST A/batch", json!({"operations": operations})).expect_ok();
    }
    for order in ["id", "newest"] {
        let mut body = json!({"limit": 10_000, "order": order});
        let pages = [(); 2].map(|()| {
            let page = replica.send_json("POST A/list", &body).expect_ok();
            body["cursor"] = page["next_cursor"].clone();
            let memories = page["memories"].as_array().unwrap().iter();
            Vec::from_iter(memories.map(|memory| memory["id"].as_str().unwrap().to_owned()))
        });
        assert!((500..512).contains(&pages[0].len()), "{}", pages[0].len());
        assert_eq!((&pages.concat(), &body["cursor"]), (&ids, &Value::Null));
    }
    let deletion = replica.send_json("POST A/delete", json!({"filter": {"a": 1}})).expect_ok();
    assert_eq!((&deletion["deleted_count"], &deletion["has_more"]), (&json!(600), &json!(false)));
}

#[test]
fn list_pages_in_both_orders() {
    let cluster = start_pair();
    let replica = &cluster["r1-1"];
    for (id, year) in [("b", 2023), ("a", 2022), ("c", 2021)] {
        let memory = json!({"text": id, "updated_at": format!("{year}-01-01T00:00:00Z")});
        replica.send_json(&format!("PUT A/memories/{id}"), memory).expect_ok();
    }
    let list_ids = |body| list_all_pages(replica, "POST A/list", body, "id");
    assert_eq!(list_ids(json!({"limit": 2})), json!(["a", "b", "c"]));
    assert_eq!(list_ids(json!({"limit": 1, "order": "newest"})), json!(["b", "a", "c"]));
    assert_eq!(list_ids(json!({"limit": 1, "filter": {"$text": {"$ne": "b"}}})), json!(["a", "c"]));

    let cursor =
        replica.send_json("POST A/list", json!({"limit": 1})).expect_ok()["next_cursor"].take();
    let response = replica.send_json("POST A/list", json!({"cursor": cursor, "order": "newest"}));
    assert_error(&response, 400, "invalid_request", "cursor");
}

#[test]
fn reads_span_assistants() {
    let cluster = start_pair();
    let replica = &cluster["r1-1"];
    for assistant in ["a", "other", "team-1", "team-2"] {
        replica
            .send_json(&format!("PUT /v1/assistants/{assistant}/memories/m"), json!({"text": "x"}))
            .expect_ok();
    }
    replica.send_empty("DELETE A/memories/m").expect_ok();
    for (key, scope, expected) in [
        ("assistants", json!("all"), json!(["other", "team-1", "team-2"])),
        ("assistants", json!(["team-2", "other", "unknown", "other"]), json!(["other", "team-2"])),
        ("assistant_prefix", json!("team-"), json!(["team-1", "team-2"])),
    ] {
        let response =
            replica.send_json("POST /v1/search", json!({key: scope, "text": "x"})).expect_ok();
        assert_eq!(collect_field(&response["results"], "assistant"), expected);
        assert_eq!(
            list_all_pages(replica, "POST /v1/list", json!({key: scope, "limit": 1}), "assistant"),
            expected
        );
    }
    let list_names =
        |query: &str| replica.send_empty(&format!("GET /v1/assistants?{query}")).expect_ok();
    assert_eq!(list_names("prefix=&cursor=")["assistants"], json!(["other", "team-1", "team-2"]));
    let first = list_names("prefix=team&limit=1");
    let last = list_names(&format!("prefix=team&cursor={}", get_string(&first, "next_cursor")));
    assert_eq!(
        json!([first["assistants"], last["assistants"], last["next_cursor"]]),
        json!([["team-1"], ["team-2"], null])
    );
}

#[test]
fn trace_log_and_status_describe_the_same_entries() {
    let cluster = configure_cluster(1, 3).start().unwrap();
    let replica = &cluster["r1-1"];
    let [.., receipt] = ["first", "second", "third"].map(|text| replica.put_text("m", text));
    let origin = get_string(&receipt, "origin");
    wait_until("two peers hold everything", || replica.get_status()["safe_to_wipe"] == true);

    let trace = replica.send_empty("GET A/memories/m/trace").expect_ok();
    assert_eq!(trace["held_by"], json!(["r1-1", "r1-2", "r1-3"]));
    assert_eq!(collect_field(&trace["history"], "text"), json!(["second", "first"]));
    let read_log = |query| replica.send_empty(&format!("GET /v1/log/{origin}?{query}")).expect_ok();
    assert_eq!(
        read_log("from=2&limit=1"),
        json!({"entries": [trace["history"][0]], "next_sequence": 3})
    );
    assert_eq!(read_log("from=3"), json!({"entries": [trace["current"]], "next_sequence": null}));
    assert_eq!(read_log("from=4"), json!({"entries": [], "next_sequence": null}));

    let expected = json!({
        "name": "r1-1", "region": "r1", "state": "ready", "origin": origin, "lag": 0,
        "durable": {origin: 3}, "watermark": {origin: 3}, "rebuild": null, "compaction": null,
    });
    let status = replica.get_status();
    for (key, value) in expected.as_object().unwrap() {
        assert_eq!(status.get(key), Some(value), "{key}");
    }
}

#[test]
fn watermark_omits_a_finished_origin_unless_the_full_one_is_requested() {
    let cluster = start_pair();
    let receipt = cluster["r1-1"].put_text("m", "note");
    cluster["r1-1"].restart();
    cluster.wait_until_connected();
    let get_watermark = |query: &str| {
        let mut response = cluster["r1-2"].send_empty(&format!("GET A/memories/absent{query}"));
        assert_error(&response, 404, "not_found", "absent");
        response.json["watermark"].take()
    };
    wait_until("the origin is omitted", || get_watermark("") == json!({}));
    assert_eq!(get_watermark("?full_watermark=true"), json!({get_string(&receipt, "origin"): 1}));
}
