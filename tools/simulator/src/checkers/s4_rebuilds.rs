//! S4: reads stay exact while the index has gaps. R3's wait demands that the rebuild ends.

use super::Read;
use super::s1_exact_reads::{self, ExpectedAnswer};
use crate::Simulation;
use crate::clients::Answer;

pub fn is_rebuilding(simulation: &Simulation, node: usize) -> bool {
    simulation.get_replica(node).get_status().rebuild.is_some()
}

pub fn check_answer(read: &Read, answer: &Answer, expected: &ExpectedAnswer<'_>) {
    if read.was_rebuilding {
        tracing::debug!("check: a read during a rebuild");
        s1_exact_reads::check_answer("S4", read, answer, expected);
    }
}
