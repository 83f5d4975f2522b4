//! T1: a replica that holds an attempt answers a repeat with its receipt or with `unknown`.

use recallstore_model::{Entries, Entry, ErrorCode, StoreError};
use recallstore_replica::{WriteAction, WriteResponse};

use crate::clients::{Attempt, Write};
use crate::model::get_last_entry;

/// `stored` is the latest attempt that the replica held when it appended `frame`.
pub fn check_new_frame(write: &Write, frame: &Entries, stored: Option<&Entries>) {
    if let Some(stored) = stored {
        let mut attempts = write.iter_attempts_in_doubt(get_last_entry(frame).incarnation());
        let is_requested = attempts.any(|attempt| !must_replay(attempt, stored));
        require!("T1", is_requested, "{frame:?} repeats {stored:?}, which its replica held");
    }
    if let (WriteAction::Batch(_), [first, _, ..]) = (&write.input.action, &write.frames[..]) {
        tracing::debug!("check: several attempts of a write committed");
        let has_same_ids = first.iter().map(Entry::id).eq(frame.iter().map(Entry::id));
        require!("T1", has_same_ids, "the attempts {first:?} and {frame:?} have different ids");
    }
}

pub fn check_receipts(write: &Write, response: &WriteResponse) {
    let receipts = &response.receipts;
    let matches_frame = |frame: &Entries| {
        let actual =
            receipts.iter().map(|receipt| (receipt.origin, receipt.sequence, &*receipt.id));
        actual.eq(frame.iter().map(|entry| (entry.origin(), entry.sequence(), entry.id())))
    };
    let is_empty_delete = receipts.is_empty() && write.input.condition.is_some();
    require!(
        "T1",
        is_empty_delete || write.frames.iter().any(matches_frame),
        "{receipts:?} match none of {:?}",
        write.frames
    );
}

pub fn check_failure(write: &Write, attempt: &Attempt, error: &StoreError) {
    if let Some(stored) = write.find_latest_frame(&attempt.watermark_at_arrival) {
        let is_allowed = !error.code.is_refusal()
            || error.code == ErrorCode::CatchingUp
            || !must_replay(attempt, stored);
        require!("T1", is_allowed, "a replica that held {stored:?} refused its repeat: {error}");
    }
}

fn must_replay(attempt: &Attempt, stored: &Entries) -> bool {
    Some(get_last_entry(stored).timestamp()) > attempt.request.options.replay_after
}
