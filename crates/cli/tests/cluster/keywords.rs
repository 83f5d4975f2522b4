//! Keyword and hybrid search. Most cases are mistakes that other stores have made.

use std::process::Output;

use recallstore_testkit::{Cluster, ReplicaProcess, wait_until};
use serde_json::{Value, json};

use crate::erasure::spawn_compact;
use crate::support::*;

/// The embeddings have two components.
fn start_cluster() -> Cluster {
    configure_cluster(1, 2).with_dimension(2).with_tuning("tail_bytes", 1 << 20).start().unwrap()
}

fn build_put(id: impl ToString, text: &str, embedding: Value) -> Value {
    json!({"op": "put", "id": id.to_string(), "text": text, "embedding": embedding})
}

fn write_batch(
    replica: &ReplicaProcess,
    assistant: &str,
    operations: impl IntoIterator<Item = Value>,
) {
    let body = json!({"operations": Value::from_iter(operations)});
    replica.send_json(&format!("POST /v1/assistants/{assistant}/batch"), body).expect_ok();
}

#[track_caller]
fn search_memories(replica: &ReplicaProcess, query: &Value) -> Value {
    replica.send_json("POST A/search", query).expect_ok()["results"].take()
}

/// Returns the id and the scores of each result.
fn list_scores(replica: &ReplicaProcess, query: &Value) -> [Value; 4] {
    let results = search_memories(replica, query);
    ["id", "score", "keyword_score", "bm25_score"].map(|field| collect_field(&results, field))
}

fn compact_cluster(cluster: &Cluster) {
    let output @ Output { status, .. } = spawn_compact(cluster, &[]).wait_with_output().unwrap();
    assert!(status.success(), "{output:?}");
}

#[test]
fn scores_follow_the_documented_formula_for_every_kind_of_embedding() {
    let cluster = start_cluster();
    let replica = &cluster["r1-1"];
    let built_in = json!({"op": "put", "id": "built-in", "text": "Tea, tea and a window seat"});
    let puts = [
        build_put("client", "green teas", json!([3, 4])),
        build_put("none", "coffee", Value::Null),
    ];
    write_batch(replica, "a", puts.into_iter().chain([built_in]));

    // The texts have 4, 2 and 1 terms. Two have "tea", and none has "juice".
    let (tea_idf, juice_idf) = ((1.0_f64 + 1.5 / 2.5).ln(), (1.0_f64 + 3.5 / 0.5).ln());
    let compute_bm25 = |frequency: f64, length: f64| {
        tea_idf * frequency * 2.2 / (frequency + 1.2 * (0.25 + 0.75 * length / (7.0 / 3.0)))
    };
    let assert_result = |result: &Value, id: &str, bm25_score: f64, vector_score: Option<f64>| {
        let keyword_score = bm25_score / (tea_idf + juice_idf);
        let score = vector_score.map_or(keyword_score, |cosine| 0.3 * cosine + 0.7 * keyword_score);
        assert_eq!((&result["id"], result["vector_score"].as_f64()), (&json!(id), vector_score));
        for (field, expected) in
            [("score", score), ("keyword_score", keyword_score), ("bm25_score", bm25_score)]
        {
            assert!((result[field].as_f64().unwrap() - expected).abs() < 1e-12, "{result}");
        }
    };
    let results = search_memories(replica, &json!({"keywords": "Juice or TEA?"}));
    assert_eq!(results.as_array().unwrap().len(), 2);
    assert_result(&results[0], "built-in", compute_bm25(2.0, 4.0), None);
    assert_result(&results[1], "client", compute_bm25(1.0, 2.0), None);

    let query = json!({"keywords": "Juice or TEA?", "embedding": [1, 0]});
    let response = replica.send_json("POST A/search", query).expect_ok();
    assert_eq!(response["skipped_count"], 1);
    assert_result(&response["results"][0], "client", compute_bm25(1.0, 2.0), Some(0.6));
    assert_result(&response["results"][1], "built-in", compute_bm25(2.0, 4.0), Some(0.0));
    assert_result(&response["results"][2], "none", 0.0, Some(0.0));

    assert_eq!(search_memories(replica, &json!({"keywords": "and the"})), json!([]));
    let response = replica.send_json("POST A/search", json!({"keywords": "é".repeat(2049)}));
    assert_error(&response, 400, "invalid_request", "keywords length in bytes is 4098");
}

