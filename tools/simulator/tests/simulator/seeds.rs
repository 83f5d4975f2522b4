//! The fixed seeds.

use recallstore_simulator::{Fault, Report, run_seed};

const SEED_COUNT: u64 = 400;
/// One event message per line. Lines that start with `#` are headings.
const REQUIRED_EVENTS: &str = include_str!("required-events.txt");

#[test]
fn fixed_seeds_keep_every_promise_and_reach_every_rare_path() {
    let mut total = Report::default();
    for seed in 0..SEED_COUNT {
        total.add_report(run_seed(seed).unwrap_or_else(|message| panic!("seed {seed}: {message}")));
    }
    let listed = REQUIRED_EVENTS.lines().filter(|line| !line.is_empty() && !line.starts_with('#'));
    let required =
        listed.map(str::to_owned).chain(Fault::ALL.map(|fault| format!("fault: {fault:?}")));
    let missing: Vec<_> =
        required.filter(|message| !total.counters.contains_key(message)).collect();
    assert!(missing.is_empty(), "no seed emitted {missing:#?}");
}

#[test]
fn a_seed_gives_the_same_run_on_another_thread() {
    for seed in SEED_COUNT..SEED_COUNT + 20 {
        let repeat = std::thread::spawn(move || run_seed(seed)).join().unwrap();
        assert_eq!(run_seed(seed), repeat, "seed {seed}");
    }
}
