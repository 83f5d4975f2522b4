//! What `import` and `export` share.

use std::num::NonZero;

use anyhow::Result;
use indicatif::{ProgressBar, ProgressStyle};
use recallstore_client::api::StatusResponse;
use recallstore_client::{ClientOptions, Session};

use crate::connection::ClientArguments;

/// More threads would only wait for the cluster.
const MAX_WORKER_THREAD_COUNT: usize = 8;

#[derive(clap::Args)]
#[command(mut_arg("timeout_seconds", |argument| argument.default_value("120")))]
pub struct TransferArguments {
    /// Send each request straight to its shard, preferring the members in this region [default: for
    /// a local cluster with several shards, that of its first replica]
    #[arg(long, value_name = "NAME", conflicts_with = "replica")]
    region: Option<String>,
    #[command(flatten)]
    pub client: ClientArguments,
}

impl TransferArguments {
    /// Returns a session that retries through backpressure and restarts, and the status of the
    /// first selected replica that answers.
    pub async fn connect_to_cluster(&self) -> Result<(Session, StatusResponse)> {
        // The usual options report a stopped cluster at once.
        let status = self.client.create_client()?.get_status().await?;
        let routes_by_default = !status.shard_id.is_root() && !self.client.selects_replicas();
        let region = self.region.clone().or(routes_by_default.then(|| status.region.clone()));
        recallstore_server::reserve_file_descriptors();
        let session = self.client.create_session_with(|options| ClientOptions {
            region,
            max_round_count: u32::MAX,
            // A transfer saturates the cluster, so hedges would only add load.
            hedge_burst_count: 0,
            overload_retry_count: u32::MAX,
            ..options
        })?;
        Ok((session, status))
    }
}

pub fn count_worker_threads() -> usize {
    std::thread::available_parallelism().map_or(1, NonZero::get).min(MAX_WORKER_THREAD_COUNT)
}

pub fn run_transfer(command: impl Future<Output = Result<()>>) -> Result<()> {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.worker_threads(count_worker_threads()).enable_all().build()?.block_on(command)
}

/// The position counts bytes, and the message memories. It is drawn only on a terminal.
pub fn create_progress_bar(total_bytes: Option<u64>) -> ProgressBar {
    let (bar, template) = match total_bytes {
        Some(byte_count) => (
            ProgressBar::new(byte_count),
            "{wide_bar} {bytes} of {total_bytes}, {msg} memories, {eta} left",
        ),
        None => (ProgressBar::no_length(), "{spinner} {bytes}, {msg} memories, {elapsed}"),
    };
    let style = ProgressStyle::with_template(template).expect("the template is valid");
    bar.with_style(style).with_message("0")
}
