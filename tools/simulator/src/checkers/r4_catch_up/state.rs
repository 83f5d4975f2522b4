//! The entries that a process must fetch before it serves.

use std::time::Duration;

use recallstore_model::{Origin, Sequence};

/// What one peer reported in the first heartbeat of its latest link, which may have closed.
#[derive(Default)]
pub struct PeerTarget {
    pub(super) entries: Vec<(Origin, Sequence)>,
    pub(super) first_contact_at: Option<Duration>,
}

impl PeerTarget {
    pub fn record_first_heartbeat(&mut self, durable: &[(Origin, Sequence)], now: Duration) {
        self.entries = durable.to_vec();
        self.first_contact_at.get_or_insert(now);
    }
}
