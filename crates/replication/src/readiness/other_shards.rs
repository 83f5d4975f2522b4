//! Makes a replica of a cluster with several shards copy the keys and the time of any ready replica
//! before it becomes ready itself.
//!
//! Otherwise a shard that has restarted as a whole would accept the keys that were revoked
//! meanwhile, and would start its version clock from wall clocks, which all shards would follow.
//! A ready peer's log does not suffice, because that peer needs a second copy to log what it copied.

use std::time::Duration;

use crate::{Replicator, VersionReport};

/// The state of the exchange in the current catch-up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum ShardExchange {
    #[default]
    NotRequested,
    Requested,
    Finished,
}

impl Replicator {
    /// Whether readiness waits only for `finish_shard_exchange`.
    pub fn is_awaiting_shard_exchange(&self) -> bool {
        self.shard_exchange == ShardExchange::Requested
    }

    /// Call after the host has copied the keys and the time of a ready replica, or
    /// has found none.
    pub fn finish_shard_exchange(&mut self) {
        if self.is_awaiting_shard_exchange() {
            self.shard_exchange = ShardExchange::Finished;
        }
    }

    /// Follows the version clock of a replica of another shard, if that is running.
    pub fn handle_version_report(&mut self, report: VersionReport, now: Duration) {
        self.synchronizer.handle_report(report, now);
    }

    /// Call once all other conditions of readiness hold. Returns whether the replica must wait.
    pub(super) fn request_shard_exchange(&mut self) -> bool {
        let must_wait = self.shard_exchange != ShardExchange::Finished
            && !self.membership.stored_shard.id.is_root();
        self.shard_exchange =
            if must_wait { ShardExchange::Requested } else { ShardExchange::NotRequested };
        must_wait
    }
}
