//! Remembers what the replica and all members held one history retention ago.
//!
//! After a long partition, entries are old when they arrive. Their conflicts become visible only
//! then, so the retention also counts from that moment.

use std::collections::VecDeque;

use recallstore_model::{Timestamp, VersionVector};

const CHECKPOINTS_PER_RETENTION: u64 = 32;

#[derive(Clone)]
pub(crate) struct AgedState {
    /// At first, the watermark with which the process became ready.
    pub watermark: VersionVector,
    /// At first empty, because a partition may have ended just before the start.
    pub held_by_all: VersionVector,
}

#[derive(Default)]
pub(super) struct StateCheckpoints {
    aged: Option<AgedState>,
    /// Oldest first. The last one is the latest state, and the others are an interval apart.
    recent: VecDeque<(Timestamp, AgedState)>,
}

impl StateCheckpoints {
    /// Records `current` at `time`, and returns the latest state up to `retention_start`.
    pub fn record_state(
        &mut self,
        current: AgedState,
        time: Timestamp,
        retention_start: Timestamp,
    ) -> AgedState {
        let aged = self.aged.get_or_insert_with(|| AgedState {
            watermark: current.watermark.clone(),
            held_by_all: VersionVector::default(),
        });
        // A clock that was set back must not stop compaction until it has caught up.
        self.recent.iter_mut().for_each(|checkpoint| checkpoint.0 = checkpoint.0.min(time));
        self.recent.push_back((time, current));
        let expired_count = self.recent.partition_point(|(time, _)| *time <= retention_start);
        if let Some((_, state)) = self.recent.drain(..expired_count).next_back() {
            *aged = state;
        }
        let interval = (time.0 - retention_start.0) / CHECKPOINTS_PER_RETENTION;
        if let Some(index) = self.recent.len().checked_sub(3)
            && time.0 - self.recent[index].0.0 <= interval
        {
            self.recent.remove(index + 1);
        }
        aged.clone()
    }
}
