//! Keeps the members that `[[members]]` lacks in a file beside the configuration.
//!
//! The log has their additions, but a new disk does not. Without this file, new disks whose lists
//! name only each other could not distinguish their state from the first start of a cluster.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::Result;
use recallstore_model::{Member, hash_parts, merge_member_lists};
use recallstore_replica::Replica;
use serde::{Deserialize, Serialize};

use crate::ServerConfig;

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

fn compute_checksum(Member { name, region, url, peer_address }: &Member) -> String {
    let fields = [name.as_str(), region.as_str(), url.as_str(), peer_address.as_str()];
    format!("{:032x}", u128::from_le_bytes(hash_parts(&fields.map(str::as_bytes))))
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

/// Starts the thread that keeps `config.added_members_file` current.
pub(crate) fn record_added_members(replica: Arc<Replica>, config: &ServerConfig) -> io::Result<()> {
    let (path, configured) = (config.added_members_file.clone(), config.members.clone());
    let (cluster_id, restored_at) = (config.cluster_id.clone(), config.restored_at.clone());
    let (mut recorded, mut has_failed) = (read_added_members(config), false);
    let update_file = move || {
        loop {
            let mut members = replica.list_confirmed_members(&recorded);
            members.retain(|member| configured.iter().all(|listed| listed.name != member.name));
            if members != recorded {
                let (cluster_id, restored_at) = (cluster_id.clone(), restored_at.clone());
                let checksums = members.iter().map(compute_checksum).collect();
                let added = AddedMembers { cluster_id, restored_at, checksums, members };
                let result = write_added_members(&path, &added);
                match &result {
                    Ok(()) => recorded = added.members,
                    Err(_) if has_failed => {}
                    Err(error) => tracing::warn!(
                        "cannot write {}: {error}; update [[members]] before you replace this disk",
                        path.display()
                    ),
                }
                has_failed = result.is_err();
            }
            thread::sleep(CHECK_INTERVAL);
        }
    };
    thread::Builder::new().name("members".into()).spawn(update_file).map(drop)
}

fn write_added_members(path: &Path, added: &AddedMembers) -> Result<()> {
    let temporary_path = path.with_extension("members.tmp");
    let mut file = File::create(&temporary_path)?;
    file.write_all(toml::to_string(added)?.as_bytes())?;
    file.sync_all()?;
    fs::rename(temporary_path, path)?;
    let path = std::path::absolute(path)?;
    Ok(File::open(path.parent().expect("the absolute path of a file has a parent"))?.sync_all()?)
}
