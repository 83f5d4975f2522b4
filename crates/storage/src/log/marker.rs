//! Records the progress of periodic work, so that restarts cannot keep it from finishing.

use crate::volume::parse_file_name;
use crate::{Directory, StorageResult, Volume};

/// `N` numbers in the name of an empty file. Losing them only repeats work, so they are not synced.
pub struct Marker<const N: usize> {
    pub suffix: &'static str,
}

impl<const N: usize> Marker<N> {
    /// Returns zeros if nothing was written.
    pub fn read_values(&self, volume: &Volume) -> StorageResult<[u64; N]> {
        Ok(self.find_file(volume)?.map_or([0; N], |(_, values)| values))
    }

    pub fn write_values(&self, volume: &Volume, values: [u64; N]) -> StorageResult<()> {
        let name = values.map(|value| format!("{value:016x}")).join("-") + self.suffix;
        match self.find_file(volume)? {
            Some((previous, _)) => volume.disk.rename_file(Directory::Log, &previous, &name)?,
            None => drop(volume.disk.create_file(Directory::Log, &name)?),
        }
        Ok(())
    }

    fn find_file(&self, volume: &Volume) -> StorageResult<Option<(String, [u64; N])>> {
        let mut names = volume.disk.list_files(Directory::Log)?.into_iter();
        Ok(names.find_map(|name| parse_file_name(&name, self.suffix).map(|values| (name, values))))
    }
}
