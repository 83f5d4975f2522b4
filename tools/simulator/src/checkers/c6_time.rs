//! C6: no request or entry moves a replica's clock, and a wrong time stays with its own memory.

use std::time::Duration;

use recallstore_model::{DateTime, MAX_CLOCK_ERROR, OperationKind};

use super::commit::{Change, Commit, STEP_TOLERANCE, add_duration};
use crate::Simulation;
use crate::host::compute_wall_time;
use crate::model::fields::{CREATED_AT, UPDATED_AT};
use crate::model::holds_entry;

/// A timestamped key is accepted, and any key is remembered, for at least this long.
const MIN_KEY_LIFETIME: Duration = Duration::from_secs(3600);
/// A write above a future-dated version is dated at most this long after it.
const MAX_FUTURE_STEP: Duration = Duration::from_nanos(1 << 24);

pub fn get_key_lifetime(simulation: &Simulation) -> Duration {
    simulation.parameters.settings.history_retention.max(MIN_KEY_LIFETIME)
}

/// Returns the nanoseconds by which the time that the replica reports is ahead of the true time.
pub fn measure_offset(simulation: &Simulation, node: usize) -> i64 {
    let time = simulation.get_replica(node).get_time();
    time.0.wrapping_sub(compute_wall_time(simulation.now, 0).0).cast_signed()
}

/// A replica's time lies between the members' wall clocks, and a minority does not move it.
/// Call after each call of the replica.
pub fn check_clock(simulation: &mut Simulation, node: usize) {
    let (now, offset) = (simulation.now, measure_offset(simulation, node));
    simulation.get_process_mut(node).clock_offsets.record_value(now, offset);
    if offset == 0 {
        return;
    }
    let bounds = simulation.min_clock_offset_nanoseconds..=simulation.max_clock_offset_nanoseconds;
    require!(
        "C6",
        bounds.contains(&offset),
        "the time of node {node} is off by {offset} ns, but the wall clocks by {bounds:?}"
    );
    let wrong_count = simulation.nodes.iter().filter(|other| other.has_had_wrong_clock).count();
    let may_follow = simulation.nodes[node].has_had_wrong_clock
        || simulation.operator.has_sent_request
        || 2 * wrong_count >= simulation.nodes.len();
    require!("C6", may_follow, "{wrong_count} wrong clocks moved node {node} by {offset} ns");
}

pub fn check_commit(commit: &Commit<'_>, changes: &[Change]) {
    let Commit { simulation, write, window, held, .. } = commit;
    let (model, assistant) = (&simulation.model, &write.input.assistant);
    let is_erase = changes[0].record.get_operation() == OperationKind::Erase;
    let ids = changes.iter().map(|change| change.record.entry.as_entry().id()).chain([""]);
    let versions =
        ids.filter(|_| !is_erase).flat_map(|id| model.iter_versions(assistant, id, held));
    let history =
        versions.map(|record| record.entry.as_entry().timestamp()).max().unwrap_or_default();
    let timestamp = changes[0].record.request_timestamp;
    let tokens = commit.attempts.iter().map(|attempt| attempt.request.options.token.timestamp);
    // An erase follows the creations within the clock bound.
    let creations = (model.iter_records().take_while(|_| is_erase))
        .filter(|record| record.entry.as_entry().assistant() == assistant)
        .filter(|record| holds_entry(held, record.entry.as_entry()))
        .map(|record| record.creation);
    let accepted = write.key_timestamp.into_iter().chain(tokens.clone()).chain(creations);
    let latest =
        accepted.filter(|timestamp| !window.is_future_dated(*timestamp)).fold(history, Ord::max);
    let may_be_future_dated = latest > add_duration(window.min_time, MAX_CLOCK_ERROR);
    let max_step = if may_be_future_dated { MAX_FUTURE_STEP } else { Duration::ZERO };
    let max_timestamp = window.max_time.max(add_duration(latest, max_step));
    let max_age = match write.key_timestamp {
        None => Duration::ZERO,
        // A time that is not above the token has `Recall-First-Attempt` in its retries too.
        Some(_) if commit.is_first_attempt() && tokens.max() < Some(timestamp) => MAX_CLOCK_ERROR,
        // A late erase cannot tell whether future-dated memories were written after its request.
        Some(_) if is_erase && changes.len() > 1 => MAX_CLOCK_ERROR,
        Some(_) => get_key_lifetime(simulation),
    };
    require!(
        "C6",
        window.min_time <= add_duration(timestamp, max_age)
            && timestamp <= add_duration(max_timestamp, STEP_TOLERANCE),
        "{:?} has timestamp {timestamp} at the time {}, after versions up to {history}",
        commit.frame,
        window.max_time
    );
    if window.is_future_dated(timestamp) {
        tracing::debug!("check: a write follows a future-dated version");
    }
    if is_erase {
        check_erase(commit, changes);
    }
    let contents = changes.iter().filter(|change| change.record.get_operation().has_content());
    contents.for_each(|change| check_default_dates(commit, change));
}

