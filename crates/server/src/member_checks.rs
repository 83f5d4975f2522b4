//! Validates a member, whether the configuration or a request names it.

use anyhow::{Context, Result, ensure};
use http::uri::Authority;
use recallstore_api::ReplicaUrl;
use recallstore_model::limits::{MAX_MEMBERS, check_range};
use recallstore_model::{Member, ShardId, ShardMap};

pub(crate) fn parse_member_url(Member { name, url, .. }: &Member) -> Result<ReplicaUrl> {
    ReplicaUrl::parse(url)
        .with_context(|| format!("url {url:?} of member {name} must be {}", ReplicaUrl::SYNTAX))
}

pub(crate) fn check_addresses(member: &Member) -> Result<()> {
    parse_member_url(member)?;
    check_address("peer_address", &member.peer_address)
}

pub(crate) fn check_address(key: &str, address: &str) -> Result<()> {
    let has_port = address.parse::<Authority>().is_ok_and(|address| address.port().is_some());
    ensure!(has_port, "{key} {address:?} is not HOST:PORT");
    Ok(())
}

/// Bounds a member's fields, which are part of every peer handshake.
const MAX_MEMBER_FIELD_BYTES: usize = 300;

pub(crate) fn check_new_member(member: &Member, members: &[Member]) -> Result<()> {
    let Member { name, region, url, peer_address, .. } = member;
    for (key, value) in [("region", region), ("url", url), ("peer_address", peer_address)] {
        check_range(&format!("{key} length in bytes"), value.len(), 1, MAX_MEMBER_FIELD_BYTES)?;
        ensure!(!value.contains(char::is_control), "{key} {value:?} has a control character");
    }
    ensure!(
        rustls::pki_types::DnsName::try_from(name.as_str()).is_ok(),
        "name \"{name}\" is not a DNS label, so no certificate can have it"
    );
    check_addresses(member)?;
    for other in members.iter().filter(|other| other.name != *name) {
        ensure!(
            other.url != *url && other.peer_address != *peer_address,
            "url {url:?} or peer_address {peer_address:?} belongs to member {}",
            other.name
        );
    }
    Ok(())
}

/// Fails if a shard of `map` other than `shard_id` uses the name or an address of `member`.
pub(crate) fn check_other_shards(member: &Member, shard_id: ShardId, map: &ShardMap) -> Result<()> {
    let name = member.name;
    for record in map.records().iter().filter(|record| record.id != shard_id) {
        ensure!(
            !record.removed.contains(&name)
                && record.members.iter().all(|other| other.name != name),
            "{name} is or was a member of shard {}, and a name is never reused",
            record.id
        );
        check_new_member(member, &record.members)?;
    }
    Ok(())
}

pub(crate) fn check_member_count(member_count: usize) -> Result<()> {
    ensure!(
        member_count >= 2,
        "the number of replicas is {member_count}, but must be at least 2, \
         because a write is acknowledged only when two replicas hold it"
    );
    Ok(check_range("the number of replicas", member_count, 2, MAX_MEMBERS)?)
}
