//! Records the progress of periodic work, so that restarts cannot keep it from finishing.

use crate::file_names::parse_file_name;
use crate::{Directory, StorageResult, Volume};

/// `N` numbers in the name of an empty file. Losing them only repeats work, so they are not synced.
pub struct Marker<const N: usize> {
    pub suffix: &'static str,
}

impl<const N: usize> Marker<N> {
    /// Returns zeros if nothing was written. Of several files it takes the smallest values.
    pub fn read_values(&self, volume: &Volume) -> StorageResult<[u64; N]> {
        Ok(self.list_values(volume)?.into_iter().min().unwrap_or([0; N]))
    }

    /// Lists the values of each file. There are several if one directory was copied over another.
    pub fn list_values(&self, volume: &Volume) -> StorageResult<Vec<[u64; N]>> {
        let names = volume.disk.list_files(Directory::Log)?;
        Ok(names.iter().filter_map(|name| parse_file_name(name, self.suffix)).collect())
    }

    /// Leaves exactly one file.
    pub fn write_values(&self, volume: &Volume, values: [u64; N]) -> StorageResult<()> {
        let name = values.map(|value| format!("{value:016x}")).join("-") + self.suffix;
        let mut previous_names = volume.disk.list_files(Directory::Log)?;
        previous_names.retain(|previous| parse_file_name::<N>(previous, self.suffix).is_some());
        let Some((previous, duplicates)) = previous_names.split_first() else {
            volume.disk.create_file(Directory::Log, &name)?;
            return Ok(());
        };
        for duplicate in duplicates {
            volume.disk.remove_file(Directory::Log, duplicate)?;
        }
        Ok(volume.disk.rename_file(Directory::Log, previous, &name)?)
    }
}
