//! The file `growth.json`, which exists from the preparation of a growth until its end.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::{Context, Result, ensure};
use recallstore_model::{Member, ReplicaName, ShardId};
use recallstore_server::{read_file, replace_file};
use serde::{Deserialize, Serialize};

use super::GrowArguments;
use crate::cluster::init::group_hosts_by_region;
use crate::cluster::input_files::read_hosts_file;
use crate::output::join_values;

const FILE_NAME: &str = "growth.json";
/// The plan has this name while its directories are written, so that an interrupted preparation
/// can be told from members and undone.
const DRAFT_FILE_NAME: &str = "growth.draft";

#[derive(Serialize, Deserialize)]
pub(super) struct GrowthPlan {
    /// Ordered by range.
    pub shards: Vec<GrowingShard>,
    /// Ordered by region and number.
    pub replicas: Vec<NewReplica>,
    /// Whether `shards` were all that the cluster had.
    pub covers_all_shards: bool,
    pub base_port: u16,
    pub has_same_ports: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct GrowingShard {
    pub id: ShardId,
    /// `None` selects the default boundary at the time of the split.
    pub boundary: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct NewReplica {
    pub member: Member,
    pub shard_id: ShardId,
    /// Whether the addition was acknowledged, and is recorded in the members' files.
    pub is_added: bool,
}

impl GrowthPlan {
    /// Returns `None` if no growth is in progress.
    pub fn load(root: &Path) -> Result<Option<Self>> {
        read_plan(&root.join(FILE_NAME))
    }

    pub fn save(&self, root: &Path) -> Result<()> {
        self.write_to(&root.join(FILE_NAME))
    }

    pub fn delete(root: &Path) -> Result<()> {
        remove_file(root.join(FILE_NAME))
    }

    /// Calls `write_directories` and then saves the plan. After a failure, neither exists.
    pub fn create(
        &self,
        root: &Path,
        write_directories: impl FnOnce() -> Result<()>,
    ) -> Result<()> {
        self.write_to(&root.join(DRAFT_FILE_NAME))?;
        let result = write_directories().and_then(|()| self.save(root));
        result.and(Self::discard_draft(root))
    }

    /// Deletes the draft, and its directories unless it has become the plan.
    pub fn discard_draft(root: &Path) -> Result<()> {
        let Some(draft) = read_plan(&root.join(DRAFT_FILE_NAME))? else { return Ok(()) };
        let mut names = draft.list_names();
        names.retain(|_| !root.join(FILE_NAME).exists());
        for directory in names.iter().map(|name| root.join(name.as_str())) {
            if directory.exists() {
                fs::remove_dir_all(&directory)
                    .with_context(|| format!("cannot delete {}", directory.display()))?;
            }
        }
        remove_file(root.join(DRAFT_FILE_NAME))
    }

    /// Fails if an option of a repeated command differs from those of this plan.
    pub fn check_against(&self, arguments: &GrowArguments) -> Result<()> {
        let ids = Vec::from_iter(self.shards.iter().map(|shard| shard.id));
        let has_other_shards = arguments.selects_all && !self.covers_all_shards
            || !arguments.shard_ids.is_empty()
                && BTreeSet::from_iter(&arguments.shard_ids) != BTreeSet::from_iter(&ids);
        let boundary = self.shards.first().and_then(|shard| shard.boundary.as_ref());
        let mut hosts = group_hosts_by_region(self.replicas.iter().map(|replica| &replica.member));
        let mut given_hosts = arguments.hosts_file.as_deref().map(read_hosts_file).transpose()?;
        for regions in given_hosts.iter_mut().chain([&mut hosts]) {
            regions.sort_by(|left, right| left.region.cmp(&right.region));
        }
        let conflicts = [
            has_other_shards.then(|| format!("--shard {}", join_values(&ids))),
            arguments.boundary.as_ref().filter(|given| Some(*given) != boundary).map(|_| {
                boundary.map_or("no --at".to_owned(), |boundary| format!("--at {boundary:?}"))
            }),
            given_hosts.filter(|given| *given != hosts).map(|_| "other hosts".to_owned()),
            (arguments.base_port.filter(|given| *given != self.base_port))
                .map(|_| format!("--base-port {}", self.base_port)),
            (arguments.has_same_ports && !self.has_same_ports)
                .then(|| "no --same-ports".to_owned()),
        ];
        let conflicts = Vec::from_iter(conflicts.into_iter().flatten());
        ensure!(
            conflicts.is_empty(),
            "the unfinished growth in {} has {}; omit the options to resume it",
            arguments.client.directory().join(FILE_NAME).display(),
            conflicts.join(" and ")
        );
        Ok(())
    }

    fn list_names(&self) -> BTreeSet<ReplicaName> {
        self.replicas.iter().map(|replica| replica.member.name).collect()
    }

    fn write_to(&self, path: &Path) -> Result<()> {
        replace_file(path, &(serde_json::to_string_pretty(self)? + "\n"))
            .with_context(|| format!("cannot write {}", path.display()))
    }
}

/// The replicas that have a directory, but need not be members.
pub struct PreparedNames {
    /// Those of `growth.json`.
    pub planned: BTreeSet<ReplicaName>,
    /// Those of a preparation that is running or was interrupted, whose files can be incomplete.
    pub drafted: BTreeSet<ReplicaName>,
}

impl PreparedNames {
    pub fn load(root: &Path) -> Result<Self> {
        let read_names = |name| {
            anyhow::Ok(
                read_plan(&root.join(name))?.iter().flat_map(GrowthPlan::list_names).collect(),
            )
        };
        // The plan is written before the draft is deleted, so this order misses no name.
        let drafted = read_names(DRAFT_FILE_NAME)?;
        Ok(Self { drafted, planned: read_names(FILE_NAME)? })
    }

    pub fn contains(&self, name: ReplicaName) -> bool {
        self.planned.contains(&name) || self.drafted.contains(&name)
    }
}

fn read_plan(path: &Path) -> Result<Option<GrowthPlan>> {
    let is_absent = |error: &io::Error| error.kind() == io::ErrorKind::NotFound;
    match read_file(path) {
        Err(error) if error.downcast_ref().is_some_and(is_absent) => Ok(None),
        text => serde_json::from_str(&text?)
            .map(Some)
            .with_context(|| format!("{} is invalid", path.display())),
    }
}

fn remove_file(path: PathBuf) -> Result<()> {
    fs::remove_file(&path).with_context(|| format!("cannot delete {}", path.display()))
}
