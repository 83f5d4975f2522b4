//! Reads of several shards, compared with a cluster of one shard that has the same memories.

use recallstore_testkit::{Cluster, ReplicaProcess, Request, Response};
use serde_json::{Value, json};

use crate::support::*;

/// Three of the boundaries are names of assistants, and the shard from `u` to `v` is empty.
const BOUNDARIES: [&str; 4] = ["team-b", "team-d", "u", "v"];
const ASSISTANTS: [&str; 8] = ["ada", "team-a", "team-b", "team-c", "team-d", "team-é", "v", "東"];
const WORDS: [&str; 5] = ["tea", "green", "coffee", "train", "river"];

fn start_sharded(replica_count: usize, boundaries: &[&str]) -> Cluster {
    let builder = configure_cluster(1, replica_count).with_dimension(4);
    builder.with_shard_boundaries(boundaries).start().unwrap()
}

fn encode_text(text: &str) -> String {
    text.bytes().map(|byte| format!("%{byte:02x}")).collect()
}

/// Writes memories with many equal scores and dates, and returns the session's token. Only the
/// first assistant has client embeddings.
fn write_memories(replica: &ReplicaProcess) -> String {
    let (mut rng, mut token) = (fastrand::Rng::with_seed(1), String::new());
    for (assistant_index, assistant) in ASSISTANTS.into_iter().enumerate() {
        let build_put = |index: usize| {
            let date = format!("2027-01-0{}T00:00:00Z", rng.u8(1..5));
            let text = [(); 2].map(|()| rng.choice(WORDS).unwrap()).join(" ");
            let mut put = json!({
                "op": "put", "id": index.to_string(), "text": text, "metadata": {"index": index},
                "created_at": date, "updated_at": date,
            });
            if assistant_index == 0 {
                put["embedding"] = json!([1, rng.i8(-2..2), 0, 0]);
            }
            put
        };
        let mut operations = Vec::from_iter((0..2 + 2 * (assistant_index % 3)).map(build_put));
        operations.push(json!({"op": "delete", "id": "1"}));
        let route = format!("POST /v1/assistants/{}/batch", encode_text(assistant));
        let request = replica.build_route(&route).with_header("recall-token", &token);
        let response = request.with_body(json!({"operations": operations})).send().expect_ok();
        token = get_string(&response, "token").to_owned();
    }
    token
}

fn list_scopes() -> [Value; 5] {
    [
        json!({"assistants": "all"}),
        json!({"assistant_prefix": "team-"}),
        json!({"assistant_prefix": "team-c"}),
        json!({"assistants": ["東", "team-b", "unknown", "ada", "team-b"]}),
        json!({"assistants": ["ada", "unknown"]}),
    ]
}

fn extend_object(mut object: Value, fields: &Value) -> Value {
    object.as_object_mut().unwrap().extend(fields.as_object().unwrap().clone());
    object
}

/// Returns the route and the body of each read.
fn list_reads() -> Vec<(String, Value)> {
    let filter = json!({"index": {"$gte": 2}});
    let mut reads = Vec::new();
    for scope in list_scopes() {
        for (route, body) in [
            ("search", json!({"text": "green tea", "k": 7})),
            ("search", json!({"text": "tea", "k": 100, "filter": filter, "min_score": -0.5})),
            ("search", json!({"embedding": [1, 1, 0, 0], "include_embedding": true})),
            ("search", json!({"keywords": "tea river", "k": 9})),
            ("search", json!({"keywords": "coffee", "embedding": [0, 1, 0, 0]})),
            ("search", json!({"text": "tea", "k": 0})),
            ("count", json!({"filter": filter})),
            ("list", json!({"limit": 1})),
            ("list", json!({"limit": 4, "include_client_embedding": true})),
            ("list", json!({"limit": 3, "filter": filter})),
            ("list", json!({"limit": 3, "order": "newest"})),
            ("list", json!({"order": "newest", "filter": filter})),
            ("list", json!({"cursor": "invalid"})),
        ] {
            reads.push((format!("POST /v1/{route}"), extend_object(body, &scope)));
        }
    }
    for query in ["limit=1", "limit=3", "prefix=team-&limit=5", "prefix=team-&limit=4", "limit=0"] {
        reads.push((format!("GET /v1/assistants?{query}"), json!({})));
    }
    reads
}

