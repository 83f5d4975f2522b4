//! T2: all attempts with a timestamped key write the same version, so none undoes a later write.
//!
//! The model gives the fields of an update the time of its key, and W3 compares its entry with that.
//!
//! Any receipt is final. A late delete or erase acts as it would have in time: it removes the later
//! updates of the version that it deletes, and they are reported (C3, C5). Attempts that have an
//! opaque key and the same `Recall-Key-Time` are one write too, but T3 treats their key as opaque.
//!
//! The *key lifetime* is the history retention, and at least `min_key_lifetime_seconds`. A replica
//! that holds no attempt can refuse a key's time with `invalid_timestamp`. Neither a stall nor
//! another session's write makes a retry's time invalid, unless that write has the same time to the
//! nanosecond.

mod state;

use std::collections::BTreeMap;

use recallstore_model::{OperationKind, Timestamp};

use super::commit::{Change, Commit};
use crate::model::Record;
use crate::model::fields::{Fields, REPORTED_FIELDS};

pub use self::state::KeptUpdates;

/// A put keeps each held field that was written after its time, unless its batch also deletes the
/// memory (C3). Its frame has nothing else.
pub fn check_kept_updates(commit: &Commit<'_>, changes: &[Change]) -> Vec<KeptUpdates> {
    let (model, assistant) = (&commit.simulation.model, &commit.write.input.assistant);
    let mut last_records = BTreeMap::<&str, &Record>::new();
    last_records
        .extend(changes.iter().map(|each| (each.record.entry.as_entry().id(), &each.record)));
    for Change { record, .. } in changes {
        if !record.get_operation().has_content() {
            last_records.remove(record.entry.as_entry().id());
        }
    }
    let (mut entries, mut kept) = (commit.frame.iter().skip(changes.len()), Vec::new());
    for (id, put) in last_records {
        let held = model.find_live(assistant, id, commit.held).map(|memory| memory.to_record());
        let Some(held) = held.filter(|held| held.generation < put.generation) else { continue };
        let is_later = |field: usize| put.generation < held.fields.get_rank(field).0.timestamp;
        let fields = Vec::from_iter(REPORTED_FIELDS.into_iter().filter(|field| is_later(*field)));
        if fields.is_empty() {
            continue;
        }
        tracing::debug!("check: a late put keeps later updates");
        let Some(entry) = entries.next().filter(|entry| entry.id() == id) else {
            panic!("violation T2: {put:?} undoes the fields {fields:?} of {held:?}");
        };
        let sources =
            std::array::from_fn(|field| if is_later(field) { &held.fields } else { &put.fields });
        let record = Record { fields: Fields::from_sources(sources), ..put.merge_with(entry) };
        let is_expected = record.fields.matches_entry(entry)
            && entry.is_merging_update()
            && (entry.version().generation, entry.creation()) == (put.generation, put.creation);
        require!("T2", is_expected, "expected {record:?}, got {:?}", entry.to_content());
        kept.push(KeptUpdates { record, fields });
    }
    require!("W3", entries.next().is_none(), "{:?} has an unexpected entry", commit.frame);
    kept
}

pub fn check_change(commit: &Commit<'_>, batch_index: usize, change: &Change) {
    let (Commit { write, .. }, entry) = (commit, change.record.entry.as_entry());
    let Some(key_timestamp) = write.key_timestamp else { return };
    let max_timestamp = match (entry.operation(), &change.base) {
        // The entry of a late update also carries the later state that it read.
        (OperationKind::Update, Some(base))
            if base.entry.as_entry().timestamp() >= key_timestamp =>
        {
            Timestamp(base.entry.as_entry().timestamp().0 + 1)
        }
        _ => key_timestamp,
    };
    require!(
        "T2",
        (key_timestamp..=max_timestamp).contains(&entry.timestamp()),
        "{entry:?} has timestamp {}, but its key has {key_timestamp}",
        entry.timestamp()
    );
    if let OperationKind::Put | OperationKind::Add = entry.operation() {
        let first = write.frames[0].iter().nth(batch_index);
        let is_same_tag = first.is_some_and(|first| first.entity_tag() == entry.entity_tag());
        require!("T2", is_same_tag, "the attempts {first:?} and {entry:?} have different ETags");
    }
}
