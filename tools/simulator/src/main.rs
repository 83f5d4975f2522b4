//! Runs a range of seeds on all cores and prints totals, or prints one seed's events.

use std::collections::BTreeSet;
use std::num::NonZero;
use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use clap::Parser;
use recallstore_simulator::{Report, run_seed, set_verbose};

/// If no seed ends for this long, the remaining ones are in a deadlock or an infinite loop.
const HANG_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Parser)]
#[command(about = "Runs simulated clusters under faults, and checks every guarantee")]
struct Options {
    /// The first seed
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The number of consecutive seeds
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// [default: one per core]
    #[arg(long)]
    threads: Option<NonZero<usize>>,
    /// Print every event of one seed
    #[arg(long, conflicts_with = "count")]
    verbose: bool,
    /// Succeed at the first violation of this promise, such as W1, and fail if there is none
    #[arg(long, value_name = "PROMISE")]
    expect_violation: Option<String>,
}

fn main() -> ExitCode {
    let options = Options::parse();
    if !options.verbose && cfg!(panic = "unwind") {
        // Each failure is printed below, with its seed.
        std::panic::set_hook(Box::new(|_| {}));
    }
    let (started_at, end) = (Instant::now(), options.seed + options.count);
    let next_seed = Arc::new(AtomicU64::new(options.seed));
    let (sender, results) = mpsc::channel();
    for _ in 0..options.threads.or(thread::available_parallelism().ok()).map_or(1, NonZero::get) {
        let (next_seed, sender) = (next_seed.clone(), sender.clone());
        thread::spawn(move || {
            if options.verbose {
                set_verbose();
            }
            let seeds = std::iter::repeat_with(|| next_seed.fetch_add(1, Ordering::Relaxed));
            seeds
                .take_while(|seed| *seed < end)
                .try_for_each(|seed| sender.send((seed, run_seed(seed))).ok())
        });
    }
    let expected_prefix = options.expect_violation.map(|promise| format!("violation {promise}:"));
    let mut unfinished: BTreeSet<u64> = (options.seed..end).collect();
    let (mut total, mut failure_count) = (Report::default(), 0);
    while !unfinished.is_empty() {
        let Ok((seed, result)) = results.recv_timeout(HANG_TIMEOUT) else {
            let started = unfinished.range(..next_seed.load(Ordering::Relaxed));
            println!("seeds {:?} did not end within {HANG_TIMEOUT:?}", Vec::from_iter(started));
            failure_count += unfinished.len();
            break;
        };
        unfinished.remove(&seed);
        match result {
            Ok(report) => total.add_report(report),
            Err(message) => {
                println!("seed {seed}: {message}");
                if expected_prefix.as_ref().is_some_and(|prefix| message.starts_with(prefix)) {
                    return ExitCode::SUCCESS;
                }
                failure_count += 1;
            }
        }
    }
    print_totals(&total);
    println!("{failure_count} of {} seeds failed in {:.1?}", options.count, started_at.elapsed());
    ExitCode::from(u8::from(failure_count > 0 || expected_prefix.is_some()))
}

fn print_totals(total: &Report) {
    for (message, count) in &total.counters {
        println!("{count:>12}  {message}");
    }
    let Report { event_count, simulated_time, fingerprint, .. } = total;
    println!(
        "{event_count} events, {simulated_time:.0?} simulated, fingerprint {fingerprint:016x}"
    );
}
