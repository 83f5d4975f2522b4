//! T1: a replica that holds an attempt answers a repeat with its receipt or with `unknown`.

use recallstore_model::{Entries, Entry, ErrorCode, OperationKind, StoreError, VersionVector};
use recallstore_replica::{WriteAction, WriteResponse};

use super::e1_retention::CompactedEntries;
use crate::clients::{Attempt, Write};
use crate::model::{Model, get_entry_id, get_last_entry, holds_entry};

/// Returns the latest attempt in `held`, unless E1 has allowed one of its entries to be removed.
pub fn find_unexpired_attempt<'a>(
    write: &'a Write,
    held: &VersionVector,
    compacted: &CompactedEntries,
) -> Option<&'a Entries> {
    write
        .find_latest_frame(held)
        .filter(|frame| !frame.iter().any(|entry| compacted.is_removed(entry)))
}

/// Returns the attempt that the new `frame` repeats: the latest in `held`. If that may have lost
/// its content, the replica may also have executed the request again, so the entries decide.
/// It must have done so if another update has replaced one of the attempt's updates.
pub fn find_repeated_attempt<'a>(
    model: &Model,
    write: &'a Write,
    frame: &Entries,
    held: &VersionVector,
    compacted: &CompactedEntries,
) -> Option<&'a Entries> {
    // Each attempt of a delete by filter is evaluated by itself.
    let latest = write.find_latest_frame(held).filter(|_| write.input.condition.is_none())?;
    if !latest.iter().any(|entry| compacted.contains(entry)) {
        return Some(latest).filter(|latest| !has_later_update(model, latest, held));
    }
    tracing::debug!("check: an attempt follows a compacted one");
    let get_ancestry = |entry: Entry<'_>| {
        (entry.creation() != entry.timestamp())
            .then(|| (entry.version().generation, entry.creation()))
    };
    write.frames.iter().filter(|stored| holds_entry(held, get_last_entry(stored))).find(|stored| {
        !has_later_update(model, stored, held)
            && stored.iter().zip(frame.iter()).all(|(old, new)| {
                (old.id(), old.text(), old.metadata(), old.embedding_bytes(), get_ancestry(old))
                    == (
                        new.id(),
                        new.text(),
                        new.metadata(),
                        new.embedding_bytes(),
                        get_ancestry(new),
                    )
            })
    })
}

fn has_later_update(model: &Model, stored: &Entries, held: &VersionVector) -> bool {
    let updates = stored.iter().filter(|entry| entry.operation() == OperationKind::Update);
    updates.filter_map(|entry| model.find_record(get_entry_id(entry))).any(|update| {
        let entry = update.entry.as_entry();
        model.find_live(entry.assistant(), entry.id(), held).is_some_and(|live| {
            live.generation == update.generation
                && stored.iter().all(|own| own != live.entry.as_entry())
        })
    })
}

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

pub fn check_failure(
    write: &Write,
    attempt: &Attempt,
    error: &StoreError,
    compacted: &CompactedEntries,
) {
    if let Some(stored) = find_unexpired_attempt(write, &attempt.watermark_at_arrival, compacted) {
        let is_allowed = !error.code.is_refusal()
            || error.code == ErrorCode::CatchingUp
            || !must_replay(attempt, stored);
        require!("T1", is_allowed, "a replica that held {stored:?} refused its repeat: {error}");
    }
}

fn must_replay(attempt: &Attempt, stored: &Entries) -> bool {
    Some(get_last_entry(stored).timestamp()) > attempt.request.options.replay_after
}
