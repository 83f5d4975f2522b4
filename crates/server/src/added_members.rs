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
use recallstore_model::Member;
use recallstore_replica::Replica;
use serde::{Deserialize, Serialize};

use crate::ServerConfig;

const CHECK_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Serialize, Deserialize)]
struct AddedMembers {
    /// With `restored_at`, identifies the cluster, because the file can outlive it on a reused host.
    cluster_id: String,
    restored_at: Option<String>,
    members: Vec<Member>,
}

/// Returns no members if the file is of another cluster. The same holds if it is unreadable,
/// because an intact log needs none of them.
pub(crate) fn read_added_members(config: &ServerConfig) -> Vec<Member> {
    let path = &config.added_members_file;
    let is_of_this_cluster = |added: &AddedMembers| {
        added.cluster_id == config.cluster_id && added.restored_at == config.restored_at
    };
    let read_members = || anyhow::Ok(toml::from_str::<AddedMembers>(&fs::read_to_string(path)?)?);
    match path.exists().then(read_members) {
        Some(Ok(added)) if is_of_this_cluster(&added) => return added.members,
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
                let added = AddedMembers { cluster_id, restored_at, members };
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
