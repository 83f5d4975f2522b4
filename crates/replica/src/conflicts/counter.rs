//! Counts the lost writes among the memories in which the index finds concurrent ones.

use std::collections::VecDeque;

use itertools::Itertools;
use recallstore_model::Version;
use recallstore_storage::{LogRange, ReadMode, Row, RowKey, StorageResult};

use super::index::NewCandidates;
use super::{HistoryReader, MemoryHistory};
use crate::snapshot::Snapshot;

/// Beyond this many waiting memories, further ones are counted with the entries at hand.
const MAX_WAITING_COUNT: usize = 1024;
/// Bounds the reads of a step while an entry stays missing, as during a partition.
const RETRIES_PER_STEP: usize = 16;

#[derive(Default)]
pub(super) struct ConflictCounter {
    /// The memories whose writers had seen entries that have not arrived.
    waiting: VecDeque<Candidate>,
}

struct Candidate {
    key: RowKey,
    least_version: Version,
    /// A conflict counts if the later of its two entries is in this range, so each counts once.
    range: LogRange,
}

impl ConflictCounter {
    /// Returns the number of writes that have newly lost.
    pub fn count_lost_writes(
        &mut self,
        snapshot: &Snapshot,
        NewCandidates { least_versions, range }: NewCandidates,
    ) -> StorageResult<usize> {
        let retry_count = self.waiting.len().min(RETRIES_PER_STEP);
        let retries = Vec::from_iter(self.waiting.drain(..retry_count));
        let new = least_versions.into_iter();
        let new = new.map(|(key, least_version)| Candidate { key, least_version, range });
        let (mut reader, mut lost_count) = (HistoryReader::new(snapshot), 0);
        for candidate @ Candidate { key, least_version, range } in retries.into_iter().chain(new) {
            let mut rows = snapshot.rows().list_rows(key, ReadMode::Blocking)?;
            // One more row has the state that a late update found.
            let is_older = |row: &Row| {
                row.version < least_version
                    && row.version.revision_time() <= least_version.revision_time()
            };
            rows.truncate(rows.iter().take_while(|row| !is_older(row)).count() + 1);
            let history = MemoryHistory { erases: reader.find_erases(&rows)?, rows };
            let findings = reader.find_conflicts(&history)?;
            if findings.is_incomplete && self.waiting.len() < MAX_WAITING_COUNT {
                self.waiting.push_back(candidate);
                continue;
            }
            let rows = history.map_rows_by_version();
            let is_new = |(lost, winner): &(Version, Version)| {
                range.contains(rows[lost].position.max(rows[winner].position))
            };
            let pairs = findings.lost_fields.keys().copied();
            let new_count = count_losers(pairs.clone().filter(is_new));
            if new_count == 0 {
                continue;
            }
            // A further attempt of the loser or the winner makes a new pair for a counted loss.
            let select_earlier = |rows: &[Row]| {
                Vec::from_iter(rows.iter().copied().filter(|row| row.position < range.start))
            };
            let earlier = MemoryHistory {
                rows: select_earlier(&history.rows),
                erases: select_earlier(&history.erases),
            };
            let earlier_count =
                count_losers(reader.find_conflicts(&earlier)?.lost_fields.into_keys());
            lost_count += new_count.min(count_losers(pairs).saturating_sub(earlier_count));
        }
        Ok(lost_count)
    }
}

/// Counts the distinct first versions of the sorted `pairs`.
fn count_losers(pairs: impl Iterator<Item = (Version, Version)>) -> usize {
    pairs.map(|(lost, _)| lost).dedup().count()
}
