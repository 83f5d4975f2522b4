//! Tracks how much of this replica's log each member has seen.
//!
//! A new entry can be concurrent only with the rest of the log. Between connected members that is
//! less than a second of it, also while others are cut off.

use std::collections::BTreeMap;

use recallstore_model::{Incarnation, LogPosition, Origin, ReplicaName, Sequence, VersionVector};

use super::LogPrefix;

#[derive(Clone, Default)]
pub(super) struct SeenPositions(BTreeMap<ReplicaName, OriginState>);

#[derive(Clone)]
struct OriginState {
    incarnation: Incarnation,
    seen_end: LogPosition,
    /// Gives the next value of `seen_end`.
    target: LogPrefix,
    /// The origin's last sequence when it first reported all of `target`.
    sequence_at_target: Option<Sequence>,
}

impl SeenPositions {
    /// Returns the position before which the unexamined entries of `origin` had seen everything.
    pub fn get_seen_end(&self, origin: Incarnation) -> LogPosition {
        let state = self.0.values().find(|state| state.incarnation == origin);
        state.map_or(LogPosition(0), |state| state.seen_end)
    }

    /// Records that the process `origin` holds `held`, at a time when `examined` is examined.
    pub fn record_report(&mut self, origin: Origin, held: &VersionVector, examined: &LogPrefix) {
        let Origin { incarnation, replica } = origin;
        let start_round = |seen_end| OriginState {
            incarnation,
            seen_end,
            target: examined.clone(),
            sequence_at_target: None,
        };
        let state = self.0.entry(replica).or_insert_with(|| start_round(LogPosition(0)));
        if state.incarnation != incarnation {
            // The new process can have an older disk.
            *state = start_round(LogPosition(0));
        }
        if state.sequence_at_target.is_none() && state.target.is_covered_by(held) {
            state.sequence_at_target = Some(held.get(incarnation));
        }
        let is_examined = |sequence| examined.watermark.contains(incarnation, sequence);
        if state.sequence_at_target.is_some_and(is_examined) {
            *state = start_round(state.target.end);
        }
    }
}
