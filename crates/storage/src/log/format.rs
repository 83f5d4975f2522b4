//! Refuses a log of a newer release, and makes older releases refuse one that this release opened.

use recallstore_model::DISK_FORMAT_VERSION;

use crate::file_names::is_entry_file;
use crate::{Directory, StorageResult, Volume};

/// A file that has only a header. Old segments keep theirs, so an upgraded log would otherwise look
/// old until its next append. It has a segment's name because every release checks those files.
pub(super) const GUARD_FILE_NAME: &str = "0-0.log";

/// Checks the headers of the log files in `names` before recovery changes any of them, and writes
/// the guard if one has an older version. The caller syncs the directory.
pub(super) fn check_format_versions(volume: &Volume, names: &[String]) -> StorageResult<()> {
    let (mut has_older_file, mut has_current_guard) = (false, false);
    for name in names {
        if is_entry_file(name) {
            let file = volume.disk.open_file(Directory::Log, name)?;
            let version = volume.read_format_version(&*file, Directory::Log, name)?;
            has_older_file |= version.is_some_and(|version| version < DISK_FORMAT_VERSION);
            has_current_guard |= name == GUARD_FILE_NAME && version == Some(DISK_FORMAT_VERSION);
        }
    }
    if has_older_file && !has_current_guard {
        tracing::info!(version = DISK_FORMAT_VERSION, "upgrading the disk format");
        let guard = volume.disk.create_file(Directory::Log, GUARD_FILE_NAME)?;
        volume.write_header(&*guard)?;
        guard.sync_data()?;
    }
    Ok(())
}
