//! Conditions on `$id`. Ids are always compared as strings, even if they look like timestamps,
//! because two ids that name one instant are different memories.

use std::ops::Range;

use super::predicate::{Lookup, Predicate, Role};
use super::value::{Kind, Value};
use super::{Bitmap, RowGroup};

pub(super) fn matches_id(predicate: &Predicate, id: &[u8]) -> bool {
    predicate.matches_term(Role::Full, &Value::String(id.into()))
}

/// Returns the `rows` whose ids satisfy `predicate`, and the number of ids that it compared.
pub(super) fn select_rows(
    predicate: &Predicate,
    rows: Bitmap,
    group: &impl RowGroup,
) -> (Bitmap, usize) {
    const BISECTION_COST: usize = Bitmap::CAPACITY.ilog2() as usize;
    let is_match = |row| matches_id(predicate, group.get_id(row));
    let all_rows = 0..group.count_rows();
    match predicate.plan_lookup(Role::Full, Kind::String) {
        Lookup::Prefix(_) => {
            (rows & Bitmap::from_count(bisect(all_rows, is_match)), BISECTION_COST)
        }
        Lookup::Suffix(_) => {
            (rows - Bitmap::from_count(bisect(all_rows, |row| !is_match(row))), BISECTION_COST)
        }
        Lookup::Equal(operands) if operands.len() * BISECTION_COST < rows.len() => {
            let mut found = Bitmap::default();
            for id in operands.iter().filter_map(Value::as_text) {
                let row = bisect(all_rows.clone(), |row| group.get_id(row) < id);
                if row < all_rows.end && group.get_id(row) == id {
                    found.insert(row);
                }
            }
            (rows & found, operands.len() * BISECTION_COST)
        }
        _ => (rows.filter(is_match), rows.len()),
    }
}

/// Returns the first of `rows` for which `is_before` is false, or their end.
fn bisect(mut rows: Range<usize>, is_before: impl Fn(usize) -> bool) -> usize {
    while !rows.is_empty() {
        let middle = rows.start.midpoint(rows.end);
        rows = if is_before(middle) { middle + 1..rows.end } else { rows.start..middle };
    }
    rows.start
}
