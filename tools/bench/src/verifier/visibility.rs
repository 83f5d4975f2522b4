//! Which writes the answer to a search must, may and must not reflect.

use crate::history::{History, SearchRecord, WriteOutcome, WriteRecord};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Visibility {
    Required,
    Optional,
    Forbidden,
}

pub fn get_visibility(history: &History, write: &WriteRecord, search: &SearchRecord) -> Visibility {
    if write.started_at > search.finished_at {
        Visibility::Forbidden
    } else if is_promised(history, write, search) || is_in_watermark(write, search) == Some(true) {
        Visibility::Required
    } else {
        // Also if the receipt is above the watermark: an earlier attempt may be below it.
        Visibility::Optional
    }
}

/// Returns a write that the search had to see, but that its watermark excludes.
pub fn find_excluded_write<'a>(
    history: &'a History,
    search: &SearchRecord,
) -> Option<&'a WriteRecord> {
    history.writes.iter().find(|write| {
        is_promised(history, write, search) && is_in_watermark(write, search) == Some(false)
    })
}

/// Whether `write` precedes `search` in its session, or had reached every replica.
fn is_promised(history: &History, write: &WriteRecord, search: &SearchRecord) -> bool {
    let is_own = write.session_index == search.session_index;
    let limit = if is_own { search.started_at } else { history.converged_at };
    matches!(write.outcome, WriteOutcome::Acknowledged { finished_at, .. } if finished_at < limit)
}

fn is_in_watermark(write: &WriteRecord, search: &SearchRecord) -> Option<bool> {
    match write.outcome {
        WriteOutcome::Acknowledged { position, .. } => search.answer.includes_position(position?),
        WriteOutcome::Unknown => None,
    }
}
