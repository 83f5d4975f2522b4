//! The path, query and header parameters of a route.

use recallstore_api::schema::{build_reference, describe_limit, describe_string};
use recallstore_model::limits::{MAX_ASSISTANT_BYTES, MAX_ID_BYTES, MAX_IDEMPOTENCY_KEY_BYTES};
use serde_json::{Value, json};

use crate::http::route::{KeyRoute, Route, WriteRoute};

const WRITE_HEADERS: [&str; 4] =
    ["Idempotency-Key", "Recall-Key-Time", "Recall-First-Attempt", "Recall-Durability"];

pub(super) fn list_parameters(route: &Route, template: &str) -> Vec<Value> {
    let mut parameters = Vec::new();
    let mut add_parameter = |location: &str, name: &str, is_required: bool| {
        let (description, schema) = describe_parameter(name);
        let mut parameter = json!({
            "in": location,
            "name": name,
            "required": is_required,
            "description": description,
            "schema": schema,
        });
        if location == "query" {
            parameter["allowEmptyValue"] = true.into();
            if template.contains(&format!("{{{name}}}")) {
                let description = "Replaces the path parameter of the same name, which must be `-`. \
                    Proxies rewrite a path that has a dot segment or an encoded slash.";
                parameter["description"] = description.into();
            }
        }
        parameters.push(parameter);
    };
    for name in template.split('/').filter_map(parse_placeholder) {
        add_parameter("path", name, true);
    }
    for name in route.list_parameter_names() {
        add_parameter("query", name, false);
    }
    if accepts_token(route) {
        add_parameter("header", "Recall-Token", false);
    }
    if let Route::Read(_) = route {
        add_parameter("header", "Recall-Read-For-Update", false);
    }
    if is_routed(route) {
        add_parameter("header", "Recall-Direct", false);
    }
    if is_write(route) {
        for name in WRITE_HEADERS {
            add_parameter("header", name, false);
        }
    }
    if let Route::Write { route: WriteRoute::Put { .. } | WriteRoute::Patch { .. }, .. } = route {
        add_parameter("header", "If-Match", false);
    }
    parameters
}

pub(super) fn accepts_token(route: &Route) -> bool {
    matches!(route, Route::Read(_) | Route::Write { .. } | Route::Keys(_))
}

/// Whether other shards can answer the route.
pub(super) fn is_routed(route: &Route) -> bool {
    matches!(route, Route::Read(_) | Route::Write { .. })
}

pub(super) fn is_write(route: &Route) -> bool {
    matches!(route, Route::Write { .. } | Route::Keys(KeyRoute::Create | KeyRoute::Revoke { .. }))
}

/// Returns `name` for the path segment `{name}`.
pub(super) fn parse_placeholder(segment: &str) -> Option<&str> {
    segment.strip_prefix('{')?.strip_suffix('}')
}

/// Returns a value of the path parameter `name` that the router accepts.
pub(super) fn get_sample_value(name: &str) -> &str {
    match name {
        "origin" => "r1-1.0",
        "key_id" => "000000000000000000000000",
        "file" => "index.html",
        "shard_id" => "s",
        "backup_id" | "page_index" => "0",
        _ => name,
    }
}

fn describe_parameter(name: &str) -> (&'static str, Value) {
    let (flag, string) = (json!({"type": "boolean", "default": false}), json!({"type": "string"}));
    let describe_integer =
        |maximum: u64| json!({"type": "integer", "minimum": 0, "maximum": maximum});
    match name {
        "assistant" => ("An assistant needs no creation.", describe_string(1, MAX_ASSISTANT_BYTES)),
        "id" => ("The id of the memory.", describe_string(1, MAX_ID_BYTES)),
        "origin" => ("The origin whose entries are read.", build_reference("Origin")),
        "file" => (
            "A file of the console.",
            json!({"type": "string", "minLength": 1, "examples": ["main.js"]}),
        ),
        "key_id" => ("The id of the key.", build_reference("KeyId")),
        "backup_id" => ("The `id` of an open backup.", describe_integer(u32::MAX.into())),
        "page_index" => {
            ("From 0 to the backup's `page_count`, exclusive.", describe_integer(u64::MAX))
        }
        "name" => ("The name of the member.", build_reference("ReplicaName")),
        "shard_id" => ("The shard to split.", build_reference("ShardId")),
        "shard" => {
            ("The shard to describe, instead of this replica's.", build_reference("ShardId"))
        }
        "range_start" | "range_end" => (
            "Limits the read to the assistants from `range_start` up to but excluding `range_end`, \
             which this replica must serve. Replicas use it for reads of several shards.",
            describe_string(0, MAX_ASSISTANT_BYTES),
        ),
        "Recall-Direct" => {
            ("Whether to answer `wrong_shard` instead of forwarding to another shard.", flag)
        }
        "full_watermark" => ("Also list the finished origins in `watermark`.", flag),
        "include_embedding" => ("Also return the embedding.", flag),
        "prefix" => ("The start of the names.", describe_string(0, MAX_ASSISTANT_BYTES)),
        "cursor" => ("The `next_cursor` of the previous page.", string),
        "limit" => ("The size of a page.", describe_limit()),
        "from" => (
            "The first sequence.",
            json!({"type": "integer", "minimum": 0, "maximum": u64::MAX, "default": 1}),
        ),
        "Recall-Token" => (
            "The session's last `token`. Several, separated by commas, are merged. A read waits up \
             to 500 ms for the session's writes, and then gets `behind_token`. A write that depends \
             on the stored memory also waits for all that the session has read.",
            string,
        ),
        "Idempotency-Key" => (
            "Identifies the attempts of one write. With the form `recallstore-v2.TIME.NONCE`, where \
             TIME comes from `Recall-Time`, a late attempt never undoes a later write.",
            describe_string(1, MAX_IDEMPOTENCY_KEY_BYTES),
        ),
        "Recall-Durability" => (
            "Where the second copy must be: on any other replica, or in another region.",
            json!({"type": "string", "enum": ["replica", "region"], "default": "replica"}),
        ),
        "Recall-Key-Time" => (
            "Only with an opaque `Idempotency-Key`: the time, from `Recall-Time`, at which this \
             attempt takes effect. If all attempts have the same, a late one undoes no later write.",
            describe_integer(u64::MAX),
        ),
        "Recall-First-Attempt" => {
            ("Whether the key has never been sent with this time before.", flag)
        }
        "Recall-Read-For-Update" => (
            "Whether the read waits, as an update does, for all that its session has read too.",
            flag,
        ),
        "If-Match" => (
            "The `etag` of the version to update, or `*` for any version. A PATCH of more than \
             `metadata_patch` and `expires_at` needs an `etag`. The quotes are optional.",
            string,
        ),
        _ => unreachable!("parameter {name} has no description"),
    }
}
