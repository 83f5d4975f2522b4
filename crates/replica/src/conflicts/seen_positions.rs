//! Tracks how much of this replica's log each member has seen.
//!
//! A new entry can be concurrent only with the rest of the log. Between connected members that is
//! less than a second of it, also while others are cut off.

use std::collections::{BTreeMap, VecDeque};

use recallstore_model::{
    Incarnation, LogPosition, Origin, ReplicaName, Sequence, Timestamp, VersionVector,
};
use recallstore_storage::Row;

use super::LogPrefix;

/// Covers several seconds, which is longer than nearly all writes are older than their commit.
const MAX_RECENT_PREFIX_COUNT: usize = 64;

#[derive(Clone, Default)]
pub(super) struct SeenPositions {
    origins: BTreeMap<ReplicaName, OriginState>,
    /// The `end` and the `max_timestamp` of the latest examined prefixes, oldest first.
    recent_prefixes: VecDeque<(LogPosition, Timestamp)>,
}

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
        Some(&self.origins.values().find(|state| state.incarnation == origin)?.seen)
    }

    /// Returns the start of the window of the unexamined `row`. A row with an old timestamp can
    /// undo writes that its replica held, so its window also has every entry that is not older.
    pub fn find_window_start(&self, row: &Row) -> LogPosition {
        let Some(seen) = self.get_seen_prefix(row.version.incarnation) else {
            return LogPosition(0);
        };
        let mut prefixes =
            self.recent_prefixes.iter().copied().chain([(seen.end, seen.max_timestamp)]);
        let older = prefixes.rfind(|(_, max_timestamp)| *max_timestamp < row.timestamp());
        older.map_or(LogPosition(0), |(end, _)| end.min(seen.end))
    }

    /// Records that the process `origin` holds `held`, at a time when `examined` is examined.
    pub fn record_report(&mut self, origin: Origin, held: &VersionVector, examined: &LogPrefix) {
        if self.recent_prefixes.back().is_none_or(|(end, _)| *end < examined.end) {
            self.recent_prefixes.push_back((examined.end, examined.max_timestamp));
            if self.recent_prefixes.len() > MAX_RECENT_PREFIX_COUNT {
                self.recent_prefixes.pop_front();
            }
        }
        let Origin { incarnation, replica } = origin;
        let start_round = |seen| OriginState {
            incarnation,
            seen,
            target: examined.clone(),
            sequence_at_target: None,
        };
        let state =
            self.origins.entry(replica).or_insert_with(|| start_round(LogPrefix::default()));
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
