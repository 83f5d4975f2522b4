//! The operation log: frames of all origins, appended to segment files in commit order.

mod reader;
mod recovery;
mod salvage;
mod segment;
mod summary;
mod writer;

pub use reader::LogReader;
pub use recovery::{open_log, truncate_log};
pub use salvage::SalvageFile;
pub use summary::LogSummary;
pub use writer::LogWriter;
