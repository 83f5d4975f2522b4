//! The operation log: frames of all origins, appended to segment files in commit order.

mod erasure_marker;
mod map;
mod reader;
mod recovery;
mod rewrite;
mod salvage;
mod segment;
mod summary;
mod writer;

pub use erasure_marker::{read_erasure_time, write_erasure_time};
pub use map::StoredForm;
pub use reader::LogReader;
pub use recovery::{open_log, truncate_log};
pub use rewrite::{RewrittenSegment, SegmentRewriter};
pub use salvage::SalvageFile;
pub use summary::LogSummary;
pub use writer::LogWriter;
