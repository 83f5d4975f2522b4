//! Combines the catch-up, the staleness, the isolation and the resync at each tick.

use std::time::Duration;

use recallstore_model::ReplicaName;

use super::catch_up::{CatchUp, Preconditions};
use super::isolation::Isolation;
use super::resync::Resync;
use super::staleness::Staleness;
use super::state::{Readiness, WriteOnlyCause};
use crate::config::ProtocolSettings;
use crate::effects::Effects;
use crate::message::Heartbeat;
use crate::stream::receiver::Receiver;
use crate::table::ReplicaTable;
use crate::table::peer::Peer;

/// The readiness of a replica that is neither leaving the cluster nor obsolete.
///
/// Invariant: after a start, a pause, a stall or an isolation, it is not `Ready` while a connected
/// peer can supply an entry that it then knew of.
pub(crate) struct ReadinessTracker {
    pub catch_up: CatchUp,
    pub staleness: Staleness,
    pub resync: Resync,
    isolation: Isolation,
    /// The readiness in the latest view.
    published: Option<Readiness>,
}

impl ReadinessTracker {
    pub fn new(settings: &ProtocolSettings, now: Duration) -> Self {
        Self {
            catch_up: CatchUp::new(settings.contact_timeout, now),
            staleness: Staleness::new(settings.stale_timeout),
            resync: Resync::default(),
            isolation: Isolation::default(),
            published: None,
        }
    }

    /// Of several causes, it returns the one that allows the least.
    pub fn get_readiness(&self) -> Readiness {
        if let Some(cause) = self.catch_up.get_cause() {
            Readiness::CatchingUp(cause)
        } else if self.staleness.is_stale() {
            Readiness::Stale
        } else if self.isolation.is_isolated() {
            Readiness::WriteOnly(WriteOnlyCause::Isolated)
        } else {
            self.catch_up.find_write_only_cause().map_or(Readiness::Ready, Readiness::WriteOnly)
        }
    }

    /// Logs the `readiness` of a new view if the previous view had another.
    pub fn record_publication(&mut self, readiness: Readiness) {
        if self.published.replace(readiness) != Some(readiness) {
            tracing::info!("this replica {readiness}");
        }
    }

    /// Call after `peer` has stored `heartbeat`, which replaced `previous` on the same link.
    pub fn record_heartbeat(
        &mut self,
        peer: &Peer,
        previous: Option<&Heartbeat>,
        heartbeat: &Heartbeat,
    ) {
        self.catch_up.record_heartbeat(peer, previous, heartbeat);
        self.resync.record_heartbeat(peer.member.name, heartbeat.is_bootstrapping);
    }

    /// Call when the addition of `name` is first applied. In a catch-up, it can be of any age.
    pub fn record_addition(&mut self, name: ReplicaName, now: Duration) {
        if self.catch_up.has_ended() {
            self.resync.record_addition(name, now);
        }
    }

    /// Call at each tick. Returns whether the catch-up has just ended. `is_backlog_shared` says that
    /// the disk has space, and that this replica's index is behind like its region's.
    pub fn update_readiness(
        &mut self,
        preconditions: Preconditions,
        is_backlog_shared: bool,
        table: &ReplicaTable,
        receiver: &Receiver,
        now: Duration,
        effects: &mut Effects,
    ) -> bool {
        self.staleness.update_waits(is_backlog_shared, table, receiver, now);
        if let Some(recovery) = self.staleness.update_state(table, receiver, now, effects) {
            if recovery.is_unobtainable {
                self.catch_up.await_unreadable_entries(table);
            }
            self.catch_up.postpone_entries(recovery.missing);
        }
        // When an isolation ends, reads stay refused until the replica holds what its peers have.
        if self.isolation.update_state(table, now) {
            effects.invalidate_view();
            if self.catch_up.has_ended() {
                self.catch_up.postpone_targets(table.iter_peers());
            }
        }
        let is_stale = self.staleness.is_stale();
        let has_just_ended =
            self.catch_up.update_progress(preconditions, is_stale, table, receiver, now, effects);
        self.resync.update_progress(&self.catch_up, table, effects);
        has_just_ended
    }
}
