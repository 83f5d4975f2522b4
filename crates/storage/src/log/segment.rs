//! One file of the log: a file header, then whole frames.

use std::sync::Arc;

use recallstore_model::{Incarnation, LogPosition};

use crate::File;
use crate::volume::FILE_HEADER_BYTES;

pub(super) const SEGMENT_SUFFIX: &str = ".log";

#[derive(Clone)]
pub(super) struct Segment {
    pub start: LogPosition,
    /// The only process that ever appended to this file.
    pub writer: Incarnation,
    pub file: Arc<dyn File>,
}

impl Segment {
    pub fn to_file_offset(&self, position: LogPosition) -> u64 {
        FILE_HEADER_BYTES + (position - self.start)
    }
}

pub(super) fn format_file_name(start: LogPosition, writer: Incarnation, suffix: &str) -> String {
    format!("{start}-{writer}{suffix}")
}
