//! Files that hold the frames which followed a cut in the log.

use bytes::Bytes;
use recallstore_model::{ClusterId, Entries, Entry, LogPosition};

use super::segment::{SEGMENT_SUFFIX, Segment};
use crate::volume::FILE_HEADER_BYTES;
use crate::{Directory, File, ReadMode, StorageResult, Volume};

pub(super) const SALVAGE_SUFFIX: &str = ".salvage";

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SalvageFile(String);

impl SalvageFile {
    pub fn list_files(volume: &Volume) -> StorageResult<Vec<Self>> {
        let mut names = volume.disk.list_files(Directory::Log)?;
        names.sort();
        Ok(names.into_iter().filter(|name| name.ends_with(SALVAGE_SUFFIX)).map(Self).collect())
    }

    /// Returns the intact entries. After damage they may begin with the end of a frame, which
    /// is never an origin's next sequence and so is never committed.
    pub fn read_entries(&self, volume: &Volume) -> StorageResult<Entries> {
        let file = volume.disk.open_file(Directory::Log, &self.0)?;
        read_intact_entries(&*file, FILE_HEADER_BYTES, volume.cluster_id)
    }

    pub fn remove_file(&self, volume: &Volume) -> StorageResult<()> {
        Ok(volume.disk.remove_file(Directory::Log, &self.0)?)
    }

    pub(super) fn rename_segment(volume: &Volume, name: &str) -> StorageResult<()> {
        tracing::warn!(name, "salvaging a segment that does not continue the log");
        Ok(volume.disk.rename_file(
            Directory::Log,
            name,
            &name.replace(SEGMENT_SUFFIX, SALVAGE_SUFFIX),
        )?)
    }

    pub(super) fn copy_segment_suffix(
        volume: &Volume,
        segment: &Segment,
        start: LogPosition,
    ) -> StorageResult<()> {
        let offset = segment.to_file_offset(start);
        let entries = read_intact_entries(&*segment.file, offset, volume.cluster_id)?;
        if entries.byte_count() == 0 {
            return Ok(());
        }
        let name = segment.kind.format_file_name(start).replace(SEGMENT_SUFFIX, SALVAGE_SUFFIX);
        tracing::warn!(name, "salvaging intact frames after an unreadable one");
        let file = volume.disk.create_file(Directory::Log, &name)?;
        volume.write_header(&*file)?;
        file.write_all_at(&[entries.as_bytes()], FILE_HEADER_BYTES)?;
        file.sync_data()?;
        Ok(volume.disk.sync_directory(Directory::Log)?)
    }
}

fn read_intact_entries(file: &dyn File, offset: u64, cluster: ClusterId) -> StorageResult<Entries> {
    let byte_count = file.get_length()?.saturating_sub(offset) as usize;
    let mut bytes: Bytes = file.read_bytes_at(offset, byte_count, ReadMode::Blocking)?;
    let mut parts = Vec::new();
    while let Some(start) = Entry::find_start(&bytes, cluster) {
        let (frames, failure) = Entries::parse_frames(bytes.slice(start..));
        parts.push(frames);
        let resume_offset = failure.map_or(bytes.len(), |(offset, _)| start + offset + 1);
        bytes = bytes.slice(resume_offset.min(bytes.len())..);
    }
    Ok(Entries::concat(&parts))
}
