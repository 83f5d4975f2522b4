//! Drives recallstore through its Rust client, with the client's default settings.

use std::collections::HashMap;
use std::num::NonZero;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use recallstore_client::api::{
    BatchOperation, BatchOperationKind, BatchRequest, Embedding, MemoryBody, SearchRequest,
};
use recallstore_client::{
    Client, ClientOptions, Error, Failure, Origin, Precondition, Sequence, Session, SessionToken,
    WriteOptions,
};
use recallstore_testkit::{Cluster, ClusterBuilder, ReplicaProcess};
use serde_json::value::RawValue;
use tempfile::TempDir;

use super::{Acknowledgement, Answer, Driver, Hit, OperationError, Position, Route, Target, Write};
use crate::workload::{Content, Query};

/// Loading runs into backpressure by design, so it waits much longer than a timed request.
const LOAD_TIMEOUT: Duration = Duration::from_mins(10);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

#[derive(clap::Args)]
#[command(next_help_heading = "Cluster")]
pub struct RecallstoreOptions {
    /// The recallstore binary to start [default: the one beside this program]
    #[arg(long, value_name = "FILE")]
    binary: Option<PathBuf>,
    /// Number of regions
    #[arg(long = "regions", value_name = "COUNT", default_value_t = 3)]
    region_count: usize,
    /// Number of replicas in each region
    #[arg(long, value_name = "COUNT", default_value = "2")]
    replicas_per_region: NonZero<usize>,
    /// Where the cluster's temporary directory is created. On tmpfs, fsync does nothing
    #[arg(long, value_name = "DIRECTORY", default_value = ".")]
    data_directory: PathBuf,
    /// Where the replicas outside the last region keep their data, so that it has the disk alone.
    /// They get no memory limit
    #[arg(long, value_name = "DIRECTORY")]
    other_regions_directory: Option<PathBuf>,
    /// Limit on each replica's memory, page cache included. It needs the right to create cgroups
    #[arg(long, value_name = "MIB")]
    memory_limit_mb: Option<u64>,
    /// Route peer links through proxies, which add this round trip between regions
    #[arg(long, value_name = "MILLISECONDS")]
    pub round_trip_ms: Option<u64>,
    /// A value for the [tuning] table of every replica, such as memory_budget_mb=256
    #[arg(long, value_name = "KEY=NUMBER", value_parser = parse_tuning, value_delimiter = ',')]
    tuning: Vec<(String, u64)>,
    /// All URLs of a running cluster, by region. The key is read from RECALLSTORE_API_KEY
    #[arg(long = "url", value_name = "URL,...", value_delimiter = ',')]
    #[arg(conflicts_with_all = ["binary", "region_count"])]
    #[arg(conflicts_with_all = ["data_directory", "other_regions_directory", "tuning"])]
    #[arg(conflicts_with_all = ["memory_limit_mb", "round_trip_ms"])]
    urls: Vec<String>,
    /// Process ids of the running cluster's replicas, to measure their CPU time
    #[arg(long = "pid", value_name = "PID,...", value_delimiter = ',', requires = "urls")]
    process_ids: Vec<u32>,
    /// CA certificate (PEM) for https URLs
    #[arg(long = "ca-cert", value_name = "FILE", requires = "urls")]
    ca_certificate_file: Option<PathBuf>,
}

fn parse_tuning(text: &str) -> Result<(String, u64)> {
    let (key, value) = text.split_once('=').context("expected KEY=NUMBER")?;
    Ok((key.to_owned(), value.parse()?))
}

#[derive(Clone)]
pub struct RecallstoreTarget {
    urls: Vec<String>,
    replicas_per_region: usize,
    api_key: String,
    client_options: ClientOptions,
    process_ids: Vec<u32>,
    started_cluster: Option<Arc<Cluster>>,
    _other_regions_directory: Option<Arc<TempDir>>,
}

impl RecallstoreTarget {
    /// Starts a cluster, unless `options` names a running one.
    pub fn open(options: &RecallstoreOptions, dimension: usize) -> Result<Self> {
        if options.urls.is_empty() {
            return Self::start_cluster(options, dimension);
        }
        let ca_certificates_pem = options.ca_certificate_file.as_ref().map(std::fs::read);
        let ca_certificates_pem =
            ca_certificates_pem.transpose().context("cannot read --ca-cert")?;
        Ok(Self {
            urls: options.urls.clone(),
            replicas_per_region: options.replicas_per_region.get(),
            api_key: std::env::var("RECALLSTORE_API_KEY").context("RECALLSTORE_API_KEY")?,
            client_options: ClientOptions { ca_certificates_pem, ..ClientOptions::default() },
            process_ids: options.process_ids.clone(),
            started_cluster: None,
            _other_regions_directory: None,
        })
    }

