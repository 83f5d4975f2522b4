//! The parts of the JSON Schemas that a derive cannot state: limits, the cluster's dimension,
//! rules that span fields, and the filter grammar.

use recallstore_model::Origin;
use recallstore_model::limits::{
    MAX_ASSISTANT_BYTES, MAX_BATCH_OPERATIONS, MAX_FILTER_BYTES, MAX_FILTER_CONDITIONS,
    MAX_FILTER_CONVERSIONS, MAX_FILTER_DEPTH, MAX_FILTER_VALUES, MAX_ID_BYTES, MAX_K,
    MAX_KEYWORDS_BYTES, MAX_LIST_LIMIT, MAX_MERGED_METADATA_BYTES, MAX_METADATA_BYTES,
    MAX_METADATA_DEPTH, MAX_NAMED_ASSISTANTS, MAX_TEXT_BYTES,
};
use serde_json::{Value, json};
use utoipa::openapi::{RefOr, Schema};
use utoipa::{PartialSchema, ToSchema};

use crate::{AssistantSelection, DEFAULT_K, DEFAULT_LIMIT};

/// Stands for a field that is kept as JSON text.
pub(crate) enum Filter {}
/// Stands for a field that is kept as JSON text.
pub(crate) enum Metadata {}

/// Gives each type an empty schema, which `constrain_schemas` fills in.
macro_rules! declare_schemas {
    ($($name:ty),+) => {$(
        impl ToSchema for $name {}

        impl PartialSchema for $name {
            fn schema() -> RefOr<Schema> {
                Value::schema()
            }
        }
    )+};
}

declare_schemas!(AssistantSelection, Filter, Metadata);

pub fn build_reference(name: &str) -> Value {
    json!({"$ref": format!("#/components/schemas/{name}")})
}

/// `maxLength` counts characters, so only the description can state the exact limit.
pub fn describe_string(min_bytes: usize, max_bytes: usize) -> Value {
    let description = format!("At most {max_bytes} bytes of UTF-8.");
    json!({"type": "string", "minLength": min_bytes, "maxLength": max_bytes, "description": description})
}

pub fn describe_limit() -> Value {
    json!({"type": "integer", "minimum": 1, "maximum": MAX_LIST_LIMIT, "default": DEFAULT_LIMIT})
}

