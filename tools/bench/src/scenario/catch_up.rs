//! The `catch-up` command: the last region is cut off, misses a backlog, and is reconnected.

use std::num::NonZero;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use recallstore_testkit::{Cluster, ReplicaProcess};

use super::recovery::{Loss, evict_page_cache, measure_restarts};
use super::{BulkMeter, compare_digests, count_entries, fetch_status, wait_for_status};
use crate::driver::RecallstoreTarget;
use crate::figures::Figures;
use crate::main_job::{MainJob, TrafficOptions};
use crate::options::CommonOptions;
use crate::workload::compute_assistant_sizes;

const PROBE_INTERVAL: Duration = Duration::from_millis(10);
const MEMORY_SAMPLE_INTERVAL: Duration = Duration::from_millis(50);
const BACKLOG_VERIFICATION_TIME: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct CatchUpOptions {
    /// Memories that are written while the last region is cut off
    #[arg(long = "backlog", value_name = "COUNT", default_value = "450000")]
    backlog_count: NonZero<u64>,
    /// Bandwidth that the links between each other region and the last one share [default: unlimited]
    #[arg(long, value_name = "MB")]
    link_mb_per_second: Option<NonZero<u64>>,
    /// What the last replica loses afterwards, as in the restart command
    #[arg(long = "then-lose", value_name = "LOSS,...", value_delimiter = ',')]
    losses: Vec<Loss>,
    #[command(flatten)]
    traffic: TrafficOptions,
}

pub fn run_catch_up(
    target: &RecallstoreTarget,
    common: &CommonOptions,
    options: &CatchUpOptions,
) -> Result<()> {
    let (cluster, receiver) = (target.get_cluster()?, target.get_last_replica()?);
    let sender_count = cluster.replicas().partition_point(|other| other.region != receiver.region);
    ensure!(sender_count >= 2, "{sender_count} replicas are outside the last region; 2 are needed");
    let mut job = MainJob::load(target, common, &options.traffic)?;
    cluster.partition_network(&[&receiver.region]);
    let sizes = compute_assistant_sizes(options.backlog_count.get());
    let backlog = common.load_workload(&target.select_replicas(0..sender_count), sizes)?;
    for sender in &cluster.replicas()[..sender_count] {
        let data_directory = sender.read_config()["data_directory"].clone().try_into::<String>()?;
        evict_page_cache(&sender.directory.join(data_directory).join("log"))?;
    }
    if let Some(megabytes) = options.link_mb_per_second {
        for sender in &cluster.replicas()[..sender_count] {
            cluster.limit_bandwidth(&sender.region, &receiver.region, megabytes.get() * 1_000_000);
        }
    }
    job.measure_during(Duration::ZERO, || measure_heal(cluster, sender_count))?;

    job.recorder = backlog;
    job.measure_during(BACKLOG_VERIFICATION_TIME, || Ok(Figures::new("traffic on the backlog")))?;
    measure_restarts(target, &mut job, &options.losses)?;
    compare_digests(target)
}

fn measure_heal(cluster: &Cluster, sender_count: usize) -> Result<Figures> {
    let (senders, receivers) = cluster.replicas().split_at(sender_count);
    let receiver = &receivers[receivers.len() - 1];
    let count_link_bytes = || -> u64 {
        let names = senders.iter().map(|sender| &sender.name);
        names.map(|name| cluster.count_delivered_bytes(name, &receiver.region)).sum()
    };
    let (expected, initial) = (fetch_status(&senders[0])?.durable, fetch_status(receiver)?);
    let (initial_link_bytes, meter) = (count_link_bytes(), BulkMeter::new(receiver));
    cluster.heal_network();
    let wait_for_backlog = || {
        let initial_bytes = initial.counters.received_frame_bytes;
        wait_for_status(receiver, |status| status.counters.received_frame_bytes > initial_bytes)?;
        let first_entry_seconds = meter.start.elapsed().as_secs_f64();
        for replica in receivers {
            wait_for_status(replica, |status| {
                expected.0.iter().all(|&(origin, last)| status.watermark.get(origin) >= Some(last))
            })?;
        }
        let entry_count = count_entries(&expected) - count_entries(&initial.durable);
        let figures = meter.read_figures("catch-up", entry_count);
        meter.measure_merges(receiver, figures.with("first_entry_seconds", first_entry_seconds))
    };
    let figures = thread::scope(|scope| {
        let waiter = scope.spawn(wait_for_backlog);
        let ((failure_count, max_latency), [uncounted_mb, non_cache_mb]) =
            thread::scope(|scope| {
                let meter = scope.spawn(|| measure_peak_memory(receivers, || waiter.is_finished()));
                let probes = probe_local_writes(receiver, || waiter.is_finished())?;
                anyhow::Ok((probes, meter.join().expect("a thread panicked")?))
            })?;
        let figures = waiter.join().expect("a thread panicked")?;
        let figures = figures.with("uncounted_mb", uncounted_mb).with("non_cache_mb", non_cache_mb);
        let figures = figures.with("local_write_failures", f64::from(failure_count));
        anyhow::Ok(figures.with("local_write_max_ms", max_latency.as_secs_f64() * 1e3))
    })?;
    let link_bytes = (count_link_bytes() - initial_link_bytes) as f64;
    let log_bytes = fetch_status(receiver)?.counters.log_bytes - initial.counters.log_bytes;
    let figures = figures.with("link_mb", link_bytes / 1e6);
    Ok(figures.with("link_bytes_per_log_byte", link_bytes / log_bytes as f64))
}

/// Returns the most MiB that one of `replicas` has in the part `other`, and outside of its cache.
fn measure_peak_memory(
    replicas: &[ReplicaProcess],
    is_finished: impl Fn() -> bool,
) -> Result<[f64; 2]> {
    let mut peaks = [0.0_f64; 2];
    for replica in replicas.iter().cycle().take_while(|_| !is_finished()) {
        let metrics = replica.build_request("GET", "/metrics").try_send()?.text;
        let sum_parts = |is_selected: fn(&str) -> bool| {
            let lines = metrics.lines().filter(|line| line.contains("memory_used_bytes{"));
            let values =
                lines.filter(|line| is_selected(line)).filter_map(|line| line.rsplit(' ').next());
            values.filter_map(|value| value.parse::<f64>().ok()).sum::<f64>() / f64::from(1 << 20)
        };
        peaks[0] = peaks[0].max(sum_parts(|line| line.contains(r#""other""#)));
        peaks[1] = peaks[1].max(sum_parts(|line| !line.contains(r#""cache""#)));
        thread::sleep(MEMORY_SAMPLE_INTERVAL);
    }
    Ok(peaks)
}

/// Writes without retries, since the client's failover would hide a refusal. Returns the number of
/// failures and the greatest latency.
fn probe_local_writes(
    replica: &ReplicaProcess,
    is_finished: impl Fn() -> bool,
) -> Result<(u32, Duration)> {
    let (mut failure_count, mut max_latency) = (0, Duration::ZERO);
    while !is_finished() {
        let start = Instant::now();
        let request = replica.build_request("POST", "/v1/assistants/probe/memories");
        let response = request.with_body(r#"{"text":"probe"}"#).try_send()?;
        // A region of one replica has no peer until its links are connected again.
        let is_reconnecting = max_latency.is_zero() && response.json["error"]["code"] == "no_peer";
        if !is_reconnecting {
            failure_count += u32::from(response.status != 200);
            max_latency = max_latency.max(start.elapsed());
        }
        thread::sleep(PROBE_INTERVAL);
    }
    Ok((failure_count, max_latency))
}
