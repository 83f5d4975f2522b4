//! The part of a token that names a put whose outcome the session does not know.
//!
//! Such a put overrides every update of the previous generation, even a later one. No replica has
//! answered it, so the client writes this part. It needs no signature, because it can only delay
//! the updates of the session that sends it.

use std::fmt;
use std::time::Duration;

use crate::Timestamp;

/// A client that decodes the start of every part reads this as the timestamp zero.
const PREFIX: &str = "AA~";

/// The text is `AA~TIMESTAMP~HASH`, with decimal numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct UnresolvedPut {
    /// The time of the write's key.
    pub timestamp: Timestamp,
    /// The CRC-32 of the assistant, followed by a zero byte and the id if the part names one id.
    hash: u32,
}

impl UnresolvedPut {
    /// A token keeps this many of the latest ones, in about 1 kB.
    pub const MAX_COUNT: usize = 32;
    /// The least time for which replicas accept a key.
    pub const LIFETIME: Duration = Duration::from_hours(1);
    /// A write with more puts gets one part for all ids of its assistant.
    const MAX_ID_COUNT: usize = 8;

    pub fn list_for_write(timestamp: Timestamp, assistant: &str, ids: &[String]) -> Vec<Self> {
        if ids.len() > Self::MAX_ID_COUNT {
            return vec![Self { timestamp, hash: hash_target(assistant, None) }];
        }
        ids.iter().map(|id| Self { timestamp, hash: hash_target(assistant, Some(id)) }).collect()
    }

    pub fn parse(part: &str) -> Option<Self> {
        let (timestamp, hash) = part.strip_prefix(PREFIX)?.split_once('~')?;
        Some(Self { timestamp: Timestamp(timestamp.parse().ok()?), hash: hash.parse().ok()? })
    }

    pub fn may_write(self, assistant: &str, id: &str) -> bool {
        [Some(id), None].into_iter().any(|id| hash_target(assistant, id) == self.hash)
    }
}

impl fmt::Display for UnresolvedPut {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{PREFIX}{}~{}", self.timestamp.0, self.hash)
    }
}

fn hash_target(assistant: &str, id: Option<&str>) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(assistant.as_bytes());
    if let Some(id) = id {
        hasher.update(&[0]);
        hasher.update(id.as_bytes());
    }
    hasher.finalize()
}
