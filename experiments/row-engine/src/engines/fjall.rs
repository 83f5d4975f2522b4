//! fjall, without compression or journal syncs. Its journal cannot be turned off.

use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use bytemuck::bytes_of;
use fjall::config::{PartitioningPolicy, PinningPolicy};
use fjall::{Database, Keyspace, KeyspaceCreateOptions};
use recallstore_model::LogPosition;
use recallstore_storage::RowKey;

use super::encoding::{decode_position, encode_batch};
use super::{CACHE_BYTES, Engine};
use crate::workload::Batch;

pub struct FjallEngine {
    rows: Keyspace,
    database: Database,
}

impl FjallEngine {
    pub fn open(directory: &Path) -> Result<Self> {
        let database = Database::builder(directory)
            .cache_size(CACHE_BYTES as u64)
            .manual_journal_persist(true)
            .open()?;
        // Filters and block indexes stay in memory, as in the other engines.
        let rows = database.keyspace("rows", || {
            KeyspaceCreateOptions::default()
                .manual_journal_persist(true)
                .filter_block_pinning_policy(PinningPolicy::all(true))
                .index_block_pinning_policy(PinningPolicy::all(true))
                .filter_block_partitioning_policy(PartitioningPolicy::all(false))
                .index_block_partitioning_policy(PartitioningPolicy::all(false))
        })?;
        Ok(Self { rows, database })
    }
}

impl Engine for FjallEngine {
    fn insert_batch(&mut self, batch: &Batch) -> Result<()> {
        let mut write_batch = self.database.batch();
        for record in encode_batch(batch) {
            write_batch.insert(&self.rows, record.key(), record.value());
        }
        Ok(write_batch.commit()?)
    }

    fn finish_compaction(&mut self) -> Result<()> {
        self.rows.rotate_memtable_and_wait()?;
        loop {
            std::thread::sleep(Duration::from_millis(100));
            if self.database.active_compactions() == 0 {
                return Ok(());
            }
        }
    }

    fn find_latest(&self, key: RowKey) -> Result<Option<LogPosition>> {
        let first = self.rows.prefix(bytes_of(&key)).next();
        Ok(first.map(|guard| guard.value()).transpose()?.as_deref().map(decode_position))
    }

    fn find_request(&self, key: RowKey) -> Result<Option<LogPosition>> {
        Ok(self.rows.get(bytes_of(&key))?.as_deref().map(decode_position))
    }
}
