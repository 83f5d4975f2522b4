//! Negotiates the version of the peer protocol, so that replicas can be upgraded one at a time.

use std::fmt;

use anyhow::{Result, ensure};
use recallstore_model::WIRE_FORMAT_VERSION;

/// Version 1 replicas cannot read the entries of version 2.
const MIN_WIRE_FORMAT_VERSION: u32 = 2;

/// The versions that a replica speaks. The range precedes its first message, to which later versions
/// may only append fields.
#[derive(Clone, Copy)]
pub(super) struct WireVersions {
    min: u32,
    max: u32,
}

impl WireVersions {
    pub const OWN: Self = Self { min: MIN_WIRE_FORMAT_VERSION, max: WIRE_FORMAT_VERSION };

    /// `max` comes first, where a version 1 replica expects the only version.
    pub fn encode(self) -> Vec<u8> {
        postcard::to_stdvec(&(self.max, self.min)).expect("integers always serialize")
    }

    /// Returns the range at the start of `bytes`, and the bytes after it.
    pub fn decode(bytes: &[u8]) -> Result<(Self, &[u8])> {
        let (max, bytes) = postcard::take_from_bytes(bytes)?;
        let (min, bytes) = if max == 1 { (1, bytes) } else { postcard::take_from_bytes(bytes)? };
        Ok((Self { min, max }, bytes))
    }

    /// Returns the highest version that both sides speak.
    pub fn negotiate_version(self, peer: Self) -> Result<u32> {
        let version = self.max.min(peer.max);
        ensure!(
            version >= self.min.max(peer.min),
            "the peer has wire {peer}, but this replica has {self}; upgrade the older one"
        );
        Ok(version)
    }
}

impl fmt::Display for WireVersions {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self { min, max } if min == max => write!(formatter, "version {max}"),
            Self { min, max } => write!(formatter, "versions {min} to {max}"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_sides_select_the_highest_common_version_or_refuse() {
        for (ranges, expected) in
            [([(2, 2), (2, 3)], Some(2)), ([(2, 4), (3, 5)], Some(4)), ([(2, 2), (3, 4)], None)]
        {
            let [first, second] = ranges.map(|(min, max)| WireVersions { min, max });
            for (own, peer) in [(first, second), (second, first)] {
                let (decoded, _) = WireVersions::decode(&peer.encode()).unwrap();
                assert_eq!(own.negotiate_version(decoded).ok(), expected);
            }
        }
    }
}
