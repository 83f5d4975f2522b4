//! Records which shard a log belongs to, so that no replica serves or ships another shard's data
//! (journal/stored-shard.md).
//!
//! The record of `s` is the empty file of `LogMarker::Unsplit`, which cannot be corrupt. That of any
//! other shard is a file with two copies.

use recallstore_model::{ReplicaName, Shard, ShardId, SplitPlans};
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

/// Fails if a split that led to `stored` has assigned the replica `name` to its other child.
/// `open_stored_shard` accepts such a log while the configuration still names the parent.
pub(crate) fn check_own_child(
    name: ReplicaName,
    stored: &Shard,
    plans: &SplitPlans,
) -> StorageResult<()> {
    let activations = stored.id.ancestors().filter_map(|id| plans.find_activation(id));
    let mut own_children =
        activations.filter_map(|plan| plan.find_child(plan.find_listed_child_id(name)?));
    let other_child = own_children.find(|child| !child.id.is_related_to(stored.id));
    other_child.map_or(Ok(()), |expected| Err(build_wrong_shard_error(stored, &expected)))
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

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use recallstore_model::{ClusterId, SplitPlan, SplitRecord, build_shards};
    use recallstore_storage::MemoryDisk;

    use super::*;

    /// Returns `s`, `s0`, `s1` and `s00`.
    fn build_related_shards() -> [Shard; 4] {
        let list_shards = |boundaries: &[&str]| {
            build_shards(&Vec::from_iter(boundaries.iter().map(|name| (*name).to_owned()))).unwrap()
        };
        let [lower, upper] = list_shards(&["m"]).try_into().unwrap();
        [Shard::default(), lower, upper, list_shards(&["f", "m"]).remove(0)]
    }

    fn create_log(stored: &Shard) -> Volume {
        let disk = Arc::new(MemoryDisk::default());
        let volume = Volume { disk, cluster_id: ClusterId(1), restore_marker: 0 };
        store_shard(&volume, stored).unwrap();
        volume.disk.create_file(Directory::Log, "0-1.log").unwrap();
        volume
    }

    #[test]
    fn a_log_keeps_its_shard_under_any_related_configuration() {
        let shards = build_related_shards();
        for stored in &shards {
            for configured in &shards {
                let result = open_stored_shard(&create_log(stored), configured).ok().flatten();
                let expected = Some(stored).filter(|_| stored.id.is_related_to(configured.id));
                assert_eq!(result.as_ref(), expected, "{stored} with {configured}");
            }
        }
    }

    #[test]
    fn a_start_finishes_a_detach_that_wrote_one_copy() {
        let [root, lower, _, lowest] = build_related_shards();
        for (parent, child) in [(&root, &lower), (&lower, &lowest)] {
            let volume = create_log(parent);
            COPIES[0].write_value(&volume, child).unwrap();
            assert_eq!(open_stored_shard(&volume, &root).unwrap().as_ref(), Some(child));
            assert!(has_intact_record(&volume, child).unwrap());
        }
    }

    #[test]
    fn a_split_log_without_its_record_does_not_start_as_the_first_shard() {
        let [root, lower, ..] = build_related_shards();
        let volume = create_log(&lower);
        remove_copies(&volume).unwrap();
        assert_eq!(open_stored_shard(&volume, &root).unwrap(), None);
        let plan = SplitPlan {
            parent: root,
            boundary: "m".to_owned(),
            lower_members: Default::default(),
            upper_members: Default::default(),
            allows_single_member_regions: false,
            restored_at_micros: None,
        };
        let plans = SplitPlans::new([&SplitRecord { plan, is_activation: true }], None);
        assert!(matches!(record_unsplit_log(&volume, &plans), Err(StorageError::UnknownShard)));
        assert!(!volume.has_log_marker(LogMarker::Unsplit).unwrap());
    }
}
