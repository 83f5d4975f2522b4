//! `cluster init`, and the options that describe a cluster.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use recallstore_client::api::{ReplicaUrl, strip_brackets};
use recallstore_model::{Member, Shard, build_shards, compute_default_boundaries};
use recallstore_server::{ClusterOptions, Placement, RegionHosts, init_cluster};

use super::directory::quote_path;
use super::input_files::{add_host, read_hosts_file, read_sampled_boundaries};
use super::{DEFAULT_DIRECTORY, DIRECTORY_VARIABLE, LocalCluster};
use crate::output::print_line;

// The defaults are applied late, because only given options are compared with an existing cluster.
#[derive(clap::Args)]
pub struct ClusterArguments {
    /// Directory for the cluster's keys, configuration and data
    #[arg(long = "dir", env = DIRECTORY_VARIABLE, default_value = DEFAULT_DIRECTORY)]
    pub(super) directory: PathBuf,
    /// Number of regions [default: 3]
    #[arg(long = "regions", value_name = "COUNT")]
    region_count: Option<usize>,
    /// Number of replicas that each shard has in each region [default: 2]
    #[arg(long, value_name = "COUNT")]
    replicas_per_region: Option<usize>,
    /// First port; each replica uses two [default: 7400]
    #[arg(long, value_name = "PORT")]
    base_port: Option<u16>,
    /// Number of values in an embedding [default: 384]
    #[arg(long)]
    dimension: Option<usize>,
    /// Hosts among which consecutive replicas are divided [default: 127.0.0.1]
    #[arg(long, value_name = "HOST,...", value_delimiter = ',')]
    hosts: Vec<String>,
    /// File with one line `REGION HOST` for each replica, instead of --regions and --hosts
    #[arg(long, value_name = "FILE", conflicts_with_all = ["region_count", "hosts"])]
    hosts_file: Option<PathBuf>,
    /// Start the ports of each host at --base-port
    #[arg(long = "same-ports")]
    has_same_ports: bool,
    /// Number of shards. Their boundaries suit random UUIDs as assistant names [default: 1]
    #[arg(long = "shards", value_name = "COUNT")]
    shard_count: Option<usize>,
    /// File with one assistant name on each line, which the shards divide evenly
    #[arg(long = "sample-names", value_name = "FILE", requires = "shard_count")]
    sample_file: Option<PathBuf>,
    /// Start a shard at this assistant name. Repeat it for each boundary
    #[arg(long = "split-at", value_name = "NAME", conflicts_with_all = ["shard_count", "sample_file"])]
    boundaries: Vec<String>,
}

impl ClusterArguments {
    /// Sets the dimension to that of existing data.
    pub fn with_dimension(self, dimension: usize) -> Result<Self> {
        match describe_conflict("--dimension", self.dimension, dimension) {
            Some(conflict) => anyhow::bail!("the data has {conflict}; omit the option"),
            None => Ok(Self { dimension: Some(dimension), ..self }),
        }
    }

    pub fn to_options(&self) -> Result<ClusterOptions> {
        self.to_options_with_shards(self.build_shards()?)
    }

    /// Ignores the options that choose the shards.
    pub fn to_options_with_shards(&self, shards: Vec<Shard>) -> Result<ClusterOptions> {
        let (placement, default_count) = match &self.hosts_file {
            Some(path) => {
                let regions = read_hosts_file(path)?;
                let replicas_per_region = regions[0].hosts.len().div_ceil(shards.len());
                (Placement::Listed(regions), replicas_per_region)
            }
            None => {
                let region_count = self.region_count.unwrap_or(3);
                (Placement::Even { region_count, hosts: self.hosts.clone() }, 2)
            }
        };
        Ok(ClusterOptions {
            directory: self.directory.clone(),
            shards,
            replicas_per_region: self.replicas_per_region.unwrap_or(default_count),
            placement,
            base_port: self.base_port.unwrap_or(7400),
            has_same_ports: self.has_same_ports,
            dimension: self.dimension.unwrap_or(384),
        })
    }

