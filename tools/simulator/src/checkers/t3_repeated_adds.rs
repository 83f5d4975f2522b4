//! T3: the attempts of an add are one memory, and an add that is acknowledged as new is readable.
//!
//! The model dates that memory by its earliest attempt, so S1 verifies that no repeat undoes an erase.

use recallstore_model::{Entries, OperationKind, VersionVector};
use recallstore_replica::{Operation, WriteAction, WriteResponse};

use super::ages::is_aged;
use super::commit::{Change, Commit};
use crate::clients::Attempt;
use crate::model::Model;

/// An add gets another id only if its opaque key has expired and the earlier ids' memories are gone.
pub fn check_change(commit: &Commit<'_>, batch_index: usize, change: &Change) {
    let (Commit { simulation, node, write, window, .. }, entry) =
        (commit, change.record.entry.as_entry());
    let (WriteAction::Batch(_), OperationKind::Add) = (&write.input.action, entry.operation())
    else {
        return;
    };
    let model = &simulation.model;
    let adds =
        write.frames.iter().map(Entries::iter).filter_map(|mut frame| frame.nth(batch_index));
    for earlier in adds.take_while(|earlier| earlier.id() != entry.id()) {
        let has_expired = |watermark: &&VersionVector| {
            model.find_live(entry.assistant(), earlier.id(), watermark).is_none()
                && (model.iter_versions(entry.assistant(), earlier.id(), watermark))
                    .any(|record| is_aged(simulation, *node, record.get_id()))
        };
        require!(
            "T3",
            write.key_timestamp.is_none() && window.watermarks.iter().any(has_expired),
            "the attempts {earlier:?} and {entry:?} have different ids"
        );
    }
}

/// Any held entry of an add's id can hide the add, so the response must then report a replay.
pub fn check_acknowledgement(model: &Model, attempt: &Attempt, response: &WriteResponse) {
    let (request, held) = (&attempt.request, &attempt.watermark_at_arrival);
    let WriteAction::Batch(operations) = &request.action else { return };
    if response.is_replay || request.options.is_first_attempt {
        return;
    }
    for (operation, receipt) in operations.iter().zip(&response.receipts) {
        if let Operation::Add { .. } = operation {
            let stored = model.find_memory(&request.assistant, &receipt.id, held);
            require!("T3", stored.is_none(), "{receipt:?} is reported as new despite {stored:?}");
        }
    }
}
