//! Releases the sessions whose acknowledged writes were lost with a forcibly removed member.
//!
//! A write is acknowledged before its token exists. So if every member reports, after a request
//! with that token was refused, that it lacks the write, then no known member will ever hold it.
//! One whose addition all others have lost still can, so the operator must have accepted the loss.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use recallstore_model::{Incarnation, ReplicaName, Sequence, Token, VersionVector};

use crate::{ClusterView, Replicator};

/// Bounds the memory of a long partition. A refused request reports its write again.
const MAX_SUSPECT_COUNT: usize = 4096;

/// For each origin, the last sequence that all members hold, and the last that is lost.
pub type LostRanges = BTreeMap<Incarnation, (Sequence, Sequence)>;
type WriteId = (Incarnation, Sequence);
/// The writes that refused requests needed, each with the round that asks the peers for it.
type Suspects = BTreeMap<WriteId, Option<u64>>;

#[derive(Clone, Debug, Default)]
pub(crate) struct LostWrites {
    /// The members that were removed with force. Only their own writes can count as lost.
    forced_members: BTreeSet<ReplicaName>,
    suspects: Arc<Mutex<Suspects>>,
    ranges: LostRanges,
}

impl LostWrites {
    pub fn accept_loss(&mut self, name: ReplicaName) {
        self.forced_members.insert(name);
    }

    /// A member that was unknown until now may hold any of the writes.
    pub fn clear_ranges(&mut self) {
        self.ranges.clear();
    }

    /// The session's earlier writes on the same origin may have survived, so those stay.
    pub fn remove_from_token(&self, token: &mut Token) {
        // Lowering a write can list an omitted one again.
        while self
            .ranges
            .iter()
            .any(|(&origin, &(held, lost))| token.lower_write(origin, lost, held))
        {}
    }
}

impl ClusterView {
    /// Returns a write of `token` that `watermark` lacks and that is not known to be lost.
    pub fn find_missing_write(&self, token: &Token, watermark: &VersionVector) -> Option<WriteId> {
        let missing = token.find_missing_write(watermark)?;
        let LostWrites { forced_members, suspects, .. } = &self.lost_writes;
        if forced_members.is_empty() {
            return Some(missing);
        }
        let mut token = token.clone();
        self.lost_writes.remove_from_token(&mut token);
        let missing = token.find_missing_write(watermark)?;
        if forced_members.iter().any(|name| missing.0.may_belong_to(*name))
            && !self.is_active(missing.0)
        {
            let mut suspects = suspects.lock();
            if suspects.len() < MAX_SUSPECT_COUNT {
                suspects.entry(missing).or_default();
            }
        }
        Some(missing)
    }
}

impl Replicator {
    pub fn get_lost_ranges(&self) -> &LostRanges {
        &self.lost_writes.ranges
    }

    pub(crate) fn detect_lost_writes(&mut self) {
        if self.lost_writes.forced_members.is_empty() {
            return;
        }
        // A peer may have received the writes from a member that this replica does not know yet.
        self.lost_writes.ranges.retain(|&incarnation, &mut (held, _)| {
            let is_lost = self.peers.iter().all(|peer| peer.durable.get(incarnation) <= held);
            self.is_view_stale |= !is_lost;
            is_lost
        });
        if self.find_agreed_digest().is_none() {
            return;
        }
        self.lost_writes.suspects.lock().retain(|&(incarnation, sequence), round| {
            let round = *round.get_or_insert_with(|| {
                self.round += 1;
                self.round
            });
            let held = self.durable.get(incarnation);
            let is_lost = held < sequence
                && self.peers.iter().all(|peer| peer.has_echoed_round(round))
                && self.peers.iter().all(|peer| peer.durable.get(incarnation) == held);
            if is_lost {
                tracing::warn!(%incarnation, %sequence, "no member holds an acknowledged write");
                let range = self.lost_writes.ranges.entry(incarnation).or_default();
                *range = (held, sequence.max(range.1));
                self.is_view_stale = true;
            }
            held < sequence && !is_lost
        });
    }
}
