//! Assigns the names, addresses and shards of a new cluster's replicas.

use std::collections::HashMap;
use std::net::Ipv6Addr;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use recallstore_api::{is_loopback_host, strip_brackets};
use recallstore_model::{Member, ReplicaName, Shard, ShardMap, ShardRecord};

use crate::member_checks::check_member_count;

#[derive(Clone, Debug)]
pub struct ClusterOptions {
    pub directory: PathBuf,
    /// Ordered by range.
    pub shards: Vec<Shard>,
    /// The number of replicas that each shard has in each region.
    pub replicas_per_region: usize,
    pub placement: Placement,
    pub base_port: u16,
    /// Whether the ports of each host start at `base_port`. Otherwise no two replicas share a port.
    pub has_same_ports: bool,
    pub dimension: usize,
}

/// The regions, and the host of each replica.
#[derive(Clone, Debug)]
pub enum Placement {
    /// The regions are `r1`, `r2` and so on. Consecutive replicas are divided evenly among `hosts`,
    /// so there can be one host for each replica, for each region or for all. Empty means 127.0.0.1.
    Even { region_count: usize, hosts: Vec<String> },
    /// The regions with one host for each of their replicas.
    Listed(Vec<RegionHosts>),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RegionHosts {
    pub region: String,
    pub hosts: Vec<String>,
}

impl ClusterOptions {
    /// Returns the new cluster's shards and members. Replica `REGION-K` belongs to the shard at
    /// index `(K - 1) mod N`, so that neighbors on one host have different shards.
    pub fn build_shard_map(&self) -> Result<ShardMap> {
        let build_record = |shard: &Shard| ShardRecord::new(shard.clone(), Vec::new());
        let mut records: Vec<_> = self.shards.iter().map(build_record).collect();
        let regions = self.list_regions()?;
        // The key is the host if hosts use the same ports, and otherwise `None`.
        let mut port_counts: HashMap<Option<&str>, usize> = HashMap::new();
        for RegionHosts { region, hosts } in &regions {
            for (index, host) in hosts.iter().enumerate() {
                let name = format!("{region}-{}", index + 1).parse();
                let name = name.with_context(|| format!("region {region:?} is invalid"))?;
                let port_key = self.has_same_ports.then(|| strip_brackets(host));
                let port_count = port_counts.entry(port_key).or_default();
                let port = usize::from(self.base_port) + *port_count;
                *port_count += 2;
                let member = build_member(name, region, host, port);
                records[index % self.shards.len()].members.push(member);
            }
        }
        let port_count = port_counts.into_values().max().unwrap_or(0);
        let (base_port, max_base_port) =
            (self.base_port, (1usize << 16).saturating_sub(port_count));
        ensure!(
            (1..=max_base_port).contains(&base_port.into()),
            "--base-port is {base_port}, but must be from 1 to {max_base_port}"
        );
        Ok(ShardMap::new(records)?)
    }

    fn list_regions(&self) -> Result<Vec<RegionHosts>> {
        let (shard_count, replicas_per_region) = (self.shards.len(), self.replicas_per_region);
        let region_count = match &self.placement {
            Placement::Even { region_count, .. } => *region_count,
            Placement::Listed(regions) => regions.len(),
        };
        check_member_count(region_count.saturating_mul(replicas_per_region))?;
        let region_size = shard_count * replicas_per_region;
        match &self.placement {
            Placement::Even { hosts, .. } => divide_hosts(hosts, region_count, region_size),
            Placement::Listed(regions) => {
                for RegionHosts { region, hosts } in regions {
                    ensure!(
                        hosts.len() == region_size,
                        "--hosts-file has {} lines for region {region}, but must have \
                         {region_size}: {replicas_per_region} (--replicas-per-region) for each of \
                         {shard_count} shards",
                        hosts.len()
                    );
                }
                Ok(regions.clone())
            }
        }
    }
}

fn divide_hosts(
    hosts: &[String],
    region_count: usize,
    region_size: usize,
) -> Result<Vec<RegionHosts>> {
    let (host_count, replica_count) = (hosts.len(), region_count * region_size);
    ensure!(
        host_count <= replica_count,
        "--hosts lists {host_count} hosts, but there are only {replica_count} replicas"
    );
    let select_host = |replica_index: usize| {
        let host = hosts.get(replica_index * host_count / replica_count);
        host.map_or("127.0.0.1", String::as_str).to_owned()
    };
    let build_region = |index: usize| RegionHosts {
        region: format!("r{}", index + 1),
        hosts: (index * region_size..(index + 1) * region_size).map(select_host).collect(),
    };
    Ok((0..region_count).map(build_region).collect())
}

/// Clients use `port`, with TLS unless `host` is loopback, and peers use the next port.
pub fn build_member(name: ReplicaName, region: &str, host: &str, port: usize) -> Member {
    let host = strip_brackets(host);
    let scheme = if is_loopback_host(host) { "http" } else { "https" };
    let host = if host.parse::<Ipv6Addr>().is_ok() { &format!("[{host}]") } else { host };
    Member {
        name,
        region: region.to_owned(),
        url: format!("{scheme}://{host}:{port}"),
        peer_address: format!("{host}:{}", port + 1),
        initial_shard_id: Default::default(),
    }
}
