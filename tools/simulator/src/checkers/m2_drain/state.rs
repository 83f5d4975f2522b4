//! What the checker knows of a drain.

use recallstore_model::Incarnation;

/// The period since a process stopped serving for its removal.
pub struct Drain {
    /// The processes that had written their own removal when it began.
    pub(super) departed_processes: Vec<Incarnation>,
    pub(super) max_holder_count: usize,
}
