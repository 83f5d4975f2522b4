//! Stops the reads of a replica that has no peer.
//!
//! Two other members can acknowledge an erase or a revocation without this replica. A cut-off region
//! serves nevertheless, because it must take writes. A replica without a peer takes none.

use std::time::Duration;

use crate::config::RECONNECT_TIMEOUT;
use crate::table::ReplicaTable;

#[derive(Default)]
pub(crate) struct Isolation {
    /// The last tick at which a peer was connected. A start does not count as a contact.
    last_contact_at: Option<Duration>,
    is_isolated: bool,
}

impl Isolation {
    pub fn is_isolated(&self) -> bool {
        self.is_isolated
    }

    /// Returns whether `is_isolated` has changed.
    pub fn update_state(&mut self, table: &ReplicaTable, now: Duration) -> bool {
        // After an activation, two peers of its own child can acknowledge changes by themselves.
        let ignores_sibling = table.iter_peers().filter(|peer| !peer.is_in_sibling).count() >= 2;
        if table
            .iter_peers()
            .any(|peer| peer.is_connected() && !(ignores_sibling && peer.is_in_sibling))
        {
            self.last_contact_at = Some(now);
        }
        let is_isolated = table.count_peers() >= 2
            && self.last_contact_at.is_none_or(|time| now >= time + RECONNECT_TIMEOUT);
        std::mem::replace(&mut self.is_isolated, is_isolated) != is_isolated
    }
}
