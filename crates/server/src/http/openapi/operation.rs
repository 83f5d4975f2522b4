//! Describes the bodies, headers and errors of one operation.

use recallstore_api::ErrorResponse;
use recallstore_api::schema::build_reference;
use serde_json::{Value, json};
use utoipa::ToSchema;

pub(in crate::http) struct Operation<'a> {
    pub(super) json: &'a mut Value,
    pub(super) schemas: &'a mut Value,
    pub(super) responses: &'a mut Value,
}

impl Operation<'_> {
    pub fn with_request<T: ToSchema>(&mut self) -> &mut Self {
        let schema = self.register_schema::<T>();
        self.with_request_schema(schema)
    }

    pub fn with_request_schema(&mut self, schema: Value) -> &mut Self {
        self.json["requestBody"] = json!({"required": true, "content": describe_json(schema)});
        self.with_errors(&[413])
    }

    pub fn with_optional_request<T: ToSchema>(&mut self) -> &mut Self {
        self.with_request::<T>().json["requestBody"]["required"] = false.into();
        self
    }

    pub fn with_response<T: ToSchema>(&mut self) -> &mut Self {
        self.json["responses"]["200"]["content"] = describe_json(self.register_schema::<T>());
        self
    }

    pub fn with_untyped_response(&mut self, media_type: &str) -> &mut Self {
        self.json["responses"]["200"]["content"][media_type] = json!({});
        self
    }

    pub fn with_entity_tag(&mut self) -> &mut Self {
        self.with_header("ETag", "The `etag` field, quoted.")
    }

    pub fn with_header(&mut self, name: &str, description: &str) -> &mut Self {
        self.json["responses"]["200"]["headers"][name] = json!({"description": description, "required": !name.starts_with("Recall-"), "schema": {"type": "string"}});
        self
    }

    pub fn with_errors(&mut self, statuses: &[u16]) -> &mut Self {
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
