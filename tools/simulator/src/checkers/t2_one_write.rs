//! T2: all attempts with a timestamped key write the same version, so none undoes a later write.
//!
//! The model gives the fields of an update the time of its key, and W3 compares its entry with that.

use recallstore_model::{OperationKind, Timestamp};

use super::commit::{Change, Commit};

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
