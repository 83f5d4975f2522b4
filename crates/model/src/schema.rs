//! JSON Schemas of the types that the HTTP API writes as strings or numbers.

use utoipa::openapi::{KnownFormat, ObjectBuilder, RefOr, Schema, SchemaFormat, Type};
use utoipa::{PartialSchema, ToSchema};

use crate::{
    DateTime, EntityTag, KeyId, Origin, ReplicaName, Sequence, ShardId, Timestamp, VectorId,
};

macro_rules! implement_schema {
    ($name:ty: $json_type:ident, $description:literal $(, $keyword:ident = $value:expr)*) => {
        impl ToSchema for $name {}

        impl PartialSchema for $name {
            fn schema() -> RefOr<Schema> {
                let builder = ObjectBuilder::new().schema_type(Type::$json_type);
                builder.description(Some($description))$(.$keyword(Some($value)))*.into()
            }
        }
    };
}

const DATE_TIME: SchemaFormat = SchemaFormat::KnownFormat(KnownFormat::DateTime);
const INT64: SchemaFormat = SchemaFormat::KnownFormat(KnownFormat::Int64);

implement_schema!(DateTime: String, "RFC 3339, kept to the microsecond.", format = DATE_TIME);
implement_schema!(EntityTag: String, "Identifies one version of a memory, for `If-Match`.", pattern = "^[0-9a-f]{32}$");
implement_schema!(KeyId: String, "The public part of a key.", pattern = "^[0-9a-fA-F]{24}$");
implement_schema!(
    Origin: String,
    "One run of one replica, as `NAME.INCARNATION`.",
    pattern = r"^[a-z0-9-]{1,28}\.[0-9a-fA-F]{1,16}$"
);
implement_schema!(ReplicaName: String, "The name of a replica.", pattern = "^[a-z0-9-]{1,28}$");
implement_schema!(Sequence: Integer, "An entry's number in its origin.", format = INT64, minimum = 0);
implement_schema!(ShardId: String, "The id of a shard.", pattern = "^s[01]{0,32}$");
implement_schema!(Timestamp: String, "Nanoseconds since the Unix epoch.", pattern = "^[0-9]+$");
implement_schema!(VectorId: String, "Equal on all replicas.", pattern = "^[0-9a-f]{32}$");
