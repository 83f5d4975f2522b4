//! The files of one backup, and of its deletions: a single file for shard `s`, and otherwise a
//! directory with `ID.backup` or `ID.deletions` for each shard.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use recallstore_client::api::BackupSource;
use recallstore_model::{DateTime, Member, Shard, ShardId, ShardMap, ShardRecord};

use super::archive::{ArchiveKind, ArchiveReader};
use super::deletions::{is_same_cluster, open_deletions};

/// The files in a directory of backups or deletions have mode 0600 too.
pub(super) const DIRECTORY_MODE: u32 = 0o700;

/// The backup of one shard. It is opened again for each use, because its header lists every key.
pub struct ShardBackup {
    pub shard: Shard,
    pub created_at: DateTime,
    pub has_active_keys: bool,
    path: PathBuf,
}

impl ShardBackup {
    pub fn open_archive(&self) -> Result<ArchiveReader> {
        ArchiveReader::open(&self.path, ArchiveKind::Backup)
    }
}

/// Backups of one cluster whose shards have each assistant exactly once.
pub struct BackupSet {
    /// Ordered by range.
    pub backups: Vec<ShardBackup>,
    /// That of any shard. Its cluster id, `restored_at` and dimension hold for all.
    pub source: BackupSource,
}

impl BackupSet {
    /// Reads only the headers.
    pub fn open(path: &Path) -> Result<Self> {
        let (mut backups, mut first_source) = (Vec::new(), None);
        for file_path in list_files(path, ArchiveKind::Backup)? {
            let source = ArchiveReader::open(&file_path, ArchiveKind::Backup)?.header.source;
            let (shard, created_at) = (source.to_shard(), source.created_at);
            shard.validate().with_context(|| format!("{} is damaged", file_path.display()))?;
            let has_active_keys = !source.active_key_ids.is_empty();
            ensure!(
                first_source.as_ref().is_none_or(|first| is_same_cluster(first, &source)),
                "{} is a backup of another cluster than the other files in {}",
                file_path.display(),
                path.display()
            );
            first_source.get_or_insert(source);
            backups.push(ShardBackup { shard, created_at, has_active_keys, path: file_path });
        }
        backups.sort_by_key(|backup| backup.shard.id);
        let records =
            backups.iter().map(|backup| ShardRecord::new(backup.shard.clone(), Vec::new()));
        ShardMap::<Member>::new(records.collect()).with_context(|| {
            format!(
                "{} is no whole backup, which is a directory with one ID.backup for each shard",
                path.display()
            )
        })?;
        Ok(Self { backups, source: first_source.expect("a map has a shard") })
    }

    /// Returns the file of `shard_id` or of its ancestor if `path` is a directory, and otherwise `path`.
    pub fn find_file(path: &Path, shard_id: ShardId) -> Result<PathBuf> {
        if !path.is_dir() {
            return Ok(path.to_owned());
        }
        Ok(Self::open(path)?.find_backup(shard_id)?.path.clone())
    }

    /// Returns the backup of `shard_id` or of its ancestor.
    pub fn find_backup(&self, shard_id: ShardId) -> Result<&ShardBackup> {
        let is_included = |id: ShardId| id == shard_id || id.is_ancestor_of(shard_id);
        let backup = self.backups.iter().find(|backup| is_included(backup.shard.id));
        backup.with_context(|| format!("the backup has neither shard {shard_id} nor its ancestor"))
    }
}

/// The deletions since a `BackupSet`, from its shards or from their descendants.
#[derive(Default)]
pub struct DeletionSet(BTreeMap<ShardId, (PathBuf, DateTime)>);

impl DeletionSet {
    /// Fails unless the files belong to `backups`, and cover all of its assistants.
    pub fn open(path: &Path, backups: &BackupSet) -> Result<Self> {
        let mut files = BTreeMap::new();
        for file_path in list_files(path, ArchiveKind::Deletions)? {
            let source = ArchiveReader::open(&file_path, ArchiveKind::Deletions)?.header.source;
            open_deletions(&file_path, &backups.find_backup(source.shard_id)?.open_archive()?)?;
            let previous = files.insert(source.shard_id, (file_path, source.created_at));
            ensure!(
                previous.is_none(),
                "{} has two files of shard {}",
                path.display(),
                source.shard_id
            );
        }
        let set = Self(files);
        for ShardBackup { shard, .. } in &backups.backups {
            ensure!(
                set.find_export_time(shard.id).is_some(),
                "{} lacks deletions of shard {}; pass the whole output of `backup export-deletions`",
                path.display(),
                shard.id
            );
        }
        Ok(set)
    }

    /// Returns the time until which the files have all deletions of `shard_id`.
    pub fn find_export_time(&self, shard_id: ShardId) -> Option<DateTime> {
        let has_descendants = self.0.keys().any(|id| shard_id.is_ancestor_of(*id));
        let children = shard_id.children().filter(|_| has_descendants);
        let children_time = children.and_then(|[lower, upper]| {
            self.find_export_time(lower).min(self.find_export_time(upper))
        });
        self.0.get(&shard_id).map(|(_, time)| *time).max(children_time)
    }

    /// Returns the files of `shard_id` and of its descendants.
    pub fn list_paths(&self, shard_id: ShardId) -> impl Iterator<Item = &Path> {
        let files = self.0.iter().filter(move |(id, _)| id.is_related_to(shard_id));
        files.map(|(_, (path, _))| path.as_path())
    }
}

pub fn build_file_path(directory: &Path, shard_id: ShardId, kind: ArchiveKind) -> PathBuf {
    directory.join(format!("{shard_id}.{}", kind.get_extension()))
}

/// Returns the files of `kind` if `path` is a directory, and otherwise `path` itself.
fn list_files(path: &Path, kind: ArchiveKind) -> Result<Vec<PathBuf>> {
    if !path.is_dir() {
        return Ok(vec![path.to_owned()]);
    }
    let entries = fs::read_dir(path).and_then(Iterator::collect::<std::io::Result<Vec<_>>>);
    let entries = entries.with_context(|| format!("cannot read {}", path.display()))?;
    // A copy through macOS adds files such as `._s0.backup`.
    let has_kind =
        |name: &str| name.starts_with('s') && name.ends_with(&format!(".{}", kind.get_extension()));
    let entries = entries.iter().filter(|entry| entry.file_name().to_str().is_some_and(has_kind));
    let mut paths = Vec::from_iter(entries.map(fs::DirEntry::path));
    paths.sort();
    Ok(paths)
}
