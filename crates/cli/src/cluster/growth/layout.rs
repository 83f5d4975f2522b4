//! Assigns the names, hosts and ports of the replicas that a growth adds.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail, ensure};
use recallstore_client::api::ReplicaUrl;
use recallstore_model::{Member, ReplicaName, ShardId};
use recallstore_server::{RegionHosts, build_member};

use super::plan_file::NewReplica;

/// The names and addresses that the new replicas must avoid.
pub(super) struct Layout {
    /// Those of all members, removed members and directories.
    pub used_names: BTreeSet<String>,
    /// The members of all shards.
    pub members: Vec<Member>,
}

pub(super) struct AddressOptions {
    /// `None` selects the host of all members.
    pub hosts: Option<Vec<RegionHosts>>,
    pub base_port: u16,
    pub has_same_ports: bool,
}

impl Layout {
    pub fn choose_base_port(&self, has_same_ports: bool) -> Result<u16> {
        let ports = self.iter_urls().map(|url| url.port());
        let port =
            if has_same_ports { ports.min() } else { ports.max().and_then(|it| it.checked_add(2)) };
        port.context("pass --base-port, because no port follows those of the members")
    }

    /// Returns one new replica for each member of `shards`, in that member's region. Within a
    /// region, the shards take turns.
    pub fn place_replicas(
        &self,
        shards: &[(ShardId, &[Member])],
        options: &AddressOptions,
    ) -> Result<Vec<NewReplica>> {
        let regions = list_turns(shards);
        for RegionHosts { region, .. } in options.hosts.iter().flatten() {
            ensure!(
                regions.iter().any(|(name, _)| name == region),
                "--hosts-file has region {region}, in which the selected shards have no member"
            );
        }
        let mut ports = PortAllocator::new(&self.members, options);
        let mut replicas = Vec::new();
        for (region, shard_ids) in regions {
            let hosts = self.select_hosts(options, region, shard_ids.len())?;
            let numbers = self.find_last_number(region) + 1..;
            for ((shard_id, host), number) in shard_ids.into_iter().zip(hosts).zip(numbers) {
                let name = format!("{region}-{number}").parse::<ReplicaName>();
                let name = name.with_context(|| format!("region {region:?} is no valid name"))?;
                let member = build_member(name, region, &host, ports.allocate_pair(&host)?.into());
                let member = Member { initial_shard_id: shard_id, ..member };
                replicas.push(NewReplica { member, shard_id, is_added: false });
            }
        }
        Ok(replicas)
    }

    fn find_last_number(&self, region: &str) -> u64 {
        let suffixes = self.used_names.iter().filter_map(|name| name.strip_prefix(region));
        let numbers = suffixes.filter_map(|suffix| suffix.strip_prefix('-')?.parse::<u32>().ok());
        numbers.max().unwrap_or(0).into()
    }

    fn select_hosts(
        &self,
        options: &AddressOptions,
        region: &str,
        replica_count: usize,
    ) -> Result<Vec<String>> {
        let Some(regions) = &options.hosts else {
            let hosts = BTreeSet::from_iter(self.iter_urls().map(|url| url.host().to_owned()));
            ensure!(
                hosts.len() == 1,
                "pass --hosts-file, because the members are on several hosts"
            );
            return Ok(hosts.iter().cycle().take(replica_count).cloned().collect());
        };
        let listed = regions.iter().find(|listed| listed.region == region);
        let hosts = listed.map(|listed| listed.hosts.clone()).unwrap_or_default();
        ensure!(
            hosts.len() == replica_count,
            "--hosts-file has {} lines for region {region}, but must have {replica_count}: one for \
             each member that the selected shards have there",
            hosts.len()
        );
        Ok(hosts)
    }

    fn iter_urls(&self) -> impl Iterator<Item = ReplicaUrl> {
        self.members.iter().filter_map(|member| ReplicaUrl::parse(&member.url))
    }
}

/// Returns each region with the shard of each of its new replicas.
fn list_turns<'a>(shards: &[(ShardId, &'a [Member])]) -> Vec<(&'a str, Vec<ShardId>)> {
    let mut regions: Vec<(&str, Vec<ShardId>)> = Vec::new();
    for Member { region, .. } in shards.iter().flat_map(|(_, members)| *members) {
        if regions.iter().any(|(listed, _)| listed == region) {
            continue;
        }
        let mut turns = Vec::new();
        for (id, members) in shards {
            let members = members.iter().filter(|member| member.region == *region);
            turns.extend(members.enumerate().map(|(round, _)| (round, *id)));
        }
        turns.sort_by_key(|(round, _)| *round);
        regions.push((region, turns.into_iter().map(|(_, id)| id).collect()));
    }
    regions
}