#[test]
fn names_numbers_and_scripts_without_spaces_are_found() {
    let cluster = start_cluster();
    let long_text = "long text ".repeat(6000);
    let cases = [
        ("Will met Zoë O’Brien", "zoe brien"),
        ("Invoice INV-20417 is over $1,250.50", "20417"),
        ("The total was 12,000 euros", "12000"),
        ("Write to ada@example.org", "example.org"),
        ("我明天去北京开会", "北京"),
        ("毎朝コーヒーを飲みます", "コーヒー"),
        ("서울에서 만나요", "서울"),
        ("ฉันชอบกินมะม่วงมาก", "มะม่วง"),
        ("Живёт в МОСКВЕ", "москве"),
        (&long_text, "long"),
    ];
    let puts = cases.iter().enumerate().map(|(id, (text, _))| build_put(id, text, Value::Null));
    write_batch(&cluster["r1-1"], "a", puts);
    for (text, keywords) in cases {
        let results = search_memories(&cluster["r1-1"], &json!({"keywords": keywords}));
        assert_eq!(collect_field(&results, "text"), json!([text]), "{keywords}");
    }
}

#[test]
fn equal_live_memories_have_equal_scores_after_different_deletes_and_compactions() {
    let cluster = start_cluster();
    let (first, second) = (&cluster["r1-1"], &cluster["r1-2"]);
    let build_live = |index: usize| {
        build_put(
            index,
            &format!("topic {} {}", index % 7, "filler ".repeat(index % 5)),
            json!([1, index]),
        )
    };
    write_batch(first, "reference", (0..300).map(build_live));
    // The assistant `a` reaches the same state through replaced and deleted memories.
    for round in 0..4 {
        write_batch(
            first,
            "a",
            (0..900).map(|id| build_put(id, &"topic 3 ".repeat(40 + round), json!([1, 0]))),
        );
    }
    write_batch(second, "a", (300..900).map(|id| json!({"op": "delete", "id": id.to_string()})));
    cluster.wait_until_converged();
    write_batch(second, "a", (0..300).map(build_live));
    cluster.wait_until_converged();

    let query = json!({"keywords": "topic 3", "embedding": [1, 100], "k": 1000});
    let reference = first.send_json("POST /v1/assistants/reference/search", &query).expect_ok();
    let assert_equal_scores = || {
        for replica in [first, second] {
            let [ids, scores, ..] = list_scores(replica, &query);
            assert_eq!(
                [ids, scores],
                ["id", "score"].map(|name| collect_field(&reference["results"], name))
            );
        }
    };
    assert_equal_scores();
    second.send_empty("POST /v1/index/rebuild").expect_ok();
    assert_equal_scores();
    compact_cluster(&cluster);
    first.restart();
    first.wait_until_ready();
    assert_equal_scores();
}

#[test]
fn scores_are_finite_after_a_flush_of_only_deleted_memories() {
    let cluster = start_cluster();
    let replica = &cluster["r1-1"];
    write_batch(replica, "a", (0..50).map(|id| build_put(id, "tea", json!([1, 0]))));
    write_batch(replica, "a", (0..50).map(|id| json!({"op": "delete", "id": id.to_string()})));
    compact_cluster(&cluster);
    let query = json!({"keywords": "tea", "embedding": [1, 0], "vector_weight": 0.5});
    assert_eq!(search_memories(replica, &query), json!([]));
    // The mean length of the live texts is 0.
    write_batch(replica, "a", [build_put("empty", "", json!([1, 0]))]);
    assert_eq!(
        list_scores(replica, &query),
        [json!(["empty"]), json!([0.5]), json!([0.0]), json!([0.0])]
    );
    write_batch(replica, "a", [build_put("empty", "tea", json!([1, 0]))]);
    assert!((list_scores(replica, &query)[1][0].as_f64().unwrap() - 1.0).abs() < 1e-12);
}

