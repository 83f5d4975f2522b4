//! The range of the log that a run is derived from.

use std::fmt;

use bytemuck::{Pod, Zeroable};
use recallstore_model::{Incarnation, LogLocation, LogPosition, Timestamp};

use crate::file_names::parse_file_name;

/// The half-open range `start..end` of the log. Both ends are frame boundaries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Pod, Zeroable)]
#[repr(C)]
pub struct LogRange {
    pub start: LogPosition,
    pub end: LogPosition,
}

impl LogRange {
    pub fn contains(self, position: LogPosition) -> bool {
        (self.start..self.end).contains(&position)
    }

    pub fn overlaps(self, other: Self) -> bool {
        self.start < other.end && other.start < self.end
    }

    pub fn byte_count(self) -> u64 {
        self.end - self.start
    }

    pub(super) fn to_file_name(self) -> String {
        format!("{self}.run")
    }

    pub fn from_file_name(name: &str) -> Option<Self> {
        let [start, end] = parse_file_name(name, ".run")?;
        (start < end).then_some(Self { start: LogPosition(start), end: LogPosition(end) })
    }
}

impl From<LogLocation> for LogRange {
    fn from(location: LogLocation) -> Self {
        Self { start: location.position, end: location.position + location.byte_count as usize }
    }
}

impl fmt::Display for LogRange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}", self.start, self.end)
    }
}

/// The log content that a run reflects.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub struct Coverage {
    pub range: LogRange,
    /// The process that appended the last byte of `range`. A process appends to one log and
    /// never truncates it, so this identifies the whole log prefix, as a hash of it would.
    pub log_writer: Incarnation,
    /// The latest rewrite in `range`, or zero. A run may omit what compaction removed, so it
    /// matches only a log that descends from that rewrite, and not an older or diverged copy.
    pub rewriter: Incarnation,
    pub rewrite_number: u64,
    /// The size of `range` in the log when the run was written. What compaction has removed from
    /// the log since then is dead in the run too.
    pub stored_bytes: u64,
    /// The horizon of the log's `DropPoint` when the run was written.
    pub drop_horizon: Timestamp,
}