/// An erase counts the live memories, and deletes only those that are future-dated.
fn check_erase(commit: &Commit<'_>, changes: &[Change]) {
    let (erase, future_start) =
        (changes[0].record.entry.as_entry(), add_duration(commit.window.min_time, MAX_CLOCK_ERROR));
    let is_explained = commit.window.watermarks.iter().any(|watermark| {
        let live = commit.simulation.model.list_live(|name| name == erase.assistant(), watermark);
        let is_future_dated = |id: &str| {
            (live.iter().filter(|memory| memory.winner.entry.as_entry().id() == id))
                .any(|memory| memory.creation_source.creation > future_start)
        };
        // A retry does not count the memories that were created after its time.
        let creations = live.iter().map(|memory| memory.creation_source.creation);
        let is_retry =
            commit.attempts.iter().all(|attempt| !attempt.request.options.is_first_attempt);
        let min_count = creations.clone().filter(|creation| !commit.may_precede(*creation)).count();
        let survivor_count = creations
            .filter(|creation| {
                is_retry && commit.may_precede(*creation) && *creation <= future_start
            })
            .count();
        let counts = min_count as u64..=(live.len() - survivor_count) as u64;
        erase.erased_count().is_some_and(|count| counts.contains(&count))
            && changes[1..]
                .iter()
                .all(|delete| is_future_dated(delete.record.entry.as_entry().id()))
    });
    require!(
        "C6",
        is_explained,
        "no state of the replica gives {:?} with the count {:?}",
        commit.frame,
        erase.erased_count()
    );
}

/// A default date is the request's timestamp, or the physical time if that one is future-dated.
fn check_default_dates(
    Commit { window, .. }: &Commit<'_>,
    Change { record, changes, base, .. }: &Change,
) {
    let (entry, timestamp) = (record.entry.as_entry(), record.request_timestamp);
    let dates = [
        (CREATED_AT, changes.created_at, entry.created_at()),
        (UPDATED_AT, changes.updated_at, entry.updated_at()),
    ];
    for (field, requested, date) in dates {
        // The state that it read can have the date of another attempt.
        let is_inherited = !record.has_written(field)
            || entry.operation() == OperationKind::Update
                && base.as_ref().is_some_and(|base| base.has_value_from(record, field));
        let is_timestamp = date == timestamp.into() && !window.is_future_dated(timestamp);
        let is_physical = timestamp > add_duration(window.min_time, MAX_CLOCK_ERROR)
            && (DateTime::from(window.min_time)..=window.max_time.into()).contains(&date);
        require!(
            "C6",
            requested.is_some() || is_inherited || is_timestamp || is_physical,
            "{entry:?} has the date {date} for timestamp {timestamp} at the time {}",
            window.max_time
        );
    }
}
