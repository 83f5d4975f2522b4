//! C3: a delete or erase beats every concurrent update of what it removed.

use recallstore_model::{Entry, OperationKind};

use crate::model::Record;

/// An update must keep the generation and the creation time of a live version. Whatever removes
/// that version then also removes the update, which S1 verifies in every read.
pub fn check_update(entry: Entry<'_>, base: Option<&Record>) {
    if entry.operation() == OperationKind::Update {
        let stored = (entry.version().generation, entry.creation());
        let expected = base.map(|base| (base.generation, base.creation));
        require!(
            "C3",
            Some(stored) == expected,
            "{entry:?} has (generation, creation) {stored:?}, but the live version is {base:?}"
        );
    }
}
