//! A cluster in a temporary directory, and the network between its replicas.

use std::collections::BTreeMap;
use std::fs;
use std::ops::Index;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use recallstore_server::compute_default_memory_budget;
use serde_json::Value;
use tempfile::TempDir;

use crate::cgroup::Cgroup;
use crate::ports::PortBlock;
use crate::proxy::{Proxy, SharedLink};
use crate::{DEFAULT_TIMEOUT, ReplicaProcess, try_wait_until, wait_until};

#[derive(Clone, Debug)]
pub struct ClusterBuilder {
    binary: PathBuf,
    parent_directory: PathBuf,
    shard_boundaries: Vec<String>,
    region_count: usize,
    replicas_per_region: usize,
    dimension: usize,
    has_proxies: bool,
    memory_limit_bytes: Option<u64>,
    limits_last_region_only: bool,
    log_level: Option<String>,
    tuning: Vec<(String, u64)>,
}

impl ClusterBuilder {
    /// The default is 3 regions of 2 replicas with dimension 384, connected directly.
    pub fn new(binary: impl Into<PathBuf>) -> Self {
        Self {
            binary: binary.into(),
            parent_directory: std::env::temp_dir(),
            shard_boundaries: Vec::new(),
            region_count: 3,
            replicas_per_region: 2,
            dimension: 384,
            has_proxies: false,
            memory_limit_bytes: None,
            limits_last_region_only: false,
            log_level: None,
            tuning: Vec::new(),
        }
    }

    pub fn with_topology(self, region_count: usize, replicas_per_region: usize) -> Self {
        Self { region_count, replicas_per_region, ..self }
    }

    /// Starts a shard at each of `boundaries`, besides the first. Each has the whole topology, and
    /// replica `REGION-K` belongs to the shard at index `(K - 1) mod N`.
    pub fn with_shard_boundaries(self, boundaries: &[impl AsRef<str>]) -> Self {
        let shard_boundaries = boundaries.iter().map(|name| name.as_ref().to_owned()).collect();
        Self { shard_boundaries, ..self }
    }

    pub fn with_dimension(self, dimension: usize) -> Self {
        Self { dimension, ..self }
    }

    /// Sets where the temporary directory is created, and so which disk is used.
    pub fn with_parent_directory(self, directory: impl Into<PathBuf>) -> Self {
        Self { parent_directory: directory.into(), ..self }
    }

    /// Routes peer links through proxies, which partitions, delays and byte counts need.
    pub fn with_proxies(self) -> Self {
        Self { has_proxies: true, ..self }
    }

    /// Limits the memory of each replica with a cgroup, page cache included.
    pub fn with_memory_limit(self, megabytes: u64) -> Self {
        // The default budget of a replica that is alone on its host. These would divide the limit.
        Self { memory_limit_bytes: Some(megabytes << 20), ..self }
            .with_tuning("memory_budget_mb", compute_default_memory_budget(megabytes << 20) >> 20)
    }

    /// Applies the memory limit only to the last region, so that the others can use tmpfs.
    pub fn with_unlimited_other_regions(self) -> Self {
        Self { limits_last_region_only: true, ..self }
    }

    pub fn with_log_level(self, level: &str) -> Self {
        Self { log_level: Some(level.to_owned()), ..self }
    }

    /// Sets `key` in the `[tuning]` table of every replica.
    pub fn with_tuning(mut self, key: &str, value: u64) -> Self {
        self.tuning.push((key.to_owned(), value));
        self
    }

    /// Starts every replica, and waits until each is ready and sees all its peers as ready.
    pub fn start(&self) -> Result<Cluster> {
        let cluster = self.create_stopped()?;
        cluster.start_replicas()?;
        Ok(cluster)
    }

    /// Runs `cluster init` and edits the configuration files, but starts no replica.
    pub fn create_stopped(&self) -> Result<Cluster> {
        let directory = TempDir::with_prefix_in("recallstore-", &self.parent_directory)?;
        let region_size = (self.shard_boundaries.len() + 1) * self.replicas_per_region;
        let ports = PortBlock::reserve(2 * self.region_count * region_size)?;
        self.run_init(directory.path(), ports.base_port)?;
        let admin_key = fs::read_to_string(directory.path().join("admin.key"))?.trim().to_owned();
        let mut replicas = Vec::new();
        for region in 1..=self.region_count {
            for number in 1..=region_size {
                let name = format!("r{region}-{number}");
                replicas.push(self.read_replica(directory.path(), &name, &admin_key)?);
            }
        }
        let mut proxies = BTreeMap::new();
        for (dialer, replica) in replicas.iter().enumerate() {
            for (key, value) in &self.tuning {
                replica.set_tuning(key, Some(*value));
            }
            for target in (0..replicas.len()).filter(|index| self.has_proxies && *index != dialer) {
                let proxy = Proxy::start(replicas[target].peer_address)?;
                replica.set_peer_address(&replicas[target].name, proxy.address);
                proxies.insert((dialer, target), proxy);
            }
        }
        Ok(Cluster { replicas, proxies, admin_key, directory, _ports: ports })
    }

