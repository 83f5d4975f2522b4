//! Decides whether a write that a session token names is lost for good.
//!
//! A write is acknowledged before its token exists. So if every member reports, after a request
//! with that token arrived, that it lacks the write, then no known member will ever hold it.

use std::task::Poll;

use recallstore_model::{Incarnation, Sequence, Token, VersionVector};

use crate::membership::Membership;
use crate::table::ReplicaTable;

/// A request to all members for reports that are later than a token.
#[derive(Clone, Copy, Debug, Default)]
pub struct LossCheck {
    round: u64,
}

impl LossCheck {
    /// `round` must exceed that of every heartbeat which has been sent.
    pub(crate) fn new(round: u64) -> Self {
        Self { round }
    }

    /// Once all members have answered, returns the entries that any of them holds.
    pub(crate) fn poll_reported_entries(self, table: &ReplicaTable) -> Option<VersionVector> {
        table.have_all_echoed_round(self.round).then(|| {
            let mut reported = table.durable().clone();
            reported.extend(table.iter_peers().flat_map(|peer| peer.durable.iter()));
            reported
        })
    }
}

/// An acknowledged write that no member holds.
#[derive(Clone, Copy, Debug)]
pub struct LostWrite {
    pub incarnation: Incarnation,
    pub sequence: Sequence,
    /// The last sequence of the same origin that some member holds.
    pub surviving_sequence: Sequence,
}

/// The latest reports of all members, which must be connected and agree on their processes.
pub(crate) struct LossDetector<'a> {
    pub table: &'a ReplicaTable,
    pub membership: &'a Membership,
    pub known_member_count: usize,
}

impl LossDetector<'_> {
    /// Once all members have answered `check`, removes the lost writes from `token` and returns them.
    pub fn poll_lost_writes(&self, check: LossCheck, token: &mut Token) -> Poll<Vec<LostWrite>> {
        let mut lost_writes = Vec::new();
        while let Some(write) = self.find_unreported_write(token) {
            if !self.table.have_all_echoed_round(check.round) {
                return Poll::Pending;
            }
            token.roll_back_write(write.incarnation, write.surviving_sequence);
            lost_writes.push(write);
        }
        Poll::Ready(lost_writes)
    }

    /// Returns a write of `token` that is in no member's latest report.
    pub fn find_unreported_write(&self, token: &Token) -> Option<LostWrite> {
        // After their disks were restored, all known members can have forgotten an added one.
        let knows_all_members = self.known_member_count >= token.known_member_count;
        token.writes().iter().find_map(|&(incarnation, sequence)| {
            let reported = self.table.iter_durable_vectors().map(|vector| vector.get(incarnation));
            let surviving_sequence = reported.max()?;
            let is_lost = surviving_sequence < sequence
                && self
                    .table
                    .iter_running_origins()
                    .all(|origin| origin.incarnation != incarnation)
                && (knows_all_members || self.membership.was_removed_with_force(incarnation));
            is_lost.then_some(LostWrite { incarnation, sequence, surviving_sequence })
        })
    }
}
