//! Decides whether a write that a session token names is lost for good.
//!
//! A write is acknowledged before its token exists. So if every member reports, after a request
//! with that token arrived, that it lacks the write, then no known member will ever hold it.

use std::task::Poll;

use recallstore_model::{Incarnation, Sequence, Token, VersionVector};

use crate::Replicator;
use crate::peer::Peer;

/// A request to all members for reports that are later than a token.
#[derive(Clone, Copy, Debug, Default)]
pub struct LossCheck {
    round: u64,
}

/// An acknowledged write that no member holds.
#[derive(Clone, Copy, Debug)]
pub struct LostWrite {
    pub incarnation: Incarnation,
    pub sequence: Sequence,
    /// The last sequence of the same origin that some member holds.
    pub surviving_sequence: Sequence,
}

impl Replicator {
    /// Identifies the running processes of all members, if they agree on them and none is salvaging.
    /// While it has one value, no member holds entries that its reports omit.
    pub fn find_process_digest(&self) -> Option<u64> {
        self.find_agreed_digest()
    }

    pub fn start_report_round(&mut self) -> LossCheck {
        self.round += 1;
        self.schedule.record_change();
        LossCheck { round: self.round }
    }

    /// Once all members have answered, returns the entries that any of them holds.
    pub fn poll_reported_entries(&self, check: LossCheck) -> Option<VersionVector> {
        self.peers.iter().all(|peer| peer.has_echoed_round(check.round)).then(|| {
            let mut reported = self.durable.clone();
            reported.extend(self.peers.iter().flat_map(|peer| peer.durable.iter()));
            reported
        })
    }

    /// Returns `None` if each write of `token` may still arrive.
    pub fn start_loss_check(&mut self, token: &Token) -> Option<LossCheck> {
        self.find_unreported_write(token)?;
        Some(self.start_report_round())
    }

    /// Once all members have answered, removes the lost writes from `token` and returns them.
    pub fn poll_loss_check(&self, check: LossCheck, token: &mut Token) -> Poll<Vec<LostWrite>> {
        let mut lost_writes = Vec::new();
        while let Some(write) = self.find_unreported_write(token) {
            if !self.peers.iter().all(|peer| peer.has_echoed_round(check.round)) {
                return Poll::Pending;
            }
            token.roll_back_write(write.incarnation, write.surviving_sequence);
            lost_writes.push(write);
        }
        Poll::Ready(lost_writes)
    }

    /// Returns a write of `token` that is in no member's latest report, if all are connected.
    fn find_unreported_write(&self, token: &Token) -> Option<LostWrite> {
        self.find_agreed_digest()?;
        // After their disks were restored, all known members can have forgotten an added one.
        let knows_all_members = self.count_known_members() >= token.known_member_count;
        let running = self.peers.iter().filter_map(Peer::current_origin).chain([self.origin]);
        token.writes().iter().find_map(|&(incarnation, sequence)| {
            let reported = self.peers.iter().map(|peer| peer.durable.get(incarnation));
            let surviving_sequence = reported.fold(self.durable.get(incarnation), Ord::max);
            let is_lost = surviving_sequence < sequence
                && running.clone().all(|origin| origin.incarnation != incarnation)
                && (knows_all_members || self.was_removed_with_force(incarnation));
            is_lost.then_some(LostWrite { incarnation, sequence, surviving_sequence })
        })
    }
}
