//! A deterministic simulator that runs whole clusters of the shipped `Replica` on one thread.
//!
//! [`run_seed`] draws a cluster, a workload and faults from a seed, and [`Simulation`] also takes
//! scripted steps. A broken promise panics with `violation`, then the promise's label in
//! `docs/guarantees.md`. `journal/simulator.md` describes the design and what is faked.

mod bandwidth;
mod checkers;
mod clients;
mod compaction;
mod counters;
mod disk;
mod faults;
mod host;
mod membership;
mod model;
mod network;
mod parameters;
mod process;
mod random;
mod run;
mod script;
mod simulation;
mod splits;
mod task;
mod threads;
mod timeline;

pub use checkers::traffic::check_region_crossings;
pub use clients::{AttemptIndex, RetryStyle, WriteIndex};
pub use counters::{Counters, get_count, set_verbose};
pub use disk::{DiskFaults, Image};
pub use faults::{Corruption, Fault, LastCopyFault};
pub use membership::MemberRequest;
pub use parameters::{
    FIRST_EXPIRY_SEED, FIRST_MEMBERSHIP_SEED, FIRST_SPLIT_SEED, FIRST_TOMBSTONE_SEED, Parameters,
};
pub use process::Crash;
pub use run::{Report, run_seed};
pub use simulation::Simulation;
