//! The fixed seeds.

use std::ops::Range;
use std::sync::Mutex;
use std::thread;

use recallstore_simulator::{
    FIRST_EXPIRY_SEED, FIRST_MEMBERSHIP_SEED, FIRST_SPLIT_SEED, FIRST_TOMBSTONE_SEED, Fault,
    Report, run_seed,
};

const SEED_COUNT: u64 = 400;
const MEMBERSHIP_SEED_COUNT: u64 = 120;
const SPLIT_SEED_COUNT: u64 = 50;
const TOMBSTONE_SEED_COUNT: u64 = 60;
const EXPIRY_SEED_COUNT: u64 = 50;
/// One event message per line. Lines that start with `#` are headings.
const REQUIRED_EVENTS: &str = include_str!("required-events.txt");

#[test]
fn fixed_seeds_keep_every_promise_and_reach_every_rare_path() {
    check_seeds(0..SEED_COUNT, REQUIRED_EVENTS, &Fault::FAILURES);
}

#[test]
fn fixed_seeds_with_membership_changes_keep_every_promise() {
    let seeds = FIRST_MEMBERSHIP_SEED..FIRST_MEMBERSHIP_SEED + MEMBERSHIP_SEED_COUNT;
    check_seeds(seeds, include_str!("required-membership-events.txt"), &Fault::MEMBERSHIP);
}

#[test]
fn fixed_seeds_with_splits_keep_every_promise() {
    let seeds = FIRST_SPLIT_SEED..FIRST_SPLIT_SEED + SPLIT_SEED_COUNT;
    check_seeds(seeds, include_str!("required-split-events.txt"), &[]);
}

#[test]
fn fixed_seeds_with_dropped_tombstones_keep_every_promise() {
    let seeds = FIRST_TOMBSTONE_SEED..FIRST_TOMBSTONE_SEED + TOMBSTONE_SEED_COUNT;
    check_seeds(seeds, include_str!("required-tombstone-events.txt"), &Fault::OLD_DISKS);
}

#[test]
fn fixed_seeds_with_expiring_memories_keep_every_promise() {
    let seeds = FIRST_EXPIRY_SEED..FIRST_EXPIRY_SEED + EXPIRY_SEED_COUNT;
    check_seeds(seeds, include_str!("required-expiry-events.txt"), &[]);
}

/// Uses every core, which would otherwise idle after the short tests have finished.
fn run_seeds(seeds: Range<u64>) -> Report {
    let (seeds, total) = (Mutex::new(seeds), Mutex::new(Report::default()));
    let take_seed = || seeds.lock().unwrap().next();
    thread::scope(|scope| {
        for _ in 0..thread::available_parallelism().unwrap().get() {
            scope.spawn(|| {
                while let Some(seed) = take_seed() {
                    let report =
                        run_seed(seed).unwrap_or_else(|message| panic!("seed {seed}: {message}"));
                    total.lock().unwrap().add_report(report);
                }
            });
        }
    });
    total.into_inner().unwrap()
}

fn check_seeds(seeds: Range<u64>, required_events: &str, faults: &[Fault]) {
    let total = run_seeds(seeds);
    let listed = required_events.lines().filter(|line| !line.is_empty() && !line.starts_with('#'));
    let required =
        listed.map(str::to_owned).chain(faults.iter().map(|fault| format!("fault: {fault:?}")));
    let missing: Vec<_> =
        required.filter(|message| !total.counters.contains_key(message)).collect();
    assert!(missing.is_empty(), "no seed emitted {missing:#?}");
}

#[test]
fn a_seed_gives_the_same_run_on_another_thread() {
    for seed in SEED_COUNT..SEED_COUNT + 20 {
        let repeat = thread::spawn(move || run_seed(seed)).join().unwrap();
        assert_eq!(run_seed(seed), repeat, "seed {seed}");
    }
}
