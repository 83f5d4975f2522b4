//! Keeps `[shard]` and `[[members]]` of the local `replica.toml` files current, because commands and clients
//! take their URLs from them, and new members their peers. Only acknowledged changes are recorded.
//! Comments and formatting are preserved.

use std::fs;
use std::io::{self, Write};
use std::path::Path;

use anyhow::{Context, Result};
use recallstore_model::{Member, ReplicaName, ShardId, ShardRecord};
use recallstore_server::add_split_to_shard_map;
use tempfile::NamedTempFile;
use toml_edit::{ArrayOfTables, DocumentMut, Item, Table, value};

use super::directory::{LocalReplica, locate_config};
use super::{LocalCluster, read_file};

const REMOVED_EXTENSION: &str = "toml.removed";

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
    for replica in cluster.iter_replicas(shard_id) {
        if replica.config.members.iter().all(|listed| listed.name != member.name) {
            edit_members(&replica.config_path, |members| members.push(build_member_table(member)))?;
        }
    }
    Ok(())
}

/// Gives each member of the split shard `parent_id` its child as `[shard]`, only that child's
/// `[[members]]`, and a map with `records`, which are the parent's descendants.
pub fn record_split(
    cluster: &LocalCluster,
    parent_id: ShardId,
    records: &[ShardRecord],
) -> Result<()> {
    for child_id in parent_id.children().into_iter().flatten() {
        // The child itself may have been split since.
        let parts = Vec::from_iter(records.iter().filter(|part| part.id.is_related_to(child_id)));
        let (first, last) = parts.first().zip(parts.last()).context("the map lacks a child")?;
        let members = Vec::from_iter(parts.iter().flat_map(|part| &part.members));
        let is_member = |name: &str| members.iter().any(|member| member.name.as_str() == name);
        let is_outdated = |LocalReplica { config, .. }: &&LocalReplica| {
            is_member(config.name.as_str()) && config.get_shard().id.is_ancestor_of(child_id)
        };
        for LocalReplica { config_path, config } in cluster.replicas.iter().filter(is_outdated) {
            // First, because a replica with a `[shard]` does not start without a map.
            add_split_to_shard_map(config, records)?;
            edit_document(config_path, |document| {
                let shard = document["shard"].or_insert(toml_edit::table());
                shard["id"] = value(child_id.to_string());
                shard["start"] = value(&first.range.start);
                shard["end"] = last.range.end.as_ref().map_or(Item::None, value);
                let tables = get_member_tables(document)?;
                tables.retain(|table| table["name"].as_str().is_some_and(is_member));
                let is_unlisted =
                    |member: &&&Member| config.members.iter().all(|each| each.name != member.name);
                tables.extend(
                    members.iter().filter(is_unlisted).map(|each| build_member_table(each)),
                );
                Ok(())
            })?;
        }
    }
    Ok(())
}

fn build_member_table(member: &Member) -> Table {
    let Member { name, region, url, peer_address, initial_shard_id } = member;
    let fields =
        [("name", name.as_str()), ("region", region), ("url", url), ("peer_address", peer_address)];
    let mut table = Table::from_iter(fields);
    if !initial_shard_id.is_root() {
        table["initial_shard_id"] = value(initial_shard_id.to_string());
    }
    table
}

pub(super) fn record_removal(cluster: &LocalCluster, name: ReplicaName) -> Result<()> {
    let lists_member =
        |replica: &&LocalReplica| replica.config.members.iter().any(|member| member.name == name);
    for replica in cluster.replicas.iter().filter(lists_member) {
        let path = &replica.config_path;
        if replica.config.name == name {
            // `cluster up` then skips the directory.
            fs::rename(path, path.with_extension(REMOVED_EXTENSION))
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

/// Returns whether `cluster remove` has recorded the removal of `name` in the directory `root`.
pub fn is_removal_recorded(root: &Path, name: ReplicaName) -> bool {
    locate_config(root, name).with_extension(REMOVED_EXTENSION).exists()
}

fn edit_members(path: &Path, edit: impl FnOnce(&mut ArrayOfTables)) -> Result<()> {
    edit_document(path, |document| get_member_tables(document).map(edit))
}

fn get_member_tables(document: &mut DocumentMut) -> Result<&mut ArrayOfTables> {
    document["members"].as_array_of_tables_mut().context("it has no [[members]] tables")
}

fn edit_document(path: &Path, edit: impl FnOnce(&mut DocumentMut) -> Result<()>) -> Result<()> {
    let replace_file = || {
        let mut document: DocumentMut = read_file(path)?.parse()?;
        edit(&mut document)?;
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
