//! `/openapi.json`. Bodies come from the handlers' types, and everything else from the route table.

pub(super) mod operation;
mod parameters;

use bytes::Bytes;
use recallstore_api::schema::constrain_schemas;
use serde_json::{Value, json};

use self::operation::Operation;
use self::parameters::{
    accepts_token, get_sample_value, is_routed, is_write, list_parameters, parse_placeholder,
};
use super::authorization::Access;
use super::route::Route;
use super::route::{ENDPOINTS, Endpoint};
use crate::http::route::parse_route;

/// Renders the document. The server does this once, since the route needs no key.
pub(super) fn render_document(dimension: usize) -> Bytes {
    format!("{}\n", build_document(dimension)).into()
}

fn build_document(dimension: usize) -> Value {
    let mut document = Document::default();
    for endpoint in ENDPOINTS {
        (endpoint.describe)(&mut document.add_operation(endpoint));
    }
    let Document { paths, mut schemas, responses } = document;
    constrain_schemas(&mut schemas, dimension);
    move_defaults_to_descriptions(&mut schemas);
    json!({
        "openapi": "3.1.0",
        "info": {
            "title": "recallstore",
            "version": env!("CARGO_PKG_VERSION"),
            "description": include_str!("introduction.md"),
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
    fn add_operation(&mut self, endpoint: &Endpoint) -> Operation<'_> {
        let Endpoint { methods, template, id, summary, .. } = *endpoint;
        let method = methods[0];
        let fill_segment = |segment| parse_placeholder(segment).map_or(segment, get_sample_value);
        let path = template.split('/').map(fill_segment).collect::<Vec<_>>().join("/");
        let route = parse_route(method, &path, "").expect("every operation has a route");
        let tag = match route {
            Route::Read(_) | Route::Write { .. } => "memories",
            Route::Keys(_) => "keys",
            _ => "administration",
        };
        let json = &mut self.paths[template][method.to_lowercase()];
        *json = json!({
            "operationId": id,
            "summary": summary,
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