    /// Returns the stopped replica that `cluster add` wrote into the directory of `cluster`.
    pub fn load_replica(&self, cluster: &Cluster, name: &str) -> Result<ReplicaProcess> {
        self.read_replica(cluster.directory(), name, cluster.admin_key())
    }

    fn run_init(&self, directory: &Path, base_port: u16) -> Result<()> {
        let mut command = Command::new(&self.binary);
        command.args(["cluster", "init", "--dir"]).arg(directory);
        command.args(["--regions", &self.region_count.to_string()]);
        command.args(["--replicas-per-region", &self.replicas_per_region.to_string()]);
        command.args(["--base-port", &base_port.to_string()]);
        command.args(["--dimension", &self.dimension.to_string()]);
        command.args(self.shard_boundaries.iter().map(|name| format!("--split-at={name}")));
        let output = command.output().with_context(|| format!("{command:?} failed"))?;
        let stderr = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "{command:?} failed: {stderr}");
        Ok(())
    }

    fn read_replica(
        &self,
        directory: &Path,
        name: &str,
        admin_key: &str,
    ) -> Result<ReplicaProcess> {
        let config: toml::Table =
            fs::read_to_string(directory.join(name).join("replica.toml"))?.parse()?;
        let members = config["members"].as_array().context("members is not an array")?;
        let member = members.iter().find(|member| member["name"].as_str() == Some(name));
        let member = member.with_context(|| format!("{name} does not list itself"))?;
        let get_field = |key: &str| {
            let value = member.get(key).and_then(toml::Value::as_str);
            value.with_context(|| format!("member has no {key}"))
        };
        let is_in_last_region = get_field("region")? == format!("r{}", self.region_count);
        let shard_id = config.get("shard").and_then(|shard| shard["id"].as_str());
        Ok(ReplicaProcess {
            name: name.to_owned(),
            region: get_field("region")?.to_owned(),
            shard_id: shard_id.unwrap_or("s").to_owned(),
            url: get_field("url")?.to_owned(),
            address: get_field("url")?.trim_start_matches("http://").parse()?,
            peer_address: get_field("peer_address")?.parse()?,
            directory: directory.join(name),
            binary: self.binary.clone(),
            admin_key: admin_key.to_owned(),
            log_level: self.log_level.clone(),
            child: Default::default(),
            memory_cgroup: self
                .memory_limit_bytes
                .filter(|_| is_in_last_region || !self.limits_last_region_only)
                .map(Cgroup::create_with_memory_limit)
                .transpose()?,
            disk_cgroup: Default::default(),
        })
    }
}

/// Dropping it kills the processes and deletes the directory. `cluster["r1-1"]` is a replica.
///
/// A *selector* is the name of a replica or of a region, or the id of a shard.
pub struct Cluster {
    // Declared first, so that the processes end before their directory and ports are released.
    replicas: Vec<ReplicaProcess>,
    /// By the indexes of the dialing replica and of its target.
    proxies: BTreeMap<(usize, usize), Proxy>,
    admin_key: String,
    directory: TempDir,
    _ports: PortBlock,
}

impl Cluster {
    /// The replicas, in the order `r1-1`, `r1-2`, ..., `r2-1`, ...
    pub fn replicas(&self) -> &[ReplicaProcess] {
        &self.replicas
    }

    /// Returns the replicas that `selector` names.
    pub fn select_replicas(&self, selector: &str) -> Vec<&ReplicaProcess> {
        self.select_indexes(selector).into_iter().map(|index| &self.replicas[index]).collect()
    }

    pub fn admin_key(&self) -> &str {
        &self.admin_key
    }

    pub fn directory(&self) -> &Path {
        self.directory.path()
    }

    /// Starts the replicas of a stopped cluster, and waits until they are connected.
    pub fn start_replicas(&self) -> Result<()> {
        self.replicas.iter().try_for_each(ReplicaProcess::try_start)?;
        self.try_wait_until_connected()
    }

    /// Waits until every replica is ready and sees all its peers as ready.
    #[track_caller]
    pub fn wait_until_connected(&self) {
        self.try_wait_until_connected().unwrap();
    }

    fn try_wait_until_connected(&self) -> Result<()> {
        self.replicas.iter().try_for_each(ReplicaProcess::try_wait_until_ready)?;
        let is_connected = |replica: &ReplicaProcess| {
            let status = replica.get_status();
            status["peers"].as_array().into_iter().flatten().all(|peer| peer["state"] == "ready")
        };
        try_wait_until("all replicas are connected", DEFAULT_TIMEOUT, || {
            Ok(self.replicas.iter().all(is_connected))
        })
    }

