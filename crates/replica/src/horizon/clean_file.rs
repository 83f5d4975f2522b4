//! Stores the clean time of the disk, and the horizons that it knows.
//!
//! They are the name of an empty file, so a full disk and corrupt data cannot affect them. Of several
//! files, as after one directory was copied over another, the lowest clean time counts.

use std::time::Duration;

use recallstore_model::{Incarnation, Sequence, Timestamp, VersionVector};
use recallstore_replication::{CleanState, CleanTime, HorizonVote, Replicator};
use recallstore_storage::{Directory, Marker, SalvageFile, StorageError, StorageResult, Volume};

use crate::Settings;
use crate::store::snapshot::Snapshot;

const CLEAN_MARKER: Marker<7> = Marker { suffix: ".clean" };

/// Gives the stored state to `replicator`. `downtime` is by the wall clock, if it is known.
pub(crate) fn restore_clean_state(
    volume: &Volume,
    replicator: &mut Replicator,
    snapshot: &Snapshot,
    downtime: Option<Duration>,
    settings: &Settings,
) -> StorageResult<()> {
    let state =
        read_clean_state(volume, !snapshot.watermark.is_empty() || has_salvage_files(volume)?)?;
    // Old snapshots of several disks could otherwise serve each other, and lose those writes.
    let may_be_obsolete = state.clean.is_some() && downtime >= Some(settings.tombstone_retention);
    if may_be_obsolete {
        tracing::warn!(
            "the disk was unused for the tombstone retention, so it needs a ready peer or all members"
        );
    }
    replicator.set_clean_state(state, may_be_obsolete);
    replicator.record_logged_horizon(snapshot.control.checkpoints.get_horizon());
    Ok(())
}

/// Whether recovery has cut the log before the checkpoint of its clean time. A delete that is missing
/// since then may return as a compacted range, while the runs still have a version below it.
pub(crate) fn is_cut_before_checkpoint(
    volume: &Volume,
    watermark: &VersionVector,
) -> StorageResult<bool> {
    let (origin, sequence) = read_clean_state(volume, true)?.clean.unwrap_or_default().record;
    Ok(!watermark.contains(origin, sequence) && has_salvage_files(volume)?)
}

fn has_salvage_files(volume: &Volume) -> StorageResult<bool> {
    Ok(!SalvageFile::list_files(volume)?.is_empty())
}

/// A log that has entries and no such file has the clean time zero, as after an upgrade.
fn read_clean_state(volume: &Volume, has_entries: bool) -> StorageResult<CleanState> {
    let values = CLEAN_MARKER.list_values(volume)?.into_iter().min();
    let [time, origin, sequence, horizons @ ..] = values.unwrap_or_default();
    let [proposed, prepared, aborted, committed] = horizons.map(Timestamp);
    let record = (Incarnation(origin), Sequence(sequence));
    Ok(CleanState {
        clean: (has_entries || values.is_some())
            .then_some(CleanTime { time: Timestamp(time), record }),
        horizon: HorizonVote { proposed, prepared, aborted, committed },
    })
}

/// After `DiskFull` nothing has changed.
pub(super) fn write_clean_state(volume: &Volume, state: CleanState) -> StorageResult<()> {
    let CleanTime { time, record: (origin, sequence) } = state.clean.unwrap_or_default();
    let HorizonVote { proposed, prepared, aborted, committed } = state.horizon;
    let values = [time.0, origin.0, sequence.0, proposed.0, prepared.0, aborted.0, committed.0];
    // A log without the file already has these values.
    if values == [0; 7] && CLEAN_MARKER.list_values(volume)?.is_empty() {
        return Ok(());
    }
    CLEAN_MARKER.write_values(volume, values)?;
    volume.disk.sync_directory(Directory::Log).map_err(StorageError::Io)
}

/// Gives a restored log the clean `time` of its backup.
pub fn store_clean_time(volume: &Volume, time: Timestamp) -> StorageResult<()> {
    let clean = Some(CleanTime { time, ..CleanTime::default() });
    write_clean_state(volume, CleanState { clean, ..CleanState::default() })
}
