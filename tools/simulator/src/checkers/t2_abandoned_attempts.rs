//! T2: the acknowledged attempt has the greatest timestamp of all attempts that ever commit.

use crate::clients::{RetryStyle, Write};
use crate::model::get_last_entry;

/// Call when the client reports a receipt, and whenever an attempt commits.
pub fn check_attempt_order(write: &Write) {
    let (RetryStyle::Windows, Some(acknowledged)) = (write.input.style, write.final_timestamp)
    else {
        return;
    };
    for frame in &write.frames {
        let timestamp = get_last_entry(frame).timestamp();
        require!(
            "T2",
            timestamp <= acknowledged,
            "{frame:?} has timestamp {timestamp}, but the acknowledged attempt has {acknowledged}"
        );
    }
}
