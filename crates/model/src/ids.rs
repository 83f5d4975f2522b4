//! Identifiers of clusters, replicas, origins, log positions and vectors.

use std::fmt;
use std::ops::{Add, Sub};
use std::str::FromStr;

use arrayvec::ArrayString;
use bytemuck::{Pod, Zeroable};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::StoreError;

macro_rules! define_u64_newtype {
    ($(#[$attribute:meta])* $name:ident, $format:literal) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Pod, Zeroable, Serialize, Deserialize)]
        #[repr(transparent)]
        pub struct $name(pub u64);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(formatter, $format, self.0)
            }
        }
    };
}

define_u64_newtype!(
    /// Random identifier in every file and peer handshake of one cluster.
    ClusterId, "{:016x}"
);
define_u64_newtype!(
    /// Drawn at random at every start of a replica. It alone identifies an [`Origin`].
    Incarnation, "{:016x}"
);
define_u64_newtype!(
    /// Gapless number of an entry within its origin. The first is 1, and 0 means "none".
    Sequence, "{}"
);
define_u64_newtype!(
    /// A reading of the version clock in nanoseconds, normally close to the time since the Unix epoch.
    Timestamp, "{}"
);
define_u64_newtype!(
    /// Byte offset in one replica's log. It has no meaning on another replica.
    LogPosition, "{:016x}"
);

impl Incarnation {
    /// The lowest 16 bits are a hash of `replica`, because a token has no room for names.
    pub fn for_replica(replica: ReplicaName, random_bits: u64) -> Self {
        let name_hash = crc32fast::hash(replica.as_str().as_bytes()) as u16;
        Self(random_bits & !u64::from(u16::MAX) | u64::from(name_hash))
    }

    /// True for the incarnations of `replica`, and for those of one other name in 65,536.
    pub fn may_belong_to(self, replica: ReplicaName) -> bool {
        self == Self::for_replica(replica, self.0)
    }
}

impl Sequence {
    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}

impl Add<usize> for LogPosition {
    type Output = Self;

    fn add(self, byte_count: usize) -> Self {
        Self(self.0 + byte_count as u64)
    }
}

impl Sub for LogPosition {
    type Output = u64;

    fn sub(self, earlier: Self) -> u64 {
        self.0 - earlier.0
    }
}

/// Name of a replica: a DNS label, because it is also the subject of the replica's certificate.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ReplicaName(ArrayString<{ ReplicaName::MAX_BYTES }>);

impl ReplicaName {
    pub const MAX_BYTES: usize = 28;

    pub fn as_str(&self) -> &str {
        &self.0
    }

    #[inline]
    pub(crate) fn is_valid(name: &[u8]) -> bool {
        (1..=Self::MAX_BYTES).contains(&name.len())
            && name.iter().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-'))
    }
}

impl FromStr for ReplicaName {
    type Err = StoreError;

    fn from_str(name: &str) -> Result<Self, StoreError> {
        ArrayString::from(name)
            .ok()
            .filter(|_| Self::is_valid(name.as_bytes()))
            .map(Self)
            .ok_or_else(|| {
                StoreError::invalid_request(format!(
                    "replica name {name:?} must be 1 to {} lowercase letters, digits or hyphens",
                    Self::MAX_BYTES
                ))
            })
    }
}

/// A heartbeat has two dozen names, so neither direction allocates a `String`.
impl Serialize for ReplicaName {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(self.as_str())
    }
}

impl<'de> Deserialize<'de> for ReplicaName {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct NameVisitor;

        impl de::Visitor<'_> for NameVisitor {
            type Value = ReplicaName;

            fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.write_str("a string")
            }

            fn visit_str<E: de::Error>(self, name: &str) -> Result<ReplicaName, E> {
                name.parse().map_err(E::custom)
            }
        }

        deserializer.deserialize_str(NameVisitor)
    }
}

impl From<ReplicaName> for String {
    fn from(name: ReplicaName) -> Self {
        name.as_str().to_owned()
    }
}

impl fmt::Display for ReplicaName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&self.0)
    }
}

impl fmt::Debug for ReplicaName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

/// One run of one replica process, written `NAME.INCARNATION`. Origins order by incarnation.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Origin {
    pub incarnation: Incarnation,
    pub replica: ReplicaName,
}

impl fmt::Display for Origin {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{}", self.replica, self.incarnation)
    }
}

impl fmt::Debug for Origin {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl FromStr for Origin {
    type Err = StoreError;

    fn from_str(text: &str) -> Result<Self, StoreError> {
        let parse_parts = |(name, incarnation): (&str, &str)| {
            let incarnation = Incarnation(u64::from_str_radix(incarnation, 16).ok()?);
            Some(Self { incarnation, replica: name.parse().ok()? })
        };
        text.split_once('.').and_then(parse_parts).ok_or_else(|| {
            StoreError::invalid_request(format!("origin {text:?} is not NAME.INCARNATION"))
        })
    }
}

/// Where one entry, or one whole frame, is in the local log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct LogLocation {
    pub position: LogPosition,
    pub byte_count: u32,
}

/// Collision-resistant 128-bit hash of `parts`. Length prefixes keep the parts distinct.
pub fn hash_parts(parts: &[&[u8]]) -> [u8; 16] {
    let mut input = smallvec::SmallVec::<[u8; 192]>::new();
    for part in parts {
        input.extend_from_slice(&(part.len() as u32).to_le_bytes());
        input.extend_from_slice(part);
    }
    *blake3::hash(&input).as_bytes().first_chunk().expect("a BLAKE3 hash has 32 bytes")
}

/// Identifier of a memory's vector. It depends only on the assistant and the id, so no
/// compaction, rebuild or restore can change it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Pod, Zeroable)]
#[repr(transparent)]
pub struct VectorId(pub [u8; 16]);

impl VectorId {
    pub fn new(assistant: &str, id: &str) -> Self {
        Self(hash_parts(&[assistant.as_bytes(), id.as_bytes()]))
    }
}

impl fmt::Display for VectorId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:032x}", u128::from_be_bytes(self.0))
    }
}

/// Hash of an assistant and an idempotency key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Pod, Zeroable)]
#[repr(transparent)]
pub struct RequestKey(pub [u8; 16]);

impl RequestKey {
    pub fn new(assistant: &str, idempotency_key: &[u8]) -> Self {
        // The third part separates request keys from vector ids, which share the row table.
        Self(hash_parts(&[assistant.as_bytes(), idempotency_key, b""]))
    }
}
