//! The log and the rows, as far as the index reads them.

use recallstore_model::{Generation, LogLocation, LogPosition, OwnedEntry, Timestamp};
use recallstore_storage::{ExecutionMode, LogRange, StorageResult};

/// The most entries that are read together. It bounds their memory at about 20 MB.
pub(crate) const MAX_BATCH_LENGTH: usize = 128;

/// The log and the row table of one snapshot.
pub trait EntrySource: Sync {
    /// A view that ends before this position may lack a delete that the runs and the log have dropped.
    fn get_drop_position(&self) -> LogPosition {
        LogPosition(0)
    }

    fn read_entries(
        &self,
        locations: &[LogLocation],
        mode: ExecutionMode,
    ) -> StorageResult<Vec<OwnedEntry>>;

    /// Returns, in ascending order, the locations in `range` of at least the winners, tombstones
    /// and erases of `assistant`. It may include other assistants' entries, and may block.
    fn locate_entries(&self, assistant: &str, range: LogRange) -> StorageResult<Vec<LogLocation>>;

    /// Returns, in any order, the locations of the entries of `assistant` that `lookups` select.
    /// It may omit a superseded one, and may include those that lie outside a lookup's range.
    fn locate_tombstones(
        &self,
        assistant: &str,
        lookups: &[TombstoneLookup<'_>],
        mode: ExecutionMode,
    ) -> StorageResult<Vec<LogLocation>>;
}

/// Selects the deletes of one memory in a flushed range of the log, and optionally its erased entries.
#[derive(Clone, Copy)]
pub struct TombstoneLookup<'a> {
    pub id: &'a str,
    pub range: LogRange,
    /// An entry of a lower generation is not selected.
    pub min_generation: Generation,
    /// If set, the entries with an earlier creation are selected too.
    pub erase: Option<Timestamp>,
}
