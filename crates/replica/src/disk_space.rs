//! Decides which writes may use the disk space that `reserved_disk_bytes` keeps free.
//!
//! | Free space                   | Committed                                               |
//! |------------------------------|---------------------------------------------------------|
//! | more than the reserve        | everything                                              |
//! | more than half the reserve   | removals, and all entries from peers                    |
//! | less                         | removals: deletes, erases and revocations of keys       |
//!
//! The middle band takes the entries that are in flight when a disk fills. Entries of an origin are
//! applied in order, so one that did not fit would block every later removal. For the same reason
//! `Replicator::may_catch_up_in_reserve` lifts that limit once all disks are full.

use std::sync::atomic::{AtomicBool, Ordering};

use recallstore_model::{Entry, KEY_ASSISTANT, OperationKind};
use recallstore_replication::FrameSpan;
use recallstore_storage::{Disk, StorageResult};

use crate::membership::is_member_change;
use crate::{Operation, REVOCATION_SUFFIX, WriteAction, WriteRequest};

pub(crate) struct DiskSpace {
    reserved_bytes: u64,
    is_full: AtomicBool,
}

impl DiskSpace {
    pub fn new(reserved_bytes: u64) -> Self {
        Self { reserved_bytes, is_full: false.into() }
    }

    /// Whether only the reserve was free at the last measurement.
    pub fn is_full(&self) -> bool {
        self.is_full.load(Ordering::Relaxed)
    }

    /// Measures the free space for one commit, and logs a change of `is_full`.
    pub fn measure_budget(&self, disk: &dyn Disk) -> StorageResult<SpaceBudget> {
        let (free_bytes, reserved_bytes) = (disk.get_free_bytes()?, self.reserved_bytes);
        let is_full = free_bytes <= reserved_bytes;
        match (self.is_full.swap(is_full, Ordering::Relaxed), is_full) {
            (false, true) => tracing::warn!(
                free_bytes,
                reserved_bytes,
                "the disk is full: below reserved_disk_bytes, the replica refuses new content, \
                 and below half of it, the replica cannot catch up"
            ),
            (true, false) => tracing::info!(free_bytes, "the disk has free space again"),
            _ => {}
        }
        Ok(SpaceBudget { free_bytes, reserved_bytes })
    }
}

/// The free space that remains while the items of one commit are selected.
pub(crate) struct SpaceBudget {
    free_bytes: u64,
    reserved_bytes: u64,
}

impl SpaceBudget {
    /// Returns whether a local write of `byte_count` bytes may be committed, and deducts it if so.
    pub fn try_admit_write(&mut self, request: &WriteRequest, byte_count: usize) -> bool {
        self.try_deduct(byte_count as u64, self.reserved_bytes, || may_use_reserve(request))
    }

    /// Returns whether frames from a peer may be committed, and deducts them if so.
    pub fn try_admit_span(&mut self, span: &FrameSpan) -> bool {
        let has_only_removals = || span.frames().iter().all(is_removal);
        self.try_deduct(span.byte_count(), self.reserved_bytes / 2, has_only_removals)
    }

    fn try_deduct(
        &mut self,
        byte_count: u64,
        min_free_bytes: u64,
        is_exempt: impl FnOnce() -> bool,
    ) -> bool {
        let is_admitted =
            self.free_bytes >= min_free_bytes.saturating_add(byte_count) || is_exempt();
        if is_admitted {
            self.free_bytes = self.free_bytes.saturating_sub(byte_count);
        }
        is_admitted
    }
}

/// Whether `request` is accepted on a full disk. A member change is, so that larger disks can join.
pub(crate) fn may_use_reserve(request: &WriteRequest) -> bool {
    let WriteAction::Batch(operations) = &request.action else {
        return !matches!(request.action, WriteAction::Import(_));
    };
    let is_removal = |operation: &Operation| match operation {
        Operation::Delete { .. } => true,
        Operation::Put { id, .. } => is_revocation(&request.assistant, id),
        Operation::Add { .. } | Operation::Update { .. } => false,
    };
    operations.iter().all(is_removal) || is_member_change(request)
}

fn is_removal(entry: Entry<'_>) -> bool {
    matches!(entry.operation(), OperationKind::Delete | OperationKind::Erase)
        || entry.is_merging_update()
        || is_revocation(entry.assistant(), entry.id())
}

fn is_revocation(assistant: &str, id: &str) -> bool {
    assistant == KEY_ASSISTANT && id.ends_with(REVOCATION_SUFFIX)
}
