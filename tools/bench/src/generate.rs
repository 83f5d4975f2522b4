//! The `generate` command: one of the generators of a long run, which `tools/peak` starts and
//! summarizes.

use std::num::NonZero;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result};
use serde_json::json;

use crate::driver::RecallstoreTarget;
use crate::loader::wait_until_converged;
use crate::main_job::{START_DELAY, send_traffic};
use crate::open_loop::Schedule;
use crate::options::CommonOptions;
use crate::report::publish_report;
use crate::statistics::build_timeline;
use crate::threads::run_on_threads;
use crate::workload::{Placement, TrafficShape, compute_assistant_sizes};

const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct GenerateOptions {
    /// Memories that all generators load together
    #[arg(long = "memories", value_name = "COUNT")]
    memory_count: NonZero<u64>,
    /// The rates of all generators together, which follow each other without a pause
    #[arg(long, value_name = "RATExSECONDS,...", value_delimiter = ',', required = true)]
    #[arg(value_parser = parse_step)]
    steps: Vec<(NonZero<u32>, Duration)>,
    /// Number of generators. Each has assistants of its own, and waits until all have loaded theirs
    #[arg(long = "generators", value_name = "COUNT", default_value = "1")]
    generator_count: NonZero<u64>,
    /// Index of this generator's region. Without it, the second of two replicas is measured as one
    /// member of twelve
    #[arg(long = "region", value_name = "INDEX")]
    region_index: Option<usize>,
    /// Send each request to a random replica of the region
    #[arg(long)]
    no_affinity: bool,
    /// Limit on each thread's concurrent operations. Time spent waiting for it counts as latency
    #[arg(long, value_name = "COUNT", default_value = "16384")]
    max_in_flight: NonZero<u32>,
    #[command(flatten)]
    shape: TrafficShape,
}

fn parse_step(text: &str) -> Result<(NonZero<u32>, Duration)> {
    let (rate, seconds) = text.split_once('x').context("expected RATExSECONDS")?;
    Ok((rate.parse()?, Duration::from_secs(seconds.parse()?)))
}

/// Prints lines of JSON: the start, the timeline, the time to converge, and the verification.
pub fn run_generator(
    target: &RecallstoreTarget,
    common: &CommonOptions,
    options: &GenerateOptions,
) -> Result<()> {
    let (has_affinity, replica_count) = (!options.no_affinity, target.replicas_per_region());
    let common = &common.with_placement(match options.region_index {
        Some(region_index) => Placement::Region { region_index, replica_count, has_affinity },
        None => Placement::SteadyState { has_affinity },
    });
    let generator_count = options.generator_count.get();
    let own_memory_count = options.memory_count.get().div_ceil(generator_count);
    let recorder = common.load_workload(target, compute_assistant_sizes(own_memory_count))?;
    wait_for_entry_count(target, own_memory_count * generator_count)?;

    let schedule = plan_schedule(options, generator_count * common.thread_count() as u64);
    let start_time = (SystemTime::UNIX_EPOCH.elapsed()? + START_DELAY).as_secs_f64();
    println!("{}", json!({"start_time": start_time}));
    let threads = send_traffic(target, common, &recorder, &schedule, &Arc::default())?;
    let end = Instant::now();
    let timeline = json!({
        "searches": build_timeline(threads.iter().flat_map(|thread| &thread.searches)),
        "writes": build_timeline(threads.iter().map(|thread| &thread.writes)),
        "start_delays": build_timeline(threads.iter().map(|thread| &thread.start_delays)),
    });
    println!("{timeline}");
    wait_until_converged(target)?;
    println!("{}", json!({"convergence_seconds": end.elapsed().as_secs_f64()}));
    let verification = recorder.verify_searches();
    publish_report(&verification, &verification, true)
}

/// Divides each rate among the `thread_count` threads of all generators.
fn plan_schedule(options: &GenerateOptions, thread_count: u64) -> Schedule {
    let (mut rates, mut duration) = (Vec::new(), Duration::ZERO);
    for (rate, step_duration) in &options.steps {
        rates.push((duration, f64::from(rate.get()) / thread_count as f64));
        duration += *step_duration;
    }
    Schedule {
        start: Instant::now() + START_DELAY,
        workload_time: Duration::ZERO,
        warmup: Duration::ZERO,
        duration,
        rates,
        max_in_flight: options.max_in_flight.get(),
        shape: TrafficShape { constant_live_count: true, ..options.shape },
    }
}

/// Waits until every replica has applied `entry_count` entries, so that all generators start
/// together.
fn wait_for_entry_count(target: &RecallstoreTarget, entry_count: u64) -> Result<()> {
    run_on_threads(target, 1, |_, driver| async move {
        for replica in driver.client.list_replicas() {
            loop {
                let watermark = replica.get_status().await?.watermark;
                if watermark.0.iter().map(|(_, sequence)| sequence.0).sum::<u64>() >= entry_count {
                    break;
                }
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        }
        Ok(())
    })?;
    Ok(())
}
