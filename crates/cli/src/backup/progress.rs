//! The progress bar of the commands that read or write a backup.

use indicatif::{ProgressBar, ProgressStyle};

/// It is drawn only on a terminal.
pub(super) fn create_progress_bar(total_bytes: u64) -> ProgressBar {
    let template = "{wide_bar} {bytes} of {total_bytes}, {bytes_per_sec}, {eta} left";
    let style = ProgressStyle::with_template(template).expect("the template is valid");
    ProgressBar::new(total_bytes).with_style(style)
}
