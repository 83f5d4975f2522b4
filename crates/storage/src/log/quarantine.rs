//! Replaced log files whose unreadable sectors may hold the last copy of lost entries.

use recallstore_model::{Entry, OwnedEntry, Timestamp};

use super::salvage::read_content;
use crate::{Directory, StorageResult, Volume};

/// Follows `TIME.NAME`, where `NAME` is that of the segment or salvage file.
const SUFFIX: &str = ".quarantine";

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct QuarantinedFile {
    pub created_at: Timestamp,
    name: String,
}

impl QuarantinedFile {
    /// Renames the log file `original_name`.
    pub(super) fn create(
        volume: &Volume,
        original_name: &str,
        now: Timestamp,
    ) -> StorageResult<Self> {
        let name = format!("{:x}.{original_name}{SUFFIX}", now.0);
        tracing::info!(name, "quarantining a log file with read errors");
        volume.disk.rename_file(Directory::Log, original_name, &name)?;
        Ok(Self { created_at: now, name })
    }

    pub fn list_files(volume: &Volume) -> StorageResult<Vec<Self>> {
        let parse_name = |name: String| {
            let (time, _) = name.strip_suffix(SUFFIX)?.split_once('.')?;
            Some(Self { created_at: Timestamp(u64::from_str_radix(time, 16).ok()?), name })
        };
        Ok(volume.disk.list_files(Directory::Log)?.into_iter().filter_map(parse_name).collect())
    }

    /// Reads the whole file, and returns the intact entries that satisfy `predicate`.
    pub fn read_entries(
        &self,
        volume: &Volume,
        predicate: impl Fn(&Entry<'_>) -> bool,
    ) -> StorageResult<Vec<OwnedEntry>> {
        let (bytes, _) = read_content(volume, &self.name)?;
        let entries = Entry::scan_intact(&bytes, volume.cluster_id).map(|(_, entry)| entry);
        Ok(entries.filter(predicate).map(Entry::to_owned_entry).collect())
    }

    pub fn remove_file(&self, volume: &Volume) -> StorageResult<()> {
        Ok(volume.disk.remove_file(Directory::Log, &self.name)?)
    }
}
