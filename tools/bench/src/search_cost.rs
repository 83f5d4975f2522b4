//! The `search-cost` command: server CPU per top-10 search, from one sequential client.

use std::num::NonZero;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use fastrand::Rng;

use crate::cpu::CpuMeter;
use crate::driver::{Driver, Target};
use crate::options::CommonOptions;
use crate::recorder::Recorder;
use crate::report::{SearchCostReport, publish_report};
use crate::statistics::{Series, Summary, summarize_series};
use crate::threads::run_on_threads;
use crate::workload::{Filter, Operation, OperationKind, Query};

#[derive(clap::Args)]
pub struct SearchCostOptions {
    /// Memories in each searched assistant
    #[arg(long, value_name = "SIZE,...", value_delimiter = ',', default_value = "100,3000,30000")]
    sizes: Vec<u32>,
    /// Measured seconds for each size and filter
    #[arg(long = "seconds", value_name = "SECONDS", default_value = "3")]
    duration_seconds: NonZero<u32>,
}

#[derive(Clone, Copy)]
struct Case {
    assistant_index: usize,
    is_filtered: bool,
}

pub fn run_search_cost(
    target: &impl Target,
    common: &CommonOptions,
    options: &SearchCostOptions,
) -> Result<()> {
    let recorder = common.load_workload(target, options.sizes.clone())?;
    let duration = Duration::from_secs(options.duration_seconds.get().into());
    for assistant_index in 0..options.sizes.len() {
        for is_filtered in [false, true] {
            let case = Case { assistant_index, is_filtered };
            let reports = run_on_threads(target, 1, |_, driver| {
                measure_case(recorder.clone(), driver, target.list_process_ids(), case, duration)
            })?;
            publish_report(&reports[0], &reports[0].verification, common.json)?;
        }
    }
    Ok(())
}

async fn measure_case<D: Driver>(
    recorder: Arc<Recorder<D>>,
    driver: Arc<D>,
    process_ids: Vec<u32>,
    case: Case,
    duration: Duration,
) -> Result<SearchCostReport> {
    let workload = &recorder.workload;
    let mut rng = Rng::with_seed(workload.seed);
    // Warms the caches.
    send_searches(&recorder, &driver, &mut rng, case, duration / 4).await?;
    let meter = CpuMeter::new(process_ids);
    let latency = send_searches(&recorder, &driver, &mut rng, case, duration).await?;
    let server_seconds = meter.read_seconds();
    Ok(SearchCostReport {
        seed: workload.seed,
        memory_count: workload.assistant_sizes[case.assistant_index],
        is_filtered: case.is_filtered,
        server_cpu_us: server_seconds.map(|seconds| seconds * 1e6 / latency.success_count as f64),
        latency,
        verification: recorder.verify_searches(),
    })
}

async fn send_searches<D: Driver>(
    recorder: &Recorder<D>,
    driver: &D,
    rng: &mut Rng,
    Case { assistant_index, is_filtered }: Case,
    duration: Duration,
) -> Result<Summary> {
    let (start, mut series) = (Instant::now(), Series::default());
    while start.elapsed() < duration {
        let filter = is_filtered.then(|| Filter::generate_kind(rng));
        let query = Query { k: 10, filter, vector_seed: rng.u64(..), similar_content: None };
        let kind = OperationKind::Search { query, targets_last_write: false };
        let operation = Operation { assistant_index, session_index: 0, kind };
        let sent_at = Instant::now();
        let result = recorder.run_operation(driver, operation).await;
        result.map_err(|error| anyhow!("a search failed: {error:?}"))?;
        series.record_result((sent_at - start).as_secs(), Ok(sent_at.elapsed()));
    }
    Ok(summarize_series([&series]))
}
