//! Verified reads from a fixed prefix of the log.

use std::sync::Arc;

use bytes::Bytes;
use recallstore_model::{Entries, Entry, EntryError, LogLocation, LogPosition, OwnedEntry};

use super::segment::Segment;
use crate::{Coverage, Damage, LogRange, ReadMode, StorageError, StorageResult, Volume};

/// Size of a sequential read. It fits a core's cache, so parsing does not read memory again.
const SCAN_BYTES: u64 = 512 << 10;
const PREFETCH_BYTES: u64 = 4 * SCAN_BYTES;

/// The synced prefix of the log at one moment. Clones are cheap.
#[derive(Clone, Default)]
pub struct LogReader {
    pub(super) segments: Arc<[Segment]>,
    pub(super) end: LogPosition,
}

impl LogReader {
    pub fn end(&self) -> LogPosition {
        self.end
    }

    /// Identifies the content of a non-empty `range`, for a run that is derived from it.
    pub fn get_coverage(&self, range: LogRange) -> Coverage {
        let (segment, _) = self.find_segment(LogPosition(range.end.0 - 1));
        Coverage { range, log_writer: segment.writer }
    }

    /// Splits `range` at the segment boundaries, which are frame boundaries too.
    pub fn split_by_segment(&self, mut range: LogRange) -> impl Iterator<Item = LogRange> + '_ {
        std::iter::from_fn(move || {
            let start = Some(range.start).filter(|start| *start < range.end)?;
            range.start = self.find_segment(start).1.min(range.end);
            Some(LogRange { start, end: range.start })
        })
    }

    pub fn read_entry(&self, location: LogLocation, mode: ReadMode) -> StorageResult<OwnedEntry> {
        let bytes = self.read_bytes(location.position, location.byte_count.into(), mode)?;
        Ok(OwnedEntry::parse(bytes).map_err(|_| Damage::LogEntry(location.position))?)
    }

    pub fn read_frame(&self, location: LogLocation, mode: ReadMode) -> StorageResult<Entries> {
        let bytes = self.read_bytes(location.position, location.byte_count.into(), mode)?;
        match Entries::parse_frames(bytes) {
            (frame, None) => Ok(frame),
            (_, Some((offset, _))) => Err(Damage::LogEntry(location.position + offset).into()),
        }
    }

    /// Reads at least one frame from the start of a non-empty `range`. If that frame is damaged,
    /// the error names the frame's start.
    pub fn read_frames(&self, range: LogRange) -> StorageResult<Entries> {
        let available_bytes = self.find_segment(range.start).1.min(range.end) - range.start;
        let mut byte_count = SCAN_BYTES.min(available_bytes);
        loop {
            let bytes = self.read_bytes(range.start, byte_count, ReadMode::Blocking)?;
            match Entries::parse_frames(bytes) {
                (frames, Some((_, error))) if frames.byte_count() == 0 => {
                    let is_truncated = matches!(error, EntryError::Truncated { .. });
                    if !is_truncated || byte_count == available_bytes {
                        return Err(Damage::LogEntry(range.start).into());
                    }
                    byte_count = available_bytes.min(4 * byte_count);
                }
                (frames, _) => return Ok(frames),
            }
        }
    }

    /// Yields all frames of `range` in groups, each with its position. It ends after an error.
    pub fn scan_frames(
        &self,
        mut range: LogRange,
    ) -> impl Iterator<Item = StorageResult<(LogPosition, Entries)>> + '_ {
        let mut prefetched_end = range.start;
        std::iter::from_fn(move || {
            let position = Some(range.start).filter(|start| *start < range.end)?;
            if prefetched_end < range.end.min(position + PREFETCH_BYTES as usize) {
                let (segment, segment_end) = self.find_segment(prefetched_end);
                let byte_count = PREFETCH_BYTES.min(segment_end.min(range.end) - prefetched_end);
                segment.file.prefetch_range(segment.to_file_offset(prefetched_end), byte_count);
                prefetched_end = prefetched_end + byte_count as usize;
            }
            let result = self.read_frames(range);
            range.start =
                result.as_ref().map_or(range.end, |frames| position + frames.byte_count());
            Some(result.map(|frames| (position, frames)))
        })
    }

    pub fn prefetch_entry(&self, location: LogLocation) {
        let (segment, _) = self.find_segment(location.position);
        let offset = segment.to_file_offset(location.position);
        segment.file.prefetch_range(offset, location.byte_count.into());
    }

    /// Makes the next `read_frames` at `position` read the device instead of the page cache.
    pub fn evict_frames(&self, position: LogPosition) {
        let (segment, _) = self.find_segment(position);
        segment.file.evict_range(segment.to_file_offset(position), SCAN_BYTES);
    }

    /// Overwrites a damaged entry with an intact copy of the same entry.
    pub fn repair_entry(
        &self,
        volume: &Volume,
        position: LogPosition,
        entry: Entry<'_>,
    ) -> StorageResult<()> {
        let (segment, _) = self.find_segment(position);
        let file = segment.open_for_repair(volume)?;
        file.write_all_at(&[entry.as_bytes()], segment.to_file_offset(position))?;
        Ok(file.sync_data()?)
    }

    /// If a segment starts at `position`, verifies its header on the device and repairs it.
    pub fn scrub_header(&self, volume: &Volume, position: LogPosition) -> StorageResult<()> {
        let (segment, _) = self.find_segment(position);
        if segment.start == position && !volume.verify_stored_header(&*segment.file) {
            segment.rewrite_header(volume)?;
        }
        Ok(())
    }

    fn read_bytes(&self, start: LogPosition, count: u64, mode: ReadMode) -> StorageResult<Bytes> {
        let (segment, _) = self.find_segment(start);
        let result =
            segment.file.read_bytes_at(segment.to_file_offset(start), count as usize, mode);
        result.map_err(|error| StorageError::from_read(error, Damage::LogEntry(start)))
    }

    /// Returns the segment that holds `position`, and the segment's end.
    pub(super) fn find_segment(&self, position: LogPosition) -> (&Segment, LogPosition) {
        let next_index = self.segments.partition_point(|segment| segment.start <= position);
        let end = self.segments.get(next_index).map_or(self.end, |next| next.start);
        (&self.segments[next_index - 1], end)
    }
}
