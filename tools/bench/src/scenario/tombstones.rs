//! The `tombstones` command: the space that a deleted id keeps in the log, the rows and the index.

use std::num::NonZero;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use parking_lot::Mutex;
use recallstore_storage::Directory;
use recallstore_testkit::ReplicaProcess;
use tokio::task::JoinSet;

use super::compare_digests;
use crate::disk::sum_allocated_bytes;
use crate::driver::{RecallstoreDriver, RecallstoreTarget};
use crate::figures::Figures;
use crate::options::CommonOptions;
use crate::recorder::Recorder;
use crate::report::print_report;
use crate::threads::run_on_threads;
use crate::workload::{Operation, OperationKind, SESSIONS_PER_ASSISTANT, compute_assistant_sizes};

const WRITERS_PER_THREAD: usize = 128;
/// Exceeds the interval between compaction passes for up to 2 million memories.
const SETTLING_TIME: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct TombstoneOptions {
    /// Memories to load first
    #[arg(long = "memories", value_name = "COUNT", default_value = "200000")]
    memory_count: NonZero<u64>,
    /// The share of the memories that is deleted, in random order and with one request each
    #[arg(long, value_name = "PERCENT", default_value_t = 50)]
    #[arg(value_parser = clap::value_parser!(u8).range(1..=100))]
    deleted_percent: u8,
}

pub fn run_tombstones(
    target: &RecallstoreTarget,
    common: &CommonOptions,
    options: &TombstoneOptions,
) -> Result<()> {
    let (replica, loaded_count) = (target.get_last_replica()?, options.memory_count.get());
    let recorder = common.load_workload(target, compute_assistant_sizes(loaded_count))?;
    compact_cluster(target)?;
    let loaded_sizes = measure_settled_sizes(replica);
    delete_memories(target, &recorder, common.thread_count(), options.deleted_percent)?;
    let live_share = recorder.count_live_memories() as f64 / loaded_count as f64;
    let deleted_count = (loaded_count as f64 * (1.0 - live_share)).round();
    let report_costs = |label| {
        let sizes = measure_settled_sizes(replica);
        let [log, rows, index] = std::array::from_fn(|part| {
            (sizes[part] - live_share * loaded_sizes[part]) / deleted_count
        });
        let figures = Figures::new(label)
            .with("deleted_ids", deleted_count)
            .with("bytes_per_id", log + rows + index)
            .with("log_bytes", log)
            .with("rows_bytes", rows)
            .with("index_bytes", index);
        print_report(&figures, common.json)
    };
    report_costs("after background compaction")?;
    compact_cluster(target)?;
    report_costs("after compact --wait")?;
    compare_digests(target)
}

fn compact_cluster(target: &RecallstoreTarget) -> Result<()> {
    let mut command = Command::new(&target.get_last_replica()?.binary);
    command.env_clear().args(["compact", "--wait", "--dir"]).arg(target.get_cluster()?.directory());
    ensure!(command.stdout(Stdio::null()).status()?.success(), "{command:?} failed");
    Ok(())
}

/// Returns the bytes of the log, the rows and the index, once they no longer change.
fn measure_settled_sizes(replica: &ReplicaProcess) -> [f64; 3] {
    let (directory, mut previous) = (replica.directory.join("data"), None);
    loop {
        let sizes = Directory::ALL.map(|part| sum_allocated_bytes(&directory.join(part.as_str())));
        if previous.replace(sizes) == Some(sizes) {
            return sizes;
        }
        std::thread::sleep(SETTLING_TIME);
    }
}

fn delete_memories(
    target: &RecallstoreTarget,
    recorder: &Arc<Recorder<RecallstoreDriver>>,
    thread_count: usize,
    deleted_percent: u8,
) -> Result<()> {
    let sizes = recorder.workload.assistant_sizes.iter().enumerate();
    let mut sessions: Vec<_> = sizes
        .flat_map(|(assistant_index, &size)| {
            (0..size as usize).map(move |index| (assistant_index, index % SESSIONS_PER_ASSISTANT))
        })
        .collect();
    fastrand::Rng::with_seed(recorder.workload.seed).shuffle(&mut sessions);
    sessions.truncate((sessions.len() * usize::from(deleted_percent)).div_ceil(100));
    let sessions = Arc::new(Mutex::new(sessions));
    run_on_threads(target, thread_count, |_, driver| {
        let create_writer = |_| {
            let (recorder, driver, sessions) = (recorder.clone(), driver.clone(), sessions.clone());
            let take_session = move || sessions.lock().pop();
            async move {
                while let Some((assistant_index, session_index)) = take_session() {
                    // An odd selector chooses uniformly.
                    let kind = OperationKind::Delete { selector: fastrand::u32(..) | 1 };
                    let operation = Operation { assistant_index, session_index, kind };
                    let result = recorder.run_operation(&driver, operation).await;
                    result.map_err(|error| anyhow!("a delete failed: {error:?}"))?;
                }
                Ok(())
            }
        };
        let writers: JoinSet<_> = (0..WRITERS_PER_THREAD).map(create_writer).collect();
        async { writers.join_all().await.into_iter().collect::<Result<()>>() }
    })?;
    Ok(())
}