/// Completes `schemas`, an object from type name to derived schema.
pub fn constrain_schemas(schemas: &mut Value, dimension: usize) {
    let text = describe_string(0, MAX_TEXT_BYTES);
    let name_limits = json!({"minLength": 1, "maxLength": MAX_ASSISTANT_BYTES});
    let search_text = require_field("text", json!("string"));
    let search_embedding = require_field("embedding", json!(["array", "string"]));
    let names = json!({
        "type": "array",
        "items": describe_string(1, MAX_ASSISTANT_BYTES),
        "minItems": 1,
        "maxItems": MAX_NAMED_ASSISTANTS,
    });
    let non_null_metadata =
        json!({"oneOf": null, "default": null, "$ref": build_reference("Metadata")["$ref"]});
    let mut metadata_patch = non_null_metadata.clone();
    metadata_patch["minProperties"] = 1.into();
    metadata_patch["description"] =
        "Sets these top-level keys of `metadata`, and removes those that \
        are null. Unlike a JSON Merge Patch, it stores a nested object whole, with its nulls."
            .into();
    let both_metadata_fields = json!({"required": ["metadata", "metadata_patch"]});
    let patch = json!({
        "AssistantSelection": {"oneOf": [{"type": "string", "enum": ["all"]}, names]},
        "Embedding": {"type": null, "items": null, "oneOf": list_embedding_forms(dimension)},
        "Filter": describe_filter(),
        "FilterCondition": describe_condition(),
        "Metadata": {
            "type": "object",
            "additionalProperties": true,
            "description": format!("At most {MAX_METADATA_BYTES} bytes and {MAX_METADATA_DEPTH} levels. An import accepts {MAX_MERGED_METADATA_BYTES} bytes, which concurrent patches can reach."),
        },
        "MemoryBody": {"properties": {"text": text}},
        "MemoryPatch": {
            "minProperties": 1,
            // A client that sent the derived default, null, would remove the embedding or the expiry.
            "properties": {"embedding": {"default": null}, "expires_at": {"default": null}, "metadata": non_null_metadata, "metadata_patch": metadata_patch},
            "not": both_metadata_fields,
        },
        "ImportRequest": {"properties": {"memories": {"minItems": 1, "maxItems": MAX_BATCH_OPERATIONS}}},
        "ImportedMemory": {"properties": {"id": describe_string(1, MAX_ID_BYTES), "text": text}},
        "ExportRequest": {"oneOf": list_scope_selectors(), "properties": {"assistant_prefix": name_limits}},
        "BatchRequest": {"properties": {"operations": {"minItems": 1, "maxItems": MAX_BATCH_OPERATIONS}}},
        "BatchOperation": {
            "description": null,
            "properties": {"op": null, "id": describe_string(1, MAX_ID_BYTES), "text": text, "metadata_patch": metadata_patch},
            "not": both_metadata_fields,
        },
        "DeleteMatchingRequest": {
            "properties": {"filter": {"minProperties": 1, "description": "Needs a condition."}},
        },
        "EraseRequest": {"properties": {"assistant": name_limits}},
        "SearchRequest": {
            "anyOf": [require_field("keywords", json!("string")), search_text, search_embedding],
            "not": {"anyOf": [
                {"allOf": [search_text, search_embedding]},
                {"allOf": [
                    require_field("vector_weight", json!("number")),
                    {"not": {"allOf": [require_field("keywords", json!("string")), {"anyOf": [search_text, search_embedding]}]}},
                ]},
            ]},
            "properties": {
                "keywords": {"minLength": 1, "maxLength": MAX_KEYWORDS_BYTES, "pattern": r"[^ \t\n\f\r]"},
                "vector_weight": {"minimum": 0, "maximum": 1},
                "text": allow_null(text.clone()),
                "k": {"minimum": 1, "maximum": MAX_K, "default": DEFAULT_K},
                "assistant_prefix": name_limits,
            },
        },
        "CountRequest": {"properties": {"assistant_prefix": name_limits}},
        "CreateKeyRequest": {
            "anyOf": (["assistant", "prefix"].map(|name| json!({"properties": {name: {"type": "null"}}}))),
            "properties": {"assistant": name_limits, "prefix": name_limits},
        },
        "Watermark": {
            "propertyNames": Origin::schema(),
            "additionalProperties": {"format": null, "maximum": u64::MAX},
        },
        "ListRequest": {
            "properties": {"limit": allow_null(describe_limit()), "assistant_prefix": name_limits},
        },
    });
    merge_patch(schemas, patch);
    schemas["MemoryPatch"]["properties"]["text"] = text;
    split_batch_operation(schemas, non_null_metadata);
    split_by_scope(schemas, "SearchRequest");
    split_by_scope(schemas, "ListRequest");
    split_by_scope(schemas, "CountRequest");
}

/// Makes `BatchOperation` a choice of one schema for each `op`.
fn split_batch_operation(schemas: &mut Value, non_null_metadata: Value) {
    let null_only = json!({"type": "null", "description": null, "oneOf": null, "minLength": null, "maxLength": null});
    let changes = ["text", "metadata", "metadata_patch", "embedding", "expires_at"]
        .map(|name| json!({"required": [name]}));
    let variants = [
        (
            "Add",
            json!({"required": ["op", "text"], "properties": {"id": null_only, "if_match": null_only}}),
        ),
        ("Put", json!({"required": ["op", "id", "text"], "properties": {"if_match": null_only}})),
        (
            "Update",
            json!({
                "required": ["op", "id"],
                "anyOf": changes,
                "properties": {"metadata": non_null_metadata},
            }),
        ),
        (
            "Delete",
            json!({"required": ["op", "id"], "properties": {
                "text": null, "metadata": null, "embedding": null, "expires_at": null,
                "if_match": null_only, "created_at": null_only, "updated_at": null_only,
            }}),
        ),
    ];
    let references = variants.map(|(kind, patch)| {
        let (name, mut schema) = (format!("Batch{kind}"), schemas["BatchOperation"].clone());
        merge_patch(&mut schema, patch);
        if kind != "Update" {
            merge_patch(&mut schema, json!({"not": null, "properties": {"metadata_patch": null}}));
        }
        schema["properties"]["op"] = json!({"type": "string", "enum": [kind.to_lowercase()]});
        schemas[&name] = schema;
        build_reference(&name)
    });
    schemas["BatchOperation"] = json!({"oneOf": references});
}

/// Keeps `name` for the route of one assistant, and adds `Wide{name}` for the route across them.
fn split_by_scope(schemas: &mut Value, name: &str) {
    let mut wide = schemas[name].clone();
    wide["allOf"] = json!([{"oneOf": list_scope_selectors()}]);
    schemas[format!("Wide{name}")] = wide;
    for field in ["assistants", "assistant_prefix"] {
        schemas[name]["properties"][field] = json!({"type": "null"});
    }
}

fn list_scope_selectors() -> [Value; 2] {
    [
        require_field("assistants", json!(["array", "string"])),
        require_field("assistant_prefix", json!("string")),
    ]
}

