//! T1: a replica that holds an attempt answers a repeat with its receipt or with `unknown`.
//!
//! A rate limit or an overload gives a repeat `unknown`, and refuses a request that has
//! `Recall-First-Attempt`. During a split, a repeat can get `wrong_shard`, or `behind_token` for a
//! child's token. The creation of an API key is repeatable only with the same caller's key and the
//! same token key.

use recallstore_model::limits::NO_MATCH_ID;
use recallstore_model::{Entries, ErrorCode, Sequence, StoreError, VersionVector};
use recallstore_replica::{WriteAction, WriteResponse};

use super::ages::is_aged;
use super::c6_time::get_key_lifetime;
use super::commit::Commit;
use crate::Simulation;
use crate::clients::{Attempt, CHILD_PART_REFUSAL, Write};
use crate::host::compute_wall_time;
use crate::model::{get_entry_id, get_last_entry, holds_entry};

/// Returns an attempt in `held` that has lost no entry under E1, and has not aged on `node` or is
/// within the lifetime of keys on every clock. An import has no key.
fn find_unexpired_attempt<'a>(
    simulation: &Simulation,
    node: usize,
    write: &'a Write,
    held: &VersionVector,
) -> Option<&'a Entries> {
    let time = compute_wall_time(simulation.now, simulation.observations.version_offsets.max);
    write.frames.iter().filter(|frame| holds_entry(held, get_last_entry(frame))).find(|frame| {
        frame.iter().all(|entry| {
            // A replica cannot tell whether a lost entry was part of the frame that follows it.
            let previous = (entry.incarnation(), Sequence(entry.sequence().0 - 1));
            let is_aged = is_aged(simulation, node, get_entry_id(entry));
            let may_repeat = write.key_timestamp.is_some() || is_aged;
            entry.request().is_some()
                && !(may_repeat && simulation.observations.losses.abandoned.contains(&previous))
                && !simulation.observations.compacted.is_removed(entry)
                && (!is_aged || entry.timestamp() + get_key_lifetime(simulation) > time)
        })
    })
}

pub fn check_commit(Commit { simulation, node, write, frame, held, .. }: &Commit<'_>) {
    let stored = find_unexpired_attempt(simulation, *node, write, held);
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
    let matches_frame = |frame: &Entries| {
        let actual = (receipts.iter())
            .map(|receipt| (receipt.origin, receipt.sequence, &*receipt.id, receipt.entity_tag));
        let expected = (frame.iter())
            .filter(|entry| entry.id() != NO_MATCH_ID && !entry.is_merging_update())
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
    node: usize,
    write: &Write,
    attempt: &Attempt,
    error: &StoreError,
) {
    if let Some(stored) =
        find_unexpired_attempt(simulation, node, write, &attempt.watermark_at_arrival)
    {
        // P1 checks that the replica no longer serves the assistant, and a token's parts are
        // decoded before the key is looked up.
        let is_allowed = !error.code.is_refusal()
            || error.message == CHILD_PART_REFUSAL
            || matches!(error.code, ErrorCode::CatchingUp | ErrorCode::WrongShard);
        require!("T1", is_allowed, "a replica that held {stored:?} refused its repeat: {error}");
    }
}
