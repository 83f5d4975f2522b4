//! RocksDB, with prefix Bloom filters, and without compression or a write-ahead log.

use std::path::Path;

use anyhow::Result;
use bytemuck::bytes_of;
use recallstore_model::LogPosition;
use recallstore_storage::RowKey;
use rocksdb::{
    BlockBasedOptions, Cache, DB, DBCompactionStyle, Options, ReadOptions, SliceTransform,
    WaitForCompactOptions, WriteBatch, WriteOptions,
};

use super::encoding::{decode_position, encode_batch};
use super::{CACHE_BYTES, Engine};
use crate::workload::Batch;

pub struct RocksEngine(DB);

impl RocksEngine {
    pub fn open(directory: &Path, compaction_style: DBCompactionStyle) -> Result<Self> {
        let mut table_options = BlockBasedOptions::default();
        table_options.set_block_cache(&Cache::new_lru_cache(CACHE_BYTES));
        table_options.set_bloom_filter(12.0, false);
        table_options.set_whole_key_filtering(false);
        let mut options = Options::default();
        options.create_if_missing(true);
        options.set_block_based_table_factory(&table_options);
        options.set_prefix_extractor(SliceTransform::create_fixed_prefix(size_of::<RowKey>()));
        options.set_compaction_style(compaction_style);
        options.set_max_background_jobs(4);
        Ok(Self(DB::open(&options, directory)?))
    }
}

impl Engine for RocksEngine {
    fn insert_batch(&mut self, batch: &Batch) -> Result<()> {
        let mut write_batch = WriteBatch::default();
        for record in encode_batch(batch) {
            write_batch.put(record.key(), record.value());
        }
        let mut options = WriteOptions::default();
        options.disable_wal(true);
        Ok(self.0.write_opt(write_batch, &options)?)
    }

    fn finish_compaction(&mut self) -> Result<()> {
        let mut options = WaitForCompactOptions::default();
        options.set_flush(true);
        Ok(self.0.wait_for_compact(&options)?)
    }

    fn find_latest(&self, key: RowKey) -> Result<Option<LogPosition>> {
        let mut options = ReadOptions::default();
        options.set_prefix_same_as_start(true);
        let mut iterator = self.0.raw_iterator_opt(options);
        iterator.seek(bytes_of(&key));
        iterator.status()?;
        Ok(iterator.value().map(decode_position))
    }

    fn find_request(&self, key: RowKey) -> Result<Option<LogPosition>> {
        Ok(self.0.get_pinned(bytes_of(&key))?.as_deref().map(decode_position))
    }
}
