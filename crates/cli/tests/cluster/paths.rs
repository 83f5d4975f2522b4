//! A path that a proxy has normalized destroys nothing, and every name is reachable by the query.

use serde_json::json;

use crate::keys::create_key;
use crate::support::*;

#[test]
fn a_normalized_path_reaches_no_destructive_route() {
    let cluster = start_pair();
    let replica = &cluster["r1-1"];
    replica.put_text("m", "kept");
    let [key, other_key] = [(); 2].map(|()| create_key(replica, json!({"role": "read"})).id);
    let durable = replica.get_status()["durable"].take();

    // These are the paths that remain of a delete of the id `..` or `../../../PATH`.
    for (path, suffix) in [
        ("/v1/assistants/a", "erase"),
        (&format!("/v1/keys/{key}"), "revoke"),
        ("/v1/cluster/members/r1-2", "remove"),
        ("/v1/cluster/audit", "cancel"),
        ("/v1/backups/1", "close"),
    ] {
        let response = replica.build_request("DELETE", path).send();
        assert_error(&response, 405, "method_not_allowed", &format!("POST {path}/{suffix}"));
    }
    for (route, body) in [
        ("POST A/erase", json!({"assistant": "b/../a"})),
        (&format!("POST /v1/keys/{key}/revoke"), json!({"id": other_key})),
        ("POST /v1/cluster/members/r1-2/remove", json!({"name": "r1-3", "mode": "force"})),
    ] {
        assert_error(&replica.send_json(route, body), 400, "invalid_request", "as in the path");
        assert_error(&replica.send_empty(route), 400, "invalid_request", "missing field");
    }
    assert_eq!(replica.get_status()["durable"], durable);
}

#[test]
fn a_query_parameter_replaces_the_segment_of_a_hyphen() {
    let cluster = start_pair();
    let replica = &cluster["r1-1"];
    let key = create_key(replica, json!({"role": "write", "prefix": "a/"}));
    let route = "/v1/assistants/-/memories/-";
    for (query, assistant, id) in [
        ("", "-", "-"),
        ("?id=..", "-", ".."),
        ("?assistant=a%2Fb", "a/b", "-"),
        ("?id=x+%2B%26&assistant=a%2Fb", "a/b", "x +&"),
    ] {
        let put = format!("PUT {route}{query}");
        let scoped = key.build_route(replica, &put).with_body(json!({"text": ""})).send();
        assert_eq!(scoped.status, if assistant == "a/b" { 200 } else { 403 });
        replica.send_json(&put, json!({"text": query})).expect_ok();
        let memory = replica.send_empty(&format!("GET {route}{query}")).expect_ok();
        let actual = ["assistant", "id", "text"].map(|name| get_string(&memory, name));
        assert_eq!(actual, [assistant, id, query]);
    }
    for (route, fragment) in [
        ("DELETE A/memories/m?id=n", "needs the path segment"),
        ("DELETE A/memories/-?assistant=b", "needs the path segment"),
        ("DELETE A/memories/-?id=m&id=n", "repeated"),
        ("DELETE /v1/assistants/-/memories/-?id=", "id length"),
    ] {
        assert_error(&replica.send_empty(route), 400, "invalid_request", fragment);
    }
    let erase = "POST /v1/assistants/-/erase?assistant=a%2Fb";
    replica.send_json(erase, json!({"assistant": "a/b"})).expect_ok();
    let page = replica.send_json("POST /v1/list", json!({"assistants": "all"})).expect_ok();
    assert_eq!(collect_field(&page["memories"], "id"), json!(["-", ".."]));
}
