//! Appends frames to the log under a group sync.

use recallstore_model::{Entries, Incarnation, LogPosition, VersionVector};

use super::segment::{Segment, SegmentKind};
use super::synced::{SyncedSequences, read_synced_sequences};
use crate::{CachePolicy, Directory, LogReader, StorageError, StorageResult, Volume};

/// Space is reserved in steps of this fraction of a segment, so most commits need no call.
const RESERVATIONS_PER_SEGMENT: u64 = 32;

pub struct LogWriter {
    volume: Volume,
    incarnation: Incarnation,
    segment_bytes: u64,
    end: LogPosition,
    /// The segment that this process appends to, and the file length that is reserved in it.
    active: Option<(Segment, u64)>,
    synced: SyncedSequences,
}

impl LogWriter {
    /// Continues the recovered log in a new segment, which the first append creates.
    pub fn new(
        volume: Volume,
        end: LogPosition,
        incarnation: Incarnation,
        segment_bytes: u64,
    ) -> Self {
        Self {
            volume,
            incarnation,
            segment_bytes,
            end,
            active: None,
            synced: SyncedSequences::default(),
        }
    }

    /// Adds the synced frames to `log`. The writer keeps no list of segments, so compaction can
    /// replace closed ones without waiting for a commit.
    pub fn extend_reader(&self, log: &mut LogReader) {
        if let Some((active, _)) = &self.active
            && (log.end..self.end).contains(&active.start)
        {
            log.segments = log.segments.iter().chain([active]).cloned().collect();
        }
        log.end = self.end;
        log.closed_end = self.active.as_ref().map_or(self.end, |(active, _)| active.start);
    }

    /// Ensures that appending `byte_count` bytes cannot fail for lack of space. `DiskFull` leaves
    /// the log usable; after any other error the replica must stop.
    pub fn reserve_space(&mut self, byte_count: usize) -> StorageResult<()> {
        let end = self.end;
        if self.active.as_ref().is_none_or(|(active, _)| end - active.start >= self.segment_bytes) {
            self.active = Some((self.create_segment()?, 0));
        }
        let (segment, reserved_length) = self.active.as_mut().expect("set above");
        let required_length = segment.to_file_offset(end + byte_count);
        if required_length > *reserved_length {
            let step_end = required_length + self.segment_bytes / RESERVATIONS_PER_SEGMENT;
            let length = step_end.min(self.segment_bytes).max(required_length);
            segment.file.reserve_space(*reserved_length, length - *reserved_length)?;
            *reserved_length = length;
        }
        Ok(())
    }

    /// Appends and syncs frames whose space is reserved. After an error the replica must stop:
    /// the kernel may have dropped the dirty pages, so a second sync would prove nothing.
    pub fn append_frames<'a>(
        &mut self,
        groups: impl IntoIterator<Item = &'a Entries>,
        cache_policy: CachePolicy,
    ) -> StorageResult<()> {
        let (segment, _) = self.active.as_ref().expect("reserve_space precedes append_frames");
        let groups = Vec::from_iter(groups);
        let parts: Vec<&[u8]> = groups.iter().map(|frames| &**frames.as_bytes()).collect();
        let offset = segment.to_file_offset(self.end);
        cache_policy.write_all_at(&*segment.file, &parts, offset).map_err(StorageError::Io)?;
        segment.file.sync_data().map_err(StorageError::Io)?;
        self.end = self.end + parts.iter().map(|part| part.len()).sum::<usize>();
        for last in groups.iter().filter_map(|frames| frames.iter().last()) {
            self.synced.advance_origin(last.origin(), last.sequence(), self.end);
        }
        self.synced.write_file(&self.volume);
        Ok(())
    }

    /// Makes the next append start a new segment.
    pub fn close_segment(&mut self) {
        if let Some((closed, _)) = self.active.take_if(|(active, _)| active.start < self.end) {
            closed.file.release_reserved_space();
        }
    }

    /// Records the recovered entries that have no rows on disk, which a power loss may have left
    /// out of the synced sequences. Call it before the first append.
    pub fn record_recovered_entries(&mut self, unflushed: &VersionVector) {
        for (origin, sequence) in read_synced_sequences(&self.volume) {
            self.synced.advance_origin(origin, sequence, LogPosition(0));
        }
        for (origin, sequence) in unflushed.iter() {
            self.synced.advance_origin(origin, sequence, self.end);
        }
        if !unflushed.is_empty() {
            self.synced.write_file(&self.volume);
        }
    }

    /// Replaces the corrupt records of the synced sequences. The log stays usable after an error.
    pub fn repair_synced_files(&mut self) -> StorageResult<()> {
        self.synced.repair_files(&self.volume)
    }

    /// Reports that the entries before `flushed_end` have rows on disk, which would reveal their loss.
    pub fn record_flush(&mut self, flushed_end: LogPosition) {
        self.synced.remove_flushed_origins(flushed_end);
    }

    fn create_segment(&self) -> StorageResult<Segment> {
        let (start, kind) = (self.end, SegmentKind::Original(self.incarnation));
        let name = kind.format_file_name(start);
        let file = self.volume.disk.create_file(Directory::Log, &name)?;
        self.volume.write_header(&*file)?;
        self.volume.disk.sync_directory(Directory::Log).map_err(StorageError::Io)?;
        Ok(Segment { start, kind, file })
    }
}