#[test]
fn another_tenant_does_not_change_a_score() {
    let cluster = configure_cluster(1, 2).with_dimension(2).start().unwrap();
    let replica = &cluster["r1-1"];
    write_batch(
        replica,
        "a",
        ["green tea", "coffee", "tea"].map(|text| build_put(text, text, Value::Null)),
    );
    let query = json!({"keywords": "tea coffee"});
    let expected = search_memories(replica, &query);
    for start in (0..100_000).step_by(1000) {
        write_batch(
            replica,
            "b",
            (start..start + 1000).map(|id| build_put(id, "tea", Value::Null)),
        );
    }
    assert_eq!(search_memories(replica, &query), expected);
    let wide_query = json!({"keywords": "tea coffee", "assistants": ["a", "b"], "k": 3});
    assert_eq!(replica.send_json("POST /v1/search", wide_query).expect_ok()["results"], expected);
}

#[test]
fn the_only_match_of_a_filter_is_returned_although_it_ranks_last() {
    let cluster = start_cluster();
    let replica = &cluster["r1-1"];
    write_batch(replica, "a", (0..999).map(|id| build_put(id, "tea", json!([1, 0]))));
    let text = "tea among many other unrelated words";
    let memory = json!({"text": text, "embedding": [-1, 0], "metadata": {"pinned": true}});
    replica.send_json("PUT A/memories/last", memory).expect_ok();
    for embedding in [Value::Null, json!([1, 0])] {
        let mut query = json!({"keywords": "tea", "embedding": embedding, "k": 1000});
        assert_eq!(search_memories(replica, &query)[999]["id"], "last");
        query["k"] = json!(3);
        for filter in [json!({"pinned": true}), json!({"$text": {"$contains": "words"}})] {
            query["filter"] = filter;
            assert_eq!(list_scores(replica, &query)[0], json!(["last"]));
        }
    }
}

#[test]
fn a_rare_name_with_a_distant_vector_is_among_the_first_results() {
    let cluster = start_cluster();
    let replica = &cluster["r1-1"];
    write_batch(
        replica,
        "a",
        (0..999).map(|id| build_put(id, "a table of orders", json!([1000, id]))),
    );
    write_batch(replica, "a", [build_put("named", "table Quixotl", json!([-1, 0]))]);
    let query = json!({"keywords": "the Quixotl table", "embedding": [1, 0]});
    assert_eq!(search_memories(replica, &query)[0]["id"], "named");
}

#[test]
fn replacing_a_memory_by_itself_changes_no_score_of_a_frequent_word() {
    let cluster = start_cluster();
    let replica = &cluster["r1-1"];
    let build_note =
        |id: usize| build_put(id, if id == 0 { "other" } else { "tea note" }, Value::Null);
    write_batch(replica, "a", (0..20).map(build_note));
    let query = json!({"keywords": "tea", "k": 100});
    let expected = list_scores(replica, &query);
    let scores = expected[3].as_array().unwrap();
    assert!(scores.len() == 19 && scores.iter().all(|score| score.as_f64().unwrap() > 0.0));
    for _ in 0..30 {
        write_batch(replica, "a", [build_note(7)]);
        assert_eq!(list_scores(replica, &query), expected);
    }
}

#[test]
fn a_purge_leaves_no_term_of_a_removed_text() {
    let cluster = start_cluster();
    let replica = &cluster["r1-1"];
    let terms = ["4711", "4712", "4713", "4714"];
    let list_stored_terms = |replica: &ReplicaProcess| {
        let bytes = read_files(&replica.directory);
        // The index stores the first six bytes of a term's hash.
        Vec::from_iter(terms.into_iter().filter(|term| {
            let hash = xxhash_rust::xxh3::xxh3_64(term.as_bytes()).to_le_bytes();
            memchr::memmem::find(&bytes, &hash[..6]).is_some()
        }))
    };
    write_batch(replica, "a", terms[..3].iter().map(|term| build_put(term, term, Value::Null)));
    write_batch(replica, "erased", [build_put("m", terms[3], Value::Null)]);
    cluster.wait_until_converged();
    compact_cluster(&cluster);
    wait_until("the index has all terms", || list_stored_terms(replica) == terms);

    write_batch(
        replica,
        "a",
        [json!({"op": "delete", "id": "4712"}), build_put("4713", "new", Value::Null)],
    );
    replica.build_erase("erased").send().expect_ok();
    compact_cluster(&cluster);
    for replica in cluster.replicas() {
        assert_eq!(list_stored_terms(replica), ["4711"], "{}", replica.name);
        assert_eq!(list_scores(replica, &json!({"keywords": terms.join(" ")}))[0], json!(["4711"]));
    }
}
