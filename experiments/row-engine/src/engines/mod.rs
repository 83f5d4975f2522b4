//! The interface that the measurement drives.

#[cfg(any(feature = "fjall", feature = "redb", feature = "rocksdb"))]
mod encoding;
#[cfg(feature = "fjall")]
mod fjall;
#[cfg(feature = "redb")]
mod redb;
#[cfg(feature = "rocksdb")]
mod rocksdb;
mod runs;

use std::path::Path;

use anyhow::{Result, bail};
use recallstore_model::LogPosition;
use recallstore_storage::RowKey;

use crate::workload::Batch;

#[cfg(any(feature = "fjall", feature = "redb", feature = "rocksdb"))]
const CACHE_BYTES: usize = 256 << 20;

pub trait Engine {
    /// Makes the rows visible atomically. They need not be durable, since the log can replay them.
    fn insert_batch(&mut self, batch: &Batch) -> Result<()>;

    /// Makes the rows durable, unless the engine flushes on its own schedule.
    fn write_checkpoint(&mut self) -> Result<()> {
        Ok(())
    }

    /// Flushes and waits for background work, without forcing a full compaction.
    fn finish_compaction(&mut self) -> Result<()> {
        Ok(())
    }

    fn find_latest(&self, key: RowKey) -> Result<Option<LogPosition>>;

    fn find_request(&self, key: RowKey) -> Result<Option<LogPosition>>;
}

pub fn open_engine(name: &str, directory: &Path) -> Result<Box<dyn Engine>> {
    Ok(match name {
        "runs" => Box::new(runs::RunEngine::open(directory)?),
        #[cfg(feature = "fjall")]
        "fjall" => Box::new(fjall::FjallEngine::open(directory)?),
        #[cfg(feature = "redb")]
        "redb" => Box::new(redb::RedbEngine::open(directory)?),
        #[cfg(feature = "rocksdb")]
        "rocksdb-leveled" => {
            Box::new(rocksdb::RocksEngine::open(directory, ::rocksdb::DBCompactionStyle::Level)?)
        }
        #[cfg(feature = "rocksdb")]
        "rocksdb-universal" => Box::new(rocksdb::RocksEngine::open(
            directory,
            ::rocksdb::DBCompactionStyle::Universal,
        )?),
        _ => bail!("engine {name:?} is unknown, or its feature is disabled"),
    })
}
