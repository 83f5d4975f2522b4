//! Decides when a replica that started, or was paused, may serve.
//!
//! A replica cannot tell whether its disk is old, so it first fetches what its peers held when
//! it contacted them. Only a peer that becomes ready or salvages entries raises that target, so
//! continuing writes cannot postpone readiness.

use std::time::Duration;

use crate::peer::Peer;
use crate::{ReplicaState, Replicator};

/// How long readiness waits for a peer's salvage, which a full disk can block.
const PEER_SALVAGE_TIMEOUT: Duration = Duration::from_secs(10);

impl Replicator {
    /// Call after a pause longer than the peer timeout. Messages that waited in the sockets are
    /// stale, so all links are closed, and the targets come from new ones.
    pub fn restart_catch_up(&mut self, now: Duration) {
        tracing::warn!("catching up after a pause");
        for link in self.list_links() {
            self.close_link(link);
        }
        self.state = ReplicaState::CatchingUp;
        self.catch_up_started_at = now;
        self.is_view_stale = true;
    }

    /// Says whether the log holds what its entries depend on. Readiness waits for that.
    pub fn set_complete(&mut self, is_complete: bool) {
        self.is_complete = is_complete;
    }

    /// Whether the disk was empty or restored, and no process has been ready on it since.
    pub fn is_filling(&self) -> bool {
        self.is_filling
    }

    /// Call at the start if an earlier process, or a restore, left the disk filling.
    pub fn resume_filling(&mut self) {
        tracing::debug!("resuming on a partly filled disk");
        self.is_filling = true;
    }

    pub(crate) fn update_readiness(&mut self, now: Duration) {
        let mut is_caught_up = self.is_complete && !self.staleness.is_stale();
        for connection in self.peers.iter_mut().filter_map(|peer| peer.connection.as_mut()) {
            let target = &mut connection.catch_up_target;
            while target.pop_if(|last| self.durable.contains(last.0.incarnation, last.1)).is_some()
            {
            }
            is_caught_up &= target.is_empty();
        }
        if self.state == ReplicaState::CatchingUp && is_caught_up && self.has_enough_contacts(now) {
            let peer_clocks = self.peers.iter().filter_map(|peer| peer.estimate_version_clock(now));
            self.synchronizer.start_clock(self.build_version_report(), peer_clocks, now);
            tracing::info!("ready");
            self.state = ReplicaState::Ready;
            self.is_filling = false;
            self.is_view_stale = true;
        }
    }

    fn has_enough_contacts(&self, now: Duration) -> bool {
        // Its peers may be closing their links, which would shrink the target.
        if self.is_leaving() {
            return false;
        }
        if self.is_in_contact_with_all() {
            return !self.is_awaiting_salvage(now);
        }
        // The delay lets every reachable peer contribute to the target.
        now >= self.catch_up_started_at + self.settings.contact_timeout
            && (self.peers.iter().any(Peer::is_ready) || self.has_region_majority())
    }

    /// With all members connected, a salvage can finish. Until then reads would miss its entries.
    fn is_awaiting_salvage(&self, now: Duration) -> bool {
        let is_salvaging = |peer: &Peer| {
            peer.report().is_some_and(|report| report.is_salvaging)
                && peer.connection.iter().any(|link| now < link.opened_at + PEER_SALVAGE_TIMEOUT)
        };
        self.pruning.is_salvaging
            || self.peers.iter().any(is_salvaging) && !self.peers.iter().any(Peer::is_ready)
    }

    /// Lets a cut-off region resume after all its replicas restarted. An empty disk does not count
    /// after it has copied a peer either, because one disk would then be a majority by itself.
    fn has_region_majority(&self) -> bool {
        let region = self.peers.iter().filter(|peer| peer.is_same_region);
        let non_empty = region.clone().filter(|peer| {
            peer.report().is_some_and(|report| !report.is_filling) && !peer.durable.is_empty()
        });
        !self.is_filling
            && !self.durable.is_empty()
            && 2 * (non_empty.count() + 1) > region.count() + 1
    }
}
