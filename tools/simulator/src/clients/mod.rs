//! Client sessions, and the history of what they sent and received.

mod keys;
mod query;
mod read;
mod state;
mod tokens;
mod workload;
mod write;

use recallstore_model::TokenSet;

use crate::Simulation;
use crate::random::Draw;

pub use keys::RetryStyle;
pub use query::{Answer, Condition, Query};
pub use tokens::{CHILD_PART_REFUSAL, RequestToken};
pub use workload::parse_write_index;
pub use write::{Attempt, AttemptIndex, Write, WriteIndex, WriteInput};

pub use self::state::{Clients, Session};

impl Simulation {
    pub fn create_session(&mut self) -> usize {
        let parts = self.parameters.has_splits.then(TokenSet::default);
        self.clients.sessions.push(Session { parts, ..Session::default() });
        self.clients.sessions.len() - 1
    }

    /// Sends random requests until the fault phase ends.
    pub(crate) fn run_session(&mut self, session: usize) {
        let node = self.draw_node();
        match self.rng.u32(..200) {
            0 => self.send_audit(node),
            1..4 => self.send_log_read(node),
            4..12 if self.clients.sessions[session].unfinished_write_count < 2 => {
                self.send_concurrent_updates(session);
            }
            12..114 if self.clients.sessions[session].unfinished_write_count < 2 => {
                let input = self.draw_write_input();
                let write = self.create_write(session, input);
                self.send_next_attempt(write);
            }
            _ => {
                let mut query = self.draw_query();
                let shard = &self.nodes[node].shard;
                if !shard.id.is_root() && self.rng.draw_percent(75) {
                    let original = std::mem::replace(&mut self.focused_shard, shard.clone());
                    query = self.draw_query();
                    self.focused_shard = original;
                }
                self.send_query(session, node, query);
            }
        }
        let delay = self.rng.draw_millis(1, self.parameters.workload.max_request_gap_millis);
        self.schedule_fault_step(delay, move |this| this.run_session(session));
    }

    /// Updates one memory on several replicas at about the same time.
    fn send_concurrent_updates(&mut self, session: usize) {
        let Some(entry) = self.draw_live_entry() else { return };
        for _ in 0..self.rng.usize(2..=3) {
            let input = self.draw_update_input(entry.as_entry());
            let (write, delay) = (self.create_write(session, input), self.rng.draw_micros(1, 4000));
            self.schedule_fault_step(delay, move |this| this.send_next_attempt(write));
        }
    }
}
