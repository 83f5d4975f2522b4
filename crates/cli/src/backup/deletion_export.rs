//! `backup export-deletions`.

use std::fs;
use std::fs::{DirBuilder, File};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use recallstore_client::ReplicaClient;
use recallstore_model::{DateTime, Entry, ShardId, VersionVector};
use serde_json::json;

use super::archive::{ArchiveKind, ArchiveReader, ArchiveWriter, Header};
use super::deletions::{
    DeletionEncoder, derive_copy_incarnation, is_exported_loss_record, is_same_cluster,
    iter_timed_deletions, open_deletions,
};
use super::download::{Download, SourceArguments, retry_after_repairs};
use super::erases::LatestErases;
use super::set::{BackupSet, DIRECTORY_MODE, build_file_path};
use crate::output::{print_diagnostic, print_json, print_line};
use crate::shard_selection::ShardClient;

#[derive(clap::Args)]
pub struct ExportArguments {
    /// A directory if the cluster has several shards. If it exists, only the later entries are fetched and added to it
    file: PathBuf,
    /// The backup that the deletions will be applied to. Only its headers are read
    #[arg(long, value_name = "BACKUP")]
    since: PathBuf,
    #[command(flatten)]
    source: SourceArguments,
}

/// A shard that fails keeps its previous file, and does not delay the deletions of the others.
pub async fn export_deletions(arguments: &ExportArguments) -> Result<()> {
    let ExportArguments { file, since, source } = arguments;
    let backups = BackupSet::open(since)?;
    let shards = source.connect_to_shards().await?;
    let is_sharded = shards.len() > 1;
    if is_sharded {
        create_directory(file, &backups)?;
    }
    let (mut exports, mut failure) = (Vec::new(), None);
    for shard in &shards {
        let path = if is_sharded {
            &build_file_path(file, shard.id, ArchiveKind::Deletions)
        } else {
            file
        };
        // After a split, each child continues the file of its parent.
        let ancestor_paths = list_ancestor_paths(file, shard.id);
        let previous = [path.clone()].into_iter().chain(ancestor_paths).find(|path| path.exists());
        let export = async |corrupt| {
            let backup = backups.find_backup(shard.id)?.open_archive()?;
            export_shard(path, previous.as_deref(), backup, source, shard, corrupt).await
        };
        match retry_after_repairs(source, export).await {
            Ok(export) => exports.push(export),
            Err(error) => {
                let previous = failure.replace(shard.label_error(error));
                previous.inspect(|error| print_diagnostic(&format!("error: {error:#}")));
            }
        }
    }
    failure.map_or(Ok(()), Err)?;
    let ancestor_paths = shards.iter().flat_map(|shard| list_ancestor_paths(file, shard.id));
    for path in ancestor_paths.filter(|path| path.exists()) {
        fs::remove_file(&path).with_context(|| format!("cannot remove {}", path.display()))?;
    }
    let deletion_count: u64 = exports.iter().map(|export| export.0).sum();
    let start = backups.backups.iter().map(|backup| backup.created_at).min();
    let (start, end) =
        start.zip(exports.iter().map(|export| export.1).min()).expect("there is a shard");
    if source.transfer.client.json {
        return print_json(
            &json!({"deletion_count": deletion_count, "created_at": end.to_string()}),
        );
    }
    let subject = if is_sharded {
        format!("The {} files have", shards.len())
    } else {
        "The file has".to_owned()
    };
    print_line(&format!("{subject} {deletion_count} deletions, from {start} to {end}."))
}

/// Yields the files that the ancestors of `shard_id` have in `directory`, the nearest first.
fn list_ancestor_paths(directory: &Path, shard_id: ShardId) -> impl Iterator<Item = PathBuf> {
    shard_id.ancestors().map(|id| build_file_path(directory, id, ArchiveKind::Deletions))
}

/// Makes `path` a directory. If it is the file of shard `s`, from before the first split, that
/// file moves into the directory.
fn create_directory(path: &Path, backups: &BackupSet) -> Result<()> {
    if path.is_dir() {
        return Ok(());
    }
    let has_root_file = path.exists();
    if has_root_file {
        let root = backups.find_backup(ShardId::ROOT);
        root.and_then(|backup| open_deletions(path, &backup.open_archive()?)).with_context(|| {
            format!(
                "{} is a file, but a cluster with several shards needs a directory; choose a new path",
                path.display()
            )
        })?;
    }
    // A run that is interrupted between the two renames is finished by the next one.
    let staging = path.with_added_extension("partial");
    let create_durably = || {
        DirBuilder::new().recursive(staging.is_dir()).mode(DIRECTORY_MODE).create(&staging)?;
        if has_root_file {
            fs::rename(path, build_file_path(&staging, ShardId::ROOT, ArchiveKind::Deletions))?;
            File::open(&staging)?.sync_all()?;
        }
        fs::rename(&staging, path)?;
        File::open(path.join(".."))?.sync_all()
    };
    create_durably().with_context(|| format!("cannot create {}", path.display()))
}

