//! The fields that every response of a read has.

use std::collections::BTreeMap;
use std::fmt;

use recallstore_model::{DateTime, Origin, ReplicaName, Sequence, ShardId, VersionVector};
use serde::de::{MapAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use utoipa::ToSchema;

use crate::serde_adapters::{Integer, Text, text, text_values};

/// A JSON object from origin to sequence.
#[derive(Clone, Debug, Default, PartialEq, Eq, ToSchema)]
#[schema(value_type = BTreeMap<String, u64>)]
pub struct Watermark(pub Vec<(Origin, Sequence)>);

impl Watermark {
    pub fn get(&self, origin: Origin) -> Option<Sequence> {
        self.0.iter().find(|pair| pair.0 == origin).map(|pair| pair.1)
    }
}

impl FromIterator<(Origin, Sequence)> for Watermark {
    fn from_iter<I: IntoIterator<Item = (Origin, Sequence)>>(pairs: I) -> Self {
        let pairs = pairs.into_iter();
        let mut watermark = Self(Vec::with_capacity(pairs.size_hint().1.unwrap_or_default()));
        watermark.0.extend(pairs);
        watermark
    }
}

impl From<&Watermark> for VersionVector {
    fn from(watermark: &Watermark) -> Self {
        let mut vector = Self::default();
        vector.extend(watermark.0.iter().copied());
        vector
    }
}

impl Serialize for Watermark {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.0.iter().map(|&(origin, sequence)| (Text(origin), sequence)))
    }
}

impl<'de> Deserialize<'de> for Watermark {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(WatermarkVisitor)
    }
}

struct WatermarkVisitor;

impl<'de> Visitor<'de> for WatermarkVisitor {
    type Value = Watermark;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an object from origin to sequence")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Watermark, A::Error> {
        let mut pairs = Vec::new();
        while let Some((Text(origin), Integer(sequence))) = map.next_entry()? {
            pairs.push((origin, Sequence(sequence)));
        }
        Ok(Watermark(pairs))
    }
}

/// The snapshot that a read was answered from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReadFields {
    pub replica: ReplicaName,
    /// The session's next `Recall-Token`.
    pub token: String,
    /// The answer omits the memories that had expired at this time. If several shards answered, it
    /// is the earliest of `shard_read_at`.
    #[serde(default, with = "text")]
    #[schema(required)]
    pub read_at: DateTime,
    /// The answer reflects exactly these entries. Finished origins on which all reachable members
    /// agree are omitted, unless the query has `full_watermark`. It is empty if several shards
    /// answered.
    pub watermark: Watermark,
    /// The watermark of each shard, if several answered.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub shard_watermarks: BTreeMap<ShardId, Watermark>,
    /// The `read_at` of each shard, if several answered.
    #[serde(default, with = "text_values", skip_serializing_if = "BTreeMap::is_empty")]
    pub shard_read_at: BTreeMap<ShardId, DateTime>,
    /// The members that are disconnected, or whose backlog is still arriving. The answer can lack
    /// the writes that only they hold.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unreached_replicas: Vec<ReplicaName>,
}
