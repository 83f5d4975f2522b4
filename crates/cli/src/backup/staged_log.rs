//! Writes a restored log where no replica reads it before it is whole.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use recallstore_model::{ClusterId, Entries, Incarnation, LogPosition, Shard};
use recallstore_replica::store_shard;
use recallstore_server::{STAGING_NAME, generate_random_bytes, remove_staged_restore};
use recallstore_storage::{CachePolicy, Directory, Disk, LogWriter, SystemDisk, Volume};
use tempfile::TempDir;

/// The rows of one segment are derived in memory, so this must suit the smallest memory budget.
const SEGMENT_BYTES: u64 = 32 << 20;

/// Fails if the directory exists. Dropping the result removes it.
pub fn create_staging_directory(parent: &Path) -> Result<TempDir> {
    (tempfile::Builder::new().prefix(STAGING_NAME).rand_bytes(0).tempdir_in(parent))
        .context("cannot create the staging directory; remove it if an earlier restore was killed")
}

/// A log in a subdirectory that replicas ignore, which one rename makes the data directory's log.
pub struct StagedLog {
    pub volume: Volume,
    writer: LogWriter,
    staging: TempDir,
    data_directory: PathBuf,
    /// Keeps a replica from starting.
    _locked_disk: SystemDisk,
}

impl StagedLog {
    pub fn create(
        data_directory: &Path,
        cluster_id: ClusterId,
        shard: &Shard,
        restore_marker: u64,
    ) -> Result<Self> {
        let locked_disk = SystemDisk::open(data_directory)
            .with_context(|| format!("cannot open {}", data_directory.display()))?;
        for directory in Directory::ALL {
            ensure!(
                locked_disk.list_files(directory)?.is_empty(),
                "data directory {} is not empty, and restore overwrites nothing",
                data_directory.display()
            );
        }
        remove_staged_restore(data_directory)?;
        let staging = create_staging_directory(data_directory)?;
        let volume = Volume {
            disk: Arc::new(SystemDisk::open(staging.path())?),
            cluster_id,
            restore_marker,
        };
        store_shard(&volume, shard)?;
        let incarnation = Incarnation(u64::from_le_bytes(generate_random_bytes()));
        let writer = LogWriter::new(volume.clone(), LogPosition(0), incarnation, SEGMENT_BYTES);
        let data_directory = data_directory.to_owned();
        Ok(Self { volume, writer, staging, data_directory, _locked_disk: locked_disk })
    }

    pub fn append_frames(&mut self, frames: &Entries) -> Result<()> {
        if frames.byte_count() == 0 {
            return Ok(());
        }
        (self.writer.reserve_space(frames.byte_count()))
            .and_then(|()| self.writer.append_frames([frames], CachePolicy::Uncached))
            .with_context(|| format!("cannot write to {}", self.data_directory.display()))
    }

    pub fn publish_log(self) -> Result<()> {
        let name = Directory::Log.as_str();
        // A rename replaces only an empty directory.
        fs::rename(self.staging.path().join(name), self.data_directory.join(name))?;
        Ok(File::open(&self.data_directory)?.sync_all()?)
    }
}
