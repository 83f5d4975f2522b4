//! Seeded mutation tests: no input from a client or a peer may panic, stop or hang a replica.
//!
//! `RECALLSTORE_FUZZ_SCALE=100` multiplies the number of seeds.

mod cleanup;
mod entries;
mod filters;
mod harness;
mod messages;
mod mutation;
mod reversion;
mod tokens;

use std::panic::{AssertUnwindSafe, catch_unwind};

use fastrand::Rng;

fn run_seeds(seed_count: u64, mut run_case: impl FnMut(&mut Rng)) {
    let scale = std::env::var("RECALLSTORE_FUZZ_SCALE").map_or(1, |text| text.parse().unwrap());
    for seed in 0..seed_count * scale {
        let result = catch_unwind(AssertUnwindSafe(|| run_case(&mut Rng::with_seed(seed))));
        assert!(result.is_ok(), "seed {seed} panicked");
    }
}
