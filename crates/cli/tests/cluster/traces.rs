//! Which content a trace shows to which key.

use serde_json::{Value, json};

use crate::keys::create_key;
use crate::support::*;

#[test]
fn only_an_admin_sees_deleted_erased_and_replaced_content() {
    let cluster = start_pair();
    let replica = &cluster["r1-1"];
    let keys = ["read", "write", "admin"]
        .map(|role| (role, create_key(replica, json!({"role": role, "assistant": "a"}))));
    let build_put = |word: &str| {
        replica
            .build_route("PUT A/memories/m")
            .with_body(json!({"text": word, "metadata": {"w": word}}))
    };
    let assert_visible = |live_words: &[&str], removed_words: &[&str]| {
        for (role, key) in &keys {
            let trace = key.build_route(replica, "GET A/memories/m/trace").send().expect_ok();
            let entries =
                [&trace["current"]].into_iter().chain(trace["history"].as_array().unwrap());
            let words: Value = entries
                .inspect(|entry| assert_eq!(entry["text"], entry["metadata"]["w"]))
                .filter_map(|entry| entry.get("text").cloned())
                .collect();
            let expected =
                [live_words, if *role == "admin" { removed_words } else { &[] }].concat();
            assert_eq!(words, json!(expected), "{role}");
        }
    };
    build_put("one").send().expect_ok();
    build_put("two").with_header("if-match", "*").send().expect_ok();
    assert_visible(&["two"], &["one"]);
    build_put("three").send().expect_ok();
    assert_visible(&["three"], &["two", "one"]);
    replica.send_empty("DELETE A/memories/m").expect_ok();
    assert_visible(&[], &["three", "two", "one"]);
    build_put("four").send().expect_ok();
    assert_eq!(replica.build_erase("a").send().expect_ok()["erased_count"], 1);
    assert_visible(&[], &["four", "three", "two", "one"]);
    build_put("five").send().expect_ok();
    assert_visible(&["five"], &["four", "three", "two", "one"]);
    let [six, seven] = ["six", "seven"]
        .map(|word| json!({"op": "put", "id": "m", "text": word, "metadata": {"w": word}}));
    let operations = json!([six, {"op": "delete", "id": "m"}, seven]);
    replica.send_json("POST A/batch", json!({"operations": operations})).expect_ok();
    assert_visible(&["seven"], &["six", "five", "four", "three", "two", "one"]);
}
