//! Arguments and results that stay JSON text, because a `serde_json::Value` rounds long numbers.

use std::borrow::Cow;

use rmcp::ErrorData;
use rmcp::handler::server::tool::IntoCallToolResult;
use rmcp::model::{CallToolResponse, CallToolResult, ContentBlock};
use rmcp::schemars::{JsonSchema, Schema, SchemaGenerator};
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::value::RawValue;
use serde_json::{Map, Value};

/// The text of a JSON object.
#[derive(Serialize)]
#[serde(transparent)]
pub struct JsonObject(pub Box<RawValue>);

impl JsonObject {
    pub fn is_empty(&self) -> bool {
        self.0.get().trim_matches(['{', '}']).trim().is_empty()
    }

    pub fn into_raw(self) -> Box<RawValue> {
        self.0
    }
}

/// Reads a string of JSON, which is how some hosts and the transport pass an object.
impl<'de> Deserialize<'de> for JsonObject {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        if let Value::String(text) = Value::deserialize(input)? {
            let json = RawValue::from_string(text)
                .map_err(|error| Error::custom(format!("expected a JSON object: {error}")))?;
            if json.get().starts_with('{') {
                return Ok(Self(json));
            }
        }
        Err(Error::custom("expected a JSON object"))
    }
}

impl JsonSchema for JsonObject {
    fn inline_schema() -> bool {
        true
    }

    fn schema_name() -> Cow<'static, str> {
        "JsonObject".into()
    }

    fn json_schema(generator: &mut SchemaGenerator) -> Schema {
        Map::json_schema(generator)
    }
}

/// A structured result. The `tool` macro derives an output schema only from a type of this name.
pub struct Json<T>(pub T);

impl<T: Serialize> IntoCallToolResult for Json<T> {
    fn into_call_tool_result(self) -> Result<CallToolResponse, ErrorData> {
        let text = serde_json::to_string(&self.0).expect("tool results always serialize");
        // The transport replaces the empty object with `text`.
        let mut result = CallToolResult::structured(Map::new().into());
        result.content = vec![ContentBlock::text(text)];
        Ok(result.into())
    }
}