/// Writes the file at `path`, which extends the one at `previous_path`. That file and `backup` are
/// of `shard` or of its ancestor, whose origins and sequences the shard has kept. Returns the number
/// of deletions, and their end time.
async fn export_shard(
    path: &Path,
    previous_path: Option<&Path>,
    backup: ArchiveReader,
    arguments: &SourceArguments,
    shard: &ShardClient,
    corrupt: Option<ReplicaClient>,
) -> Result<(u64, DateTime)> {
    let previous = previous_path.map(|path| open_deletions(path, &backup)).transpose()?;
    if let Some(previous) = &previous {
        let shard_id = previous.header.source.shard_id;
        ensure!(
            shard_id == shard.id || shard_id.is_ancestor_of(shard.id),
            "{} has the deletions of shard {shard_id}",
            previous.path.display()
        );
    }
    let mut writer = ArchiveWriter::create(path, previous_path == Some(path))?;
    let backup_watermark = backup.header.compute_gapless_watermark();
    let exported = previous.as_ref().unwrap_or(&backup).header.compute_gapless_watermark();

    let is_corrupt = corrupt.is_some();
    let download = Download::open(arguments, shard, exported.iter().collect(), corrupt).await?;
    let mut source = download.backup.source.clone();
    if let Err(error) = check_source(&download, &backup) {
        // A replica limits its open backups, and the next command may be `backup create`.
        download.close_backup().await;
        return Err(error);
    }
    let watermark = if is_corrupt {
        // The next export may read an intact copy of what a corrupt log lacks.
        exported.clone()
    } else {
        // An erase of this replica can hide entries that only an earlier export has read from
        // another, so the next export reads those again.
        let mut watermark = backup_watermark.clone();
        watermark.extend(source.watermark.0);
        watermark
    };
    source.watermark = watermark.iter().collect();
    // A rollback restores both files with the release that wrote the backup.
    source.format_version = backup.header.source.format_version;
    let mut encoder = DeletionEncoder::new(source.format_version);
    encoder.backup_watermark = VersionVector::from(&backup.header.source.watermark);
    encoder.shard = source.to_shard();
    let created_at = source.created_at;
    let since = Some(backup.header.source.watermark);
    writer.write_header(ArchiveKind::Deletions, &Header { source, since, gaps: Vec::new() })?;

    let (mut old_erases, mut new_erases) = (LatestErases::default(), LatestErases::default());
    if let Some(mut previous) = previous {
        previous
            .read_frames(|frames| {
                frames.iter().for_each(|entry| old_erases.record_entry(entry));
                writer.write_frames(&encoder.copy_entries(frames.iter()))
            })
            .await?;
    }
    let is_new = |entry: &Entry<'_>| !exported.contains(entry.incarnation(), entry.sequence());
    download
        .read_frames(|frames| {
            let loss_records = (frames.iter())
                .filter(|entry| is_exported_loss_record(*entry, &backup_watermark))
                .map(|entry| (entry, entry.timestamp(), derive_copy_incarnation(entry)));
            let deletions = iter_timed_deletions(frames)
                .chain(loss_records)
                .filter(|(entry, ..)| is_new(entry));
            writer.write_frames(&encoder.encode_deletions(deletions))?;
            writer.write_frames(&encoder.recover_purged_versions(frames.iter().filter(is_new)))?;
            frames.iter().filter(is_new).for_each(|entry| new_erases.record_entry(entry));
            let erased =
                frames.iter().filter(|entry| is_new(entry) && old_erases.hides_entry(*entry));
            writer.write_frames(&encoder.delete_erased_memories(erased))
        })
        .await?;
    if !new_erases.is_empty() {
        let is_newly_erased = |entry: &Entry<'_>| {
            !backup_watermark.contains(entry.incarnation(), entry.sequence())
                && new_erases.hides_entry(*entry)
                && !old_erases.hides_entry(*entry)
        };
        let whole = download.reopen_since(arguments, backup_watermark.iter().collect()).await?;
        whole
            .read_frames(|frames| {
                let erased = frames.iter().filter(is_newly_erased);
                writer.write_frames(&encoder.delete_erased_memories(erased))
            })
            .await?;
    }
    writer.publish_file()?;
    download.losses.iter().for_each(|loss| print_diagnostic(&format!("warning: {loss}")));
    Ok((encoder.count_deletions(), created_at))
}

/// Fails unless `download` has all deletions that `backup` and its last export lack.
fn check_source(download: &Download, backup: &ArchiveReader) -> Result<()> {
    ensure!(
        is_same_cluster(&download.backup.source, &backup.header.source),
        "{} is a backup of another cluster, or is older than this cluster's restore",
        backup.path.display()
    );
    ensure!(
        !download.backup.may_lack_deletes,
        "the last export for {} is older than the tombstone retention, so the cluster may have \
         dropped deletes that it lacks; take a new backup, and export its deletions to a new path",
        backup.path.display()
    );
    Ok(())
}