/// Removes the fields that depend on the cluster, and not on its memories.
fn normalize_json(value: &mut Value) {
    const NAMES: [&str; 11] = [
        "origin",
        "sequence",
        "etag",
        "vector_id",
        "replica",
        "token",
        "watermark",
        "shard_watermarks",
        "read_at",
        "shard_read_at",
        "unreached_replicas",
    ];
    match value {
        Value::Array(elements) => elements.iter_mut().for_each(normalize_json),
        Value::Object(object) => {
            object.retain(|name, _| !NAMES.contains(&name.as_str()));
            object.values_mut().for_each(normalize_json);
        }
        _ => {}
    }
}

/// Follows the cursors, and returns all pages, or those up to the first error.
fn read_pages(
    replica: &ReplicaProcess,
    (route, body): &(String, Value),
    send: impl Fn(Request) -> Response,
) -> Vec<Value> {
    let (mut pages, mut request) = (Vec::new(), replica.build_route(route).with_body(body));
    loop {
        let mut page = send(request).json;
        normalize_json(&mut page);
        let cursor = page["next_cursor"].as_str().map(str::to_owned);
        pages.push(page);
        let Some(cursor) = cursor else { return pages };
        request = match route.starts_with("GET") {
            true => replica.build_route(&format!("{route}&cursor={cursor}")),
            false => {
                replica.build_route(route).with_body(extend_object(json!({"cursor": cursor}), body))
            }
        };
    }
}

/// Returns the memories of all pages of an export.
fn export_memories(replica: &ReplicaProcess, scope: &Value, token: &str) -> Vec<Value> {
    let (mut memories, mut body) = (Vec::new(), extend_object(json!({"token": token}), scope));
    loop {
        let response = replica.send_json("POST /v1/export", &body);
        assert_eq!(
            response.get_header("content-type"),
            Some("application/x-ndjson"),
            "{}",
            response.text
        );
        let mut lines =
            Vec::from_iter(response.text.lines().map(|line| line.parse::<Value>().unwrap()));
        let header = lines.remove(0);
        assert_eq!(header["memory_count"], lines.len());
        lines.iter_mut().for_each(normalize_json);
        memories.extend(lines);
        if header["next_cursor"].is_null() {
            return memories;
        }
        (body["cursor"], body["token"]) = (header["next_cursor"].clone(), header["token"].clone());
    }
}

#[test]
fn every_read_has_the_answers_and_cursors_of_one_shard() {
    let (sharded, oracle) = (start_sharded(2, &BOUNDARIES), start_sharded(2, &[]));
    let [token, oracle_token] = [&sharded, &oracle].map(|cluster| write_memories(&cluster["r1-1"]));
    let mut replicas = sharded.replicas().iter().cycle();
    let mut mismatch_count = 0;
    for read in list_reads() {
        let expected = read_pages(&oracle["r1-1"], &read, Request::send);
        let send = |request: Request| request.with_header("recall-token", &token).send();
        assert_eq!(read_pages(replicas.next().unwrap(), &read, send), expected, "{read:?}");
        mismatch_count += usize::from(expected[0]["error"]["code"] == "embedding_mismatch");
    }
    assert_eq!(mismatch_count, 4);
    for scope in list_scopes() {
        let expected = export_memories(&oracle["r1-1"], &scope, &oracle_token);
        assert_eq!(export_memories(replicas.next().unwrap(), &scope, &token), expected, "{scope}");
    }
}

#[test]
fn a_read_is_exact_or_refused_while_members_are_paused_and_killed() {
    let (sharded, oracle) = (start_sharded(3, &BOUNDARIES[..2]), start_sharded(2, &[]));
    let token = write_memories(&sharded["r1-1"]);
    write_memories(&oracle["r1-1"]);
    let reads = Vec::from_iter(list_reads().into_iter().step_by(3));
    let expected =
        Vec::from_iter(reads.iter().map(|read| read_pages(&oracle["r1-1"], read, Request::send)));
    // Returns how many reads were refused.
    let compare_reads = |send: fn(Request) -> Response| {
        let is_refused = |&(read, expected): &(&(String, Value), &Vec<Value>)| {
            let send = |request: Request| send(request.with_header("recall-token", &token));
            let mut pages = read_pages(&sharded["r1-1"], read, send);
            let refusal = pages.pop_if(|page| page["error"]["code"] == "no_peer");
            let page_count = if refusal.is_some() { pages.len() } else { expected.len() };
            assert_eq!(pages, expected[..page_count], "{read:?}");
            refusal.is_some()
        };
        reads.iter().zip(&expected).filter(is_refused).count()
    };
    assert_eq!(compare_reads(Request::send), 0);
    sharded.wait_until_converged();

    // These members get the reads of all assistants first.
    sharded["r1-2"].pause();
    sharded["r1-3"].kill();
    assert_eq!(compare_reads(Request::send), 0);
    let list = sharded["r1-1"].send_json("POST /v1/list", json!({"assistants": "all"})).expect_ok();
    assert_eq!(list["unreached_replicas"], json!(["r1-2", "r1-3"]));

    sharded.select_replicas("s01").into_iter().for_each(ReplicaProcess::kill);
    assert!((5..reads.len()).contains(&compare_reads(Request::send_once)));
}

