//! Ties a data directory to one restore.
//!
//! A restored cluster keeps its cluster id, so the headers of the earlier cluster's files still
//! match. If one member served those files, their later entries would undo the restore everywhere.

use anyhow::{Result, ensure};
use recallstore_model::DateTime;
use recallstore_storage::{Directory, Marker, Volume};

/// The cluster's `restored_at`, and the number of files that the restore has put into the log
/// directory. The first start sets that number to zero.
const RESTORE_MARKER: Marker<2> = Marker { suffix: ".restored" };

/// Marks the complete log that a restore has written.
pub fn mark_restored_log(volume: &Volume, restored_at: DateTime) -> Result<()> {
    let file_count = volume.disk.list_files(Directory::Log)?.len() as u64 + 1;
    write_marker(volume, [restored_at.0.cast_unsigned(), file_count])
}

/// Fails if the log has files from before `restored_at`, or from another restore.
pub(crate) fn check_restore_marker(volume: &Volume, restored_at: Option<DateTime>) -> Result<()> {
    let names = volume.disk.list_files(Directory::Log)?;
    let [stored, file_count] = RESTORE_MARKER.read_values(volume)?;
    let expected = restored_at.map_or(0, |time| time.0.cast_unsigned());
    let is_empty = stored == 0 && !names.iter().any(|name| name.ends_with(".log"));
    ensure!(
        is_empty || stored == expected && (file_count == 0 || names.len() as u64 <= file_count),
        "it has files of a cluster with another restored_at; move the data directory away, and \
         start with an empty one or with only the data that `restore` has written"
    );
    if [stored, file_count] != [expected, 0] {
        write_marker(volume, [expected, 0])?;
    }
    Ok(())
}

fn write_marker(volume: &Volume, values: [u64; 2]) -> Result<()> {
    RESTORE_MARKER.write_values(volume, values)?;
    Ok(volume.disk.sync_directory(Directory::Log)?)
}
