//! The `many-restarts` command: what the origins of past restarts cost.
//!
//! Real restarts would take an hour, so their entries are appended to a stopped replica's log,
//! from where the others replicate them.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use recallstore_model::{
    ClusterId, Content, EntryDraft, FrameBuilder, Incarnation, OperationKind, Origin, Sequence,
    Stamp, Timestamp,
};
use recallstore_storage::{CachePolicy, LogWriter, SystemDisk, Volume, open_log};
use recallstore_testkit::{Cluster, ReplicaProcess};

use super::{compare_digests, fetch_status};
use crate::cpu::CpuMeter;
use crate::driver::{RecallstoreTarget, Target};
use crate::figures::Figures;
use crate::main_job::{MainJob, MainJobOptions};
use crate::options::CommonOptions;

/// Lets every replica learn that the others hold the new origins.
const SETTLING_TIME: Duration = Duration::from_secs(3);
const IDLE_TIME: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct OriginsOptions {
    /// Ascending numbers of past restarts, each of which left an origin with one entry
    #[arg(long = "restarts", value_name = "COUNT,...", value_delimiter = ',')]
    #[arg(default_value = "1,1000,10000")]
    restart_counts: Vec<usize>,
    #[command(flatten)]
    job: MainJobOptions,
}

pub fn run_many_restarts(
    target: &RecallstoreTarget,
    common: &CommonOptions,
    options: &OriginsOptions,
) -> Result<()> {
    let (cluster, replica) = (target.get_cluster()?, target.get_last_replica()?);
    let mut job = MainJob::load(target, common, &options.job.traffic)?;
    let mut appended_count = 0;
    for &restart_count in &options.restart_counts {
        replica.terminate();
        append_origins(cluster, replica, restart_count.saturating_sub(appended_count))?;
        appended_count = appended_count.max(restart_count);
        let start = Instant::now();
        replica.start();
        cluster.wait_until_converged();
        let convergence_seconds = start.elapsed().as_secs_f64();
        std::thread::sleep(SETTLING_TIME);
        let figures = measure_idle_costs(target)?.with("convergence_seconds", convergence_seconds);
        job.measure_during(options.job.duration(), || Ok(figures))?;
    }
    compare_digests(target)
}

fn append_origins(cluster: &Cluster, replica: &ReplicaProcess, origin_count: usize) -> Result<()> {
    let cluster_id = replica.read_config().remove("cluster_id").context("no cluster_id")?;
    let cluster_id = ClusterId(u64::from_str_radix(&cluster_id.try_into::<String>()?, 16)?);
    let mut frames = Vec::new();
    for member in cluster.replicas().iter().cycle().take(origin_count) {
        let incarnation = Incarnation(fastrand::u64(..));
        let origin = Origin { replica: member.name.parse()?, incarnation };
        let mut builder = FrameBuilder::new(origin, None);
        builder.push_entry(EntryDraft {
            operation: OperationKind::Put,
            assistant: "restarts",
            id: &incarnation.0.to_string(),
            content: Content { text: "restart", ..Content::default() },
            ancestor: None,
        });
        let stamp = Stamp { cluster_id, first_sequence: Sequence(1), timestamp: Timestamp(1) };
        frames.push(builder.finish_frame(stamp));
    }
    let disk = Arc::new(SystemDisk::open(&replica.directory.join("data"))?);
    let volume = Volume { disk, cluster_id, restore_marker: 0 };
    let (log, incarnation) = (open_log(&volume)?, Incarnation(fastrand::u64(..)));
    let byte_count: usize = frames.iter().map(|frame| frame.byte_count()).sum();
    let mut writer = LogWriter::new(volume, log.end(), incarnation, byte_count as u64);
    writer.reserve_space(byte_count)?;
    Ok(writer.append_frames(&frames, CachePolicy::Cached)?)
}

fn measure_idle_costs(target: &RecallstoreTarget) -> Result<Figures> {
    let (cluster, replica) = (target.get_cluster()?, target.get_last_replica()?);
    let count_bytes = || cluster.count_delivered_bytes(&replica.name, &cluster.replicas()[0].name);
    let (initial_bytes, meter) = (count_bytes(), CpuMeter::new(target.list_process_ids()));
    std::thread::sleep(IDLE_TIME);
    let (link_bytes, cpu_seconds) = (count_bytes() - initial_bytes, meter.read_seconds());
    let request = replica.build_request("POST", "/v1/assistants/restarts/list");
    let response = request.with_body(r#"{"limit":1}"#).try_send()?;
    let token = response.json["token"].as_str().context("the response has no token")?;
    let seconds = IDLE_TIME.as_secs_f64();
    Ok(Figures::new("many-restarts")
        .with("origins", fetch_status(replica)?.durable.0.len() as f64)
        .with("token_bytes", token.len() as f64)
        .with("response_bytes", response.text.len() as f64)
        .with("idle_link_bytes_per_second", link_bytes as f64 / seconds)
        .with("idle_cpu_ms_per_second", cpu_seconds.map(|cpu| cpu * 1e3 / seconds)))
}