#[test]
fn a_response_names_its_shards_and_continues_the_session() {
    let cluster = start_sharded(2, &["team-b", "v"]);
    let replica = &cluster["r1-1"];
    let token = write_memories(replica);
    let body = json!({"assistant_prefix": "team-", "text": "tea"});
    let search = replica.build_route("POST /v1/search?full_watermark=true").with_body(&body);
    let response = search.clone().with_header("recall-token", &token).send();
    assert_eq!(response.get_header("recall-shard"), None);
    let response = response.expect_ok();
    assert_eq!(response["watermark"], json!({}));
    let expected = ["r1-1", "r1-2"].map(|name| cluster[name].get_status()["watermark"].take());
    assert_eq!(response["shard_watermarks"], json!({"s00": expected[0], "s01": expected[1]}));
    let list_suffixes = |token: &str| {
        let mut suffixes =
            Vec::from_iter(token.split(',').map(|part| part.split_once('.').unwrap().1.to_owned()));
        suffixes.sort();
        suffixes.dedup();
        suffixes
    };
    assert_eq!(list_suffixes(get_string(&response, "token")), ["s00", "s01", "s1"]);

    let with_placeholders = search.clone().with_header("recall-token", ".s00,.s01,.s1");
    let refusal = with_placeholders.clone().send();
    assert_error(&refusal, 409, "token_part_required", ".s00");
    assert_eq!(refusal.json["error"]["shard_ids"], json!(["s00", "s01"]));
    with_placeholders.with_body(extend_object(json!({"token": token}), &body)).send().expect_ok();
    let invalid = search.clone().with_header("recall-token", &format!("{token},x.s01")).send();
    assert_error(&invalid, 400, "invalid_token", "x.s01");
    assert_eq!(list_suffixes(get_string(&invalid.json, "token")), ["s00", "s01", "s1"]);

    // A page ends before a shard whose part is missing, and the next page asks for that part.
    let send_list = |query: &str| {
        replica
            .build_route(&format!("GET /v1/assistants?{query}"))
            .with_header("recall-token", ".s1")
            .send()
    };
    cluster.wait_until_converged();
    let page = send_list("").expect_ok();
    assert_eq!(page["assistants"], json!(ASSISTANTS[..6]));
    let refusal = send_list(&format!("cursor={}", get_string(&page, "next_cursor")));
    assert_eq!(refusal.json["error"]["shard_ids"], json!(["s1"]));

    // So does an empty page of conflicts. Otherwise one request would need the parts of all shards.
    let send_conflicts = |query: &str| {
        let request = replica.build_route(&format!("GET /v1/conflicts?{query}"));
        request.with_header("recall-token", ".s1").send()
    };
    let page = send_conflicts("").expect_ok();
    let refusal = send_conflicts(&format!("cursor={}", get_string(&page, "next_cursor")));
    assert_eq!(refusal.json["error"]["shard_ids"], json!(["s1"]));

    let direct = search.with_header("recall-direct", "true").send();
    assert_error(&direct, 421, "wrong_shard", "s00");
    assert_eq!(collect_field(&direct.json["shards"], "id"), json!(["s00", "s01"]));
}

