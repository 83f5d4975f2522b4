//! The sparse directory of one log range: which sequences of each origin it holds, and where.

use std::collections::BTreeMap;

use recallstore_model::{Entries, Incarnation, LogPosition, Origin, Sequence, Timestamp};
use serde::{Deserialize, Serialize};

use crate::LogRange;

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
}

impl LogSummary {
    pub fn max_timestamp(&self) -> Timestamp {
        self.max_timestamp
    }

    /// Yields the last sequence of each origin in the range.
    pub fn iter_last_sequences(&self) -> impl Iterator<Item = (Origin, Sequence)> + '_ {
        let origins = self.origins.values();
        origins.filter_map(|(origin, extents)| Some((*origin, extents.last()?.last_sequence)))
    }

    /// Returns the first range of frames that holds `sequence` or a later one.
    pub fn locate_sequence(
        &self,
        incarnation: Incarnation,
        sequence: Sequence,
    ) -> Option<LogRange> {
        let (_, extents) = self.origins.get(&incarnation)?;
        let index = extents.partition_point(|extent| extent.last_sequence < sequence);
        extents.get(index).map(|&Extent { start, end, .. }| LogRange { start, end })
    }

    pub(crate) fn record_frames(&mut self, frames: &Entries, position: LogPosition) {
        let mut start = position;
        for (offset, entry) in frames.iter_with_offsets().filter(|(_, entry)| entry.ends_frame()) {
            let end = position + offset + entry.byte_count();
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
            start = end;
        }
    }

    /// Adds the summary of the range that follows this one.
    pub(crate) fn append_summary(&mut self, next: &Self) {
        for (&incarnation, (origin, extents)) in &next.origins {
            self.origins.entry(incarnation).or_insert((*origin, Vec::new())).1.extend(extents);
        }
        self.max_timestamp = self.max_timestamp.max(next.max_timestamp);
    }
}
