//! The states of readiness, and the texts that explain them to users.

use std::fmt;

use recallstore_model::{ErrorCode, StoreError};

use crate::message::ReplicaState;

const OBSOLETE_MESSAGE: &str = "has an obsolete disk, which is older than the tombstone retention \
                                and could revive deleted memories; start it on an empty one";

/// What a replica may serve, and why not more.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Readiness {
    Ready,
    /// It takes the writes that need no earlier entry, and holds second copies. It refuses reads,
    /// updates and created keys, because it may lack an acknowledged delete or revocation.
    WriteOnly(WriteOnlyCause),
    /// It has started or was paused, and serves nothing.
    CatchingUp(CatchUpCause),
    /// It had caught up, but then did not apply what its peers offered. It serves nothing.
    Stale,
    /// It has stopped serving for its removal, which can still be refused.
    Draining,
    /// Its disk is older than a split, and may have the last copies of another shard's writes.
    MissedSplit,
    /// The members lack `unreplicated_entry_count` of its entries.
    Removed {
        unreplicated_entry_count: u64,
    },
    /// Its disk precedes the horizon. The members lack `unreplicated_entry_count` of its entries.
    Obsolete {
        unreplicated_entry_count: u64,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteOnlyCause {
    /// It has had no connected peer for so long that two other members may have made changes.
    Isolated,
    /// A partition ended a catch-up, and a connected peer now offers the remainder.
    ResumingCatchUp,
    /// Corruption keeps entries from it that may have been acknowledged.
    AwaitingRepair,
}

/// The first condition of readiness that does not hold yet.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum CatchUpCause {
    #[default]
    Connecting,
    /// The process has resumed from a pause, and has not run a tick since.
    Paused,
    /// The process was reverted to a snapshot of its RAM, and must exit.
    Reverted,
    CheckingLog,
    Blocked,
    CopyingEntries,
    AwaitingDependencies,
    MeasuringClocks,
    AwaitingSalvage,
    AwaitingGreetings,
    AwaitingMembers,
    AwaitingSplit,
    AwaitingShardExchange,
}

impl Default for Readiness {
    fn default() -> Self {
        Self::CatchingUp(CatchUpCause::default())
    }
}

impl Readiness {
    /// Returns what peers are told. Only a `Ready` peer counts as a second copy.
    pub fn to_state(self) -> ReplicaState {
        match self {
            Self::Ready | Self::WriteOnly(_) => ReplicaState::Ready,
            _ => ReplicaState::CatchingUp,
        }
    }

    pub fn is_leaving(self) -> bool {
        matches!(self, Self::Draining | Self::MissedSplit | Self::Removed { .. })
    }

    /// Whether the replica is in service, or has become stale since it was.
    pub fn has_caught_up(self) -> bool {
        matches!(self, Self::Ready | Self::WriteOnly(_) | Self::Stale)
    }

    /// Whether a load balancer should send requests. A repair can keep the reads from every
    /// replica of a region, and their writes must go on.
    pub fn should_receive_requests(self) -> bool {
        matches!(self, Self::Ready | Self::WriteOnly(WriteOnlyCause::AwaitingRepair))
    }

    /// Returns the refusal of a request that this state does not allow. `subject` names the replica.
    pub fn to_error(self, subject: impl fmt::Display) -> StoreError {
        let code = match self {
            Self::WriteOnly(WriteOnlyCause::Isolated) => ErrorCode::NoPeer,
            Self::WriteOnly(WriteOnlyCause::AwaitingRepair) => ErrorCode::Repairing,
            _ => ErrorCode::CatchingUp,
        };
        StoreError::new(code, format!("{subject} {self}"))
    }
}

/// Writes the predicate of a sentence about the replica.
impl fmt::Display for Readiness {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match *self {
            Self::Ready => "serves all requests",
            Self::WriteOnly(WriteOnlyCause::Isolated) => {
                "reaches no other member, so it may lack deletes and revocations"
            }
            Self::WriteOnly(WriteOnlyCause::ResumingCatchUp) => {
                "is finishing its catch-up after a partition"
            }
            Self::WriteOnly(WriteOnlyCause::AwaitingRepair) => {
                "lacks log entries until a corrupt one is repaired, which may need an unreachable \
                 member"
            }
            Self::CatchingUp(cause) => return write!(formatter, "is catching up, and {cause}"),
            Self::Stale => "has fallen behind its peers, because it could not apply their entries",
            Self::Draining => "is being removed from the cluster",
            Self::MissedSplit => {
                "has a disk that is older than a split of its shard, with entries that no member has \
                 confirmed; if that lasts, save it with `recallstore backup create --allow-stale`, \
                 and pass that file to `recallstore restore replica --hand-over` in both children"
            }
            Self::Obsolete { unreplicated_entry_count: 0 } => OBSOLETE_MESSAGE,
            Self::Obsolete { unreplicated_entry_count: entry_count } => {
                return write!(
                    formatter,
                    "{OBSOLETE_MESSAGE}; the members lack {entry_count} of its log entries, so first \
                     save those with `recallstore backup create --allow-stale`, for \
                     `recallstore restore replica --hand-over`"
                );
            }
            Self::Removed { unreplicated_entry_count: 0 } => "was removed from the cluster",
            Self::Removed { unreplicated_entry_count: entry_count } => {
                return write!(
                    formatter,
                    "was removed from the cluster, whose members lack {entry_count} of its log \
                     entries; to keep those writes, save it with `recallstore backup create \
                     --allow-stale`"
                );
            }
        })
    }
}

impl fmt::Display for CatchUpCause {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Connecting => "is connecting to its peers",
            Self::Paused => "has just resumed from a pause",
            Self::Reverted => "must restart, because it was reverted to a snapshot of its RAM",
            Self::CheckingLog => "is checking the unreadable end of its log",
            Self::Blocked => "has been unable to apply the entries of its peers",
            Self::CopyingEntries => "is copying the entries that its peers hold",
            Self::AwaitingDependencies => "lacks entries that its log or its restore depends on",
            Self::MeasuringClocks => "is comparing its wall clock with those of its peers",
            Self::AwaitingSalvage => "waits for the recovery of a corrupt log",
            Self::AwaitingGreetings => "waits for added members, because all known disks are new",
            Self::AwaitingMembers => {
                "needs a connection to all members, to one that serves, or to a majority of its \
                 region that has data"
            }
            Self::AwaitingSplit => {
                "needs a member of its configured shard, because its log is older"
            }
            Self::AwaitingShardExchange => "is fetching the keys and the time of the other shards",
        })
    }
}