struct PortAllocator {
    /// The hosts and ports of the members' two addresses, and of the allocated pairs.
    assigned: BTreeSet<(String, u16)>,
    next_port: usize,
    has_same_ports: bool,
}

impl PortAllocator {
    fn new(members: &[Member], options: &AddressOptions) -> Self {
        let urls = members
            .iter()
            .flat_map(|member| [member.url.clone(), format!("https://{}", member.peer_address)]);
        let urls = urls.filter_map(|url| ReplicaUrl::parse(&url));
        Self {
            assigned: urls.map(|url| (url.host().to_owned(), url.port())).collect(),
            next_port: options.base_port.into(),
            has_same_ports: options.has_same_ports,
        }
    }

    /// Returns the first port of the pair.
    fn allocate_pair(&mut self, host: &str) -> Result<u16> {
        for port in (self.next_port..usize::from(u16::MAX)).step_by(2).map(|port| port as u16) {
            let pair = [port, port + 1].map(|port| (host.to_owned(), port));
            if !pair.iter().any(|address| self.assigned.contains(address)) {
                self.assigned.extend(pair);
                self.next_port += if self.has_same_ports { 0 } else { 2 };
                return Ok(port);
            }
            ensure!(
                self.has_same_ports,
                "a member on {host} uses port {port} or {}; choose another --base-port",
                port + 1
            );
        }
        bail!("the new replicas need ports above {}; choose a lower --base-port", u16::MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each of `members` is `NAME HOST PORT`, and its region precedes the hyphen.
    fn build_members(members: &[&str]) -> Vec<Member> {
        let build = |text: &&str| {
            let [name, host, port] = Vec::from_iter(text.split(' '))[..] else { panic!("{text}") };
            let region = name.split_once('-').unwrap().0;
            build_member(name.parse().unwrap(), region, host, port.parse().unwrap())
        };
        members.iter().map(build).collect()
    }

    fn place_replicas(shards: [&[&str]; 2], options: &AddressOptions) -> Result<Vec<String>> {
        let [lower, upper] = shards.map(build_members);
        let members = [lower.clone(), upper.clone()].concat();
        let names = members.iter().map(|member| member.name.to_string());
        let used_names = names.chain(["us-9".to_owned(), "eu-west-20".to_owned()]).collect();
        let [lower_id, upper_id] = ShardId::ROOT.children().unwrap();
        let replicas = Layout { used_names, members }
            .place_replicas(&[(lower_id, &lower), (upper_id, &upper)], options)?;
        let format_replica = |NewReplica { member, shard_id, .. }: NewReplica| {
            format!("{} {shard_id} {}", member.name, member.url.trim_start_matches("https://"))
        };
        Ok(replicas.into_iter().map(format_replica).collect())
    }

    const ONE_HOST: [&[&str]; 2] =
        [&["eu-1 a 10", "eu-3 a 14", "us-1 a 16"], &["eu-2 a 12", "us-2 a 18", "us-3 a 20"]];

    #[test]
    fn uneven_shards_take_turns_with_numbers_that_were_never_used() {
        let options = AddressOptions { hosts: None, base_port: 22, has_same_ports: false };
        assert_eq!(
            place_replicas(ONE_HOST, &options).unwrap().join(", "),
            "eu-4 s0 a:22, eu-5 s1 a:24, eu-6 s0 a:26, us-10 s0 a:28, us-11 s1 a:30, us-12 s1 a:32"
        );
    }

    #[test]
    fn same_ports_are_the_first_unassigned_pairs_of_each_host() {
        let hosts = ["a", "c", "c"].map(str::to_owned).into();
        let hosts = Some(vec![RegionHosts { region: "eu".to_owned(), hosts }]);
        let options = AddressOptions { hosts, base_port: 10, has_same_ports: true };
        let replicas = place_replicas([&["eu-1 a 10", "eu-3 a 13"], &["eu-2 b 10"]], &options);
        assert_eq!(replicas.unwrap().join(", "), "eu-4 s0 a:16, eu-5 s1 c:10, eu-6 s0 c:12");
    }

    #[test]
    fn ports_in_use_or_out_of_range_are_rejected() {
        for (base_port, message) in [(21, "uses port 21"), (6, "uses port 10"), (65_525, "above")] {
            let options = AddressOptions { hosts: None, base_port, has_same_ports: false };
            let error = place_replicas(ONE_HOST, &options).unwrap_err().to_string();
            assert!(error.contains(message), "{error}");
        }
    }
}
