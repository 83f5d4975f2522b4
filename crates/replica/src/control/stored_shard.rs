//! Records which shard a log belongs to, so that no replica serves or ships another shard's data
//! (journal/stored-shard.md).
//!
//! The record of `s` is the empty file of `LogMarker::Unsplit`, which cannot be corrupt. That of any
//! other shard is a file with two copies.

use recallstore_model::{Shard, ShardId, SplitPlans};
use recallstore_storage::{Directory, LogMarker, StateFile, StorageError, StorageResult, Volume};

const COPIES: [StateFile; 2] = [StateFile { name: "shard" }, StateFile { name: "shard-copy" }];

/// Returns the shard of the log, and fails unless it overlaps `configured` as a split's parent or
/// child does. An empty log is assigned to `configured`, unless it has detached from that.
///
/// Returns `None` for a log of `s` without a record, which `record_unsplit_log` must check.
pub(crate) fn open_stored_shard(
    volume: &Volume,
    configured: &Shard,
) -> StorageResult<Option<Shard>> {
    let copies = COPIES.map(|copy| copy.read_value::<Shard>(volume));
    let deepest = copies.iter().flatten().max_by_key(|shard| shard.id.depth()).cloned();
    if !volume.has_entry_files()? {
        let stored = deepest.filter(|stored| configured.contains_shard(stored));
        let stored = stored.unwrap_or_else(|| configured.clone());
        if stored.id.is_root() {
            remove_copies(volume)?;
            return Ok(None);
        }
        return store_shard(volume, &stored).map(|()| Some(stored));
    }
    let is_unsplit = volume.has_log_marker(LogMarker::Unsplit)?;
    let stored = match deepest {
        Some(stored) => stored,
        None if is_unsplit => Shard::default(),
        None if !list_copy_names(volume)?.is_empty() => return Err(StorageError::UnknownShard),
        None if configured.id.is_root() => return Ok(None),
        None => return Err(build_wrong_shard_error(&Shard::default(), configured)),
    };
    if !configured.contains_shard(&stored) && !stored.contains_shard(configured) {
        return Err(build_wrong_shard_error(&stored, configured));
    }
    // After a crash in a detach, the parent's record must be gone before a cleanup can start.
    let has_parent_record =
        is_unsplit && !stored.id.is_root() || copies.iter().flatten().any(|copy| *copy != stored);
    match store_shard(volume, &stored) {
        // One copy is intact, and the other is written after the next scrub.
        Err(StorageError::DiskFull) if !has_parent_record => Ok(Some(stored)),
        result => result.map(|()| Some(stored)),
    }
}

/// Records that a log without a record belongs to `s`. Every start does that, so a log whose `plans`
/// have an activation has lost its record, and may have the compacted ranges of a cleanup.
pub(crate) fn record_unsplit_log(volume: &Volume, plans: &SplitPlans) -> StorageResult<()> {
    if plans.find_activation(ShardId::ROOT).is_some() {
        return Err(StorageError::UnknownShard);
    }
    match store_shard(volume, &Shard::default()) {
        Err(StorageError::DiskFull) => Ok(()),
        result => result,
    }
}

/// Durably writes each part of the record that is missing, corrupt or of another shard.
pub fn store_shard(volume: &Volume, shard: &Shard) -> StorageResult<()> {
    for copy in iter_invalid_copies(volume, shard) {
        copy.write_value(volume, shard)?;
    }
    if volume.has_log_marker(LogMarker::Unsplit)? != shard.id.is_root() {
        volume.set_log_marker(LogMarker::Unsplit, shard.id.is_root())?;
    }
    Ok(())
}

/// Whether `store_shard` would write nothing.
pub(crate) fn has_intact_record(volume: &Volume, shard: &Shard) -> StorageResult<bool> {
    Ok(iter_invalid_copies(volume, shard).next().is_none()
        && volume.has_log_marker(LogMarker::Unsplit)? == shard.id.is_root())
}

fn iter_invalid_copies(volume: &Volume, shard: &Shard) -> impl Iterator<Item = StateFile> {
    COPIES.into_iter().filter(|copy| {
        !shard.id.is_root()
            && (copy.is_corrupt(volume) || copy.read_value(volume).as_ref() != Some(shard))
    })
}

fn list_copy_names(volume: &Volume) -> StorageResult<Vec<String>> {
    let mut names = volume.disk.list_files(Directory::Log)?;
    names.retain(|name| COPIES.iter().any(|copy| copy.name == name));
    Ok(names)
}

fn remove_copies(volume: &Volume) -> StorageResult<()> {
    let names = list_copy_names(volume)?;
    Ok(names.iter().try_for_each(|name| volume.disk.remove_file(Directory::Log, name))?)
}

fn build_wrong_shard_error(found: &Shard, expected: &Shard) -> StorageError {
    StorageError::WrongShard { found: found.to_string(), expected: expected.to_string() }
}
