//! Measurements of faults and maintenance, with the main job running and verified throughout.
//! The replica that they act on is the last one of the cluster.

pub mod backup;
pub mod catch_up;
pub mod disk_use;
pub mod disturbance;
mod freshness;
pub mod origins;
pub mod recovery;
pub mod tombstones;

use std::fs;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use recallstore_client::api::{ReplicaState, StatusResponse, Watermark};
use recallstore_testkit::{ReplicaProcess, try_wait_until};

use crate::cpu::CpuMeter;
use crate::disk::DiskMeter;
use crate::driver::RecallstoreTarget;
use crate::figures::Figures;
use crate::threads::run_on_threads;
use crate::transfer::read_peak_megabytes;

const TIMEOUT: Duration = Duration::from_mins(30);
/// With more index runs than this, the merges that a bulk load deferred are still running.
const MAX_SETTLED_RUN_COUNT: usize = 24;

fn fetch_status(replica: &ReplicaProcess) -> Result<StatusResponse> {
    Ok(serde_json::from_str(&replica.build_request("GET", "/v1/status").try_send()?.text)?)
}

/// Waits until `replica` is ready and its status satisfies `condition`.
fn wait_for_status(
    replica: &ReplicaProcess,
    condition: impl Fn(&StatusResponse) -> bool,
) -> Result<()> {
    try_wait_until(&format!("{} has recovered", replica.name), TIMEOUT, || {
        ensure!(replica.get_process_id().is_some(), "replica {} exited", replica.name);
        let status = fetch_status(replica);
        Ok(status.is_ok_and(|status| status.state == ReplicaState::Ready && condition(&status)))
    })
}

fn count_entries(watermark: &Watermark) -> f64 {
    watermark.0.iter().map(|(_, sequence)| sequence.0 as f64).sum()
}

/// Fails unless every replica passes its audit and all have the same digest.
fn compare_digests(target: &RecallstoreTarget) -> Result<()> {
    let start = Instant::now();
    let audits = run_on_threads(target, target.replica_count(), |index, driver| async move {
        Ok(driver.client.list_replicas()[index].run_audit().await?)
    })?;
    let is_consistent = audits.iter().all(|audit| audit.ok && audit.digest == audits[0].digest);
    ensure!(is_consistent, "the audits failed or differ: {audits:?}");
    eprintln!("digests of {} memories are equal ({:.1?})", audits[0].row_count, start.elapsed());
    Ok(())
}

/// Measures the time, CPU and disk traffic in which one replica processes many entries.
struct BulkMeter {
    start: Instant,
    cpu: CpuMeter,
    disk: DiskMeter,
    process_id: Option<u32>,
    initial_merge_seconds: Option<f64>,
}

impl BulkMeter {
    fn new(replica: &ReplicaProcess) -> Self {
        Self {
            start: Instant::now(),
            cpu: CpuMeter::new(replica.get_process_id().into_iter().collect()),
            disk: DiskMeter::new(Some(&replica.directory)),
            process_id: replica.get_process_id(),
            initial_merge_seconds: replica.get_process_id().and_then(read_merge_seconds),
        }
    }

    /// The CPU time includes the replica's share of the main job.
    fn read_figures(&self, label: &str, entry_count: f64) -> Figures {
        let (seconds, traffic) = (self.start.elapsed().as_secs_f64(), self.disk.read_traffic());
        let merge_seconds = self.process_id.and_then(read_merge_seconds);
        let merge_seconds = merge_seconds.zip(self.initial_merge_seconds);
        Figures::new(label)
            .with("entries", entry_count)
            .with("seconds", seconds)
            .with("entries_per_second", entry_count / seconds)
            .with("cpu_us_per_entry", self.cpu.read_seconds().map(|cpu| cpu * 1e6 / entry_count))
            .with("merge_cores", merge_seconds.map(|(last, first)| (last - first) / seconds))
            .with("peak_resident_mb", self.process_id.and_then(read_peak_megabytes))
            .with("read_mb_per_second", traffic.map(|disk| disk.read_bytes / 1e6 / seconds))
            .with("written_mb_per_second", traffic.map(|disk| disk.written_bytes / 1e6 / seconds))
    }

    /// Waits for the merges that follow, so that deferring them cannot hide their cost.
    fn measure_merges(&self, replica: &ReplicaProcess, figures: Figures) -> Result<Figures> {
        let figures = figures.with("runs", fetch_status(replica)?.index.run_count as f64);
        wait_for_status(replica, |status| status.index.run_count <= MAX_SETTLED_RUN_COUNT)?;
        Ok(figures.with("merged_seconds", self.start.elapsed().as_secs_f64()))
    }
}

/// Returns the CPU time of a replica's merge threads, or `None` if the system is not Linux.
fn read_merge_seconds(process_id: u32) -> Option<f64> {
    let threads = fs::read_dir(format!("/proc/{process_id}/task")).ok()?.flatten();
    let nanoseconds = threads.filter_map(|thread| {
        let read_file = |name| fs::read_to_string(thread.path().join(name)).ok();
        read_file("comm").filter(|name| name == "merge\n")?;
        read_file("schedstat")?.split(' ').next()?.parse::<f64>().ok()
    });
    Some(nanoseconds.sum::<f64>() / 1e9)
}
