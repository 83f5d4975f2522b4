//! Keeps the members that `[[members]]` lacks in a file beside the configuration.
//!
//! The log has their additions, but a new disk does not. Without this file, new disks whose lists
//! name only each other could not distinguish their state from the first start of a cluster.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io, thread};

use anyhow::Result;
use recallstore_model::{Member, hash_parts, merge_member_lists};
use recallstore_replica::Replica;
use serde::{Deserialize, Serialize};

use super::replace_file;
use crate::ServerConfig;
use crate::sharding::ShardDirectory;

const CHECK_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Serialize, Deserialize)]
struct AddedMembers {
    /// With `restored_at`, identifies the cluster, because the file can outlive it on a reused host.
    cluster_id: String,
    restored_at: Option<String>,
    /// One for each member, so that an operator can delete a member from the file.
    checksums: Vec<String>,
    members: Vec<Member>,
}

impl AddedMembers {
    /// A corrupt member would override its logged addition, or be one that nobody has added.
    fn list_intact_members(mut self, path: &Path) -> Vec<Member> {
        let member_count = self.members.len();
        self.members.retain(|member| self.checksums.contains(&compute_checksum(member)));
        if self.members.len() < member_count {
            tracing::warn!("ignoring the members of {} that fail their checksums", path.display());
        }
        self.members
    }
}

fn compute_checksum(member: &Member) -> String {
    let Member { name, region, url, peer_address, initial_shard_id } = member;
    let shard_id = (!initial_shard_id.is_root()).then(|| initial_shard_id.to_string());
    let fields = [name.as_str(), region, url, peer_address].into_iter().chain(shard_id.as_deref());
    format!("{:032x}", u128::from_le_bytes(hash_parts(&Vec::from_iter(fields.map(str::as_bytes)))))
}

/// Returns the members with which the replica starts: those of `[[members]]`, and the added ones.
pub fn read_configured_members(config: &ServerConfig) -> Vec<Member> {
    merge_member_lists(config.members.clone(), &read_added_members(config))
}

/// Returns no members if the file is of another cluster. The same holds if it is unreadable,
/// because an intact log needs none of them.
fn read_added_members(config: &ServerConfig) -> Vec<Member> {
    let path = &config.added_members_file;
    let is_of_this_cluster = |added: &AddedMembers| {
        added.cluster_id == config.cluster_id && added.restored_at == config.restored_at
    };
    let read_members = || anyhow::Ok(toml::from_str::<AddedMembers>(&fs::read_to_string(path)?)?);
    match path.exists().then(read_members) {
        Some(Ok(added)) if is_of_this_cluster(&added) => return added.list_intact_members(path),
        Some(Ok(_)) => tracing::info!("ignoring {} of an earlier cluster", path.display()),
        Some(Err(error)) => tracing::warn!("ignoring {}: {error}", path.display()),
        None => {}
    }
    Vec::new()
}

/// Starts the thread that keeps `config.added_members_file`, this shard's record in `shards`, and
/// the file of the shard map current.
pub(crate) fn record_members(
    replica: Arc<Replica>,
    shards: Arc<ShardDirectory>,
    config: &ServerConfig,
) -> io::Result<()> {
    let config = config.clone();
    let (mut recorded, mut has_failed) = (read_added_members(&config), false);
    let update_files = move || {
        loop {
            shards.publish_own_record(&replica);
            shards.save_map(&config);
            let mut members = replica.members().list_confirmed_members(&recorded);
            members.retain(|member| config.members.iter().all(|listed| listed.name != member.name));
            if members != recorded {
                let result = write_added_members(&config, &members);
                match &result {
                    Ok(()) => recorded = members,
                    Err(_) if has_failed => {}
                    Err(error) => tracing::warn!(
                        "cannot write {}: {error}; update [[members]] before you replace this disk",
                        config.added_members_file.display()
                    ),
                }
                has_failed = result.is_err();
            }
            thread::sleep(CHECK_INTERVAL);
        }
    };
    thread::Builder::new().name("members".into()).spawn(update_files).map(drop)
}

fn write_added_members(config: &ServerConfig, members: &[Member]) -> Result<()> {
    let added = AddedMembers {
        cluster_id: config.cluster_id.clone(),
        restored_at: config.restored_at.clone(),
        checksums: members.iter().map(compute_checksum).collect(),
        members: members.to_vec(),
    };
    replace_file(&config.added_members_file, &toml::to_string(&added)?)
}
