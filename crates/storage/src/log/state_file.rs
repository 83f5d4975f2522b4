//! Stores one small value beside the log.

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::staged_file::TEMPORARY_SUFFIX;
use crate::volume::FILE_HEADER_BYTES;
use crate::{Directory, File, ReadMode, StorageResult, Volume};

/// A file with a header, a serialized value and its checksum.
pub struct StateFile {
    pub name: &'static str,
}

impl StateFile {
    /// Returns `None` if the file is missing, unreadable or corrupt.
    pub fn read_value<T: DeserializeOwned>(&self, volume: &Volume) -> Option<T> {
        let file = volume.disk.open_file(Directory::Log, self.name).ok()?;
        volume.read_format_version(&*file, Directory::Log, self.name).ok()??;
        let byte_count = (file.get_length().ok()? - FILE_HEADER_BYTES) as usize;
        let bytes = file.read_bytes_at(FILE_HEADER_BYTES, byte_count, ReadMode::Blocking).ok()?;
        let (value, remainder) = postcard::take_from_bytes(&bytes).ok()?;
        let checksum = crc32fast::hash(&bytes[..bytes.len() - remainder.len()]);
        remainder.starts_with(&checksum.to_le_bytes()).then_some(value)
    }

    /// Replaces the file atomically and durably.
    pub fn write_value(&self, volume: &Volume, value: &impl Serialize) -> StorageResult<()> {
        let temporary_name = format!("{}{TEMPORARY_SUFFIX}", self.name);
        let file = volume.disk.create_file(Directory::Log, &temporary_name)?;
        volume.write_header(&*file)?;
        overwrite_value(&*file, value)?;
        file.sync_data()?;
        volume.disk.rename_file(Directory::Log, &temporary_name, self.name)?;
        Ok(volume.disk.sync_directory(Directory::Log)?)
    }
}

/// Writes `value` after the header of `file`, without a sync.
pub(super) fn overwrite_value(file: &dyn File, value: &impl Serialize) -> StorageResult<()> {
    let content = postcard::to_stdvec(value).expect("a stored value always serializes");
    let checksum = crc32fast::hash(&content).to_le_bytes();
    Ok(file.write_all_at(&[&content, &checksum], FILE_HEADER_BYTES)?)
}
