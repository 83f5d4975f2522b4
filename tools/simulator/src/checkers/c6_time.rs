//! C6: a write's timestamp is a present or past reading of the version clock, and is refused only
//! for a documented cause. Its default dates follow the wall clocks instead.

use std::time::Duration;

use recallstore_model::{
    DateTime, ErrorCode, MAX_CLOCK_ERROR, OperationKind, RequestKey, StoreError, Timestamp,
    TimestampedKey,
};
use recallstore_replica::{Operation, Precondition, WriteAction, WriteRequest};

use super::commit::{Change, Commit, ExecutionWindow};
use crate::Simulation;
use crate::model::fields::{CREATED_AT, UPDATED_AT};
use crate::model::{Record, holds_entry};

/// A smaller difference between the version time and the date leaves a default date unchanged.
const MIN_DATE_CORRECTION_MICROS: i64 = 1_000_000;
/// From this difference on, all of it is subtracted. The correction is linear in between.
const FULL_DATE_CORRECTION_MICROS: i64 = 10_000_000;
/// Dates are truncated to microseconds, once in the entry and once in the checker's reading.
const DATE_TOLERANCE_MICROS: i64 = 2;

/// A timestamped key is accepted, and any key is remembered, for at least this long.
pub fn get_key_lifetime(simulation: &Simulation) -> Duration {
    let settings = &simulation.parameters.settings;
    settings.history_retention.max(settings.min_key_lifetime)
}

pub fn check_commit(commit: &Commit<'_>, changes: &[Change]) {
    let Commit { simulation, write, window, frame, .. } = commit;
    let timestamp = changes[0].record.request_timestamp;
    let max_age = match write.key_timestamp {
        None => Duration::ZERO,
        Some(_) if commit.is_first_attempt() => MAX_CLOCK_ERROR,
        Some(_) => get_key_lifetime(simulation),
    };
    require!(
        "C6",
        (window.min_time - max_age..=window.max_time).contains(&timestamp),
        "{frame:?} has timestamp {timestamp} at the time {}",
        window.max_time
    );
    if changes[0].record.get_operation() == OperationKind::Erase {
        check_erased_count(commit, &changes[0]);
    }
    let contents = changes.iter().filter(|change| change.record.get_operation().has_content());
    contents.for_each(|change| check_default_dates(commit, change));
}

/// In particular, no later held version and no delay in the replica causes the refusal of a retry.
pub fn check_refusal(
    simulation: &Simulation,
    WriteRequest { assistant, action, options }: &WriteRequest,
    window: &ExecutionWindow<'_>,
    error: &StoreError,
) {
    if error.code != ErrorCode::InvalidTimestamp {
        return;
    }
    let key = options.idempotency_key.as_deref().unwrap_or_default();
    let Ok(Some(timestamp)) = TimestampedKey::parse(key) else {
        panic!("violation C6: a write without a timestamped key got: {error}");
    };
    let max_age =
        if options.is_first_attempt { MAX_CLOCK_ERROR } else { get_key_lifetime(simulation) };
    let is_in_bounds =
        (window.max_time - max_age..=window.min_time + MAX_CLOCK_ERROR).contains(&timestamp);
    let names_later_state = |operation: &Operation| match operation {
        Operation::Update { precondition: Precondition::Matches(tags), .. } => {
            simulation.observations.entity_tags.find_latest_timestamp(tags) >= Some(timestamp)
        }
        _ => false,
    };
    let is_time_taken = |record: &Record| {
        let entry = record.entry.as_entry();
        let replaces_entry = |operation: &Operation| match operation {
            Operation::Put { id, .. } => id == entry.id(),
            Operation::Delete { id } => id == entry.id() && entry.operation().has_content(),
            Operation::Add { .. } | Operation::Update { .. } => false,
        };
        let is_replaced = match action {
            WriteAction::Batch(operations) => operations.iter().any(replaces_entry),
            _ => entry.operation().has_content(),
        };
        is_replaced
            && (entry.assistant(), record.creation) == (assistant.as_str(), timestamp)
            && entry.request().map(|request| request.key) != Some(RequestKey::new(assistant, key))
            && window.watermarks.iter().any(|watermark| holds_entry(watermark, entry))
    };
    let has_cause = !is_in_bounds
        || timestamp <= options.token.timestamp
        || options.is_first_attempt && timestamp <= window.max_time
        || matches!(action, WriteAction::Batch(batch) if batch.iter().any(names_later_state))
        || simulation.model.iter_records().any(is_time_taken);
    require!("T2", has_cause, "at the time {}, an attempt got: {error}", window.max_time);
}

/// An erase counts the unexpired memories, except those that were created at or after its time.
fn check_erased_count(commit: &Commit<'_>, Change { record, .. }: &Change) {
    let erase = record.entry.as_entry();
    let is_explained = commit.window.watermarks.iter().any(|watermark| {
        let live = commit.simulation.model.list_live(|name| name == erase.assistant(), watermark);
        let erased =
            live.iter().filter(|memory| memory.creation_source.creation < erase.timestamp());
        let [min_count, max_count] = [commit.window.max_date, commit.window.min_date]
            .map(|date| erased.clone().filter(|memory| !memory.is_expired(date)).count() as u64);
        erase.erased_count().is_some_and(|count| (min_count..=max_count).contains(&count))
    });
    require!(
        "C6",
        is_explained,
        "no state of the replica gives {erase:?} the count {:?}",
        erase.erased_count()
    );
}

/// A default date is the request's timestamp, less the lead of the version clock over the date.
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
        let offsets = &window.date_offsets;
        require!(
            "C6",
            requested.is_some()
                || is_inherited
                || offsets.iter().any(|offset| is_default_date(date, timestamp, offset / 1000)),
            "{entry:?} has the date {date} for timestamp {timestamp} and the offsets {offsets:?}"
        );
    }
}

fn is_default_date(date: DateTime, timestamp: Timestamp, offset_micros: i64) -> bool {
    let correction = DateTime::from(timestamp).0 - date.0;
    if correction != 0 {
        tracing::debug!("check: a default date differs from its timestamp");
    }
    let (min, full) = (MIN_DATE_CORRECTION_MICROS, FULL_DATE_CORRECTION_MICROS);
    let compute_correction = |offset: i64| match offset.abs() {
        magnitude if magnitude <= min => 0,
        magnitude if magnitude < full => offset.signum() * (magnitude - min) * full / (full - min),
        _ => offset,
    };
    let [lower, upper] =
        [-1, 1].map(|sign| compute_correction(offset_micros + sign * DATE_TOLERANCE_MICROS));
    (lower..=upper).contains(&correction)
}
