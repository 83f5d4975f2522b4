//! The `restart` and `rebuild` commands: a replica is killed, loses some files, and starts again.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};

use super::{BulkMeter, compare_digests, count_entries, fetch_status, wait_for_status};
use crate::driver::{RecallstoreDriver, RecallstoreTarget};
use crate::figures::Figures;
use crate::main_job::{MainJob, TrafficOptions};
use crate::options::CommonOptions;
use crate::recorder::Recorder;
use crate::threads::run_on_threads;
use crate::workload::{Operation, OperationKind, Query};

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Loss {
    /// Only the process and its page cache
    Memory,
    /// Also the index, which is rebuilt
    Index,
    /// All data, which is refilled from peers
    Disk,
}

#[derive(clap::Args)]
pub struct RestartOptions {
    /// What the last replica loses. Several restarts run in turn on the same cluster
    #[arg(long = "lose", value_name = "LOSS,...", value_delimiter = ',', default_value = "memory")]
    losses: Vec<Loss>,
    #[command(flatten)]
    traffic: TrafficOptions,
}

pub fn run_rebuild(
    target: &RecallstoreTarget,
    common: &CommonOptions,
    traffic: &TrafficOptions,
) -> Result<()> {
    let options = RestartOptions { losses: vec![Loss::Index], traffic: traffic.clone() };
    run_restart(target, common, &options)
}

pub fn run_restart(
    target: &RecallstoreTarget,
    common: &CommonOptions,
    options: &RestartOptions,
) -> Result<()> {
    let mut job = MainJob::load(target, common, &options.traffic)?;
    measure_restarts(target, &mut job, &options.losses)?;
    compare_digests(target)
}

pub fn measure_restarts(
    target: &RecallstoreTarget,
    job: &mut MainJob<'_, RecallstoreTarget>,
    losses: &[Loss],
) -> Result<()> {
    let recorder = Arc::clone(&job.recorder);
    for &loss in losses {
        job.measure_during(Duration::ZERO, || measure_recovery(target, &recorder, loss))?;
    }
    Ok(())
}

fn measure_recovery(
    target: &RecallstoreTarget,
    recorder: &Arc<Recorder<RecallstoreDriver>>,
    loss: Loss,
) -> Result<Figures> {
    let replica = target.get_last_replica()?;
    let (status, data_directory) = (fetch_status(replica)?, replica.directory.join("data"));
    replica.kill();
    evict_page_cache(&data_directory)?;
    let label = match loss {
        Loss::Memory => "restart",
        Loss::Index => fs::remove_dir_all(data_directory.join("index")).map(|()| "rebuild")?,
        Loss::Disk => fs::remove_dir_all(data_directory).map(|()| "refill")?,
    };
    replica.start();
    let meter = BulkMeter::new(replica);
    wait_for_status(replica, |_| true)?;
    let ready_seconds = meter.start.elapsed().as_secs_f64();
    let search_latency = time_first_search(target, recorder)?;
    wait_for_status(replica, |status| status.rebuild.is_none())?;
    let entry_count = count_entries(&status.durable);
    let figures = match loss {
        Loss::Memory => Figures::new(label)
            .with("entries", entry_count)
            .with("unflushed_mb", status.index.unflushed_bytes as f64 / 1e6),
        Loss::Index | Loss::Disk => {
            meter.measure_merges(replica, meter.read_figures(label, entry_count))?
        }
    };
    let figures = figures.with("ready_seconds", ready_seconds);
    Ok(figures.with("first_search_ms", search_latency.as_secs_f64() * 1e3))
}

/// Searches an assistant that is larger than 99% of the others, on the last replica only.
fn time_first_search(
    target: &RecallstoreTarget,
    recorder: &Arc<Recorder<RecallstoreDriver>>,
) -> Result<Duration> {
    let query = Query { k: 10, filter: None, vector_seed: 0, similar_content: None };
    let operation = Operation {
        assistant_index: recorder.workload.assistant_sizes.len() / 100,
        session_index: 0,
        kind: OperationKind::Search { query, targets_last_write: false },
    };
    let replica = target.select_replicas(target.replica_count() - 1..target.replica_count());
    let start = Instant::now();
    run_on_threads(&replica, 1, |_, driver| {
        let recorder = Arc::clone(recorder);
        async move {
            let result = recorder.run_operation(&driver, operation).await;
            result.map_err(|error| anyhow!("the first search failed: {error:?}"))
        }
    })?;
    Ok(start.elapsed())
}

/// Makes the next reads come from the device, as after a reboot.
pub fn evict_page_cache(path: &Path) -> Result<()> {
    if path.is_dir() {
        return fs::read_dir(path)?.try_for_each(|entry| evict_page_cache(&entry?.path()));
    }
    #[cfg(target_os = "linux")]
    // A running replica may have removed the file meanwhile.
    if let Ok(file) = fs::File::open(path) {
        rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed)?;
    }
    Ok(())
}