    fn start_cluster(options: &RecallstoreOptions, dimension: usize) -> Result<Self> {
        let default_binary = std::env::current_exe()?.with_file_name("recallstore");
        let mut builder = ClusterBuilder::new(options.binary.clone().unwrap_or(default_binary))
            .with_topology(options.region_count, options.replicas_per_region.get())
            .with_dimension(dimension)
            .with_parent_directory(&options.data_directory);
        if let Some(megabytes) = options.memory_limit_mb {
            builder = builder.with_memory_limit(megabytes);
        }
        if options.other_regions_directory.is_some() {
            builder = builder.with_unlimited_other_regions();
        }
        if options.round_trip_ms.is_some() {
            builder = builder.with_proxies();
        }
        for (key, value) in &options.tuning {
            builder = builder.with_tuning(key, *value);
        }
        let cluster = builder.create_stopped()?;
        let parent = options.other_regions_directory.as_ref();
        let directory =
            parent.map(|parent| relocate_other_regions(&cluster, parent)).transpose()?;
        if let Some(milliseconds) = options.round_trip_ms {
            set_round_trip(&cluster, Duration::from_millis(milliseconds));
        }
        cluster.start_replicas()?;
        let replicas = cluster.replicas();
        Ok(Self {
            urls: replicas.iter().map(|replica| replica.url.clone()).collect(),
            replicas_per_region: options.replicas_per_region.get(),
            api_key: cluster.admin_key().to_owned(),
            client_options: ClientOptions::default(),
            process_ids: Vec::new(),
            started_cluster: Some(Arc::new(cluster)),
            _other_regions_directory: directory.map(Arc::new),
        })
    }

    pub fn replica_count(&self) -> usize {
        self.urls.len()
    }

    pub fn replicas_per_region(&self) -> usize {
        self.replicas_per_region
    }

    /// Returns a target whose drivers use only the replicas at `indexes`.
    pub fn select_replicas(&self, indexes: Range<usize>) -> Self {
        Self { urls: self.urls[indexes].to_vec(), ..self.clone() }
    }

    pub fn get_cluster(&self) -> Result<&Cluster> {
        self.started_cluster.as_deref().context("this measurement cannot be used with --url")
    }

    pub fn get_last_replica(&self) -> Result<&ReplicaProcess> {
        self.get_cluster()?.replicas().last().context("the cluster has no replica")
    }

    /// Counts the started replicas that keep their data under `--data-directory`.
    pub fn count_replicas_on_disk(&self) -> usize {
        self.iter_started().filter(|replica| replica.directory.join("data").exists()).count()
    }

    fn iter_started(&self) -> impl Iterator<Item = &ReplicaProcess> {
        self.started_cluster.iter().flat_map(|cluster| cluster.replicas())
    }

    /// Fails if a replica that was started here has exited, which failover would otherwise hide.
    pub fn check_running(&self) -> Result<()> {
        for replica in self.iter_started() {
            let is_running = replica.get_process_id().is_some();
            ensure!(is_running, "replica {} exited:\n{}", replica.name, replica.read_output());
        }
        Ok(())
    }
}

/// Gives the replicas outside the last region data directories under `parent`.
fn relocate_other_regions(cluster: &Cluster, parent: &Path) -> Result<TempDir> {
    let directory = TempDir::with_prefix_in("recallstore-", parent)?;
    let last_region = cluster.replicas().last().map(|replica| &replica.region);
    for replica in cluster.replicas().iter().filter(|other| Some(&other.region) != last_region) {
        let path = directory.path().join(&replica.name).display().to_string();
        replica.edit_config(|config| config["data_directory"] = path.into());
    }
    Ok(directory)
}

fn set_round_trip(cluster: &Cluster, round_trip: Duration) {
    for first in cluster.replicas() {
        for second in cluster.replicas().iter().filter(|second| second.region > first.region) {
            cluster.set_delay(&first.name, &second.name, round_trip / 2);
        }
    }
}

impl Target for RecallstoreTarget {
    type Driver = RecallstoreDriver;

    fn create_driver(&self) -> Result<RecallstoreDriver> {
        let options = self.client_options.clone();
        let load_options = ClientOptions {
            timeout: LOAD_TIMEOUT,
            hedge_burst_count: 0,
            overload_retry_count: u32::MAX,
            ..options.clone()
        };
        let regions = self.urls.chunks(self.replicas_per_region);
        Ok(RecallstoreDriver {
            client: Client::from_regions(regions.clone(), &self.api_key, options)?,
            load_client: Client::from_regions(regions, &self.api_key, load_options)?,
        })
    }

    fn list_process_ids(&self) -> Vec<u32> {
        let started_ids = self.iter_started().filter_map(ReplicaProcess::get_process_id);
        started_ids.chain(self.process_ids.iter().copied()).collect()
    }

    fn get_data_directory(&self) -> Option<&Path> {
        self.started_cluster.as_deref().map(Cluster::directory)
    }

    fn read_peak_memory_bytes(&self) -> Option<u64> {
        self.iter_started().filter_map(ReplicaProcess::read_peak_memory_bytes).max()
    }
}

pub struct RecallstoreDriver {
    pub client: Client,
    load_client: Client,
}

impl Driver for RecallstoreDriver {
    type Session = SessionToken;

