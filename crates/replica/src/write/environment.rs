//! What writes need from the rest of a replica.

use recallstore_model::{Entries, StoreError};
use recallstore_storage::{LogWriter, RowKey};

use crate::read::environment::ReadEnvironment;
use crate::time::DateOffset;
use crate::{MemoryPressure, WriteAction};

/// None of these methods takes the replica's central lock, except to report corruption or to
/// measure the garbage.
pub(crate) trait WriteEnvironment: ReadEnvironment {
    fn get_memory_pressure(&self) -> MemoryPressure;
    fn has_failed_flush(&self) -> bool;
    /// Returns the backlog of the log's compaction that limits new content.
    fn get_garbage_backlog(&self) -> f64;
    /// Updates that backlog if this is due. `free_bytes` is the disk space beyond the reserve.
    fn measure_garbage_backlog(&self, free_bytes: u64);
    fn measure_date_offset(&self) -> DateOffset;
    /// Fails if `action` is an erase that the version clock cannot order with all members' writes.
    fn check_clock_for_erase(&self, action: &WriteAction) -> Result<(), StoreError>;
    /// Fails if a repair could undo an update in `frame`. `keys` has the key of each entry.
    fn check_repaired_updates(&self, frame: &Entries, keys: &[RowKey]) -> Result<(), StoreError>;
    /// Runs the steps of repair and compaction that need the log writer between two commits.
    fn run_log_maintenance(&self, writer: &mut LogWriter);
    /// Reports a published entry without its content, which may have become a winner.
    fn report_header_only_entry(&self);
}
