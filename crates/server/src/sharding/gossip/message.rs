//! The calls of the gossip protocol, and their responses.

use recallstore_model::{ReplicaName, ShardId, ShardRecord};
use recallstore_replica::{KeyCopy, KeySummary, VersionReport};
use serde::{Deserialize, Serialize};

/// The name under which the peer port serves a [`Call`].
pub(crate) const CALL_NAME: &str = "gossip";

#[derive(Serialize, Deserialize)]
pub(super) enum Call {
    /// The response is a [`Comparison`].
    Compare(Digests),
    /// Has the caller's map, which has something that the receiver's lacks. The response is `()`.
    MergeMap(Vec<ShardRecord>),
    /// Has buckets with what the caller knows of each. The response is a `Vec<KeyCopy>` of the rest.
    PullKeys(Vec<(u16, Vec<KeySummary>)>),
    /// The response is a `bool`: whether all members of the receiver's shard have logged them.
    PushKeys(Vec<KeyCopy>),
    /// Has the digest of the caller's map. The response is a `Vec<ShardRecord>` if the maps differ.
    FetchMap(u128),
    /// The response is an `Option<ShardId>`: the other shard that has the name.
    ReserveName(ReplicaName, ShardId),
}

/// All that two replicas send while they agree. Its size does not depend on the cluster's.
#[derive(Serialize, Deserialize)]
pub(super) struct Digests {
    pub version_clock: VersionReport,
    pub map_digest: u128,
    pub key_digest: u64,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Comparison {
    pub digests: Digests,
    /// Empty if the maps are equal.
    pub records: Vec<ShardRecord>,
    /// Empty if the keys are equal.
    pub bucket_digests: Vec<u64>,
    /// False if the sender is not ready or may lack a revocation. It then supplies only revocations.
    pub has_current_keys: bool,
    /// Whether the sender has caught up with its own shard, and waits only for the others.
    pub is_awaiting_exchange: bool,
}
