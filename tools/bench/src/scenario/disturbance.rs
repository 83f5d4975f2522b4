//! The `--scenario` option of `run`: a failing replica or a demanding assistant.

use std::num::NonZero;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::Result;
use recallstore_testkit::ReplicaProcess;

use super::freshness::measure_freshness;
use super::wait_for_status;
use crate::driver::RecallstoreTarget;
use crate::figures::Figures;
use crate::main_job::{MainJob, MainJobOptions, run_main_job};
use crate::options::CommonOptions;

const HOT_ASSISTANT_SIZE: u32 = 3000;
const UNREACHABLE_IOPS: u32 = 100_000_000;
/// Verifying every answer of one huge or hot assistant would take longer than the run.
const NEIGHBOR_SAMPLING_INTERVAL: NonZero<u64> = NonZero::new(50).unwrap();

#[derive(Clone, Copy, clap::ValueEnum)]
enum Scenario {
    /// Nothing else happens
    Baseline,
    /// The last replica is killed after a third of the time, and started after two thirds
    Kill,
    /// The last replica is paused for the middle third
    Pause,
    /// The last replica's disk is throttled for the middle third
    SlowDisk,
    /// One more assistant of --huge-size memories gets --huge-rate operations per second
    Huge,
    /// One more assistant gets --hot-rate operations per second
    Hot,
    /// Assistants of --huge-size memories are imported in turn, as fast as possible
    Import,
    /// Probes measure when a write is searchable on every replica
    Freshness,
}

#[derive(clap::Args)]
pub struct RunOptions {
    #[command(flatten)]
    job: MainJobOptions,
    #[command(flatten)]
    disturbance: DisturbanceOptions,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Scenarios")]
struct DisturbanceOptions {
    /// What happens during the main job, at its first rate. Several run in turn on one cluster
    #[arg(long = "scenario", value_name = "NAME,...", value_delimiter = ',')]
    scenarios: Vec<Scenario>,
    /// Reads, and writes, per second of the slow disk
    #[arg(long, value_name = "RATE", default_value = "20")]
    slow_disk_iops: NonZero<u32>,
    /// Memories in the huge or imported assistant
    #[arg(long, value_name = "COUNT", default_value = "1000000")]
    huge_size: NonZero<u32>,
    /// Operations per second on the huge assistant
    #[arg(long, value_name = "RATE", default_value = "50")]
    huge_rate: NonZero<u32>,
    /// Operations per second on the hot assistant
    #[arg(long, value_name = "RATE", default_value = "5000")]
    hot_rate: NonZero<u32>,
}

pub fn run_scenarios(
    target: &RecallstoreTarget,
    common: &CommonOptions,
    RunOptions { job: job_options, disturbance: options }: &RunOptions,
) -> Result<()> {
    if options.scenarios.is_empty() {
        return run_main_job(target, common, job_options);
    }
    let mut job = MainJob::load(target, common, &job_options.traffic)?;
    let (duration, huge_size) = (job_options.duration(), options.huge_size.get());
    let measure_neighbor = |job: &mut MainJob<_>, label, size, rate| {
        let sampled = common.with_sampling_interval(NEIGHBOR_SAMPLING_INTERVAL);
        let recorder = sampled.load_workload(target, vec![size])?;
        job.measure_with_neighbor(duration, label, &recorder, rate)
    };
    options.scenarios.iter().try_for_each(|scenario| match scenario {
        Scenario::Baseline => job.measure_during(duration, || Ok(Figures::new("baseline"))),
        Scenario::Kill => job.measure_during(duration, || {
            inject_fault(target, duration, "kill", |replica, is_active| {
                if is_active {
                    replica.kill()
                } else {
                    replica.start()
                }
                Ok(())
            })
        }),
        Scenario::Pause => job.measure_during(duration, || {
            inject_fault(target, duration, "pause", |replica, is_active| {
                if is_active {
                    replica.pause()
                } else {
                    replica.resume()
                }
                Ok(())
            })
        }),
        Scenario::SlowDisk => {
            // Installing a limit briefly stalls every process that shares the disk or starts a thread.
            target.get_last_replica()?.set_disk_limit(Some(UNREACHABLE_IOPS))?;
            job.measure_during(duration, || {
                inject_fault(target, duration, "slow-disk", |replica, is_active| {
                    replica.set_disk_limit(is_active.then_some(options.slow_disk_iops.get()))
                })
            })
        }
        Scenario::Huge => measure_neighbor(&mut job, "huge", huge_size, options.huge_rate),
        Scenario::Hot => measure_neighbor(&mut job, "hot", HOT_ASSISTANT_SIZE, options.hot_rate),
        Scenario::Import => {
            job.measure_during(duration, || import_assistants(target, common, huge_size, duration))
        }
        Scenario::Freshness => job.measure_during(duration, || measure_freshness(target, duration)),
    })
}

/// Activates a fault of the last replica for the middle third of `duration`.
fn inject_fault(
    target: &RecallstoreTarget,
    duration: Duration,
    label: &str,
    set_fault: impl Fn(&ReplicaProcess, bool) -> Result<()>,
) -> Result<Figures> {
    let replica = target.get_last_replica()?;
    for is_active in [true, false] {
        sleep(duration / 3);
        set_fault(replica, is_active)?;
    }
    let start = Instant::now();
    wait_for_status(replica, |_| true)?;
    Ok(Figures::new(label).with("ready_seconds", start.elapsed().as_secs_f64()))
}

fn import_assistants(
    target: &RecallstoreTarget,
    common: &CommonOptions,
    size: u32,
    duration: Duration,
) -> Result<Figures> {
    let (start, mut memory_count) = (Instant::now(), 0.0);
    while start.elapsed() < duration {
        common.load_workload(target, vec![size])?;
        memory_count += f64::from(size);
    }
    let rate = memory_count / start.elapsed().as_secs_f64();
    Ok(Figures::new("import").with("memories_per_second", rate))
}
