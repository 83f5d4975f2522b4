//! Opens the log after a crash, and cuts it at a frame that cannot be read.

use recallstore_model::{Incarnation, LogPosition};

use super::salvage::SalvageFile;
use super::segment::{SEGMENT_SUFFIX, Segment};
use crate::volume::{FILE_HEADER_BYTES, parse_file_name};
use crate::{Directory, LogReader, StorageResult, Volume};

/// Opens the gapless prefix of the segments and makes it durable. The frames in it are not
/// verified yet: the caller replays those that no run covers, and truncates at a bad one.
pub fn open_log(volume: &Volume) -> StorageResult<LogReader> {
    let mut names = volume.disk.list_files(Directory::Log)?;
    names.sort();
    let (mut segments, mut end) = (Vec::new(), LogPosition(0));
    for name in &names {
        let Some((start, writer)) = parse_file_name(name, SEGMENT_SUFFIX) else { continue };
        let file = volume.disk.open_file(Directory::Log, name)?;
        let is_header_intact = volume.check_header(&*file, Directory::Log, name)?;
        let frame_bytes = file.get_length()?.saturating_sub(FILE_HEADER_BYTES);
        let segment = Segment { start: LogPosition(start), writer: Incarnation(writer), file };
        if frame_bytes == 0 {
            volume.disk.remove_file(Directory::Log, name)?;
        } else if segment.start != end {
            SalvageFile::rename_segment(volume, &segment)?;
        } else {
            if !is_header_intact {
                segment.rewrite_header(volume)?;
            }
            end = end + frame_bytes as usize;
            segments.push(segment);
        }
    }
    if let Some(last) = segments.last() {
        // A killed process leaves unsynced frames in the page cache, and a failed sync leaves
        // clean pages that the device never got. Recovery must read only what the device holds.
        last.file.sync_data()?;
        last.file.evict_range(0, last.to_file_offset(end));
    }
    volume.disk.sync_directory(Directory::Log)?;
    Ok(LogReader { segments: segments.into(), end })
}

/// Cuts the log at the frame boundary `end`, and returns the remaining log.
///
/// Recovery cannot tell a torn write from damage to synced frames, so intact frames after the
/// cut are kept in salvage files, from which the replica commits them again.
pub fn truncate_log(
    volume: &Volume,
    log: &LogReader,
    end: LogPosition,
) -> StorageResult<LogReader> {
    tracing::warn!(%end, cut_bytes = log.end - end, "truncating the log at an unreadable frame");
    let (segment, _) = log.find_segment(end);
    SalvageFile::copy_segment_suffix(volume, segment, end)?;
    segment.file.set_length(segment.to_file_offset(end))?;
    segment.file.sync_data()?;
    // The later segments no longer continue the prefix, so they become salvage files here.
    open_log(volume)
}
