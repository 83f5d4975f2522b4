//! What was sent to one assistant, and what came back.

use std::collections::HashMap;

use crate::driver::{Answer, Position};
use crate::workload::{ContentIndex, Query, Workload};

/// Orders the events of one assistant. It is drawn under the assistant's lock, so it needs no
/// assumption about the clocks of different cores.
pub type EventNumber = u64;

#[derive(Clone, Copy, Debug)]
pub enum WriteOutcome {
    Acknowledged { finished_at: EventNumber, position: Option<Position> },
    Unknown,
}

/// A write that was not refused.
#[derive(Clone, Copy, Debug)]
pub struct WriteRecord {
    pub session_index: usize,
    pub memory: ContentIndex,
    /// `None` for a delete.
    pub content: Option<ContentIndex>,
    pub started_at: EventNumber,
    pub outcome: WriteOutcome,
}

#[derive(Clone, Debug)]
pub struct SearchRecord {
    pub session_index: usize,
    pub query: Query,
    pub started_at: EventNumber,
    pub finished_at: EventNumber,
    pub answer: Answer,
}

#[derive(Debug, Default)]
pub struct History {
    /// Writes to one memory never overlap, so they are in the order in which they take effect.
    pub writes: Vec<WriteRecord>,
    /// The searches that have not been verified yet.
    pub searches: Vec<SearchRecord>,
    /// The ids that the store gave to added memories.
    pub added_ids: HashMap<ContentIndex, String>,
    /// Every replica holds the writes that were acknowledged before this.
    pub converged_at: EventNumber,
    event_count: EventNumber,
}

impl History {
    pub fn draw_event_number(&mut self) -> EventNumber {
        self.event_count += 1;
        self.event_count
    }

    /// Returns `None` for an add that was not acknowledged.
    pub fn find_id(
        &self,
        workload: &Workload,
        assistant_index: usize,
        memory: ContentIndex,
    ) -> Option<String> {
        if memory < workload.assistant_sizes[assistant_index] {
            return Some(workload.generate_id(assistant_index, memory));
        }
        self.added_ids.get(&memory).cloned()
    }
}
