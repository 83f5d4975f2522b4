//! The greeting that precedes a link, and the reasons to refuse one.

use recallstore_model::{Member, ReplicaName, Shard};
use serde::{Deserialize, Serialize};

use crate::clean::report::CleanHello;

/// What two replicas exchange before a link, because the log cannot reach a replica without one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MemberHello {
    pub member: Member,
    /// The shard that the sender's log belongs to.
    pub(crate) shard: Shard,
    /// The receiver's shard under the splits that the sender has finished.
    pub(crate) receiver_shard: Option<Shard>,
    /// Whether `shard` proves that the splits before it have finished. That of an empty log can
    /// come from a mistaken configuration.
    pub(crate) is_shard_confirmed: bool,
    /// Only a replica that was admitted before has entries.
    pub has_entries: bool,
    pub is_receiver_removed: bool,
    pub(crate) is_sender_removed: bool,
    /// Only for a removed receiver: how many entries the sender holds of each undrained replica.
    pub(crate) entry_counts: Vec<(ReplicaName, u64)>,
    pub(crate) clean: CleanHello,
}

#[derive(Debug, thiserror::Error)]
pub enum AdmissionError {
    #[error("peer {name} has shard {found}, but this replica has {expected}")]
    WrongShard { name: ReplicaName, found: String, expected: String },
    #[error("peer {0} was removed from the cluster")]
    PeerRemoved(ReplicaName),
    #[error("peer {0} reports that this replica was removed from the cluster")]
    RemovedByPeer(ReplicaName),
    #[error("peer {0} is not one of the other [[members]] of this replica, and has not been added")]
    UnknownPeer(ReplicaName),
    #[error("this replica's disk is older than a split, so it does not link to peer {0}")]
    MissedSplit(ReplicaName),
    #[error("the disk of peer {0} is older than the tombstone retention, and must be replaced")]
    ObsoletePeer(ReplicaName),
    #[error("this replica's disk is older than the tombstone retention, so it cannot link to {0}")]
    ObsoleteDisk(ReplicaName),
    #[error(
        "the disk of peer {0} is about as old as the tombstone retention, so its link waits for all members"
    )]
    HorizonUndecided(ReplicaName),
}
