//! The `width` command: the cost of each kind of request, from one sequential client.

mod reads;
mod searches;
mod writes;

use std::num::NonZero;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use recallstore_client::Session;

use crate::cpu::CpuMeter;
use crate::driver::{RecallstoreDriver, RecallstoreTarget, Target};
use crate::figures::Figures;
use crate::options::CommonOptions;
use crate::recorder::Recorder;
use crate::report::publish_report;
use crate::statistics::{Series, summarize_series};

#[derive(clap::Args)]
pub struct WidthOptions {
    /// Memories in each assistant
    #[arg(long, value_name = "SIZE,...", value_delimiter = ',', default_value = "3000,30000")]
    #[arg(value_parser = clap::value_parser!(u32).range(i64::from(writes::BATCH_SIZE)..))]
    sizes: Vec<u32>,
    /// Requests of each kind that reads
    #[arg(long = "requests", value_name = "COUNT", default_value = "200")]
    request_count: NonZero<u32>,
    /// Versions of the overwritten memory
    #[arg(long = "overwrites", value_name = "COUNT", default_value = "100000")]
    overwrite_count: NonZero<u32>,
}

/// One loaded assistant, and the means to measure requests about it.
struct Fixture<'a> {
    target: &'a RecallstoreTarget,
    options: &'a WidthOptions,
    recorder: &'a Recorder<RecallstoreDriver>,
    driver: &'a RecallstoreDriver,
    session: Session,
    assistant_index: usize,
    assistant: String,
    size: u32,
    as_json: bool,
}

pub fn run_width(
    target: &RecallstoreTarget,
    common: &CommonOptions,
    options: &WidthOptions,
) -> Result<()> {
    let recorder = &*common.load_workload(target, options.sizes.clone())?;
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let driver = &target.create_driver()?;
        for (assistant_index, &size) in options.sizes.iter().enumerate() {
            let fixture = Fixture {
                target,
                options,
                recorder,
                driver,
                session: driver.client.create_session(),
                assistant_index,
                assistant: recorder.workload.format_assistant_name(assistant_index),
                size,
                as_json: common.json,
            };
            fixture.measure_searches().await?;
            fixture.measure_vector_encodings().await?;
            fixture.measure_lookups().await?;
            fixture.measure_lists().await?;
            fixture.measure_overwritten_memory().await?;
            fixture.measure_bulk_writes().await?;
        }
        Ok(())
    })
}

impl Fixture<'_> {
    /// Warms the caches with one request, then measures `--requests` of them.
    async fn measure_reads(
        &self,
        name: &str,
        send_request: impl AsyncFn(u32) -> Result<()>,
    ) -> Result<()> {
        send_request(0).await.with_context(|| format!("{name} failed"))?;
        self.measure_requests(name, self.options.request_count.get(), send_request).await
    }

    /// Calls `send_request` with each index below `request_count`, and prints the cost of one.
    async fn measure_requests(
        &self,
        name: &str,
        request_count: u32,
        send_request: impl AsyncFn(u32) -> Result<()>,
    ) -> Result<()> {
        let (meter, mut series) =
            (CpuMeter::new(self.target.list_process_ids()), Series::default());
        for index in 0..request_count {
            let start = Instant::now();
            send_request(index).await.with_context(|| format!("{name} failed"))?;
            series.record_result(0, Ok(start.elapsed()));
        }
        let cpu_us = meter.read_seconds().map(|seconds| seconds * 1e6 / f64::from(request_count));
        let summary = summarize_series([&series]);
        let figures = Figures::new(format!("{} {name}", self.size))
            .with("cpu_us", cpu_us.map(f64::round))
            .with("p50_ms", summary.p50_ms)
            .with("p99_ms", summary.p99_ms);
        publish_report(&figures, &self.recorder.verify_searches(), self.as_json)
    }
}

fn check_count(actual: usize, expected: u32) -> Result<()> {
    ensure!(actual == expected as usize, "the result count is {actual}, expected {expected}");
    Ok(())
}
