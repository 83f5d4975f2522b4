//! `/openapi.json`. Bodies come from the handlers' types, and parameters from the router.

mod operations;
mod parameters;
#[cfg(test)]
mod tests;

use bytes::Bytes;
use recallstore_api::ErrorResponse;
use recallstore_api::schema::{build_reference, constrain_schemas};
use serde_json::{Value, json};
use utoipa::ToSchema;

use self::parameters::{
    accepts_token, get_sample_value, is_routed, is_write, list_parameters, parse_placeholder,
};
use super::authorization::Access;
use super::route::Route;

/// Renders the document. The server does this once, since the route needs no key.
pub(super) fn render_document(dimension: usize) -> Bytes {
    format!("{}\n", build_document(dimension)).into()
}

fn build_document(dimension: usize) -> Value {
    let mut document = Document::default();
    operations::add_operations(&mut document);
    let Document { paths, mut schemas, responses } = document;
    constrain_schemas(&mut schemas, dimension);
    move_defaults_to_descriptions(&mut schemas);
    json!({
        "openapi": "3.1.0",
        "info": {
            "title": "recallstore",
            "version": env!("CARGO_PKG_VERSION"),
            "description": "A multi-leader replicated memory store for AI assistants.",
        },
        "paths": paths,
        "components": {
            "schemas": schemas,
            "responses": responses,
            "securitySchemes": {"api_key": {"type": "http", "scheme": "bearer"}},
        },
    })
}

/// Generators of TypeScript make a field with a `default` required, even in a request.
fn move_defaults_to_descriptions(schemas: &mut Value) {
    let schemas = schemas.as_object_mut().into_iter().flat_map(|schemas| schemas.values_mut());
    let properties = schemas.filter_map(|schema| schema.get_mut("properties")?.as_object_mut());
    for field in properties.flat_map(|fields| fields.values_mut()).filter_map(Value::as_object_mut)
    {
        if let Some(default) = field.remove("default").filter(|value| !value.is_null()) {
            let text = field.get("description").and_then(Value::as_str).unwrap_or_default();
            let description = format!("{text} The default is {default}.");
            field.insert("description".to_owned(), description.trim_start().into());
        }
    }
}

#[derive(Default)]
struct Document {
    paths: Value,
    schemas: Value,
    responses: Value,
}

impl Document {
    fn add_operation(&mut self, method: &str, template: &str, id: &str) -> Operation<'_> {
        let fill_segment = |segment| parse_placeholder(segment).map_or(segment, get_sample_value);
        let path = template.split('/').map(fill_segment).collect::<Vec<_>>().join("/");
        let route = Route::parse(method, &path, "").expect("every operation has a route");
        let tag = match route {
            Route::Read(_) | Route::Write { .. } => "memories",
            Route::Keys(_) => "keys",
            _ => "administration",
        };
        let json = &mut self.paths[template][method.to_lowercase()];
        *json = json!({
            "operationId": id,
            "tags": [tag],
            "parameters": list_parameters(&route, template),
            "responses": {"200": {"description": "Success."}},
        });
        let mut operation =
            Operation { json, schemas: &mut self.schemas, responses: &mut self.responses };
        operation.with_errors(if is_write(&route) { &[400, 409, 504] } else { &[400] });
        operation.with_header("X-Request-Id", "Identifies the request in the replica's log.");
        if accepts_token(&route) {
            operation.with_errors(&[409, 410]);
        }
        if is_routed(&route) {
            let description = "`true` if other replicas than the receiver answered.";
            operation.with_header("Recall-Forwarded", description).with_errors(&[421]);
        }
        operation.with_header("Recall-Shard", "The shard that answered. Absent if several did.");
        if path != template {
            operation.with_errors(&[404]);
        }
        if !matches!(route.get_required_access(), Access::Public) {
            operation.json["security"] = json!([{"api_key": []}]);
            let description = "The version clock, in decimal nanoseconds. Absent during a start.";
            operation.with_header("Recall-Time", description).with_errors(&[401, 403, 429, 503]);
        }
        operation
    }
}

