//! Keeps the `[[members]]` of the local `replica.toml` files current, because commands and clients
//! take their URLs from them, and new members their peers. Only acknowledged changes are recorded.
//! Comments and formatting are preserved.

use std::fs;
use std::io::{self, Write};
use std::path::Path;

use anyhow::{Context, Result};
use recallstore_model::{Member, ReplicaName, ShardId, ShardRecord};
use tempfile::NamedTempFile;
use toml_edit::{ArrayOfTables, DocumentMut, Table};

use super::directory::LocalReplica;
use super::{LocalCluster, read_file};

/// Returns the members that every file of the shard lists. An unacknowledged addition is only in
/// newer files.
pub(super) fn list_recorded_members(cluster: &LocalCluster, shard: &ShardRecord) -> Vec<Member> {
    let mut recorded = shard.members.clone();
    for replica in cluster.iter_replicas(shard.id) {
        let members = &replica.config.members;
        recorded.retain(|member| members.iter().any(|listed| listed.name == member.name));
    }
    recorded
}

pub(super) fn record_addition(
    cluster: &LocalCluster,
    shard_id: ShardId,
    member: &Member,
) -> Result<()> {
    let Member { name, region, url, peer_address, initial_shard_id } = member;
    let initial_shard_id = (!initial_shard_id.is_root()).then(|| initial_shard_id.to_string());
    let fields =
        [("name", name.as_str()), ("region", region), ("url", url), ("peer_address", peer_address)];
    let fields =
        fields.into_iter().chain(initial_shard_id.as_deref().map(|id| ("initial_shard_id", id)));
    for replica in cluster.iter_replicas(shard_id) {
        if replica.config.members.iter().all(|listed| listed.name != *name) {
            edit_members(&replica.config_path, |members| {
                members.push(Table::from_iter(fields.clone()))
            })?;
        }
    }
    Ok(())
}

pub(super) fn record_removal(cluster: &LocalCluster, name: ReplicaName) -> Result<()> {
    let lists_member =
        |replica: &&LocalReplica| replica.config.members.iter().any(|member| member.name == name);
    for replica in cluster.replicas.iter().filter(lists_member) {
        let path = &replica.config_path;
        if replica.config.name == name {
            // `cluster up` then skips the directory.
            fs::rename(path, path.with_extension("toml.removed"))
                .and_then(|()| sync_parent(path))
                .with_context(|| format!("cannot rename {}", path.display()))?;
        } else if replica.config.members.len() > 2 {
            // A file with one member is invalid, and a removed member in it has no effect.
            edit_members(path, |members| {
                members.retain(|member| member["name"].as_str() != Some(name.as_str()))
            })?;
        }
    }
    Ok(())
}

fn edit_members(path: &Path, edit: impl FnOnce(&mut ArrayOfTables)) -> Result<()> {
    let replace_file = || {
        let mut document: DocumentMut = read_file(path)?.parse()?;
        edit(document["members"].as_array_of_tables_mut().context("it has no [[members]] tables")?);
        let mut file = NamedTempFile::new_in(get_parent(path))?;
        file.write_all(document.to_string().as_bytes())?;
        file.as_file().set_permissions(path.metadata()?.permissions())?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        anyhow::Ok(sync_parent(path)?)
    };
    replace_file()
        .with_context(|| format!("the change is in force, but {} was not updated", path.display()))
}

fn get_parent(path: &Path) -> &Path {
    path.parent().expect("the file is in a directory")
}

/// Makes a rename durable.
fn sync_parent(path: &Path) -> io::Result<()> {
    fs::File::open(get_parent(path))?.sync_all()
}
