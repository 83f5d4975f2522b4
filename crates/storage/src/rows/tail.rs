//! The rows of the newest log range, in memory.

use std::collections::HashMap;

use foldhash::fast::FixedState;
use parking_lot::{MappedRwLockReadGuard, RwLock, RwLockReadGuard};
use recallstore_model::{Entries, LogPosition};

use super::{Row, RowBatch, RowKey, RowRun};
use crate::{LogSummary, RunWriter, StorageResult};

const NO_ROW: u32 = u32::MAX;

/// Append-only, so that snapshots can share it: each ignores the rows at or after its end.
pub struct RowTail {
    start: LogPosition,
    state: RwLock<TailState>,
}

struct TailState {
    /// In log order for each key.
    nodes: Vec<Node>,
    newest_by_key: HashMap<RowKey, u32, FixedState>,
    summary: LogSummary,
}

struct Node {
    row: Row,
    /// Index of the previous row of the same key.
    previous: u32,
    /// Index of the key's greatest version up to this row, so a lookup need not visit the history.
    winner: u32,
}

impl TailState {
    /// Yields the nodes of `key` before `end`, newest first.
    fn iter_nodes(&self, key: RowKey, end: LogPosition) -> impl Iterator<Item = &Node> {
        let newest = self.newest_by_key.get(&key).map(|&index| &self.nodes[index as usize]);
        std::iter::successors(newest, |node| self.nodes.get(node.previous as usize))
            .skip_while(move |node| node.row.position >= end)
    }
}

impl RowTail {
    pub fn new(start: LogPosition, hash_seed: u64) -> Self {
        let newest_by_key = HashMap::with_hasher(FixedState::with_seed(hash_seed));
        let state = TailState { nodes: Vec::new(), newest_by_key, summary: LogSummary::default() };
        Self { start, state: RwLock::new(state) }
    }

    /// Reserves as many rows as `previous` has, because readers wait while the tables grow.
    pub fn reserve_like(&mut self, previous: &Self) {
        let (state, previous) = (self.state.get_mut(), previous.state.read());
        state.nodes.reserve(previous.nodes.len() * 9 / 8);
        state.newest_by_key.reserve(previous.newest_by_key.len());
    }

    pub fn start(&self) -> LogPosition {
        self.start
    }

    /// Adds `batch`, which was derived from `frames`, whose first entry is at `position`.
    pub fn append_batch(&self, batch: &RowBatch, frames: &Entries, position: LogPosition) {
        let TailState { nodes, newest_by_key, summary } = &mut *self.state.write();
        summary.record_frames(frames, position);
        for row in batch.iter_at(position) {
            let index = nodes.len() as u32;
            let previous = newest_by_key.insert(row.key, index).unwrap_or(NO_ROW);
            let winner = (nodes.get(previous as usize).map(|node| node.winner))
                .filter(|&winner| nodes[winner as usize].row.version > row.version)
                .unwrap_or(index);
            nodes.push(Node { row, previous, winner });
        }
    }

    pub fn write_run(&self, writer: RunWriter) -> StorageResult<RowRun> {
        let mut rows = Vec::from_iter(self.state.read().nodes.iter().map(|node| node.row));
        rows.sort_unstable();
        let summary = self.summary().clone();
        RowRun::write_rows(rows.iter().copied().map(Ok), rows.len(), &summary, writer)
    }

    pub fn summary(&self) -> MappedRwLockReadGuard<'_, LogSummary> {
        RwLockReadGuard::map(self.state.read(), |state| &state.summary)
    }

    pub fn collect_rows(&self, predicate: impl Fn(&Row) -> bool) -> Vec<Row> {
        self.state.read().nodes.iter().map(|node| node.row).filter(predicate).collect()
    }

    pub(super) fn find_winner(&self, key: RowKey, end: LogPosition) -> Option<Row> {
        let state = self.state.read();
        let winner = state.iter_nodes(key, end).next()?.winner;
        Some(state.nodes[winner as usize].row)
    }

    /// Returns the rows of `key` before `end`, newest first.
    pub(super) fn list_rows(&self, key: RowKey, end: LogPosition) -> Vec<Row> {
        self.state.read().iter_nodes(key, end).map(|node| node.row).collect()
    }

    pub(super) fn has_row_since(&self, key: RowKey, position: LogPosition) -> bool {
        let state = self.state.read();
        let newest = state.iter_nodes(key, LogPosition(u64::MAX)).next();
        newest.is_some_and(|node| node.row.position >= position)
    }
}