    /// Waits until every running replica is ready and has published all that any running replica
    /// of its shard holds.
    #[track_caller]
    pub fn wait_until_converged(&self) {
        self.iter_running().for_each(ReplicaProcess::wait_until_ready);
        wait_until("all running replicas have the same watermark", || {
            let statuses: Vec<Value> =
                self.iter_running().map(ReplicaProcess::get_status).collect();
            let mut shard_watermarks = BTreeMap::new();
            self.iter_running().zip(&statuses).all(|(replica, status)| {
                let expected =
                    shard_watermarks.entry(&replica.shard_id).or_insert(&status["watermark"]);
                status["state"] == "ready"
                    && status["watermark"] == status["durable"]
                    && status["watermark"] == **expected
            })
        });
    }

    pub fn iter_running(&self) -> impl Iterator<Item = &ReplicaProcess> {
        self.replicas.iter().filter(|replica| replica.get_process_id().is_some())
    }

    /// Stops all traffic between the selected replicas and the others. Partitions accumulate.
    pub fn partition_network(&self, selectors: &[&str]) {
        let side: Vec<usize> =
            selectors.iter().flat_map(|selector| self.select_indexes(selector)).collect();
        for ((dialer, target), proxy) in self.get_proxies() {
            if side.contains(dialer) != side.contains(target) {
                proxy.modify_conditions(|conditions| conditions.is_partitioned = true);
            }
        }
    }

    /// Stops the traffic between two selections only.
    pub fn partition_links(&self, first: &str, second: &str) {
        for proxy in self.select_proxies(first, second).chain(self.select_proxies(second, first)) {
            proxy.modify_conditions(|conditions| conditions.is_partitioned = true);
        }
    }

    /// Ends all partitions. Delays stay.
    pub fn heal_network(&self) {
        for proxy in self.get_proxies().values() {
            proxy.modify_conditions(|conditions| conditions.is_partitioned = false);
        }
    }

    /// Delays the traffic between two selections by `one_way_delay` in each direction.
    pub fn set_delay(&self, first: &str, second: &str, one_way_delay: Duration) {
        for proxy in self.select_proxies(first, second).chain(self.select_proxies(second, first)) {
            proxy.modify_conditions(|conditions| conditions.one_way_delay = one_way_delay);
        }
    }

    /// Makes all traffic between two selections share one link of `bytes_per_second`.
    pub fn limit_bandwidth(&self, first: &str, second: &str, bytes_per_second: u64) {
        let link = Arc::new(SharedLink::new(bytes_per_second));
        for proxy in self.select_proxies(first, second).chain(self.select_proxies(second, first)) {
            proxy.modify_conditions(|conditions| conditions.link = Some(link.clone()));
        }
    }

    /// Counts the bytes delivered so far from one selection to another, TLS overhead included.
    pub fn count_delivered_bytes(&self, sender: &str, receiver: &str) -> u64 {
        let as_dialer = self.select_proxies(sender, receiver).map(Proxy::get_bytes_to_target);
        let as_target = self.select_proxies(receiver, sender).map(Proxy::get_bytes_from_target);
        as_dialer.chain(as_target).sum()
    }

    fn get_proxies(&self) -> &BTreeMap<(usize, usize), Proxy> {
        assert!(!self.proxies.is_empty(), "the cluster was built without with_proxies");
        &self.proxies
    }

    fn select_proxies(&self, dialer: &str, target: &str) -> impl Iterator<Item = &Proxy> {
        let (dialers, targets) = (self.select_indexes(dialer), self.select_indexes(target));
        self.get_proxies().iter().filter_map(move |((dialer, target), proxy)| {
            (dialers.contains(dialer) && targets.contains(target)).then_some(proxy)
        })
    }

    fn select_indexes(&self, selector: &str) -> Vec<usize> {
        let is_selected = |index: &usize| {
            let ReplicaProcess { name, region, shard_id, .. } = &self.replicas[*index];
            [name, region, shard_id].into_iter().any(|field| field == selector)
        };
        let indexes: Vec<usize> = (0..self.replicas.len()).filter(is_selected).collect();
        assert!(!indexes.is_empty(), "selector {selector:?} names no replica, region or shard");
        indexes
    }
}

impl Index<&str> for Cluster {
    type Output = ReplicaProcess;

    fn index(&self, name: &str) -> &ReplicaProcess {
        let replica = self.replicas.iter().find(|replica| replica.name == name);
        replica.unwrap_or_else(|| panic!("the cluster has no replica {name:?}"))
    }
}
