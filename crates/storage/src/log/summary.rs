//! The sparse directory of one log range: which sequences of each origin it holds, and where.

use std::collections::BTreeMap;

use recallstore_model::{
    Dependencies, Entries, Incarnation, LogPosition, Origin, Sequence, Timestamp,
};
use serde::{Deserialize, Serialize};

use crate::{LogRange, LogReader};

/// An extent takes no frame that starts later than this after it. This bounds the bytes that a
/// lookup by sequence scans.
const EXTENT_BYTES: u64 = 1 << 20;

/// Consecutive frames of one origin. Frames of other origins may lie between them.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Extent {
    last_sequence: Sequence,
    start: LogPosition,
    end: LogPosition,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct LogSummary {
    origins: BTreeMap<Incarnation, (Origin, Vec<Extent>)>,
    max_timestamp: Timestamp,
    /// Of the entries that were in the range when it was summarized.
    dependencies: Dependencies,
}

impl LogSummary {
    pub fn max_timestamp(&self) -> Timestamp {
        self.max_timestamp
    }

    pub fn dependencies(&self) -> &Dependencies {
        &self.dependencies
    }

    /// Yields the last sequence of each origin in the range.
    pub fn iter_last_sequences(&self) -> impl Iterator<Item = (Origin, Sequence)> + '_ {
        let origins = self.origins.values();
        origins.filter_map(|(origin, extents)| Some((*origin, extents.last()?.last_sequence)))
    }

    /// Returns the first range of frames that held `sequence` or a later one, and its last sequence.
    pub fn locate_sequence(
        &self,
        incarnation: Incarnation,
        sequence: Sequence,
    ) -> Option<(LogRange, Sequence)> {
        let (_, extents) = self.origins.get(&incarnation)?;
        let index = extents.partition_point(|extent| extent.last_sequence < sequence);
        extents
            .get(index)
            .map(|&Extent { start, end, last_sequence }| (LogRange { start, end }, last_sequence))
    }

    pub fn count_resident_bytes(&self) -> usize {
        let origins = self.origins.values();
        origins.map(|pair @ (_, extents)| size_of_val(pair) + size_of_val(&extents[..])).sum()
    }

    pub(crate) fn record_frames(&mut self, frames: &Entries, position: LogPosition) {
        let mut frame_start = None;
        for (range, entry) in frames.iter_with_ranges() {
            self.dependencies.extend(entry.iter_dependencies());
            let (start, end) =
                (frame_start.take().unwrap_or(position + range.start), position + range.end);
            if !entry.ends_frame() {
                frame_start = Some(start);
                continue;
            }
            let frame = Extent { last_sequence: entry.sequence(), start, end };
            let slot = self.origins.entry(entry.incarnation());
            let (_, extents) = slot.or_insert_with(|| (entry.origin(), Vec::new()));
            match extents.last_mut() {
                Some(last) if start - last.start < EXTENT_BYTES => {
                    *last = Extent { start: last.start, ..frame };
                }
                _ => extents.push(frame),
            }
            self.max_timestamp = self.max_timestamp.max(entry.timestamp());
        }
    }

    /// Joins adjacent extents that compaction has shrunk in `log`, so that the summary grows with
    /// the stored bytes and not with all bytes that were ever written.
    pub(crate) fn join_extents(&mut self, log: &LogReader) {
        for (_, extents) in self.origins.values_mut() {
            extents.dedup_by(|next, previous| {
                let range = LogRange { start: previous.start, end: next.end };
                // The first test spares a long gap the sum over its segments.
                let can_join = log.get_segment_range(range.start).end >= next.start
                    && log.count_stored_bytes(range) <= EXTENT_BYTES;
                if can_join {
                    *previous = Extent { start: range.start, ..*next };
                }
                can_join
            });
        }
    }

    /// Adds the summary of the range that follows this one.
    pub(crate) fn append_summary(&mut self, next: &Self) {
        for (&incarnation, (origin, extents)) in &next.origins {
            self.origins.entry(incarnation).or_insert((*origin, Vec::new())).1.extend(extents);
        }
        self.dependencies.add_all(&next.dependencies);
        self.max_timestamp = self.max_timestamp.max(next.max_timestamp);
    }
}
