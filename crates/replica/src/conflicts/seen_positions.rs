//! Tracks how much of this replica's log each member has seen.
//!
//! A new entry can be concurrent only with the rest of the log. Between connected members that is
//! less than a second of it, also while others are cut off.

use std::collections::BTreeMap;

use recallstore_model::{Incarnation, LogPosition, Origin, ReplicaName, Sequence, VersionVector};
use recallstore_storage::Row;

use super::LogPrefix;

#[derive(Clone, Default)]
pub(super) struct SeenPositions(BTreeMap<ReplicaName, OriginState>);

#[derive(Clone)]
struct OriginState {
    incarnation: Incarnation,
    seen: LogPrefix,
    /// Gives the next value of `seen`.
    target: LogPrefix,
    /// The origin's last sequence when it first reported all of `target`.
    sequence_at_target: Option<Sequence>,
}

impl SeenPositions {
    /// Returns a prefix that `origin` held when it wrote each of its unexamined entries.
    pub fn get_seen_prefix(&self, origin: Incarnation) -> Option<&LogPrefix> {
        Some(&self.0.values().find(|state| state.incarnation == origin)?.seen)
    }

    /// Returns the start of the window of the unexamined `row`. A row with an old timestamp can
    /// undo writes that its replica held, so its window is the whole log.
    pub fn find_window_start(&self, row: &Row) -> LogPosition {
        (self.get_seen_prefix(row.version.incarnation))
            .filter(|seen| seen.max_timestamp < row.timestamp())
            .map_or(LogPosition(0), |seen| seen.end)
    }

    /// Records that the process `origin` holds `held`, at a time when `examined` is examined.
    pub fn record_report(&mut self, origin: Origin, held: &VersionVector, examined: &LogPrefix) {
        let Origin { incarnation, replica } = origin;
        let start_round = |seen| OriginState {
            incarnation,
            seen,
            target: examined.clone(),
            sequence_at_target: None,
        };
        let state = self.0.entry(replica).or_insert_with(|| start_round(LogPrefix::default()));
        if state.incarnation != incarnation {
            // The new process can have an older disk.
            *state = start_round(LogPrefix::default());
        }
        if state.sequence_at_target.is_none() && state.target.is_covered_by(held) {
            state.sequence_at_target = Some(held.get(incarnation));
        }
        let is_examined = |sequence| examined.watermark.contains(incarnation, sequence);
        if state.sequence_at_target.is_some_and(is_examined) {
            *state = start_round(state.target.clone());
        }
    }
}
