//! Evaluates a condition on the metadata summaries of a few rows, which costs less than a column.

use super::column::ColumnMatches;
use super::json::iter_elements;
use super::path::visit_values;
use super::predicate::{Predicate, Role};
use super::summary::Placeholder;
use super::value::Value;
use super::{Bitmap, RowGroup};

/// Skipping this much JSON costs about as much as decoding one short value.
const SUMMARY_BYTES_PER_VALUE: usize = 32;

/// Returns the `rows` in which a value of `path` satisfies `predicate`. Returns `None` if `group`
/// withholds a summary, or if a summary omits a value of `path`, so that a column must decide.
pub(super) fn select_rows(
    path: &str,
    predicate: &Predicate,
    rows: Bitmap,
    group: &impl RowGroup,
) -> Option<ColumnMatches> {
    let (mut satisfied_rows, mut cost) = (Bitmap::default(), 0);
    let is_match = |role, json| predicate.matches_term(role, &Value::decode(json));
    for row in rows.iter() {
        let (summary, mut has_placeholder) = (group.find_scannable_summary(row)?, false);
        let is_complete = visit_values(summary, path.as_bytes(), |json| {
            if Placeholder::parse(json).is_some() {
                has_placeholder = true;
            } else if is_match(Role::Full, json)
                || iter_elements(json).any(|element| is_match(Role::Element, element))
            {
                satisfied_rows.insert(row);
            }
        });
        if has_placeholder || !is_complete {
            return None;
        }
        cost += 1 + summary.len() / SUMMARY_BYTES_PER_VALUE;
    }
    Some(ColumnMatches { satisfied_rows, undecided_rows: None, cost })
}
