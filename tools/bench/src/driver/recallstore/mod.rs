//! Drives recallstore through its Rust client, with the client's default settings.

mod client_pool;
mod convergence;
mod requests;

use std::num::NonZero;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use recallstore_client::{Client, ClientOptions, ReplicaClient};
use recallstore_model::compute_default_boundaries;
use recallstore_testkit::{Cluster, ClusterBuilder, ReplicaProcess};
use tempfile::TempDir;

use self::client_pool::ClientPool;
use self::convergence::LOAD_TIMEOUT;
use super::Target;

pub use self::convergence::wait_until_ready;
pub use self::requests::{RecallstoreDriver, build_batch_add, to_raw_json};

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum Routing {
    /// The clients load the shard map, and send each request to a member of its shard
    Direct,
    /// A session prefers a random replica of any shard, which forwards its requests
    Forwarded,
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum Protocol {
    Framed,
    Http2,
    Http1,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Cluster")]
pub struct RecallstoreOptions {
    /// The recallstore binary to start [default: the one beside this program]
    #[arg(long, value_name = "FILE")]
    binary: Option<PathBuf>,
    /// Number of regions
    #[arg(long = "regions", value_name = "COUNT", default_value_t = 3)]
    region_count: usize,
    /// Number of shards, with the default boundaries
    #[arg(long = "shards", value_name = "COUNT", default_value = "1")]
    shard_count: NonZero<usize>,
    /// How requests reach their shard [default: direct if there are several shards]
    #[arg(long)]
    routing: Option<Routing>,
    /// The protocol that the clients prefer
    #[arg(long, default_value = "framed")]
    protocol: Protocol,
    /// Independent clients of each thread. Each has its own connection to every replica that it uses
    #[arg(long = "clients", value_name = "COUNT", default_value = "1")]
    client_count: NonZero<usize>,
    /// Number of replicas that each shard has in each region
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
    /// The number of `urls` in each region, of all shards.
    region_size: usize,
    /// The same for one shard.
    replicas_per_region: usize,
    /// Whether the cluster has a shard map to ask for. Release 0.4.0 has none.
    has_shard_map: bool,
    /// The name of each region if the clients route directly, and otherwise empty.
    direct_regions: Vec<String>,
    client_count: usize,
    api_key: String,
    client_options: ClientOptions,
    process_ids: Vec<u32>,
    started_cluster: Option<Arc<Cluster>>,
    _other_regions_directory: Option<Arc<TempDir>>,
}

impl RecallstoreTarget {
    /// Starts a cluster, unless `options` names a running one.
    pub fn open(options: &RecallstoreOptions, dimension: usize) -> Result<Self> {
        let shard_count = options.shard_count.get();
        let mut target = Self {
            urls: options.urls.clone(),
            region_size: shard_count * options.replicas_per_region.get(),
            replicas_per_region: options.replicas_per_region.get(),
            has_shard_map: shard_count > 1 || options.routing.is_some(),
            direct_regions: Vec::new(),
            client_count: options.client_count.get(),
            api_key: String::new(),
            client_options: ClientOptions {
                is_framed_protocol_enabled: options.protocol == Protocol::Framed,
                is_http2_enabled: options.protocol != Protocol::Http1,
                ..ClientOptions::default()
            },
            process_ids: options.process_ids.clone(),
            started_cluster: None,
            _other_regions_directory: None,
        };
        if options.urls.is_empty() {
            target.start_cluster(options, dimension)?;
        } else {
            let pem = options.ca_certificate_file.as_ref().map(std::fs::read).transpose();
            target.client_options.ca_certificates_pem = pem.context("cannot read --ca-cert")?;
            target.api_key = std::env::var("RECALLSTORE_API_KEY").context("RECALLSTORE_API_KEY")?;
        }
        if target.has_shard_map && options.routing != Some(Routing::Forwarded) {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            target.direct_regions = runtime.block_on(target.fetch_region_names())?;
        }
        Ok(target)
    }

    async fn fetch_region_names(&self) -> Result<Vec<String>> {
        let replicas = self.create_client(&self.urls)?.list_replicas();
        let statuses = wait_until_ready(replicas.into_iter().step_by(self.region_size)).await?;
        Ok(statuses.into_iter().map(|status| status.region).collect())
    }

    fn start_cluster(&mut self, options: &RecallstoreOptions, dimension: usize) -> Result<()> {
        let default_binary = std::env::current_exe()?.with_file_name("recallstore");
        let mut builder = ClusterBuilder::new(options.binary.clone().unwrap_or(default_binary))
            .with_topology(options.region_count, options.replicas_per_region.get())
            .with_shard_boundaries(&compute_default_boundaries(options.shard_count.get())?)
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
        self.urls = cluster.replicas().iter().map(|replica| replica.url.clone()).collect();
        self.api_key = cluster.admin_key().to_owned();
        self.started_cluster = Some(Arc::new(cluster));
        self._other_regions_directory = directory.map(Arc::new);
        Ok(())
    }

    fn create_client(&self, urls: &[String]) -> Result<Client> {
        let regions = urls.chunks(self.region_size);
        Ok(Client::from_regions(regions, &self.api_key, self.client_options.clone())?)
    }

    /// Returns the current members of each shard, which differ from `urls` once the cluster grows.
    async fn list_replicas_by_shard(&self) -> Result<Vec<Vec<ReplicaClient>>> {
        let client = self.create_client(&self.urls)?;
        if !self.has_shard_map {
            return Ok(vec![client.list_replicas()]);
        }
        let mut shards = Vec::new();
        for shard in client.list_shards().await?.shards {
            let urls = Vec::from_iter(shard.members.into_iter().map(|member| member.url));
            shards.push(self.create_client(&urls)?.list_replicas());
        }
        Ok(shards)
    }

    /// Returns a placement for each member of a shard. With forwarding, those select only the
    /// forwarder, and so reach one member in each region.
    pub fn list_member_placements(&self) -> Vec<usize> {
        let is_member = |index: &usize| index % self.region_size < self.replicas_per_region;
        (0..self.urls.len()).filter(is_member).collect()
    }

    pub fn replica_count(&self) -> usize {
        self.urls.len()
    }

    /// Returns the number of replicas in a region, of all shards.
    pub fn region_size(&self) -> usize {
        self.region_size
    }

    /// Returns a target whose drivers use only the replicas at `indexes`.
    pub fn select_replicas(&self, indexes: Range<usize>) -> Self {
        let urls = self.urls[indexes].to_vec();
        Self { urls, has_shard_map: false, direct_regions: Vec::new(), ..self.clone() }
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
        let load_options = ClientOptions {
            timeout: LOAD_TIMEOUT,
            hedge_burst_count: 0,
            overload_retry_count: u32::MAX,
            ..self.client_options.clone()
        };
        Ok(RecallstoreDriver {
            client: self.create_client(&self.urls)?,
            target: self.clone(),
            traffic_clients: ClientPool::new(self, self.client_options.clone(), self.client_count),
            load_clients: ClientPool::new(self, load_options, 1),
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
