//! Decides which writes a session token may omit, and whether this replica can serve such a token.
//!
//! A write may be omitted once one process of every member has reported it, while all of them were
//! in contact with exactly those processes. A later process may have an old disk. It holds all
//! omitted writes once it has caught up with a peer that does, or with all members at once.

use recallstore_model::{Origin, Sequence, VersionVector};

use crate::Replicator;
use crate::peer::Peer;

#[derive(Default)]
pub(crate) struct Pruning {
    pub held_by_all: VersionVector,
    pub holds_pruned_writes: bool,
    /// Covers the omitted writes. It is fixed, so that continuing writes cannot postpone the goal.
    target: Option<VersionVector>,
    /// The membership under which `held_by_all` was last updated.
    agreed_digest: Option<u64>,
    pub is_salvaging: bool,
}

impl Pruning {
    /// A lost peer may have held the only copy of an unacknowledged entry in the target.
    pub fn forget_target(&mut self) {
        self.target = None;
    }
}

impl Replicator {
    /// Says whether the disk has salvage files, whose entries the durable vector does not show.
    pub fn set_salvaging(&mut self, is_salvaging: bool) {
        self.pruning.is_salvaging = is_salvaging;
    }

    pub(crate) fn compute_membership_digest(&self) -> Option<u64> {
        let own = (!self.pruning.is_salvaging).then_some(self.origin.incarnation.0)?;
        self.peers.iter().try_fold(own, |digest, peer| Some(digest ^ peer.report()?.incarnation.0))
    }

    pub(crate) fn update_held_by_all(&mut self) {
        let digest = self.find_agreed_digest();
        let origins: Vec<Origin> = match std::mem::replace(&mut self.pruning.agreed_digest, digest)
        {
            _ if digest.is_none() => return,
            previous if previous == digest => self.active_origins.iter().copied().collect(),
            _ => self.durable.iter().map(|(origin, _)| origin).collect(),
        };
        self.peers.iter_mut().for_each(|peer| peer.is_known_to_all = true);
        for origin in origins {
            let held = self.peers.iter().map(|peer| peer.durable.get(origin.incarnation));
            let sequence = held.fold(self.durable.get(origin.incarnation), Sequence::min);
            self.pruning.held_by_all.advance_to(origin, sequence);
        }
    }

    pub(crate) fn update_pruning_target(&mut self) {
        if self.pruning.holds_pruned_writes {
            return;
        }
        let Some(target) = self.pruning.target.take().or_else(|| self.choose_pruning_target())
        else {
            return;
        };
        if target.iter().all(|(origin, last)| self.durable.contains(origin.incarnation, last)) {
            self.pruning.holds_pruned_writes = true;
            self.is_view_stale = true;
        } else {
            self.pruning.target = Some(target);
        }
    }

    fn choose_pruning_target(&self) -> Option<VersionVector> {
        let is_holder =
            |peer: &&Peer| peer.report().is_some_and(|report| report.holds_pruned_writes);
        if let Some(holder) = self.peers.iter().find(is_holder) {
            return Some(holder.durable.clone());
        }
        self.find_agreed_digest()?;
        let mut union = VersionVector::default();
        union.extend(self.peers.iter().flat_map(|peer| peer.durable.iter()));
        Some(union)
    }

    pub(crate) fn find_agreed_digest(&self) -> Option<u64> {
        let get_digest = |peer: &Peer| peer.report()?.membership_digest;
        let own = self.compute_membership_digest();
        own.filter(|_| self.peers.iter().all(|peer| get_digest(peer) == own))
    }
}
