//! What a disk stores about the checkpoints, and what heartbeats and greetings say about them.

use recallstore_model::{Incarnation, Sequence, Timestamp};
use serde::{Deserialize, Serialize};

use super::horizon_vote::HorizonVote;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CleanTime {
    pub time: Timestamp,
    /// The entry of the checkpoint with `time`, or zero if none is required.
    pub record: (Incarnation, Sequence),
}

/// What a disk stores about the checkpoints.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CleanState {
    /// `None` for an empty disk that has not linked to another one yet.
    pub clean: Option<CleanTime>,
    pub horizon: HorizonVote,
}

impl CleanState {
    /// Returns the clean time, which is zero for an empty disk.
    pub fn get_time(&self) -> Timestamp {
        self.clean.unwrap_or_default().time
    }

    /// Whether the disk is not empty, and has a clean time below `time`.
    pub(super) fn is_below(&self, time: Timestamp) -> bool {
        self.clean.is_some_and(|clean| clean.time < time)
    }
}

/// The clean time that one member has verified for its own disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Measurement {
    pub time: Timestamp,
    /// The time of the latest checkpoint when the measurement started.
    pub previous_time: Timestamp,
    pub process_digest: u64,
}

/// The part of a heartbeat that concerns the checkpoints.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CleanReport {
    pub state: CleanState,
    pub measurement: Option<Measurement>,
    /// The heartbeat's durable vector has every write that the sender stamped before this time.
    pub commit_time: Timestamp,
}

impl CleanReport {
    /// Whether the sender stores no version below a delete that precedes `time`.
    pub(super) fn is_clean_at(&self, time: Timestamp) -> bool {
        self.state.clean.is_none_or(|clean| clean.time >= time)
            || self.measurement.is_some_and(|measurement| measurement.time >= time)
    }
}

/// The part of a greeting that concerns the checkpoints.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct CleanHello {
    pub state: CleanState,
    /// Only from an obsolete disk, or one from before a split: the origins whose last sequences it asks for.
    pub probed_origins: Vec<Incarnation>,
    /// The answers to the `probed_origins` of the receiver's previous greeting.
    pub held_sequences: Vec<(Incarnation, Sequence)>,
}
