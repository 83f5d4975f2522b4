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
    /// Set by the first write that is not recorded, to the assistant's content count then. No later
    /// write or answer is recorded.
    closed_at_content: Option<ContentIndex>,
    started_write_count: usize,
    event_count: EventNumber,
}

impl History {
    /// Returns the history of an assistant that is not verified, and has `content_count` contents.
    pub fn new_closed(content_count: ContentIndex) -> Self {
        Self { closed_at_content: Some(content_count), ..Self::default() }
    }

    /// Whether every write that has started is recorded, so that an answer can be verified.
    pub fn is_open(&self) -> bool {
        self.closed_at_content.is_none()
    }

    /// Returns whether to record a write that starts now. The history closes after `max_count`.
    pub fn try_start_write(&mut self, max_count: usize, content_count: ContentIndex) -> bool {
        self.started_write_count += 1;
        if self.started_write_count > max_count {
            self.closed_at_content.get_or_insert(content_count);
        }
        self.is_open()
    }

    /// Drops the id of the deleted `memory`, unless a recorded answer can contain it.
    pub fn release_id(&mut self, memory: ContentIndex) {
        if self.closed_at_content.is_some_and(|first_unrecorded| memory >= first_unrecorded) {
            self.added_ids.remove(&memory);
        }
    }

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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_closed_history_keeps_only_the_ids_that_its_answers_can_contain() {
        let mut history = History::default();
        let recorded = [10, 11, 12, 13].map(|content| history.try_start_write(2, content));
        assert_eq!((recorded, history.is_open()), ([true, true, false, false], false));
        history.added_ids.extend((10..14).map(|memory| (memory, String::new())));
        (10..13).for_each(|memory| history.release_id(memory));
        let mut kept = Vec::from_iter(history.added_ids.into_keys());
        kept.sort_unstable();
        assert_eq!(kept, [10, 11, 13]);
    }
}
