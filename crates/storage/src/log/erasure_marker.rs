//! Records when the last complete erasure pass started, so that restarts cannot postpone the next.

use recallstore_model::Timestamp;

use crate::volume::parse_file_name;
use crate::{Directory, StorageResult, Volume};

const MARKER_SUFFIX: &str = ".erased";

/// Returns zero if no pass has completed.
pub fn read_erasure_time(volume: &Volume) -> StorageResult<Timestamp> {
    Ok(find_marker(volume)?.map_or(Timestamp(0), |(_, time)| time))
}

/// The time is the name of an empty file. Losing it only causes an early pass, so it is not synced.
pub fn write_erasure_time(volume: &Volume, time: Timestamp) -> StorageResult<()> {
    let name = format!("{:016x}{MARKER_SUFFIX}", time.0);
    match find_marker(volume)? {
        Some((previous, _)) => volume.disk.rename_file(Directory::Log, &previous, &name)?,
        None => drop(volume.disk.create_file(Directory::Log, &name)?),
    }
    Ok(())
}

fn find_marker(volume: &Volume) -> StorageResult<Option<(String, Timestamp)>> {
    Ok(volume.disk.list_files(Directory::Log)?.into_iter().find_map(|name| {
        parse_file_name(&name, MARKER_SUFFIX).map(|[time]| (name, Timestamp(time)))
    }))
}
