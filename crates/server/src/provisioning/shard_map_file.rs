//! Keeps the shard map in the file `replica.shards` beside the configuration.
//!
//! The file is outside the data directory, because a replica with a new disk needs it to find the
//! other shards. A cluster with one shard has no such file.

use std::collections::BTreeMap;
use std::fs;

use anyhow::{Context, Result, bail, ensure};
use recallstore_model::{Member, ReplicaName, Shard, ShardId, ShardMap, ShardRange, ShardRecord};
use serde::{Deserialize, Serialize};

use super::added_members::read_configured_members;
use super::replace_file;
use crate::config::{ServerConfig, read_file};
use crate::member_checks::check_addresses;

const HEADING: &str = "# The replica updates this file. If you edit it, delete the checksum.\n";

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ShardMapFile {
    /// With `restored_at`, identifies the cluster, because the file can outlive it on a reused host.
    cluster_id: String,
    restored_at: Option<String>,
    /// Gossip would copy a corrupt name to every replica.
    checksum: Option<String>,
    shards: Vec<ShardTable>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ShardTable {
    id: ShardId,
    start: String,
    end: Option<String>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    removed: Vec<ReplicaName>,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    address_versions: BTreeMap<ReplicaName, u64>,
    members: Vec<Member>,
}

/// Returns the map with which the replica of `config` starts. It fails unless the map has that
/// replica's shard with the range of `[shard]`, or is from before or after a split of it.
pub fn read_shard_map(config: &ServerConfig) -> Result<ShardMap> {
    let (path, shard) = (&config.shard_map_file, config.get_shard());
    let parse_file = || anyhow::Ok(toml::from_str::<ShardMapFile>(&read_file(path)?)?);
    let is_of_this_cluster = |file: &ShardMapFile| {
        file.cluster_id == config.cluster_id && file.restored_at == config.restored_at
    };
    let file = parse_file();
    if shard.id.is_root() && !file.as_ref().is_ok_and(is_of_this_cluster) {
        return Ok(ShardMap::with_single_shard(read_configured_members(config)));
    }
    let map = file.and_then(|file| {
        ensure!(is_of_this_cluster(&file), "it has another cluster_id or restored_at");
        file.into_map()
    });
    let map = map.with_context(|| {
        format!("{} is not a valid shard map; copy it from another replica", path.display())
    })?;
    let (name, path) = (config.name, path.display());
    if map.check_shard(&shard).is_err() {
        bail!("[shard] is {shard}, but {path} has {}", map.find_related(shard.id)[0].to_shard());
    }
    let lists_name = |record: &ShardRecord| record.members.iter().any(|each| each.name == name);
    if let Some((record, _)) = map.find_member(name) {
        ensure!(
            map.find_related(shard.id).iter().any(lists_name),
            "[shard] is {shard}, but {path} has {name} in {}",
            record.id
        );
    }
    Ok(map)
}

/// Fails if a replica with an empty disk could start a shard that `map` has split.
///
/// A member of another child would tell the replica its shard. If it knows none, the members of its
/// own child could take their empty disks for a new cluster, and become ready as the parent.
pub(crate) fn check_empty_disk_shard(config: &ServerConfig, map: &ShardMap) -> Result<()> {
    let Some((record, _)) = map.find_member(config.name) else { return Ok(()) };
    let is_in_own_child = |member: &Member| {
        map.find_member(member.name).is_some_and(|(other, _)| other.id == record.id)
    };
    let (shard, log_files) = (config.get_shard(), fs::read_dir(config.data_directory.join("log")));
    ensure!(
        !shard.id.is_ancestor_of(record.id)
            || log_files.is_ok_and(|mut files| files.next().is_some())
            || !read_configured_members(config).iter().all(is_in_own_child),
        "[shard] is {shard} and the data directory is empty, but {} has {} in {}; set [shard] to \
         that shard",
        config.shard_map_file.display(),
        config.name,
        record.to_shard()
    );
    Ok(())
}

/// Merges `records`, the descendants of a split shard, into the file of `config`, unless its
/// running replica has done so.
pub fn add_split_to_shard_map(config: &ServerConfig, records: &[ShardRecord]) -> Result<()> {
    let map = read_shard_map(config)?;
    let merged = map.merge_records(records)?;
    if merged.shard_count() == map.shard_count() {
        return Ok(());
    }
    write_shard_map(config, &merged)
        .with_context(|| format!("cannot write {}", config.shard_map_file.display()))
}

/// Durably replaces the file of `config`.
pub(crate) fn write_shard_map(config: &ServerConfig, map: &ShardMap) -> Result<()> {
    replace_file(&config.shard_map_file, &render_shard_map(config, map)?)
}

pub(super) fn render_shard_map(config: &ServerConfig, map: &ShardMap) -> Result<String> {
    let build_table = |record: ShardRecord| {
        let ShardRecord { id, range, members, removed, address_versions } = record;
        ShardTable { id, start: range.start, end: range.end, removed, address_versions, members }
    };
    let shards: Vec<_> = map.records().iter().cloned().map(build_table).collect();
    let (cluster_id, restored_at) = (config.cluster_id.clone(), config.restored_at.clone());
    let checksum = Some(compute_checksum(&shards)?);
    let text = toml::to_string(&ShardMapFile { cluster_id, restored_at, checksum, shards })?;
    Ok(format!("{HEADING}{text}"))
}

impl ShardMapFile {
    fn into_map(self) -> Result<ShardMap> {
        let actual = compute_checksum(&self.shards)?;
        ensure!(self.checksum.is_none_or(|expected| expected == actual), "it fails its checksum");
        let build_record = |table: ShardTable| {
            let ShardTable { id, start, end, removed, address_versions, members } = table;
            let shard = Shard { id, range: ShardRange { start, end } };
            shard.validate()?;
            members.iter().try_for_each(check_addresses)?;
            Ok(ShardRecord { removed, address_versions, ..ShardRecord::new(shard, members) })
        };
        Ok(ShardMap::new(self.shards.into_iter().map(build_record).collect::<Result<_>>()?)?)
    }
}

fn compute_checksum(shards: &[ShardTable]) -> Result<String> {
    Ok(blake3::hash(&serde_json::to_vec(shards)?).to_hex()[..32].to_owned())
}
