//! The worker threads of a process.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use recallstore_replica::Worker;

use crate::simulation::Event;
use crate::task::Task;

#[derive(Default)]
pub struct Threads {
    pub(super) pools: [WorkerPool; Worker::ALL.len()],
    /// Each task returns the event that handles its result.
    pub(super) suspended_tasks: BTreeMap<u64, Task<Event>>,
    /// Blocking requests run one at a time, because they hold view locks during disk calls.
    pub(super) waiting_requests: VecDeque<Event>,
    pub(super) is_request_running: bool,
    pub(super) is_exiting: bool,
    /// When the last of the suspended tasks resumes.
    pub(super) last_resume_at: Duration,
}

#[derive(Default)]
pub(super) struct WorkerPool {
    pub(super) awake_count: usize,
    pub(super) has_pending_wake: bool,
    pub(super) starved_until: Duration,
}