    fn build_shards(&self) -> Result<Vec<Shard>> {
        let boundaries = match (self.shard_count, &self.sample_file) {
            (Some(shard_count), Some(path)) => read_sampled_boundaries(path, shard_count)?,
            (Some(shard_count), None) => compute_default_boundaries(shard_count)?,
            (None, _) => self.boundaries.clone(),
        };
        Ok(build_shards(&boundaries)?)
    }

    /// Fails if a given option differs from the value that `cluster` was created with.
    pub(super) fn check_against(&self, cluster: &LocalCluster) -> Result<()> {
        let (members, map) = (cluster.members(), cluster.shard_map());
        let regions = group_hosts_by_region(members);
        let urls: Vec<_> =
            members.iter().filter_map(|member| ReplicaUrl::parse(&member.url)).collect();
        let hosts = urls.iter().map(ReplicaUrl::host).collect();
        let given_hosts = self.hosts.iter().map(|host| strip_brackets(host)).collect();
        let given_hosts = Some(join_hosts(given_hosts)).filter(|hosts| !hosts.is_empty());
        let region_size = members.len() / regions.len() / map.shard_count();
        let has_other_boundaries = (self.sample_file.is_some() || !self.boundaries.is_empty())
            && !self
                .build_shards()?
                .into_iter()
                .eq(map.records().iter().map(|record| record.to_shard()));
        let given_regions = self.hosts_file.as_deref().map(read_hosts_file).transpose()?;
        let has_other_hosts = given_regions.is_some_and(|given| given != regions);
        let first_ports: BTreeMap<_, _> =
            urls.iter().rev().map(|url| (url.host(), url.port())).collect();
        let has_other_ports =
            self.has_same_ports && first_ports.values().min() != first_ports.values().max();
        let conflicts = [
            describe_conflict("--regions", self.region_count, regions.len()),
            describe_conflict("--replicas-per-region", self.replicas_per_region, region_size),
            urls.first()
                .and_then(|url| describe_conflict("--base-port", self.base_port, url.port())),
            describe_conflict("--dimension", self.dimension, cluster.dimension()),
            describe_conflict("--hosts", given_hosts, join_hosts(hosts)),
            describe_conflict("--shards", self.shard_count, map.shard_count()),
            has_other_boundaries.then(|| "other shard boundaries".to_owned()),
            has_other_hosts.then(|| "other hosts than those of --hosts-file".to_owned()),
            has_other_ports.then(|| "different ports on its hosts (not --same-ports)".to_owned()),
        ];
        let conflicts: Vec<String> = conflicts.into_iter().flatten().collect();
        ensure!(
            conflicts.is_empty(),
            "the cluster in {} was created with {}; omit the option, or choose another --dir",
            self.directory.display(),
            conflicts.join(" and ")
        );
        Ok(())
    }
}

pub(super) fn group_hosts_by_region<'a>(
    members: impl IntoIterator<Item = &'a Member>,
) -> Vec<RegionHosts> {
    let mut regions = Vec::new();
    for member in members {
        let host = ReplicaUrl::parse(&member.url).map(|url| url.host().to_owned());
        add_host(&mut regions, &member.region, &host.unwrap_or_default());
    }
    regions
}

fn join_hosts(mut hosts: Vec<&str>) -> String {
    hosts.dedup();
    hosts.join(",")
}

fn describe_conflict<T: Display + Eq>(option: &str, given: Option<T>, actual: T) -> Option<String> {
    given.filter(|given| *given != actual).map(|given| format!("{option} {actual} (not {given})"))
}

pub fn run_init(arguments: &ClusterArguments) -> Result<()> {
    let options = arguments.to_options()?;
    init_cluster(&options)?;
    let (directory, map) = (quote_path(&options.directory), options.build_shard_map()?);
    let (members, replicas_per_region) = (&map.records()[0].members, options.replicas_per_region);
    let shards = match map.shard_count() {
        1 => String::new(),
        shard_count => format!("{shard_count} shards with "),
    };
    print_line(&format!(
        "Created a cluster of {shards}{} x {replicas_per_region} replicas in {directory}.\n\
         Run all of them:  recallstore cluster up --dir {directory}\n\
         Run one:          recallstore serve --config {}",
        members.len() / replicas_per_region,
        quote_path(&options.directory.join(members[0].name.as_str()).join("replica.toml"))
    ))
}
