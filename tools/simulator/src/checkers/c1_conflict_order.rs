//! C1: the winner, and the order of the losers, depend only on the set of applied entries.

use super::Read;
use super::e1_retention::CompactedEntries;
use super::s1_exact_reads::check_answer;
use crate::clients::{Answer, Query};

const MAX_TRACE_VERSION_COUNT: usize = 1000;

/// A trace lists all versions of a memory. The model ranks them without knowing their arrival order.
/// It adapts `expected` to the losers that E1 has allowed to be bare or absent.
pub fn check_trace(
    read: &Read,
    answer: &Answer,
    expected: &mut Answer,
    compacted: &CompactedEntries,
) {
    if !matches!(read.query, Query::Trace { .. }) {
        return;
    }
    for loser in expected.entries.split_off(expected.entries.len().min(1)) {
        let entry = loser.as_entry();
        match answer.entries.iter().find(|served| served.as_entry().version() == entry.version()) {
            Some(served) if served.as_entry().is_bare() => {
                expected.entries.push(entry.to_bare_entry())
            }
            None if compacted.is_removed(entry) => {}
            _ => expected.entries.push(loser),
        }
    }
    // The limit counts the memory's remaining versions, so a hiding erase is extra.
    let has_erase = expected.entries.first().is_some_and(|entry| entry.as_entry().id().is_empty());
    let limit = MAX_TRACE_VERSION_COUNT + usize::from(has_erase);
    expected.has_more = expected.entries.len() > limit;
    expected.entries.truncate(limit);
    check_answer("C1", read, answer, expected);
}
