//! Records which shard a log belongs to, so that no replica serves another shard's data
//! (journal/stored-shard.md).
//!
//! The log of `s` has no record. So the data of a release without shards is that of `s`, and a log
//! that has lost both copies does not start as any other shard.

use recallstore_model::Shard;
use recallstore_storage::{Directory, StateFile, StorageError, StorageResult, Volume};

const COPIES: [StateFile; 2] = [StateFile { name: "shard" }, StateFile { name: "shard-copy" }];

/// Fails unless the log belongs to `configured`. An empty log is assigned to that shard.
pub(crate) fn open_stored_shard(volume: &Volume, configured: &Shard) -> StorageResult<()> {
    let names = volume.disk.list_files(Directory::Log)?;
    let mut copies = COPIES.iter().filter(|copy| names.iter().any(|name| name == copy.name));
    if !volume.has_entry_files()? {
        if configured.id.is_root() {
            copies.try_for_each(|copy| volume.disk.remove_file(Directory::Log, copy.name))?;
        }
        return store_shard(volume, configured);
    }
    let stored = match copies.clone().find_map(|copy| copy.read_value(volume)) {
        Some(stored) => stored,
        None if copies.next().is_none() => Shard::default(),
        None => return Err(StorageError::UnknownShard),
    };
    if stored != *configured {
        let (found, expected) = (stored.to_string(), configured.to_string());
        return Err(StorageError::WrongShard { found, expected });
    }
    match store_shard(volume, configured) {
        // One copy is intact, and the scrub writes the other later.
        Err(StorageError::DiskFull) => Ok(()),
        result => result,
    }
}

/// Durably writes each copy of the record that is missing, corrupt or of another shard.
pub fn store_shard(volume: &Volume, shard: &Shard) -> StorageResult<()> {
    for copy in COPIES.iter().filter(|_| !shard.id.is_root()) {
        if copy.is_corrupt(volume) || copy.read_value(volume).as_ref() != Some(shard) {
            copy.write_value(volume, shard)?;
        }
    }
    Ok(())
}