    const SCORE_TOLERANCE: f64 = 1e-12;

    async fn load_memories(
        &self,
        route: &Route<SessionToken>,
        memories: Vec<(String, Content)>,
    ) -> Result<()> {
        let build_put = |(id, content)| BatchOperation {
            op: BatchOperationKind::Put,
            id: Some(id),
            ..build_batch_add(content)
        };
        let batch = BatchRequest { operations: memories.into_iter().map(build_put).collect() };
        let session = resume_session(&self.load_client, route);
        session.write_batch(&route.assistant, &batch, WriteOptions::default()).await?;
        Ok(())
    }

    async fn wait_until_converged(&self) -> Result<()> {
        let (mut replicas, mut positions) = (Vec::new(), Vec::new());
        for replica in self.client.list_replicas() {
            match replica.get_status().await {
                Ok(status) => {
                    positions.extend(status.durable.0);
                    replicas.push(replica);
                }
                // A stopped or paused replica catches up before it answers again.
                Err(error) => eprintln!("warning: not waiting for {}: {error}", replica.url()),
            }
        }
        let start = Instant::now();
        for replica in replicas {
            loop {
                let watermark: HashMap<_, _> =
                    replica.get_status().await?.watermark.0.into_iter().collect();
                if positions.iter().all(|(origin, last)| watermark.get(origin) >= Some(last)) {
                    break;
                }
                let url = replica.url();
                ensure!(start.elapsed() < LOAD_TIMEOUT, "{url} still lags after {LOAD_TIMEOUT:?}");
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        }
        Ok(())
    }

    async fn search_memories(
        &self,
        route: &Route<SessionToken>,
        query: &Query,
        vector: Vec<f32>,
    ) -> Result<Answer, OperationError> {
        let request = SearchRequest {
            embedding: Some(Embedding(vector)),
            k: Some(query.k),
            filter: query.filter.map(|filter| to_raw_json(filter.to_json())),
            ..SearchRequest::default()
        };
        let session = resume_session(&self.client, route);
        let response = session.search_memories(&route.assistant, &request).await?;
        let watermark = response.read.watermark.0.iter().copied().map(to_position).collect();
        let mut answer = Answer { hits: Vec::with_capacity(response.results.len()), watermark };
        for memory in &response.results {
            let score = memory.score.unwrap_or(f64::NAN);
            let mut hit = Hit::new(&memory.id, &memory.text, memory.metadata.get(), score);
            let position = to_position((memory.origin, memory.sequence));
            hit.is_above_watermark = answer.includes_position(position) == Some(false);
            answer.hits.push(hit);
        }
        Ok(answer)
    }

    async fn write_memory(
        &self,
        route: &Route<SessionToken>,
        write: Write,
    ) -> Result<Acknowledgement, OperationError> {
        let session = resume_session(&self.client, route);
        let (assistant, options) = (&route.assistant, WriteOptions::default());
        let receipt = match write {
            Write::Add { content } => {
                session.add_memory(assistant, &build_body(content), options).await?
            }
            Write::Update { id, content } => {
                let body = build_body(content);
                session.update_memory(assistant, &id, Precondition::Exists, &body, options).await?
            }
            Write::Delete { id } => session.delete_memory(assistant, &id, options).await?,
        };
        Ok(Acknowledgement {
            id: receipt.id.unwrap_or_default().into_owned(),
            position: Some(to_position((receipt.origin, receipt.sequence))),
        })
    }
}

impl From<Error> for OperationError {
    fn from(error: Error) -> Self {
        let is_expected = |failure: &Failure| match failure {
            Failure::Response(detail) => detail.retryable,
            failure => !matches!(failure, Failure::InvalidResponse { .. }),
        };
        match error {
            Error::Refused(detail) if detail.retryable => {
                Self::Refused(format!("{:?}", detail.code))
            }
            Error::Unavailable(failure) if is_expected(&failure) => {
                Self::Refused("Unavailable".to_owned())
            }
            Error::Unknown(unknown) if is_expected(&unknown.cause) => Self::Unknown,
            error => Self::Unexpected(error.to_string()),
        }
    }
}

fn resume_session(client: &Client, route: &Route<SessionToken>) -> Session {
    client.with_preferred_replica(route.placement).resume_session(route.session.clone())
}

fn build_body(content: Content) -> MemoryBody {
    MemoryBody {
        text: content.text,
        metadata: Some(to_raw_json(content.metadata_json)),
        embedding: Some(Some(Embedding(content.embedding))),
        ..MemoryBody::default()
    }
}

pub fn build_batch_add(content: Content) -> BatchOperation {
    let MemoryBody { text, metadata, embedding, .. } = build_body(content);
    BatchOperation { text: Some(text), metadata, embedding, ..BatchOperation::default() }
}

pub fn to_raw_json(json: String) -> Box<RawValue> {
    RawValue::from_string(json).expect("the workload generates valid JSON")
}

fn to_position((origin, sequence): (Origin, Sequence)) -> Position {
    Position { origin: origin.incarnation.0, sequence: sequence.0 }
}
