//! Counts, `$id` in filters, and the dry run of a delete by filter.

use serde_json::{Value, json};

use crate::support::*;

#[test]
fn a_count_equals_the_length_of_the_list_in_every_scope() {
    let cluster = start_pair();
    let replica = &cluster["r1-1"];
    replica.put_batch("m", 1000).expect_ok();
    replica.put_batch("n", 300).expect_ok();
    replica.send_empty("DELETE A/memories/m-5").expect_ok();
    for assistant in ["ab", "b"] {
        let route = format!("PUT /v1/assistants/{assistant}/memories/m-1");
        replica.send_json(&route, json!({"text": "x", "embedding": null})).expect_ok();
    }
    assert_eq!(replica.send_empty("POST A/count").expect_ok()["count"], 1299);
    assert_eq!(replica.send_empty("POST /v1/assistants/absent/count").expect_ok()["count"], 0);
    for (mut body, expected_count) in [
        (json!({"assistants": "all"}), 1301),
        (json!({"assistants": ["b", "a", "b"], "filter": {"index": {"$lt": 10}}}), 19),
        (json!({"assistant_prefix": "a", "filter": {"$id": "m-1"}}), 2),
        (json!({"assistants": ["a"], "filter": {"$id": {"$in": ["m-4", "m-5", "x"]}}}), 1),
        (json!({"assistants": ["a"], "filter": {"$id": {"$gte": "n-"}}}), 300),
        (json!({"assistants": "all", "filter": {"$text": {"$contains": "note 29"}}}), 22),
    ] {
        let response = replica.send_json("POST /v1/count", &body).expect_ok();
        body["limit"] = json!(10_000);
        let page = replica.send_json("POST /v1/list", &body).expect_ok();
        assert_eq!(response["count"], expected_count, "{body}");
        assert_eq!(page["memories"].as_array().unwrap().len(), expected_count, "{body}");
        assert_eq!(response["watermark"], page["watermark"]);
    }
}

#[test]
fn ids_that_name_one_instant_are_different_ids() {
    let cluster = start_pair();
    let ids = ["2030-01-01T00:00:00Z", "2030-01-01T00:00:00.000Z", "2029-12-31T23:00:00-01:00"];
    ids.iter().for_each(|id| drop(cluster["r1-1"].put_text(id, "text")));
    // With a condition on the text, the filter is also evaluated on the log entries.
    let body = json!({"filter": {"$id": ids[0], "$text": "text"}});
    assert_eq!(cluster["r1-1"].send_json("POST A/delete", body).expect_ok()["deleted_count"], 1);
    let page =
        cluster["r1-1"].send_json("POST A/list", json!({"filter": {"$id": {"$lt": ids[0]}}}));
    assert_eq!(collect_field(&page.expect_ok()["memories"], "id"), json!([ids[2], ids[1]]));
}

#[test]
fn a_dry_run_counts_all_matches_and_writes_nothing() {
    let cluster = configure_cluster(1, 2).with_dimension(2).start().unwrap();
    let replica = &cluster["r1-1"];
    (0..11).for_each(|batch| drop(replica.put_batch(&batch.to_string(), 1000).expect_ok()));
    let watermark = replica.get_status()["watermark"].take();
    let send_delete = |dry_run: bool| -> [Value; 3] {
        let body = json!({"filter": {"index": {"$gte": 1}}, "dry_run": dry_run});
        let request = replica.build_route("POST A/delete").with_header("Idempotency-Key", "key");
        let mut response = request.with_body(body).send().expect_ok();
        ["deleted_count", "has_more", "dry_run"].map(|field| response[field].take())
    };
    assert_eq!(send_delete(true), [json!(10_989), json!(false), json!(true)]);
    assert_eq!(replica.get_status()["watermark"], watermark);
    // The dry run has not used the key.
    assert_eq!(send_delete(false), [json!(10_000), json!(true), Value::Null]);
    assert_eq!(send_delete(true), [json!(989), json!(false), json!(true)]);
}
