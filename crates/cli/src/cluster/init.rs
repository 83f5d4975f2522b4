//! `cluster init`, and the options that describe a cluster.

use std::collections::BTreeSet;
use std::fmt::Display;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use recallstore_client::api::{ReplicaUrl, strip_brackets};
use recallstore_server::{ClusterOptions, init_cluster};

use super::directory::quote_path;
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
    /// Number of replicas in each region [default: 2]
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
}

impl ClusterArguments {
    /// Sets the dimension to that of existing data.
    pub fn with_dimension(self, dimension: usize) -> Result<Self> {
        match describe_conflict("--dimension", self.dimension, dimension) {
            Some(conflict) => anyhow::bail!("the data has {conflict}; omit the option"),
            None => Ok(Self { dimension: Some(dimension), ..self }),
        }
    }

    pub fn to_options(&self) -> ClusterOptions {
        ClusterOptions {
            directory: self.directory.clone(),
            region_count: self.region_count.unwrap_or(3),
            replicas_per_region: self.replicas_per_region.unwrap_or(2),
            base_port: self.base_port.unwrap_or(7400),
            dimension: self.dimension.unwrap_or(384),
            hosts: self.hosts.clone(),
        }
    }

    /// Fails if a given option differs from the value that `cluster` was created with.
    pub(super) fn check_against(&self, cluster: &LocalCluster) -> Result<()> {
        let members = cluster.members();
        let regions: BTreeSet<_> = members.iter().map(|member| &member.region).collect();
        let urls: Vec<_> =
            members.iter().filter_map(|member| ReplicaUrl::parse(&member.url)).collect();
        let hosts = urls.iter().map(ReplicaUrl::host).collect();
        let given_hosts = self.hosts.iter().map(|host| strip_brackets(host)).collect();
        let given_hosts = Some(join_hosts(given_hosts)).filter(|hosts| !hosts.is_empty());
        let region_size = members.len() / regions.len();
        let conflicts = [
            describe_conflict("--regions", self.region_count, regions.len()),
            describe_conflict("--replicas-per-region", self.replicas_per_region, region_size),
            urls.first()
                .and_then(|url| describe_conflict("--base-port", self.base_port, url.port())),
            describe_conflict("--dimension", self.dimension, cluster.dimension()),
            describe_conflict("--hosts", given_hosts, join_hosts(hosts)),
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

fn join_hosts(mut hosts: Vec<&str>) -> String {
    hosts.dedup();
    hosts.join(",")
}

fn describe_conflict<T: Display + Eq>(option: &str, given: Option<T>, actual: T) -> Option<String> {
    given.filter(|given| *given != actual).map(|given| format!("{option} {actual} (not {given})"))
}

pub fn run_init(arguments: &ClusterArguments) -> Result<()> {
    let options = arguments.to_options();
    init_cluster(&options)?;
    let directory = quote_path(&options.directory);
    print_line(&format!(
        "Created a cluster of {} x {} replicas in {directory}.\n\
         Run all of them:  recallstore cluster up --dir {directory}\n\
         Run one:          recallstore serve --config {}",
        options.region_count,
        options.replicas_per_region,
        quote_path(&options.directory.join("r1-1/replica.toml"))
    ))
}
