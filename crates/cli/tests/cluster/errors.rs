//! Invalid requests get an error that names the field and the value, and write nothing.

use std::io::{Read, Write};
use std::net::TcpStream;

use recallstore_testkit::DEFAULT_TIMEOUT;
use serde_json::{Value, json};

use crate::support::*;

/// Route, body, and a part of the expected message.
const INVALID_REQUESTS: &[(&str, &str, &str)] = &[
    ("POST A/memories", "", "missing field `text`"),
    ("POST A/memories", r#"["x"]"#, "JSON object"),
    ("POST A/memories", r#"{"text": "x""#, "EOF"),
    ("POST A/memories", r#"{"text": "x"} {}"#, "trailing"),
    ("POST A/memories", r#"{"text": 5}"#, "field text"),
    ("POST A/memories", r#"{"text": "x", "colour": 1}"#, "colour"),
    ("POST A/memories", r#"{"text": "x", "metadata": [1]}"#, "metadata"),
    ("POST A/memories", r#"{"text": "x", "created_at": "yesterday"}"#, "yesterday"),
    (
        "POST A/memories",
        r#"{"text": "", "metadata": {"a": 1, "$serde_json::private::RawValue": 1}}"#,
        "reserved",
    ),
    ("PATCH A/memories/m", r#"{"metadata_patch": []}"#, "must be an object"),
    ("POST A/import", r#"{"memories": []}"#, "is 0"),
    ("POST A/memories", r#"{"text": "x", "created_at": "0001-01-01T00:00:00+01:00"}"#, "from 0001"),
    ("POST A/memories", r#"{"text": "x", "updated_at": "9999-12-31T23:00:00-02:00"}"#, "to 9999"),
    ("POST A/memories", r#"{"text": "x", "embedding": [1, 2, 3]}"#, "--dimension"),
    ("POST A/memories", r#"{"text": "x", "embedding": [0, 0]}"#, "all zero"),
    ("POST A/memories", r#"{"text": "x", "embedding": [1, 1e39]}"#, "embedding[1]"),
    ("POST A/memories", r#"{"text": "x", "embedding": "AADAfwAAgD8="}"#, "NaN"),
    ("POST A/memories", r#"{"text": "x", "embedding": "AAAA"}"#, "base64"),
    ("PUT A/memories/%FF", r#"{"text": "x"}"#, "%FF"),
    ("DELETE A/memories/", "", "id"),
    ("POST A/erase", r#"{"assistant": "a", "filter": {"a": 1}}"#, "filter"),
    ("POST A/erase?id=m", r#"{"assistant": "a"}"#, "\"id\""),
    ("POST A/batch", r#"{"operations": []}"#, "operations"),
    ("POST A/batch", r#"{"operations": [{"op": "merge"}]}"#, "operations[0].op"),
    ("POST A/batch", r#"{"operations": [{"op": "put", "text": "x"}]}"#, "id is required"),
    ("POST A/batch", r#"{"operations": [{"op": "add", "id": "m"}]}"#, "id is not allowed"),
    ("POST A/batch", r#"{"operations": [{"op": "update", "id": "m"}]}"#, "at least one"),
    ("POST A/delete", r#"{"filter": {}}"#, "filter"),
    ("POST A/search", "{}", "neither"),
    ("POST A/search", r#"{"text": "x", "embedding": [1, 0]}"#, "both"),
    ("POST A/search", r#"{"embedding": [1]}"#, "--dimension"),
    ("POST A/search", r#"{"text": "x", "k": 0}"#, "k is 0"),
    ("POST A/search", r#"{"text": "x", "k": -1}"#, "-1"),
    ("POST A/search", r#"{"text": "x", "filter": {"a": {"$near": 1}}}"#, "$near"),
    ("POST A/search", r#"{"keywords": ""}"#, "keywords length"),
    ("POST A/search", r#"{"keywords": " \n"}"#, "keywords has only whitespace"),
    ("POST A/search", r#"{"keywords": ["x"]}"#, "keywords"),
    ("POST A/search", r#"{"keywords": "x", "vector_weight": 0.5}"#, "vector_weight needs"),
    ("POST A/search", r#"{"text": "x", "vector_weight": 0.5}"#, "vector_weight needs"),
    (
        "POST A/search",
        r#"{"keywords": "x", "text": "x", "vector_weight": 1.5}"#,
        "vector_weight is 1.5",
    ),
    (
        "POST A/search",
        r#"{"keywords": "x", "text": "x", "vector_weight": -0.1}"#,
        "vector_weight is -0.1",
    ),
    ("POST A/search", r#"{"keywords": "x", "text": "x", "vector_weight": "1"}"#, "vector_weight"),
    ("POST A/search", r#"{"keywords": "x", "text": "x", "vector_weight": 1e999}"#, "vector_weight"),
    ("POST A/count", r#"{"filter": {"$id": 5}}"#, "\"$id\""),
    ("POST A/count", r#"{"limit": 5}"#, "limit"),
    ("POST /v1/count", "{}", "assistant_prefix"),
    ("POST A/delete", r#"{"filter": {}, "dry_run": true}"#, "no condition"),
    ("POST A/delete", r#"{"filter": {"a": 1}, "dry_run": "yes"}"#, "dry_run"),
    ("POST A/list", r#"{"assistants": "all"}"#, "/v1/list"),
    ("POST A/list", r#"{"order": "oldest"}"#, "oldest"),
    ("POST A/list", r#"{"cursor": "invented"}"#, "invented"),
    ("POST /v1/list", "{}", "assistant_prefix"),
    ("POST /v1/list", r#"{"assistant_prefix": ""}"#, "empty"),
    ("POST /v1/list", r#"{"assistants": "some"}"#, "some"),
    ("GET /v1/assistants?cursor=invented", "", "invented"),
    ("GET A/memories/m?include_embedding=maybe", "", "maybe"),
    ("GET /v1/log/r1-1", "", "NAME.INCARNATION"),
    ("GET /v1/log/r1-1.1?from=first", "", "first"),
    ("GET /v1/log/r1-1.1?limit=10001", "", "10001"),
];

#[test]
fn invalid_requests_are_refused_and_write_nothing() {
    let cluster = configure_cluster(1, 2).with_dimension(2).start().unwrap();
    let replica = &cluster["r1-1"];
    for (route, body, fragment) in INVALID_REQUESTS {
        assert_error(&replica.send_json(route, body), 400, "invalid_request", fragment);
    }
    for header in ["Recall-First-Attempt", "Recall-Durability", "If-Match", "If-None-Match"] {
        let response =
            replica.build_route("DELETE A/memories/m").with_header(header, "wrong").send();
        assert_error(&response, 400, "invalid_request", &format!("{header} is \"wrong\""));
    }
    let huge_value = replica.send_json("POST A/list", json!({"limit": "é".repeat(1 << 20)}));
    assert_error(&huge_value, 400, "invalid_request", "field limit");
    let wrong_token = replica.build_put("m", "x").with_header("recall-token", "wrong").send();
    assert_error(&wrong_token, 400, "invalid_token", "wrong");
    assert_error(&replica.send_empty("DELETE A/"), 404, "not_found", "/v1/assistants/a/");
    assert_error(&replica.send_empty("GET /"), 404, "not_found", "\"/\"");
    let wrong_method = replica.send_empty("POST A/memories/m");
    assert_error(&wrong_method, 405, "method_not_allowed", "POST");
    assert_eq!(wrong_method.get_header("allow"), Some("GET, PUT, PATCH, DELETE"));
    assert_eq!(replica.get_status()["durable"], json!({}));
}

#[test]
fn each_limit_is_accepted_and_one_more_is_refused() {
    let cluster = start_pair();
    let replica = &cluster["r1-1"];
    let check_limit = |fragment, limit: usize, send_request: &dyn Fn(usize) -> _| {
        assert_error(&send_request(limit + 1), 400, "invalid_request", fragment);
        send_request(limit).expect_ok();
    };
    let build_text = |byte_count| "x".repeat(byte_count);
    let nest_object =
        |key: &str, depth| (1..depth).fold(json!({"a": 1}), |inner, _| json!({key: inner}));
    let send_metadata = |metadata: Value| {
        replica.send_json("POST A/memories", json!({"text": "x", "metadata": metadata}))
    };
    let send_filter = |filter: Value| replica.send_json("POST A/list", json!({"filter": filter}));

    check_limit("assistant", 256, &|size| replica.build_erase(&build_text(size)).send());
    check_limit("id", 512, &|size| replica.build_put(&build_text(size), "x").send());
    check_limit("text", 65_536, &|size| replica.build_put("m", &build_text(size)).send());
    check_limit("Idempotency-Key", 256, &|size| {
        replica.build_put("m", "x").with_header("idempotency-key", &build_text(size)).send()
    });
    check_limit("metadata", 65_536, &|size| send_metadata(json!({"a": build_text(size - 8)})));
    check_limit("metadata", 16, &|depth| send_metadata(nest_object("a", depth)));
    check_limit("filter", 16, &|depth| send_filter(nest_object("$not", depth)));
    check_limit("filter", 1000, &|count| {
        send_filter((0..count).map(|index| (format!("f{index}"), 1)).collect())
    });
    check_limit("filter", 10_000, &|count| {
        send_filter(json!({"a": {"$in": Vec::from_iter(0..count)}}))
    });
    check_limit("operations", 1000, &|count| replica.put_batch("m", count));
    check_limit("k is 1001", 1000, &|k| {
        replica.send_json("POST A/search", json!({"text": "x", "k": k}))
    });
    check_limit("limit is 10001", 10_000, &|limit| {
        replica.send_json("POST A/list", json!({"limit": limit}))
    });
    check_limit("assistants", 100, &|count| {
        replica.send_json(
            "POST /v1/list",
            json!({"assistants": Vec::from_iter((1..=count).map(build_text))}),
        )
    });

    // These arrays are never closed, so the message shows that parsing stopped at the limit.
    for (route, field, element, message) in [
        ("POST A/batch", "operations", r#"{"op":"add"},"#, "more than 1000 elements"),
        ("POST /v1/list", "assistants", r#""a","#, "more than 100 elements"),
    ] {
        let body = format!(r#"{{"{field}":[{}"#, element.repeat(2000));
        assert_error(&replica.send_json(route, body), 400, "invalid_request", message);
    }
}

#[test]
fn client_that_sends_an_oversized_body_receives_the_413() {
    const LIMIT: usize = 32 << 20;
    let cluster = start_pair();
    let replica = &cluster["r1-1"];
    replica.send_json("POST A/list", " ".repeat(LIMIT - 2) + "{}").expect_ok();
    let body = " ".repeat(LIMIT + 1);
    let response = replica.build_route("POST A/list").with_body(&body).with_http2().send();
    assert_error(&response, 413, "body_too_large", "33554433");

    // Many clients write the whole request before they read. The last one never sends its body.
    let (size, key) = (2 * body.len(), cluster.admin_key());
    for remainder in [
        format!("Content-Length: {size}\r\n\r\n{body}{body}"),
        format!("Connection: close\r\nContent-Length: {size}\r\n\r\n{body}{body}"),
        format!("Transfer-Encoding: chunked\r\n\r\n{size:x}\r\n{body}{body}\r\n0\r\n\r\n"),
        format!("Content-Length: {size}\r\n\r\n"),
    ] {
        let mut stream = TcpStream::connect(replica.address).unwrap();
        stream.set_read_timeout(Some(DEFAULT_TIMEOUT)).unwrap();
        write!(stream, "POST /v1/list HTTP/1.1\r\nHost: localhost\r\n").unwrap();
        write!(stream, "Authorization: Bearer {key}\r\n{remainder}").unwrap();
        let mut status_line = [0; 12];
        stream.read_exact(&mut status_line).unwrap();
        assert_eq!(&status_line, b"HTTP/1.1 413");
    }
}

#[test]
fn versioned_routes_need_the_key_and_no_secret_is_logged() {
    let cluster = start_pair();
    let replica = &cluster["r1-1"];
    let send_anonymous = |route| replica.build_route(route).without_header("authorization").send();
    for route in ["GET /v1/status", "POST A/erase", "GET /v1/unknown"] {
        assert_error(&send_anonymous(route), 401, "unauthorized", "Authorization");
        let response =
            replica.build_route(route).with_header("authorization", "Bearer secret").send();
        assert_error(&response, 401, "unauthorized", "Authorization");
        assert!(!response.text.contains("secret"));
    }
    send_anonymous("GET /healthz").expect_ok();
    send_anonymous("GET /readyz").expect_ok();
    replica.put_text("m", "secret");
    let output = replica.read_output();
    assert!(!output.contains("secret") && !output.contains(cluster.admin_key()), "{output}");
}
