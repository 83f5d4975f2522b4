//! Measurements of faults and maintenance, with the main job running and verified throughout.
//! The replica that they act on is the last one of the cluster.

pub mod catch_up;
pub mod disk_use;
pub mod disturbance;
mod freshness;
pub mod origins;
pub mod recovery;

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use recallstore_client::api::{ReplicaState, StatusResponse, Watermark};
use recallstore_testkit::{ReplicaProcess, try_wait_until};

use crate::cpu::CpuMeter;
use crate::disk::DiskMeter;
use crate::driver::RecallstoreTarget;
use crate::figures::Figures;
use crate::threads::run_on_threads;

const TIMEOUT: Duration = Duration::from_mins(30);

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
}

impl BulkMeter {
    fn new(replica: &ReplicaProcess) -> Self {
        Self {
            start: Instant::now(),
            cpu: CpuMeter::new(replica.get_process_id().into_iter().collect()),
            disk: DiskMeter::new(Some(&replica.directory)),
        }
    }

    /// The CPU time includes the replica's share of the main job.
    fn read_figures(&self, label: &str, entry_count: f64) -> Figures {
        let (seconds, traffic) = (self.start.elapsed().as_secs_f64(), self.disk.read_traffic());
        Figures::new(label)
            .with("entries", entry_count)
            .with("seconds", seconds)
            .with("entries_per_second", entry_count / seconds)
            .with("cpu_us_per_entry", self.cpu.read_seconds().map(|cpu| cpu * 1e6 / entry_count))
            .with("read_mb_per_second", traffic.map(|disk| disk.read_bytes / 1e6 / seconds))
            .with("written_mb_per_second", traffic.map(|disk| disk.written_bytes / 1e6 / seconds))
    }
}
