//! The routes that write, and their headers.

use serde_json::json;

use crate::support::*;

#[test]
fn added_memory_comes_back_exactly_as_written_on_another_replica() {
    let cluster = configure_cluster(1, 2).with_dimension(4).start().unwrap();
    let metadata = r#""metadata":{"z": 1.50, "big": 18446744073709551615, "a": ["\u00e9"]}"#;
    let embedding = r#""embedding":[0.1,-0.0,7.038531e-26,1e-45]"#;
    let created_at = r#""created_at":"2020-01-02T03:04:05.678Z""#;
    let text = r#""text":"日本語 \"quoted\"\n""#;
    let body = format!("{{{text},{metadata},{embedding},{created_at}}}");
    let written = cluster["r1-1"].send_json("POST /v1/assistants/x%2Fy%20%C3%A9+/memories", body);
    let receipt = written.clone().expect_ok();

    let id = get_string(&receipt, "id");
    let route =
        format!("GET /v1/assistants/x%2Fy%20%C3%A9%2B/memories/{id}?include_embedding=true");
    let read = cluster["r1-2"]
        .build_route(&route)
        .with_header("recall-token", get_string(&receipt, "token"))
        .send();
    for field in
        [text, metadata, embedding, created_at, r#""assistant":"x/y é+""#, r#""replica":"r1-2""#]
    {
        assert!(read.text.contains(field), "{} lacks {field}", read.text);
    }
    assert_eq!(read.json["watermark"], json!({get_string(&receipt, "origin"): 1}));
    assert_eq!(read.get_header("etag").unwrap(), receipt["etag"].to_string());
    assert_eq!(read.get_header("etag"), written.get_header("etag"));
}

#[test]
fn updates_check_their_preconditions() {
    let cluster = start_pair();
    let replica = &cluster["r1-1"];
    let send_patch = |tag: &str, body| {
        replica
            .build_route("PATCH A/memories/m")
            .with_header("if-match", tag)
            .with_body(body)
            .send()
    };
    let send_replacement =
        || replica.build_put("m", "replaced").with_header("if-match", "*").send();
    let get_metadata = || replica.send_empty("GET A/memories/m").expect_ok()["metadata"].take();
    assert_error(&send_replacement(), 412, "precondition_failed", "");

    let created =
        replica.send_json("PUT A/memories/m", json!({"text": "first", "metadata": {"a": 1}}));
    let (tag, patch) = (created.get_header("etag").unwrap(), json!({"text": "second"}));
    assert_error(
        &replica.send_json("PATCH A/memories/m", &patch),
        428,
        "precondition_required",
        "If-Match",
    );
    assert_error(&send_patch("*", &patch), 428, "precondition_required", "ETag");
    send_patch(tag, &patch).expect_ok();
    assert_error(&send_patch(tag, &patch), 412, "precondition_failed", "");
    assert_error(&send_patch("\"unknown\"", &patch), 412, "precondition_failed", "");
    assert_eq!(
        (replica.get_text("m").unwrap().as_str(), get_metadata()),
        ("second", json!({"a": 1}))
    );

    send_replacement().expect_ok();
    assert_eq!(get_metadata(), json!({}));
    replica.send_empty("DELETE A/memories/m").expect_ok();
    assert_error(&send_replacement(), 412, "precondition_failed", "");
}

#[test]
fn batch_is_atomic_and_ordered() {
    let cluster = start_pair();
    let replica = &cluster["r1-1"];
    let tag = replica.put_text("old", "note")["etag"].take();
    let mut batch = json!({"operations": [
        {"op": "add", "text": "added", "metadata": null},
        {"op": "put", "id": "m", "text": "first"},
        {"op": "update", "id": "m", "text": "second"},
        {"op": "update", "id": "old", "if_match": "0", "metadata": {"a": 1}},
        {"op": "delete", "id": "old"},
    ]});
    assert_error(&replica.send_json("POST A/batch", &batch), 412, "precondition_failed", "old");
    assert_converged(&cluster, 1);

    batch["operations"][3]["if_match"] = tag;
    let response = replica.send_json("POST A/batch", &batch).expect_ok();
    assert_eq!(collect_field(&response["receipts"], "sequence"), json!([2, 3, 4, 5, 6]));
    assert!(response["token"].is_string());
    assert_eq!(
        (replica.get_text("m").unwrap().as_str(), replica.get_text("old")),
        ("second", None)
    );
    assert_converged(&cluster, 2);
}

#[test]
fn deletes_by_id_by_filter_and_by_assistant() {
    let cluster = start_pair();
    let replica = &cluster["r1-1"];
    replica.put_batch("m", 10).expect_ok();
    assert_eq!(replica.send_empty("DELETE A/memories/absent").expect_ok()["sequence"], 11);
    for deleted_count in [4, 0] {
        let response = replica
            .send_json("POST A/delete", json!({"filter": {"index": {"$lt": 4}}}))
            .expect_ok();
        assert_eq!(response["deleted_count"], deleted_count);
        assert!(response["has_more"] == false && response["watermark"].is_object(), "{response}");
    }
    assert_converged(&cluster, 6);

    replica.send_json("POST /v1/assistants/other/memories", json!({"text": "kept"})).expect_ok();
    assert_eq!(replica.build_erase("a").send().expect_ok().get("id"), None);
    replica.put_text("m-9", "written after the erase");
    assert_converged(&cluster, 2);
}

#[test]
fn attempts_with_one_idempotency_key_end_as_one_memory() {
    let cluster = start_pair();
    let send_add = |name: &str, text: &str| {
        let request = cluster[name].build_route("POST A/memories").with_body(json!({"text": text}));
        request.with_header("idempotency-key", "key").send()
    };
    let [first, second] = [(); 2].map(|()| send_add("r1-1", "note").expect_ok());
    assert_eq!((first.get("replayed"), &second["replayed"]), (None, &json!(true)));
    assert_eq!((&first["id"], &first["sequence"]), (&second["id"], &second["sequence"]));
    assert_eq!(send_add("r1-2", "note").expect_ok()["id"], first["id"]);
    assert_error(&send_add("r1-1", "different"), 409, "idempotency_conflict", "Idempotency-Key");
    assert_converged(&cluster, 1);
}