#[test]
fn a_page_of_assistants_needs_only_the_token_part_of_its_first_shard() {
    // The shards before `team-b` and before `v` are empty, and both names are assistants.
    let cluster = start_sharded(2, &["a", "b", "c", "team-b", "u", "v"]);
    let replica = &cluster["r1-1"];
    let expected = ["team-b", "team-c", "v", "w"];
    let mut token = String::new();
    for assistant in expected {
        let request = replica.build_route(&format!("PUT /v1/assistants/{assistant}/memories/x"));
        let request = request.with_header("recall-token", &token).with_body(json!({"text": "x"}));
        token = get_string(&request.send().expect_ok(), "token").to_owned();
    }
    let list = replica.build_route("GET /v1/assistants").with_header("recall-token", &token);
    let token = get_string(&list.send().expect_ok(), "token").to_owned();
    let build_token = |sent_id: &str| {
        let select_part = |part| match str::split_once(part, '.').unwrap() {
            (_, id) if id == sent_id => part.to_owned(),
            (_, id) => format!(".{id}"),
        };
        Vec::from_iter(token.split(',').map(select_part)).join(",")
    };
    let send_with_one_part = |request: Request| {
        let refusal = request.clone().with_header("recall-token", &build_token("")).send();
        assert_error(&refusal, 409, "token_part_required", "");
        let first_id = refusal.json["error"]["shard_ids"][0].as_str().unwrap();
        request.with_header("recall-token", &build_token(first_id)).send()
    };
    for limit in [1, 2, 100] {
        let read = (format!("GET /v1/assistants?limit={limit}"), json!({}));
        let pages = read_pages(replica, &read, send_with_one_part);
        assert_eq!(pages[0]["assistants"], json!([]), "{}", pages[0]);
        let names = pages.iter().flat_map(|page| page["assistants"].as_array().unwrap());
        assert_eq!(Vec::from_iter(names), expected);
    }

    // The cursor is the boundary `a`, which none of the shards of this prefix starts at.
    let page = send_with_one_part(replica.build_route("GET /v1/assistants")).expect_ok();
    let route =
        format!("GET /v1/assistants?prefix=team-&cursor={}", get_string(&page, "next_cursor"));
    assert_error(&replica.send_empty(&route), 400, "invalid_request", "cursor");
}

#[test]
fn a_subrequest_covers_exactly_its_range() {
    let cluster = start_sharded(2, &["v"]);
    let replica = &cluster["r1-1"];
    write_memories(replica);
    cluster.wait_until_converged();
    let clipped = replica.send_empty("GET /v1/assistants?range_start=team-b&range_end=team-d");
    assert_eq!(clipped.expect_ok()["assistants"], json!(["team-b", "team-c"]));
    let search = json!({"assistants": ["ada", "team-a", "v"], "text": "tea"});
    let counts = replica.send_json("POST /v1/search?range_end=b", search).expect_ok();
    assert_eq!([&counts["comparable_count"], &counts["skipped_count"]], [0, 1]);
    assert_error(&replica.send_empty("GET /v1/assistants?range_start=a"), 421, "wrong_shard", "s0");
    let inverted = replica.send_empty("GET /v1/assistants?range_start=b&range_end=a");
    assert_error(&inverted, 400, "invalid_request", "must end after its start");

    let key =
        replica.send_json("POST /v1/keys", json!({"role": "read", "prefix": "t"})).expect_ok();
    let authorization = format!("Bearer {}", get_string(&key, "key"));
    let send_scoped = |route, body: Value| {
        replica
            .build_route(route)
            .with_header("authorization", &authorization)
            .with_body(body)
            .send()
    };
    assert_error(
        &send_scoped("GET /v1/assistants?range_end=u", json!({})),
        403,
        "forbidden",
        "range_start",
    );
    assert_error(
        &send_scoped("POST /v1/list", json!({"assistants": ["team-a", "v"]})),
        403,
        "forbidden",
        "v",
    );
    assert_error(&send_scoped("GET /v1/conflicts", json!({})), 403, "forbidden", "");
}

#[test]
fn pages_of_conflicts_cover_all_shards() {
    let builder = configure_cluster(2, 2).with_shard_boundaries(&["f", "m"]).with_proxies();
    let cluster = builder.start().unwrap();
    cluster.partition_network(&["r1"]);
    for name in ["r1-1", "r2-1"] {
        for assistant in ["a", "b", "y", "z"] {
            let route = format!("PUT /v1/assistants/{assistant}/memories/x");
            cluster[name].send_json(&route, json!({"text": name})).expect_ok();
        }
    }
    cluster.heal_network();
    cluster.wait_until_converged();
    let list_assistants = |query: &str| {
        let read = (format!("GET /v1/conflicts?{query}"), json!({}));
        let pages = read_pages(&cluster["r1-2"], &read, Request::send);
        let conflicts = pages.iter().flat_map(|page| page["conflicts"].as_array().unwrap());
        let mut names =
            Vec::from_iter(conflicts.map(|each| get_string(each, "assistant").to_owned()));
        names.sort();
        names
    };
    assert_eq!(list_assistants("limit=1"), ["a", "b", "y", "z"]);
    assert_eq!(list_assistants("limit=100"), ["a", "b", "y", "z"]);
    assert_eq!(list_assistants("assistant=y"), ["y"]);
    assert_error(
        &cluster["r1-2"].send_empty("GET /v1/conflicts?cursor=s1:x"),
        400,
        "invalid_request",
        "cursor",
    );
}
