//! Reports the writes that lost to a concurrent one: in a trace, in a list and in a counter.
//!
//! Nothing is stored for this, and applying an entry reads nothing. The rows show which memories
//! were written on several origins, and only the entries of those are read.

mod counter;
mod listing;

pub(crate) use counter::ConflictCounter;
use itertools::Itertools;
pub use listing::{ConflictCursor, ConflictPage};
use recallstore_model::{
    Conflict, Dependencies, KEY_ASSISTANT, OperationKind, Timestamp, WriteSummary, find_conflicts,
    is_erased,
};
use recallstore_storage::{ReadMode, Row, StorageResult, reduce_memory_charge};

use crate::Replica;
use crate::snapshot::{Snapshot, group_rows};

/// The rows of a write that lost and of the write that beat it.
pub(crate) struct ConflictRows {
    pub lost: Row,
    pub winner: Row,
}

impl ConflictRows {
    pub fn read_conflict(&self, snapshot: &Snapshot) -> StorageResult<Conflict> {
        let read_header = |row| {
            let entry = snapshot.read_row_entry(row, ReadMode::Blocking)?;
            reduce_memory_charge(0);
            StorageResult::Ok(entry.as_entry().to_bare_entry())
        };
        Ok(Conflict { lost: read_header(&self.lost)?, winner: read_header(&self.winner)? })
    }
}

/// The entries because of which compaction may have removed lesser versions. The default is none.
#[derive(Default)]
pub(crate) struct RemovalBounds {
    retention_start: Timestamp,
    superseders: Dependencies,
}

impl RemovalBounds {
    pub fn new(replica: &Replica, snapshot: &Snapshot) -> Self {
        Self {
            retention_start: replica.read_version_clock()
                - replica.config.settings.history_retention,
            superseders: snapshot.collect_skip_dependencies(snapshot.log.range()),
        }
    }
}

/// The rows of one memory, and then those of the erases that can hide it.
pub(crate) struct MemoryHistory(Vec<Row>);

impl MemoryHistory {
    pub fn new(mut rows: Vec<Row>, erases: &[Row]) -> Self {
        let creation = rows.iter().map(|row| row.creation).min().unwrap_or_default();
        rows.extend(erases.iter().filter(|erase| is_erased(creation, erase.timestamp())));
        Self(rows)
    }

    /// Reads the entries, unless one origin wrote them in order. It blocks, and retains no entry.
    ///
    /// It omits an expired write that has greater versions within `bounds`, because compaction may
    /// have removed the entries that show it as seen.
    pub fn find_conflicts(
        self,
        snapshot: &Snapshot,
        bounds: &RemovalBounds,
    ) -> StorageResult<Vec<ConflictRows>> {
        if !self.may_have_conflicts() {
            return Ok(Vec::new());
        }
        let (mut writes, mut assistant) = (Vec::new(), None);
        for row in self.0.into_iter().filter(|row| snapshot.has_entry(row)) {
            let entry = snapshot.read_row_entry(&row, ReadMode::Blocking)?;
            let (entry, name) = (entry.as_entry(), entry.as_entry().assistant());
            // Rows name an assistant only by a hash, so an erase can belong to another one.
            if name == assistant.get_or_insert_with(|| name.to_owned()) && name != KEY_ASSISTANT {
                writes.push((row, WriteSummary::from(entry)));
            }
            reduce_memory_charge(0);
        }
        writes.sort_by_key(|(row, _)| row.version);
        let (rows, summaries): (Vec<_>, Vec<_>) = writes.into_iter().unzip();
        let conflicts = find_conflicts(&summaries, &snapshot.watermark).into_iter();
        let is_expired = |row: &Row| row.timestamp() <= bounds.retention_start;
        let is_superseder =
            |row: &Row| bounds.superseders.contains(row.version.incarnation, row.version.sequence);
        let last_superseder = rows.iter().rposition(is_superseder);
        let complete_start = rows.iter().rposition(is_expired).min(last_superseder);
        let has_all_successors =
            |index: usize| !is_expired(&rows[index]) || Some(index) >= complete_start;
        // Only a put ends a delete. If an update seems to, compaction has removed that put, so
        // the delete is expired whatever this replica's clock shows.
        let lacks_put = |lost: usize, winner: usize| {
            rows[lost].operation() == Some(OperationKind::Delete)
                && rows[winner].version.is_update()
                && Some(winner) <= last_superseder
        };
        Ok(conflicts
            .filter(|&(lost, winner)| has_all_successors(lost) && !lacks_put(lost, winner))
            .map(|(lost, winner)| ConflictRows { lost: rows[lost], winner: rows[winner] })
            .collect())
    }

    /// Even on one origin, a retry can be dated before a write that had not seen it.
    fn may_have_conflicts(&self) -> bool {
        let versions = self.0.iter().map(|row| row.version);
        self.0.len() > 1
            && versions.sorted().tuple_windows().any(|(lesser, greater)| {
                lesser.incarnation != greater.incarnation || lesser.sequence > greater.sequence
            })
    }
}

/// Groups sorted `rows` by memory.
fn group_histories(
    rows: impl Iterator<Item = StorageResult<Row>>,
) -> impl Iterator<Item = StorageResult<MemoryHistory>> {
    let mut erases = Vec::<Row>::new();
    group_rows(rows.filter_ok(Row::is_operation)).filter_map_ok(move |rows| {
        erases.retain(|erase| erase.key.assistant_hash == rows[0].key.assistant_hash);
        if rows[0].operation() != Some(OperationKind::Erase) {
            return Some(MemoryHistory::new(rows, &erases));
        }
        erases.extend(rows);
        None
    })
}
