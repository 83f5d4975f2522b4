//! The operands of conditions on `$created_at` and `$updated_at`.

use std::ops::Range;

use jiff::{SignedDuration, civil};

use super::value::{Value, parse_digits};

const EPOCH: civil::Date = civil::date(1970, 1, 1);

/// Returns the instants of a UTC year, month or day that is written as `YYYY[-MM[-DD]]`.
pub(super) fn parse_calendar_period(text: &[u8]) -> Option<Range<SignedDuration>> {
    let parse_field = |digits: &[u8]| Some(parse_digits(digits)? as i8);
    let (year, remainder) = text.split_first_chunk::<4>()?;
    let year = parse_digits(year)? as i16;
    let (first_day, day_count) = match *remainder {
        [] => {
            let first_day = civil::Date::new(year, 1, 1).ok()?;
            (first_day, first_day.days_in_year())
        }
        [b'-', _, _] => {
            let first_day = civil::Date::new(year, parse_field(&remainder[1..])?, 1).ok()?;
            (first_day, first_day.days_in_month().into())
        }
        [b'-', _, _, b'-', _, _] => {
            let (month, day) = (parse_field(&remainder[1..3])?, parse_field(&remainder[4..])?);
            (civil::Date::new(year, month, day).ok()?, 1)
        }
        _ => return None,
    };
    let start = first_day.duration_since(EPOCH);
    Some(start..start + SignedDuration::from_hours(24 * i64::from(day_count)))
}

/// Returns the instants that equal `operand`, or `None` if it is no date.
pub(super) fn parse_period(operand: &Value<'_>) -> Option<Range<SignedDuration>> {
    match operand {
        Value::Instant(instant, _) => Some(*instant..*instant + SignedDuration::from_nanos(1)),
        Value::String(text) => parse_calendar_period(text),
        _ => None,
    }
}

/// Returns the union of `periods` as disjoint periods in ascending order.
pub(super) fn join_periods(mut periods: Vec<Range<SignedDuration>>) -> Vec<Range<SignedDuration>> {
    periods.sort_unstable_by_key(|period| period.start);
    periods.dedup_by(|next, previous| {
        let overlaps = next.start <= previous.end;
        if overlaps {
            previous.end = previous.end.max(next.end);
        }
        overlaps
    });
    periods
}
