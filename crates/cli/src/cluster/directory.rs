//! Reads a directory that `cluster init` wrote.

use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::{Context, Result, ensure};
use recallstore_model::{Member, ReplicaName, ShardId, ShardMap, ShardRecord};
use recallstore_server::{ServerConfig, read_file, read_shard_map};

use crate::output::join_values;

pub const DEFAULT_DIRECTORY: &str = "./cluster";
pub const DIRECTORY_VARIABLE: &str = "RECALLSTORE_DIR";

pub struct LocalReplica {
    pub config_path: PathBuf,
    pub config: ServerConfig,
}

pub struct LocalCluster {
    pub admin_key_path: PathBuf,
    /// The members whose directories are present, in member order. Never empty.
    pub replicas: Vec<LocalReplica>,
    shard_map: ShardMap,
    members: Vec<Member>,
}

impl LocalCluster {
    /// Returns `None` if `directory` is absent or holds no replica.
    pub fn load(directory: &Path) -> Result<Option<Self>> {
        let entries = match fs::read_dir(directory) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            result => result.with_context(|| format!("cannot read {}", directory.display()))?,
        };
        let mut replicas = Vec::new();
        for entry in entries {
            let config_path = entry?.path().join("replica.toml");
            if config_path.is_file() {
                let config = ServerConfig::load(&config_path)?;
                replicas.push(LocalReplica { config_path, config });
            }
        }
        replicas.sort_by_key(|LocalReplica { config, .. }| {
            (config.members.iter().position(|member| member.name == config.name), config.name)
        });
        let Some(shard_map) = build_shard_map(&replicas)? else { return Ok(None) };
        let members = list_members_in_order(&shard_map);
        replicas.sort_by_cached_key(|replica| {
            members
                .iter()
                .position(|member| member.name == replica.config.name)
                .unwrap_or(usize::MAX)
        });
        Ok(Some(Self { admin_key_path: directory.join("admin.key"), replicas, shard_map, members }))
    }

    /// Like `load`, for the commands that change the files of `directory`.
    pub fn load_existing(directory: &Path) -> Result<Self> {
        Self::load(directory)?.with_context(|| {
            let directory = directory.display();
            format!("there is no cluster in {directory}; pass the --dir of `cluster init`")
        })
    }

    /// Returns the members of all shards.
    pub fn members(&self) -> &[Member] {
        &self.members
    }

    pub fn shard_map(&self) -> &ShardMap {
        &self.shard_map
    }

    /// Returns the replicas of the shard `id` whose directories are present. Until a split is
    /// recorded, their `[shard]` is an ancestor of it.
    pub fn iter_replicas(&self, id: ShardId) -> impl Iterator<Item = &LocalReplica> {
        self.replicas.iter().filter(move |LocalReplica { config, .. }| {
            let configured_id = config.get_shard().id;
            let is_mapped =
                || self.shard_map.find_member(config.name).is_some_and(|found| found.0.id == id);
            configured_id == id || configured_id.is_ancestor_of(id) && is_mapped()
        })
    }

    pub fn dimension(&self) -> usize {
        self.replicas[0].config.dimension
    }

    pub fn ca_certificate_file(&self) -> &Path {
        &self.replicas[0].config.ca_certificate_file
    }

    pub fn read_admin_key(&self) -> Result<String> {
        let key = read_file(&self.admin_key_path)?.trim().to_owned();
        ensure!(!key.is_empty(), "{} is empty", self.admin_key_path.display());
        Ok(key)
    }

    pub fn has_url(&self, url: &str) -> bool {
        let url = url.trim_end_matches('/');
        self.members().iter().any(|member| member.url.trim_end_matches('/') == url)
    }

    /// Returns the URL of the member `name`, or those of all members.
    pub fn select_urls(&self, name: Option<&str>) -> Result<Vec<String>> {
        let members = self.members().iter();
        let selected =
            members.filter(|member| name.is_none_or(|name| member.name.as_str() == name));
        let urls: Vec<String> = selected.map(|member| member.url.clone()).collect();
        ensure!(
            !urls.is_empty(),
            "--replica is {:?}, but must be one of {}",
            name.unwrap_or_default(),
            join_values(&self.members().iter().map(|member| member.name).collect::<Vec<_>>())
        );
        Ok(urls)
    }
}

/// Returns the first valid map of `replicas` with all recorded splits, or `None` if they are empty. A shard that has one of
/// them gets the first one's `[[members]]`, which `cluster add` and `cluster remove` update.
fn build_shard_map(replicas: &[LocalReplica]) -> Result<Option<ShardMap>> {
    let mut maps = replicas.iter().map(|replica| read_shard_map(&replica.config));
    let Some(first) = maps.next() else { return Ok(None) };
    let mut map = first.or_else(|error| maps.find_map(Result::ok).ok_or(error))?;
    // A split is recorded only in the files of its own members.
    for LocalReplica { config, .. } in replicas {
        if map.find_by_id(config.get_shard().id).is_none()
            && map.find_related(config.get_shard().id).len() == 1
            && let Ok(newer) = read_shard_map(config)
        {
            map = map.merge_records(newer.records())?;
        }
    }
    // Until a split is recorded, an addition to a child is in these files before it is in the map.
    for LocalReplica { config, .. } in replicas {
        if let children @ [lower, _, ..] = map.find_related(config.get_shard().id) {
            let unmapped =
                config.members.iter().filter(|each| map.find_member(each.name).is_none());
            let build_addition = |member: &Member| {
                let is_own = |child: &&ShardRecord| child.id.is_related_to(member.initial_shard_id);
                let child = children.iter().find(is_own).unwrap_or(lower);
                ShardRecord::new(child.to_shard(), vec![member.clone()])
            };
            let is_removed = |name| children.iter().any(|child| child.removed.contains(name));
            let additions =
                Vec::from_iter(unmapped.filter(|each| !is_removed(&each.name)).map(build_addition));
            if !additions.is_empty() {
                map = map.merge_records(&additions)?;
            }
        }
    }
    let mut records = map.records().to_vec();
    for LocalReplica { config, .. } in replicas.iter().rev() {
        let id = config.get_shard().id;
        if let Some(record) = records.iter_mut().find(|record| record.id == id) {
            record.members.clone_from(&config.members);
        }
    }
    Ok(Some(ShardMap::new(records)?))
}

/// The members of several shards are ordered by region and number, as their ports are.
fn list_members_in_order(map: &ShardMap) -> Vec<Member> {
    let mut members: Vec<Member> = map.list_members().cloned().collect();
    if map.shard_count() > 1 {
        members.sort_by_cached_key(|Member { name, region, .. }| {
            let region_index = map.list_members().position(|member| member.region == *region);
            (region_index, name.as_str().len(), *name)
        });
    }
    members
}

pub(super) fn locate_config(root: &Path, name: ReplicaName) -> PathBuf {
    root.join(name.as_str()).join("replica.toml")
}

/// Quotes `path` for a command that the user pastes into a shell.
pub fn quote_path(path: &Path) -> String {
    let text = path.to_string_lossy();
    if text.chars().all(|character| character.is_alphanumeric() || "./-_".contains(character)) {
        return text.into_owned();
    }
    format!("'{}'", text.replace('\'', r"'\''"))
}