fn list_embedding_forms(dimension: usize) -> Value {
    /// Anything larger rounds to infinity instead of `f32::MAX`.
    const MAX_MAGNITUDE: f64 = 3.4028235677973366e38;
    let byte_count = size_of::<f32>() * dimension;
    let digit_count = 8 * byte_count / 6;
    // The unused bits of a last, partial digit are zero.
    let ending = ["", "[AQgw]==", "[AEIMQUYcgkosw048]="][byte_count % 3];
    json!([
        {
            "type": "array",
            "items": {"type": "number", "minimum": -MAX_MAGNITUDE, "maximum": MAX_MAGNITUDE},
            "contains": {"not": {"const": 0}},
            "minItems": dimension,
            "maxItems": dimension,
        },
        {"type": "string", "pattern": format!("^[A-Za-z0-9+/]{{{digit_count}}}{ending}$")},
    ])
}

fn describe_filter() -> Value {
    let [filter, condition] = ["Filter", "FilterCondition"].map(build_reference);
    let filters = json!({"type": "array", "items": filter});
    json!({
        "type": "object",
        "description": format!(
            "Conditions on `metadata`, by dotted path, and on `$id`, `$text`, `$created_at` and \
             `$updated_at`. The last two take an RFC 3339 timestamp or a UTC period, YYYY[-MM[-DD]]. \
             A period equals each instant in it but is ordered before them, so `$gt` includes it and `$lte` excludes it. \
             `$id` is compared by bytes. `a.b` names the key `b` of the object `a` and also the key \
             `a.b`, and a path does not enter arrays. \
             At most {MAX_FILTER_CONVERSIONS} metadata conditions have `$icontains`, or an array or object as a value. \
             At most {MAX_FILTER_BYTES} bytes, {MAX_FILTER_CONDITIONS} conditions, \
             {MAX_FILTER_VALUES} listed values and {MAX_FILTER_DEPTH} levels."
        ),
        "examples": [{"kind": "fact", "source.rank": {"$gte": 3}}],
        "properties": {"$and": filters, "$or": filters, "$not": filter, "$id": describe_id_condition()},
        "patternProperties": {r"^([^$]|$|\$(text|created_at|updated_at)$)": condition},
        "additionalProperties": false,
    })
}

fn describe_condition() -> Value {
    let ordered = json!({"type": ["number", "string", "boolean"]});
    let values = json!({"type": "array", "items": {}});
    json!({
        "description": "An object of operators, or a value that the field must equal. Numbers are \
            compared by value, and integers exactly. Two RFC 3339 timestamps are ordered as instants, \
            and other strings by bytes. `$icontains` applies NFC and full case folding, so `STRASSE` \
            finds `Straße`, but `cafe` does not find `café`.",
        "anyOf": [
            {"type": "object", "additionalProperties": false, "properties": {
                "$eq": {}, "$ne": {}, "$in": values, "$nin": values,
                "$gt": ordered, "$gte": ordered, "$lt": ordered, "$lte": ordered,
                "$exists": {"type": "boolean"}, "$contains": {}, "$icontains": {"type": "string"},
            }},
            {"type": "object", "additionalProperties": false, "patternProperties": {"^([^$]|$)": {}}},
            {"type": ["number", "string", "boolean", "null"]},
            values,
        ],
    })
}

fn describe_id_condition() -> Value {
    let id = json!({"type": "string"});
    let ids = json!({"type": "array", "items": id});
    json!({"anyOf": [id, {"type": "object", "minProperties": 1, "additionalProperties": false, "properties": {
        "$eq": id, "$ne": id, "$in": ids, "$nin": ids, "$gt": id, "$gte": id, "$lt": id, "$lte": id,
        "$exists": {"type": "boolean"}, "$contains": id, "$icontains": id,
    }}]})
}

fn allow_null(mut schema: Value) -> Value {
    schema["type"] = json!([schema["type"], "null"]);
    schema
}

/// A null field counts as absent, so `required` alone is not enough.
fn require_field(name: &str, json_type: Value) -> Value {
    json!({"required": [name], "properties": {name: {"type": json_type}}})
}

/// Applies a JSON Merge Patch (RFC 7396): objects merge, and null removes a member.
fn merge_patch(target: &mut Value, patch: Value) {
    match (target, patch) {
        (Value::Object(target), Value::Object(patch)) => {
            for (name, value) in patch {
                if value.is_null() {
                    target.remove(&name);
                } else {
                    merge_patch(target.entry(name).or_insert(Value::Null), value);
                }
            }
        }
        (target, patch) => *target = patch,
    }
}
