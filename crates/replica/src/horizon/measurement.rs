//! Measures the time up to which this disk is clean, and will stay so.
//!
//! No write is stamped more than `compute_max_backdating` back. So the first report round has every put
//! and delete before that time. Once all members hold those, none writes an update below such a delete,
//! and the second round has the updates that they wrote earlier. A scan of the rows then finds the
//! oldest delete that still has a stored version below it, and the same for erased memories.

use recallstore_model::{LogPosition, SYSTEM_ASSISTANT, Timestamp};
use recallstore_replication::{Replicator, ReportRound, RoundStatus};
use recallstore_storage::{ExecutionMode, Row, RowKey, RowRun, StorageResult};

use super::context::CheckpointContext;
use super::erased_versions::ErasedVersionSearch;
use crate::Settings;
use crate::store::snapshot::Snapshot;

/// One step of the scan ends at the first key after this many rows.
const STEP_ROW_COUNT: usize = 1 << 20;

pub(super) struct MeasurementPass {
    round: ReportRound,
    stage: Stage,
    /// The result so far.
    time: Timestamp,
    /// The time of the latest checkpoint.
    previous_time: Timestamp,
    erased_versions: ErasedVersionSearch,
    page_cache_bytes: u64,
}

enum Stage {
    FirstRound,
    SecondRound,
    /// Waits until the row runs reach this position.
    Flushing(LogPosition),
    /// Holds the next key.
    Scanning(RowKey),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum PassStatus {
    Waiting,
    Advanced,
    /// The pass has published its result, or was aborted.
    Ended,
}

impl MeasurementPass {
    /// Returns `None` unless all members are connected.
    pub fn start(
        context: &impl CheckpointContext,
        previous_time: Timestamp,
        settings: &Settings,
    ) -> Option<Self> {
        let round = context.update_replicator(Replicator::start_replication_round)?;
        let time = round.complete_before() - settings.compute_max_backdating();
        let erased_versions = ErasedVersionSearch::default();
        Some(Self {
            round,
            stage: Stage::FirstRound,
            time,
            previous_time,
            erased_versions,
            page_cache_bytes: settings.estimate_page_cache_bytes(),
        })
    }

    pub fn advance_pass(
        &mut self,
        context: &impl CheckpointContext,
        snapshot: &Snapshot,
    ) -> StorageResult<PassStatus> {
        match self.stage {
            Stage::FirstRound | Stage::SecondRound => {
                return Ok(self.advance_round(context, snapshot));
            }
            Stage::Flushing(end) if snapshot.layout.flushed_range().end < end => {
                return Ok(PassStatus::Waiting);
            }
            Stage::Flushing(_) => self.stage = Stage::Scanning(RowKey::MIN),
            Stage::Scanning(start) => match self.scan_next_keys(snapshot, start)? {
                Some(next_key) => self.stage = Stage::Scanning(next_key),
                None => {
                    let time = self.time.truncate_to_second();
                    context.update_replicator(|replicator| {
                        replicator.set_measurement(&self.round, time, self.previous_time);
                    });
                    return Ok(PassStatus::Ended);
                }
            },
        }
        Ok(PassStatus::Advanced)
    }

    fn advance_round(
        &mut self,
        context: &impl CheckpointContext,
        snapshot: &Snapshot,
    ) -> PassStatus {
        let status = context.update_replicator(|replicator| {
            match (replicator.poll_replication_round(&mut self.round), &self.stage) {
                (RoundStatus::Aborted, _) => return PassStatus::Ended,
                (RoundStatus::Replicated(_), Stage::FirstRound) => {
                    let Some(round) = replicator.start_replication_round() else {
                        return PassStatus::Ended;
                    };
                    (self.round, self.stage) = (round, Stage::SecondRound);
                }
                // The snapshot is older than the protocol's state.
                (RoundStatus::Replicated(reported), _)
                    if snapshot.is_complete()
                        && reported.iter().all(|(origin, last)| {
                            snapshot.watermark.contains(origin.incarnation, last)
                        }) =>
                {
                    self.stage = Stage::Flushing(snapshot.log.end());
                }
                _ => return PassStatus::Waiting,
            }
            PassStatus::Advanced
        });
        if let Stage::Flushing(end) = self.stage {
            context.request_flush(end);
        }
        status
    }

    /// Lowers the result to each delete from `start` on that has a stored version below it. Returns
    /// the next key, or `None` after the last.
    fn scan_next_keys(
        &mut self,
        snapshot: &Snapshot,
        start: RowKey,
    ) -> StorageResult<Option<RowKey>> {
        let (mut key, mut delete_time) = (start, None);
        for (index, row) in
            RowRun::scan_operations(&snapshot.layout.row_runs, start, self.page_cache_bytes)
                .enumerate()
        {
            let row = row?;
            if row.key != key {
                if index >= STEP_ROW_COUNT {
                    return Ok(Some(row.key));
                }
                (key, delete_time) = (row.key, None);
            }
            if let Some(time) = self.erased_versions.examine_row(snapshot, &row)?
                && time < self.time
                && has_own_version(snapshot, row.key)?
            {
                tracing::debug!("found a stored version that only an erased one hides");
                self.time = time;
            }
            if snapshot.is_exported_delete(&row) {
                delete_time = Some(row.timestamp());
            } else if let Some(time) = delete_time.filter(|time| *time < self.time)
                && row.has_content()
                && snapshot.has_entry(&row)
                && is_own_memory(snapshot, &row)?
            {
                tracing::debug!("found a stored version below an old delete");
                self.time = time;
            }
        }
        Ok(None)
    }
}

fn has_own_version(snapshot: &Snapshot, key: RowKey) -> StorageResult<bool> {
    let is_stored = |row: &Row| snapshot.has_entry(row);
    let rows = snapshot.rows().select_rows(key, is_stored, 1, ExecutionMode::Blocking)?;
    rows.first().map_or(Ok(false), |row| is_own_memory(snapshot, row))
}

/// Compaction never removes an entry of the system assistant, and this shard serves no assistant of
/// its sibling.
fn is_own_memory(snapshot: &Snapshot, row: &Row) -> StorageResult<bool> {
    let entry = snapshot.read_row_entry(row, ExecutionMode::Blocking)?;
    let assistant = entry.as_entry().assistant();
    Ok(assistant != SYSTEM_ASSISTANT && snapshot.stored_shard.owns_assistant(assistant))
}
