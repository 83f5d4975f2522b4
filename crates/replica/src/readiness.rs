//! Decides whether a request may use the current snapshot.

use std::sync::Arc;

use arc_swap::Guard;
use recallstore_model::{ReplicaName, StoreError};
use recallstore_replication::{CatchUpCause, Readiness, ReplicaState};

use crate::Host;
use crate::shared_core::SharedCore;
use crate::store::Store;
use crate::store::snapshot::Snapshot;

/// Invariant: no snapshot counts as ready after a pause of the process, or while its log lacks a
/// dependency, even before the protocol has learned of either.
pub(crate) struct ReadinessGate {
    replica: ReplicaName,
    host: Arc<dyn Host>,
    store: Arc<Store>,
    core: Arc<SharedCore>,
}

impl ReadinessGate {
    pub fn new(
        replica: ReplicaName,
        host: Arc<dyn Host>,
        store: Arc<Store>,
        core: Arc<SharedCore>,
    ) -> Self {
        Self { replica, host, store, core }
    }

    /// Says whether a load balancer should send requests to this replica.
    pub fn probe_readiness(&self) -> Result<(), StoreError> {
        let snapshot = self.borrow_ready_snapshot()?;
        if snapshot.cluster.readiness.should_receive_requests() {
            return Ok(());
        }
        snapshot.check_readable()
    }

    pub fn check_ready(&self) -> Result<(), StoreError> {
        self.load_ready_snapshot().map(drop)
    }

    /// Whether the replica is ready, or has become stale since it was.
    pub fn has_caught_up(&self) -> bool {
        self.store.borrow_snapshot().cluster.readiness.has_caught_up()
    }

    pub fn load_ready_snapshot(&self) -> Result<Arc<Snapshot>, StoreError> {
        self.borrow_ready_snapshot().map(Guard::into_inner)
    }

    /// For a brief use. It does not touch the reference count that all threads share.
    pub fn borrow_ready_snapshot(&self) -> Result<Guard<Arc<Snapshot>>, StoreError> {
        let (snapshot, readiness) = self.borrow_readiness();
        if readiness.to_state() == ReplicaState::Ready {
            return Ok(snapshot);
        }
        Err(readiness.to_error(format_args!("replica {}", self.replica)))
    }

    /// Returns the snapshot and its readiness. A pause and a commit that adds a missing dependency
    /// take effect at once, although the protocol learns of them only at the next tick.
    pub fn borrow_readiness(&self) -> (Guard<Arc<Snapshot>>, Readiness) {
        let was_paused = self.core.was_paused(self.host.get_monotonic_time());
        let snapshot = self.store.borrow_snapshot();
        let readiness = match snapshot.cluster.readiness {
            published if published.to_state() != ReplicaState::Ready => published,
            _ if was_paused => Readiness::CatchingUp(CatchUpCause::Paused),
            _ if !snapshot.is_complete() => {
                Readiness::CatchingUp(CatchUpCause::AwaitingDependencies)
            }
            published => published,
        };
        (snapshot, readiness)
    }
}
