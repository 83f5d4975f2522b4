//! Refuses writes for lack of capacity.

use recallstore_model::{ErrorCode, ReplicaName, SYSTEM_ASSISTANT, StoreError};
use recallstore_replication::{Durability, Replicator};

use super::backlog::{is_exempt_request, limit_peer_backlog};
use super::queue::{LocalWrite, QueueLoad};
use super::{IndexBacklog, PreparedWrite};
use crate::MemoryPressure;
use crate::control::state::ControlState;
use crate::store::disk_space::{DiskSpace, SpaceBudget, WriteClass};
use crate::write::request::is_member_change;

/// The load of this replica and its peers at the submission of one write.
pub(super) struct LoadSample {
    pub stall: Result<(), StoreError>,
    pub memory_pressure: MemoryPressure,
    pub own_backlog: IndexBacklog,
    /// The greatest index backlog of a peer that must slow this replica's writes.
    pub peer_backlog: Option<(ReplicaName, f64)>,
    /// Whether a peer can hold the second copy, with the write's durability.
    pub second_copy: Result<(), StoreError>,
    /// Whether such a peer has disk space beyond its reserve.
    pub has_peer_space: bool,
    pub queue: QueueLoad,
}

/// For each durability, how many more bytes of content its second copies are sure to have space for.
pub(super) struct ContentWindows {
    pub replica_bytes: u64,
    pub region_bytes: u64,
}

/// Invariant: `admit_write` decides from one sample whether a write may wait for a commit. Only the
/// bytes on disk are allotted later, because measuring the free space can block.
pub(super) struct WriteAdmission<'a> {
    pub replica: ReplicaName,
    pub disk_space: &'a DiskSpace,
    pub control: &'a ControlState,
}

impl WriteAdmission<'_> {
    /// Refuses `write`, or returns the index backlog by which it must be slowed.
    pub fn admit_write(
        &self,
        write: &PreparedWrite,
        load: LoadSample,
    ) -> Result<IndexBacklog, StoreError> {
        let (request, is_system) = (&write.request, write.request.assistant == SYSTEM_ASSISTANT);
        let is_exempt = is_exempt_request(request, self.control);
        if load.memory_pressure >= MemoryPressure::Full && write.has_new_id() && !is_system {
            return Err(self.build_memory_error("new memory ids"));
        }
        if load.memory_pressure == MemoryPressure::Exhausted && !is_exempt {
            return Err(self.build_memory_error("new entries"));
        }
        load.stall?;

        let own_backlog = if is_exempt { IndexBacklog(0.0) } else { load.own_backlog };
        // No peer may block the revocation of a key, or its own removal.
        let (slowest, backlog) = (load.peer_backlog.filter(|_| !is_system))
            .map(|(peer, backlog)| (peer, IndexBacklog(limit_peer_backlog(request, backlog))))
            .filter(|(_, backlog)| backlog.0 > own_backlog.0)
            .unwrap_or((self.replica, own_backlog));
        if backlog.is_full() {
            let message = format!(
                "compaction is behind on replica {slowest}: its backlog is {:.0}% of the limit",
                backlog.0 * 100.0
            );
            return Err(StoreError::new(ErrorCode::IndexBacklog, message));
        }

        if !is_member_change(request) {
            load.second_copy?;
        }
        let class = write.get_class(self.control);
        if !self.disk_space.try_admit_for_peers(class, write.byte_count(), load.has_peer_space) {
            let message = "the disk of every peer that could hold the second copy is full";
            return Err(StoreError::new(ErrorCode::DiskFull, message));
        }
        if load.queue.is_full {
            let message =
                format!("{} bytes of writes are waiting for a commit", load.queue.byte_count);
            return Err(StoreError::new(ErrorCode::Overloaded, message));
        }
        Ok(backlog)
    }

    /// Refuses those of `writes` that exceed the free `space`, or the window of their durability.
    pub fn allot_disk_space(
        &self,
        writes: &mut Vec<LocalWrite>,
        space: &mut SpaceBudget<'_>,
        windows: ContentWindows,
    ) {
        let ContentWindows { mut replica_bytes, mut region_bytes } = windows;
        let mut allot_bytes = |write: &PreparedWrite| {
            let (class, byte_count) = (write.get_class(self.control), write.byte_count() as u64);
            if !space.try_admit_write(class, write.byte_count()) {
                return Err(self.build_disk_full_error());
            }
            let window_bytes = match write.request.options.durability {
                Durability::Replica => replica_bytes,
                Durability::Region => region_bytes,
            };
            if byte_count > window_bytes && class == WriteClass::Content {
                let message = format!(
                    "the disk of this replica, or of every peer that could hold the second copy, \
                     is too full for a write of {byte_count} bytes"
                );
                return Err(StoreError::new(ErrorCode::DiskFull, message));
            }
            replica_bytes = replica_bytes.checked_sub(byte_count).unwrap_or(replica_bytes);
            region_bytes = region_bytes.saturating_sub(byte_count);
            Ok(())
        };
        let admit_or_refuse = |local: LocalWrite| match allot_bytes(&local.write) {
            Ok(()) => Some(local),
            Err(error) => {
                (local.callback)(Err(error));
                None
            }
        };
        *writes = std::mem::take(writes).into_iter().filter_map(admit_or_refuse).collect();
    }

    pub fn build_disk_full_error(&self) -> StoreError {
        let message = format!("the disk of replica {} is full", self.replica);
        StoreError::new(ErrorCode::DiskFull, message)
    }

    fn build_memory_error(&self, subject: &str) -> StoreError {
        let message =
            format!("replica {} has no RAM for {subject}; raise its memory limit", self.replica);
        StoreError::new(ErrorCode::Overloaded, message)
    }
}

/// Fails unless a ready peer can hold the second copy of a write with `durability`.
pub(crate) fn check_second_copy(
    replicator: &Replicator,
    durability: Durability,
) -> Result<(), StoreError> {
    if replicator.is_membership_corrupt() {
        // The peer that would hold the second copy may be a removed one.
        let message = "the stored membership is damaged and being repaired; try another replica";
        return Err(StoreError::new(ErrorCode::Repairing, message));
    }
    if replicator.has_second_copy(durability) {
        return Ok(());
    }
    let scope = if durability == Durability::Region { " in another region" } else { "" };
    let message = format!("no ready peer{scope} is reachable to hold the second copy");
    Err(StoreError::new(ErrorCode::NoPeer, message))
}