struct Operation<'a> {
    json: &'a mut Value,
    schemas: &'a mut Value,
    responses: &'a mut Value,
}

impl Operation<'_> {
    fn with_summary(&mut self, summary: &str) -> &mut Self {
        self.json["summary"] = summary.into();
        self
    }

    fn with_request<T: ToSchema>(&mut self) -> &mut Self {
        let schema = self.register_schema::<T>();
        self.with_request_schema(schema)
    }

    fn with_request_schema(&mut self, schema: Value) -> &mut Self {
        self.json["requestBody"] = json!({"required": true, "content": describe_json(schema)});
        self.with_errors(&[413])
    }

    fn with_optional_request<T: ToSchema>(&mut self) -> &mut Self {
        self.with_request::<T>().json["requestBody"]["required"] = false.into();
        self
    }

    fn with_response<T: ToSchema>(&mut self) -> &mut Self {
        self.json["responses"]["200"]["content"] = describe_json(self.register_schema::<T>());
        self
    }

    fn with_untyped_response(&mut self, media_type: &str) -> &mut Self {
        self.json["responses"]["200"]["content"][media_type] = json!({});
        self
    }

    fn with_entity_tag(&mut self) -> &mut Self {
        self.with_header("ETag", "The `etag` field, quoted.")
    }

    fn with_header(&mut self, name: &str, description: &str) -> &mut Self {
        self.json["responses"]["200"]["headers"][name] = json!({"description": description, "required": !name.starts_with("Recall-"), "schema": {"type": "string"}});
        self
    }

    fn with_errors(&mut self, statuses: &[u16]) -> &mut Self {
        let content = describe_json(self.register_schema::<ErrorResponse>());
        for &status in statuses {
            let (name, description) = describe_error(status);
            self.responses[name] = json!({"description": description, "content": content});
            if matches!(status, 429 | 503) {
                self.responses[name]["headers"]["Retry-After"] =
                    json!({"required": true, "schema": {"type": "integer"}});
            }
            self.json["responses"][status.to_string()] =
                json!({"$ref": format!("#/components/responses/{name}")});
        }
        self
    }

    /// Adds the schemas of `T` and of its fields to the document, and returns a reference to `T`.
    fn register_schema<T: ToSchema>(&mut self) -> Value {
        let mut schemas = vec![(T::name().into_owned(), T::schema())];
        T::schemas(&mut schemas);
        for (name, schema) in schemas {
            self.schemas[name] = json!(schema);
        }
        build_reference(&T::name())
    }
}

fn describe_json(schema: Value) -> Value {
    json!({"application/json": {"schema": schema}})
}

fn describe_error(status: u16) -> (&'static str, &'static str) {
    match status {
        400 => ("Invalid", "The request is invalid. The message names the field and the value."),
        401 => ("Unauthorized", "The key is missing, wrong or revoked."),
        403 => ("Forbidden", "The request is outside the key's role or scope."),
        404 => ("NotFound", "The path names nothing that exists."),
        409 => (
            "Conflict",
            "The `Idempotency-Key` belongs to another request or has an invalid time, or the token \
             lacks the parts of `error.shard_ids`.",
        ),
        410 => ("SessionWriteLost", "No member holds a write of the session. Use the new `token`."),
        412 => ("PreconditionFailed", "The memory is absent or has another `etag`."),
        413 => ("BodyTooLarge", "The body exceeds the size limit."),
        421 => ("WrongShard", "The assistants belong to the other `shards`."),
        422 => ("EmbeddingMismatch", "Built-in and client embeddings were mixed."),
        428 => ("PreconditionRequired", "The body needs an `etag` in `If-Match`."),
        429 => ("Overloaded", "Nothing was written. Retry later or on another replica."),
        503 => ("Unavailable", "Nothing was written. Retry later or on another replica."),
        504 => ("Unknown", "The write may be committed. Retry with the same `Idempotency-Key`."),
        _ => unreachable!("status {status} has no description"),
    }
}
