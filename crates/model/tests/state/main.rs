//! Tests of the function from a memory's entries to its state.

mod conflicts;
mod history;
mod merges;
