//! An in-memory disk for tests, which keeps synced and unsynced state apart.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;

use super::{Directory, Disk, File, ReadMode};

type FileTable = BTreeMap<(Directory, String), Arc<MemoryFile>>;

#[derive(Default)]
pub struct MemoryDisk {
    files: Mutex<FileTable>,
    synced_files: Mutex<FileTable>,
}

impl MemoryDisk {
    /// Returns the disk that a power loss would leave: only synced names and synced bytes.
    pub fn copy_synced_state(&self) -> Self {
        let copy_file = |file: &MemoryFile| {
            let bytes = file.synced_bytes.lock().clone();
            Arc::new(MemoryFile { bytes: bytes.clone().into(), synced_bytes: bytes.into() })
        };
        let synced_files = self.synced_files.lock();
        let files: FileTable =
            synced_files.iter().map(|(path, file)| (path.clone(), copy_file(file))).collect();
        Self { files: files.clone().into(), synced_files: files.into() }
    }

    fn take_file(&self, directory: Directory, name: &str) -> io::Result<Arc<MemoryFile>> {
        Ok(self
            .files
            .lock()
            .remove(&(directory, name.to_owned()))
            .ok_or(io::ErrorKind::NotFound)?)
    }
}

impl Disk for MemoryDisk {
    fn list_files(&self, directory: Directory) -> io::Result<Vec<String>> {
        let files = self.files.lock();
        Ok(files.keys().filter(|path| path.0 == directory).map(|path| path.1.clone()).collect())
    }

    fn create_file(&self, directory: Directory, name: &str) -> io::Result<Arc<dyn File>> {
        let file = Arc::new(MemoryFile::default());
        self.files.lock().insert((directory, name.to_owned()), file.clone());
        Ok(file)
    }

    fn open_file(&self, directory: Directory, name: &str) -> io::Result<Arc<dyn File>> {
        let file = self.files.lock().get(&(directory, name.to_owned())).cloned();
        Ok(file.ok_or(io::ErrorKind::NotFound)?)
    }

    fn rename_file(&self, directory: Directory, from: &str, to: &str) -> io::Result<()> {
        let file = self.take_file(directory, from)?;
        self.files.lock().insert((directory, to.to_owned()), file);
        Ok(())
    }

    fn remove_file(&self, directory: Directory, name: &str) -> io::Result<()> {
        self.take_file(directory, name).map(drop)
    }

    fn sync_directory(&self, directory: Directory) -> io::Result<()> {
        let mut synced_files = self.synced_files.lock();
        synced_files.retain(|path, _| path.0 != directory);
        let files = self.files.lock().clone();
        synced_files.extend(files.into_iter().filter(|(path, _)| path.0 == directory));
        Ok(())
    }

    fn get_free_bytes(&self) -> io::Result<u64> {
        Ok(u64::MAX)
    }
}

#[derive(Default)]
struct MemoryFile {
    bytes: Mutex<Vec<u8>>,
    synced_bytes: Mutex<Vec<u8>>,
}

impl File for MemoryFile {
    fn get_length(&self) -> io::Result<u64> {
        Ok(self.bytes.lock().len() as u64)
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.bytes.lock().resize(length as usize, 0);
        Ok(())
    }

    fn read_exact_at(&self, buffer: &mut [u8], offset: u64, _mode: ReadMode) -> io::Result<()> {
        let bytes = self.bytes.lock();
        io::Read::read_exact(&mut bytes.get(offset as usize..).unwrap_or_default(), buffer)
    }

    fn write_all_at(&self, parts: &[&[u8]], offset: u64) -> io::Result<()> {
        let mut bytes = self.bytes.lock();
        let mut cursor = io::Cursor::new(&mut *bytes);
        cursor.set_position(offset);
        parts.iter().try_for_each(|part| io::Write::write_all(&mut cursor, part))
    }

    fn reserve_space(&self, _end: u64) -> io::Result<()> {
        Ok(())
    }

    fn sync_data(&self) -> io::Result<()> {
        self.synced_bytes.lock().clone_from(&self.bytes.lock());
        Ok(())
    }
}
