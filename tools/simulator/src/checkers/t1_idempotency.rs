//! T1: a replica that holds an attempt answers a repeat with its receipt or with `unknown`.

use recallstore_model::limits::NO_MATCH_ID;
use recallstore_model::{Entries, ErrorCode, OperationKind, Sequence, StoreError, VersionVector};
use recallstore_replica::{WriteAction, WriteResponse};

use super::c6_time::get_key_lifetime;
use super::commit::{Commit, add_duration};
use crate::Simulation;
use crate::clients::{Attempt, Write};
use crate::host::compute_wall_time;
use crate::model::{get_last_entry, holds_entry};

/// Returns an attempt in `held` that has lost no entry under E1, and is within the lifetime of keys
/// on every clock. An import has no key.
fn find_unexpired_attempt<'a>(
    simulation: &Simulation,
    write: &'a Write,
    held: &VersionVector,
) -> Option<&'a Entries> {
    let time = compute_wall_time(simulation.now, simulation.max_clock_offset_nanoseconds);
    write.frames.iter().filter(|frame| holds_entry(held, get_last_entry(frame))).find(|frame| {
        frame.iter().all(|entry| {
            // A replica cannot tell whether a lost entry was part of the frame that follows it.
            let previous = (entry.incarnation(), Sequence(entry.sequence().0 - 1));
            let retention = simulation.parameters.settings.history_retention;
            let may_repeat =
                write.key_timestamp.is_some() || add_duration(entry.timestamp(), retention) <= time;
            entry.request().is_some()
                && !(may_repeat && simulation.observations.losses.abandoned.contains(&previous))
                && !simulation.observations.compacted.is_removed(entry)
                && add_duration(entry.timestamp(), get_key_lifetime(simulation)) > time
        })
    })
}

pub fn check_commit(Commit { simulation, write, frame, held, .. }: &Commit<'_>) {
    let stored = find_unexpired_attempt(simulation, write, held);
    require!("T1", stored.is_none(), "{frame:?} repeats {stored:?}, which its replica held");
    if write.frames.iter().any(|earlier| holds_entry(held, get_last_entry(earlier))) {
        tracing::debug!("check: an attempt follows a compacted one");
    }
    if write.frames.len() > 1 {
        tracing::debug!("check: several attempts of a write committed");
    }
}

pub fn check_receipts(write: &Write, response: &WriteResponse) {
    let receipts = &response.receipts;
    let is_erase = matches!(write.input.action, WriteAction::Erase);
    let matches_frame = |frame: &Entries| {
        let actual = (receipts.iter())
            .map(|receipt| (receipt.origin, receipt.sequence, &*receipt.id, receipt.entity_tag));
        let expected = (frame.iter())
            .filter(|entry| !is_erase || entry.operation() == OperationKind::Erase)
            .filter(|entry| entry.id() != NO_MATCH_ID)
            .map(|entry| (entry.origin(), entry.sequence(), entry.id(), entry.entity_tag()));
        actual.eq(expected)
            && response.erased_count == frame.iter().find_map(|entry| entry.erased_count())
    };
    // Only its time can protect later puts from the repeat of a delete by filter that has no frame.
    let may_be_empty = match write.input.action {
        WriteAction::DeleteMatching(_) => write.key_timestamp.is_some(),
        ref action => matches!(action, WriteAction::Import(_)),
    };
    require!(
        "T1",
        may_be_empty && receipts.is_empty() || write.frames.iter().any(matches_frame),
        "{receipts:?} match none of {:?}",
        write.frames
    );
}

pub fn check_failure(
    simulation: &Simulation,
    write: &Write,
    attempt: &Attempt,
    error: &StoreError,
) {
    if let Some(stored) = find_unexpired_attempt(simulation, write, &attempt.watermark_at_arrival) {
        let is_allowed = !error.code.is_refusal() || error.code == ErrorCode::CatchingUp;
        require!("T1", is_allowed, "a replica that held {stored:?} refused its repeat: {error}");
    }
}
