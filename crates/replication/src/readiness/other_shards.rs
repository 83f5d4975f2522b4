//! Makes a replica of a cluster with several shards copy the keys and the time of any ready replica
//! before it becomes ready itself.
//!
//! Otherwise a shard that has restarted as a whole would accept the keys that were revoked
//! meanwhile, and would start its version clock from wall clocks, which all shards would follow.
//! A ready peer's log does not suffice, because that peer needs a second copy to log what it copied.

use std::time::Duration;

use super::catch_up::CatchUpCause;
use crate::{Replicator, VersionReport};

impl Replicator {
    /// Whether readiness waits only for `finish_shard_exchange`.
    pub fn is_awaiting_shard_exchange(&self) -> bool {
        self.catch_up.cause == Some(CatchUpCause::AwaitingShardExchange)
            && self.needs_shard_exchange()
    }

    /// Call after the host has copied the keys and the time of a ready replica, or
    /// has found none.
    pub fn finish_shard_exchange(&mut self) {
        // The exchange does not count if a pause has restarted the catch-up meanwhile.
        self.catch_up.has_finished_shard_exchange |= self.is_awaiting_shard_exchange();
    }

    /// Follows the version clock of a replica of another shard, if that is running.
    pub fn handle_version_report(&mut self, report: VersionReport, now: Duration) {
        self.synchronizer.handle_report(report, now);
    }

    pub(super) fn needs_shard_exchange(&self) -> bool {
        !self.catch_up.has_finished_shard_exchange && !self.membership.split.served_id.is_root()
    }
}
