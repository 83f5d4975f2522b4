//! Every route with every kind of key.

use recallstore_testkit::{Cluster, ReplicaProcess, wait_until};
use serde_json::{Value, json};

use crate::keys::{Key, create_key, revoke_key};
use crate::support::*;

/// Who may use a route. It is written from docs/security.md, not derived from the server's code.
#[derive(Clone, Copy, PartialEq)]
enum Permitted {
    Anyone,
    AnyKey,
    /// Keys whose scope contains the assistant `$A`.
    Readers,
    Writers,
    /// Keys whose scope contains every name that starts with `$A`.
    PrefixReaders,
    Admins,
    UnscopedAdmins,
}
use Permitted::*;

/// `$A` is each assistant in turn. A permitted request must succeed, so the order matters.
const ROUTES: &[(&str, &str, Permitted)] = &[
    ("GET /healthz", "", Anyone),
    ("HEAD /healthz", "", Anyone),
    ("GET /readyz", "", Anyone),
    ("HEAD /readyz", "", Anyone),
    ("GET /metrics", "", Anyone),
    ("GET /openapi.json", "", Anyone),
    ("GET /ui", "", Anyone),
    ("GET /ui/", "", Anyone),
    ("GET /ui/icon.svg", "", Anyone),
    ("GET /v1/cluster", "", AnyKey),
    ("GET /v1/status", "", AnyKey),
    ("GET /v1/shards", "", AnyKey),
    ("GET /v1/assistants", "", AnyKey),
    ("GET /v1/assistants/$A/memories/m", "", Readers),
    ("GET /v1/assistants/$A/memories/m/trace", "", Readers),
    ("POST /v1/assistants/$A/search", r#"{"text": "private"}"#, Readers),
    ("POST /v1/assistants/$A/list", "", Readers),
    ("POST /v1/search", r#"{"text": "private", "assistants": ["team/ada", "$A"]}"#, Readers),
    ("POST /v1/list", r#"{"assistants": ["team/ada", "$A"]}"#, Readers),
    ("POST /v1/search", r#"{"text": "private", "assistant_prefix": "$A"}"#, PrefixReaders),
    ("POST /v1/list", r#"{"assistant_prefix": "$A"}"#, PrefixReaders),
    ("POST /v1/search", r#"{"text": "private", "assistants": "all"}"#, UnscopedAdmins),
    ("POST /v1/list", r#"{"assistants": "all"}"#, UnscopedAdmins),
    ("POST /v1/assistants/$A/count", "", Readers),
    ("POST /v1/count", r#"{"assistants": ["team/ada", "$A"]}"#, Readers),
    ("POST /v1/count", r#"{"assistant_prefix": "$A"}"#, PrefixReaders),
    ("POST /v1/count", r#"{"assistants": "all"}"#, UnscopedAdmins),
    ("POST /v1/export", r#"{"assistants": ["team/ada", "$A"]}"#, Readers),
    ("POST /v1/export", r#"{"assistant_prefix": "$A"}"#, PrefixReaders),
    ("POST /v1/export", r#"{"assistants": "all"}"#, UnscopedAdmins),
    ("GET /v1/conflicts?assistant=$A", "", Readers),
    ("GET /v1/conflicts", "", UnscopedAdmins),
    ("GET /v1/log/$ORIGIN", "", UnscopedAdmins),
    ("GET /v1/activity", "", UnscopedAdmins),
    ("GET /v1/cluster/activity", "", UnscopedAdmins),
    ("POST /v1/audit", "", UnscopedAdmins),
    ("POST /v1/cluster/audit", "", UnscopedAdmins),
    ("GET /v1/cluster/audit", "", UnscopedAdmins),
    ("POST /v1/cluster/audit/cancel", "", UnscopedAdmins),
    ("GET /v1/cluster/members", "", UnscopedAdmins),
    ("POST /v1/cluster/members", "$MEMBER", UnscopedAdmins),
    (
        "POST /v1/cluster/members/r9-1/remove",
        r#"{"name": "r9-1", "mode": "force"}"#,
        UnscopedAdmins,
    ),
    ("POST /v1/index/rebuild", "", UnscopedAdmins),
    ("POST /v1/compact", "", UnscopedAdmins),
    ("POST /v1/shards/s/split", r#"{"id": "s"}"#, UnscopedAdmins),
    ("GET /v1/losses", "", UnscopedAdmins),
    ("POST /v1/losses/accept", r#"{"ids": ["absent"]}"#, UnscopedAdmins),
    ("POST /v1/backups", "", UnscopedAdmins),
    ("GET /v1/backups/$BACKUP/pages/0", "", UnscopedAdmins),
    ("POST /v1/backups/0/close", "", UnscopedAdmins),
    ("GET /v1/keys", "", Admins),
    ("POST /v1/keys", r#"{"role": "admin", "assistant": "team/ada"}"#, Admins),
    ("POST /v1/keys", r#"{"role": "read", "prefix": "team"}"#, UnscopedAdmins),
    ("POST /v1/keys", r#"{"role": "read"}"#, UnscopedAdmins),
    ("POST /v1/keys/$KEY/revoke", r#"{"id": "$KEY"}"#, Admins),
    ("PATCH /v1/assistants/$A/memories/m", r#"{"text": "private"}"#, Writers),
    ("POST /v1/assistants/$A/memories", r#"{"text": "private"}"#, Writers),
    ("PUT /v1/assistants/$A/memories/n", r#"{"text": "private"}"#, Writers),
    ("POST /v1/assistants/$A/memories/n/put", r#"{"text": "private"}"#, Writers),
    ("POST /v1/assistants/$A/batch", r#"{"operations": [{"op": "delete", "id": "n"}]}"#, Writers),
    ("POST /v1/assistants/$A/import", r#"{"memories": [{"id": "n", "text": ""}]}"#, Writers),
    ("POST /v1/assistants/$A/delete", r#"{"filter": {"kind": "fact"}}"#, Writers),
    ("DELETE /v1/assistants/$A/memories/m", "", Writers),
    ("POST /v1/assistants/$A/erase", r#"{"assistant": "$A"}"#, Writers),
];

/// The names extend or shorten the scopes `team/ada` and `team/`, to catch a sloppy comparison.
const ASSISTANTS: [&str; 4] = ["team/ada", "team/adam", "team", "zoe"];

struct Caller {
    key: Key,
    /// `None` if the key is not valid.
    role: Option<&'static str>,
    /// It may use this many of `ASSISTANTS`, from the first.
    assistant_count: usize,
}

impl Caller {
    fn get_expected_status(&self, permitted: Permitted, assistant_index: usize) -> u16 {
        let is_in_scope = assistant_index < self.assistant_count;
        let is_permitted = match (permitted, self.role) {
            (Anyone, _) | (AnyKey, Some(_)) => true,
            (_, None) => return 401,
            (Readers, _) => is_in_scope,
            (Writers, Some(role)) => is_in_scope && role != "read",
            (PrefixReaders, _) => is_in_scope && self.assistant_count > 1,
            (Admins, Some(role)) => role == "admin",
            (UnscopedAdmins, Some(role)) => {
                role == "admin" && self.assistant_count == ASSISTANTS.len()
            }
        };
        if is_permitted { 200 } else { 403 }
    }
}

fn create_callers(cluster: &Cluster) -> Vec<Caller> {
    let replica = &cluster["r1-2"];
    let mut callers = Vec::new();
    for role in ["read", "write", "admin"] {
        for (request, assistant_count) in [
            (json!({"role": role, "assistant": "team/ada"}), 1),
            (json!({"role": role, "prefix": "team/"}), 2),
            (json!({"role": role}), 4),
        ] {
            callers.push(Caller {
                key: create_key(replica, request),
                role: Some(role),
                assistant_count,
            });
        }
    }
    let revoked = create_key(replica, json!({"role": "admin"}));
    revoke_key(replica, &revoked);
    let wrong_secret = format!("rs_{}_{}", callers[8].key.id, "A".repeat(32));
    let root = cluster.admin_key().to_owned();
    for (text, role) in
        [(root, Some("admin")), (revoked.text, None), (wrong_secret, None), (String::new(), None)]
    {
        callers.push(Caller {
            key: Key { id: String::new(), text },
            role,
            assistant_count: role.map_or(0, |_| 4),
        });
    }
    callers
}

/// Returns the memory's ETag.
fn put_private_memory(replica: &ReplicaProcess, assistant: &str) -> String {
    let route = format!("PUT /v1/assistants/{}/memories/m", assistant.replace('/', "%2F"));
    let memory = json!({"text": format!("private to <{assistant}>"), "metadata": {"private": 1}});
    get_string(&replica.send_json(&route, memory).expect_ok(), "etag").to_owned()
}

#[test]
fn every_route_admits_exactly_the_permitted_keys_and_logs_no_secret() {
    let cluster = configure_cluster(1, 2).with_log_level("trace").start().unwrap();
    let (replica, callers) = (&cluster["r1-1"], create_callers(&cluster));
    let origin = get_string(&replica.get_status(), "origin").to_owned();
    let keys =
        ASSISTANTS.map(|name| create_key(replica, json!({"role": "read", "assistant": name})));
    let member =
        replica.send_empty("GET /v1/cluster/members").expect_ok()["members"][1].to_string();
    let silent_peer = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = silent_peer.local_addr().unwrap();
    let added = json!({"name": "r9-1", "region": "r9", "url": format!("http://{address}"), "peer_address": address});
    replica.send_json("POST /v1/cluster/members", added).expect_ok();
    let mut tags = ASSISTANTS.map(|assistant| put_private_memory(replica, assistant));
    let open_backup = || replica.send_empty("POST /v1/backups").expect_ok()["id"].to_string();
    let mut backup_id = open_backup();
    for (index, assistant) in ASSISTANTS.into_iter().enumerate() {
        for caller in &callers {
            for &(route, body, permitted) in ROUTES {
                let names_assistant = route.contains("$A") || body.contains("$A");
                if index > 0 && !names_assistant {
                    continue;
                }
                let route = route.replace("$A", &assistant.replace('/', "%2F"));
                let route = route.replace("$ORIGIN", &origin).replace("$KEY", &keys[0].id);
                let route = route.replace("$BACKUP", &backup_id);
                let mut request = caller.key.build_route(replica, &route);
                if route.starts_with("PATCH") {
                    request = request.with_header("if-match", &tags[index]);
                }
                let json = body.replace("$A", assistant).replace("$MEMBER", &member);
                let response = request.with_body(json.replace("$KEY", &keys[0].id)).send();
                let (text, role, count) = (&response.text, caller.role, caller.assistant_count);
                let context =
                    format!("{route} {body} by {role:?} of {count} assistants: {text:.2000}");
                let expected_status = match caller.get_expected_status(permitted, index) {
                    // This cluster has no loss to accept.
                    200 if route == "POST /v1/losses/accept" => 404,
                    // It also has too few members for a split.
                    200 if route == "POST /v1/shards/s/split" => 412,
                    status => status,
                };
                assert_eq!(response.status, expected_status, "{context}");
                if route == "POST /v1/compact" && response.status < 300 {
                    // An erasure closes the backups that were opened before its end.
                    crate::keys::run_erasure(replica);
                    backup_id = open_backup();
                }
                for foreign in &ASSISTANTS[count..] {
                    assert!(!text.contains(&format!("<{foreign}>")), "{context}");
                    let is_requested =
                        body.contains(foreign) || names_assistant && *foreign == assistant;
                    let is_named = text.replace('\\', "").contains(&format!("\"{foreign}\""));
                    assert!(is_requested || !is_named, "{context}");
                }
                let is_backup = route.contains("/pages/") && response.status == 200;
                assert!(
                    is_backup || !text.contains("$$$$"),
                    "a key's log entry is visible: {context}"
                );
            }
            let memory = format!("GET /v1/assistants/{}/memories/m", assistant.replace('/', "%2F"));
            if caller.get_expected_status(Writers, index) == 200 {
                tags[index] = put_private_memory(replica, assistant);
            }
            assert_eq!(replica.send_empty(&memory).expect_ok()["etag"], tags[index]);
        }
    }

    // Errors quote the request, so they must not be logged either.
    let secret = &callers[0].key.text;
    assert_eq!(replica.send_json("POST A/memories", r#"{"private to": 1}"#).status, 400);
    assert_eq!(replica.send_empty(&format!("GET /v1/status?key={secret}")).status, 400);
    let response = replica.send_empty(&format!("POST /v1/keys/{secret}/revoke"));
    assert!(response.status == 400 && !response.text.contains(secret));
    for replica in cluster.replicas() {
        let (output, data) = (replica.read_output(), read_files(&replica.directory));
        assert!(output.contains(" DEBUG "), "{output}");
        assert!(!output.contains("private"), "{output}");
        let contains = |text: &str| memchr::memmem::find(&data, text.as_bytes()).is_some();
        assert!(contains("private to") && contains(&keys[0].id));
        for text in callers.iter().map(|caller| &caller.key.text).filter(|text| !text.is_empty()) {
            assert!(!contains(&text[text.len() - 32..]), "a file of {} has a key", replica.name);
        }
    }
}

/// The router and the OpenAPI document come from one table, so the document lists every route.
#[test]
fn the_table_has_every_route_of_the_router() {
    let document = start_pair()["r1-1"].send_empty("GET /openapi.json").expect_ok();
    let paths = document["paths"].as_object().unwrap();
    assert!(paths.len() >= 40, "the document has only {} paths", paths.len());
    for (template, operations) in paths {
        let matches_template = |path: &str| {
            let mut pairs = path.split('/').zip(template.split('/'));
            path.split('/').count() == template.split('/').count()
                && pairs.all(|(actual, expected)| actual == expected || expected.starts_with('{'))
        };
        for method in operations.as_object().unwrap().keys().map(|name| name.to_uppercase()) {
            let mut paths = ROUTES.iter().filter_map(|route| route.0.strip_prefix(&method));
            assert!(
                paths.any(|path| matches_template(path.trim())),
                "add {method} {template} to ROUTES"
            );
        }
    }
}

#[test]
fn cursors_and_tokens_of_a_wider_key_reveal_nothing() {
    let cluster = start_pair();
    let replica = &cluster["r1-1"];
    ASSISTANTS.iter().for_each(|assistant| _ = put_private_memory(replica, assistant));
    let single = create_key(replica, json!({"role": "admin", "assistant": "team/ada"}));
    let team = create_key(replica, json!({"role": "admin", "prefix": "team/"}));

    // The root key's first page ends in `team`, which precedes the scope and is outside it.
    let page =
        replica.send_json("POST /v1/list", json!({"assistants": "all", "limit": 1})).expect_ok();
    assert_eq!(page["memories"][0]["assistant"], "team");
    let request = team
        .build_route(replica, "POST /v1/list")
        .with_header("recall-token", get_string(&page, "token"));
    let next =
        request.with_body(json!({"assistant_prefix": "team/", "cursor": page["next_cursor"]}));
    let next = next.send().expect_ok();
    assert_eq!(collect_field(&next["memories"], "assistant"), json!(["team/ada", "team/adam"]));

    let page = replica.send_empty("GET /v1/assistants?limit=1").expect_ok();
    let cursor = format!("cursor={}", get_string(&page, "next_cursor"));
    for (key, query, expected) in [
        (&single, "limit=1", json!(["team/ada"])),
        (&single, "prefix=te", json!(["team/ada"])),
        (&single, &cursor, json!(["team/ada"])),
        (&team, "limit=2", json!(["team/ada", "team/adam"])),
        (&team, "prefix=team/adam", json!(["team/adam"])),
        (&team, &cursor, json!(["team/ada", "team/adam"])),
    ] {
        let page =
            key.build_route(replica, &format!("GET /v1/assistants?{query}")).send().expect_ok();
        // A cursor would reveal that another assistant follows.
        assert_eq!(
            (&page["assistants"], &page["next_cursor"]),
            (&expected, &Value::Null),
            "{query}"
        );
    }
    for (key, prefix) in [(&single, "team/adam"), (&team, "zoe"), (&team, "absent")] {
        let response =
            key.build_route(replica, &format!("GET /v1/assistants?prefix={prefix}")).send();
        assert_error(&response, 403, "forbidden", "the key is limited to");
    }

    let page = single.build_route(replica, "GET /v1/keys?limit=1").send().expect_ok();
    assert_eq!(
        (collect_field(&page["keys"], "id"), &page["next_cursor"]),
        (json!([single.id]), &Value::Null)
    );
    let revocation = single.build_route(replica, &format!("POST /v1/keys/{}/revoke", team.id));
    let response = revocation.with_body(json!({"id": team.id})).send();
    assert_error(&response, 404, "not_found", &team.id);

    // The name under which keys are stored is refused even for the root key.
    for (route, body, _) in
        ROUTES.iter().filter(|route| route.0.contains("$A") || route.1.contains("$A"))
    {
        let [route, body] = [route, body].map(|text| text.replace("$A", &"$".repeat(257)));
        let request = replica.build_route(&route).with_body(body);
        let request =
            if route.starts_with("PATCH") { request.with_header("if-match", "1") } else { request };
        assert_error(&request.send(), 400, "invalid_request", "is 257");
    }
    let page = replica.send_json("POST /v1/list", json!({"assistant_prefix": "$"})).expect_ok();
    assert_eq!(page["memories"], json!([]));
    assert_converged(&cluster, ASSISTANTS.len());
    let mut audit = replica.send_empty("POST /v1/cluster/audit").expect_ok();
    wait_until("the cluster audit ends", || {
        audit = replica.send_empty("GET /v1/cluster/audit").expect_ok();
        audit["state"] != "running"
    });
    assert!(audit["assistant_count"] == 4 && audit["memory_count"] == 4, "{audit}");
}
