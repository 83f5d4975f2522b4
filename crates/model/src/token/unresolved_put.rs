//! The part of a token that names a put whose outcome the session does not know.
//!
//! Such a put overrides every update of the previous generation, even a later one. No replica has
//! answered it, so the client writes this part. It needs no signature, because it can only delay
//! the updates of the session that sends it.

use std::fmt;
use std::time::Duration;

use crate::{Timestamp, TimestampedKey};

/// A client that decodes the start of every part reads this as the timestamp zero.
const PREFIX: &str = "AA~";

/// The text is `AA~TIMESTAMP~HASH`, with decimal numbers, and optionally `~NONCE`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct UnresolvedPut {
    /// The time of the write's key.
    pub timestamp: Timestamp,
    /// The CRC-32 of the assistant, followed by a zero byte and the id if the part names one id.
    hash: u32,
    /// The 32 hexadecimal digits that end a generated key. They let a replica find the write.
    nonce: Option<u128>,
}

impl UnresolvedPut {
    /// A token keeps this many of the latest ones, in at most about 2 kB.
    pub const MAX_COUNT: usize = 32;
    /// The least time for which replicas accept a key.
    pub const LIFETIME: Duration = Duration::from_hours(1);
    /// A write with more puts gets one part for all ids of its assistant.
    const MAX_ID_COUNT: usize = 8;

    /// Returns the parts for the write that puts `ids` with `key`, whose time is `timestamp`.
    pub fn list_for_write(
        timestamp: Timestamp,
        key: &str,
        assistant: &str,
        ids: &[String],
    ) -> Vec<Self> {
        if ids.len() > Self::MAX_ID_COUNT {
            let nonce = key.strip_prefix(&TimestampedKey::format(timestamp, ""));
            let nonce = nonce.and_then(parse_nonce);
            return vec![Self { timestamp, hash: hash_target(assistant, None), nonce }];
        }
        let hashes = ids.iter().map(|id| hash_target(assistant, Some(id)));
        hashes.map(|hash| Self { timestamp, hash, nonce: None }).collect()
    }

    pub fn parse(part: &str) -> Option<Self> {
        let (timestamp, suffix) = part.strip_prefix(PREFIX)?.split_once('~')?;
        let (hash, nonce) = match suffix.split_once('~') {
            Some((hash, nonce)) => (hash, Some(parse_nonce(nonce)?)),
            None => (suffix, None),
        };
        let timestamp = Timestamp(timestamp.parse().ok()?);
        Some(Self { timestamp, hash: hash.parse().ok()?, nonce })
    }

    /// Returns the idempotency key of the write, if the part has its nonce.
    pub fn to_key(self) -> Option<String> {
        self.nonce.map(|nonce| TimestampedKey::format(self.timestamp, &format!("{nonce:032x}")))
    }

    pub fn may_write(self, assistant: &str, id: &str) -> bool {
        [Some(id), None].into_iter().any(|id| hash_target(assistant, id) == self.hash)
    }
}

impl fmt::Display for UnresolvedPut {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{PREFIX}{}~{}", self.timestamp.0, self.hash)?;
        self.nonce.map_or(Ok(()), |nonce| write!(formatter, "~{nonce:032x}"))
    }
}

fn parse_nonce(text: &str) -> Option<u128> {
    u128::from_str_radix(text, 16).ok().filter(|nonce| format!("{nonce:032x}") == text)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_part_of_a_large_write_restores_only_a_generated_key() {
        let (timestamp, ids) = (Timestamp(7), vec![String::new(); 9]);
        let generated_key = TimestampedKey::format(timestamp, &format!("{:032x}", 0xab));
        let other_keys = ["ab", &"AB".repeat(16)].map(|it| TimestampedKey::format(timestamp, it));
        for key in other_keys.iter().chain([&generated_key]) {
            let text = UnresolvedPut::list_for_write(timestamp, key, "ada", &ids)[0].to_string();
            let put = UnresolvedPut::parse(&text).unwrap();
            assert!(put.may_write("ada", "any"));
            assert_eq!(put.to_key(), (*key == generated_key).then(|| key.clone()));
        }
    }
}
