//! C1: the winner, and the order of the losers, depend only on the set of applied entries.

use super::Read;
use super::s1_exact_reads::check_answer;
use crate::clients::{Answer, Query};

/// A trace lists all versions of a memory. The model ranks them without knowing their arrival order.
pub fn check_trace(read: &Read, answer: &Answer, expected: &Answer) {
    if matches!(read.query, Query::Trace { .. }) {
        check_answer("C1", read, answer, expected);
    }
}
