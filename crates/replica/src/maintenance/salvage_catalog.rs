//! Finds entries in the salvage files, for this replica and for its peers.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use recallstore_model::{Entries, Incarnation, LostOperation, Origin, Sequence, VersionVector};
use recallstore_storage::{SalvageContents, SalvageExtent, SalvageFile, StorageResult, Volume};

pub(super) enum SalvageLookup {
    /// Some file must be scanned first.
    Unknown,
    /// The requested entry, and some of those that follow it without a gap.
    Found(Entries),
    Absent {
        next_intact: Option<Sequence>,
    },
}

/// The contents of a file are `None` until it is scanned. The lock is never held during I/O.
pub(super) struct SalvageCatalog(Mutex<BTreeMap<SalvageFile, Option<SalvageContents>>>);

impl SalvageCatalog {
    pub fn open(volume: &Volume) -> StorageResult<Self> {
        let files = SalvageFile::list_files(volume)?.into_iter();
        Ok(Self(Mutex::new(files.map(|file| (file, None)).collect())))
    }

    pub fn file_count(&self) -> usize {
        self.0.lock().len()
    }

    /// Scans one file, adds its synced entries to `synced`, and passes its contents to `observe`.
    /// Returns `false` if all files are scanned.
    pub fn scan_next_file(
        &self,
        volume: &Volume,
        synced: &mut VersionVector,
        observe: impl FnOnce(&SalvageContents),
    ) -> StorageResult<bool> {
        let Some(file) = self.find_file(|contents| contents.is_none()) else { return Ok(false) };
        let contents = file.scan_contents(volume, synced)?;
        synced.extend(contents.synced.iter());
        observe(&contents);
        self.0.lock().insert(file, Some(contents));
        Ok(true)
    }

    /// Removes the files of which `is_finished` accepts the last sequence of every origin. A file
    /// also stays while it describes a corrupt entry for which `is_missing` holds.
    pub fn remove_finished_files(
        &self,
        volume: &Volume,
        is_finished: impl Fn(Origin, Sequence) -> bool,
        is_missing: impl Fn(&(Incarnation, Sequence)) -> bool,
    ) -> StorageResult<()> {
        let is_file_finished = |contents: &SalvageContents| {
            !contents.corrupt_operations.keys().any(&is_missing)
                && contents.extents.iter().all(|(origin, extents)| {
                    extents.last().is_none_or(|last| is_finished(*origin, *last.sequences.end()))
                })
        };
        while let Some(file) = self.find_file(|contents| contents.is_some_and(is_file_finished)) {
            file.remove_file(volume)?;
            self.0.lock().remove(&file);
        }
        Ok(())
    }

    /// Returns the extent that holds the entry, or else the one with the next entry of `origin`.
    pub fn find_extent(
        &self,
        origin: Origin,
        sequence: Sequence,
    ) -> Option<(SalvageFile, SalvageExtent)> {
        let files = self.0.lock();
        let candidates = files.iter().filter_map(|(file, contents)| {
            let extents = contents.as_ref()?.extents.get(&origin)?;
            let index = extents.partition_point(|extent| *extent.sequences.end() < sequence);
            Some((file, extents.get(index)?))
        });
        let (file, extent) = candidates.min_by_key(|(_, extent)| *extent.sequences.start())?;
        Some((file.clone(), extent.clone()))
    }

    pub fn read_entries(
        &self,
        volume: &Volume,
        origin: Origin,
        first: Sequence,
    ) -> StorageResult<SalvageLookup> {
        // Checked on both sides, because another thread can finish or discard a scan in between.
        let is_scanned = || self.find_file(|contents| contents.is_none()).is_none();
        let (true, found, true) = (is_scanned(), self.find_extent(origin, first), is_scanned())
        else {
            return Ok(SalvageLookup::Unknown);
        };
        let next_intact = found.as_ref().map(|(_, extent)| *extent.sequences.start());
        let Some((file, extent)) = found.filter(|_| next_intact <= Some(first)) else {
            return Ok(SalvageLookup::Absent { next_intact });
        };
        let entries = file.read_extent(volume, &extent, first)?;
        if entries.is_none() {
            self.0.lock().entry(file).and_modify(|contents| *contents = None);
        }
        Ok(entries.map_or(SalvageLookup::Unknown, SalvageLookup::Found))
    }

    /// Returns what is legible of a corrupt entry.
    pub fn find_corrupt_operation(
        &self,
        origin: Origin,
        sequence: Sequence,
    ) -> Option<LostOperation> {
        let (files, id) = (self.0.lock(), (origin.incarnation, sequence));
        files.values().flatten().find_map(|contents| contents.corrupt_operations.get(&id)).cloned()
    }

    fn find_file(
        &self,
        predicate: impl Fn(Option<&SalvageContents>) -> bool,
    ) -> Option<SalvageFile> {
        let files = self.0.lock();
        files
            .iter()
            .find(|(_, contents)| predicate(contents.as_ref()))
            .map(|(file, _)| file.clone())
    }
}
