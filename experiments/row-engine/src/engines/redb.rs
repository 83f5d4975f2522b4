//! redb, with commits that are durable only at checkpoints.

use std::path::Path;

use anyhow::Result;
use bytemuck::bytes_of;
use recallstore_model::LogPosition;
use recallstore_storage::RowKey;
use redb::{Database, Durability, ReadableDatabase, ReadableTable, TableDefinition};

use super::encoding::{decode_position, encode_batch};
use super::{CACHE_BYTES, Engine};
use crate::workload::Batch;

const ROWS: TableDefinition<&[u8], &[u8]> = TableDefinition::new("rows");

pub struct RedbEngine(Database);

impl RedbEngine {
    pub fn open(directory: &Path) -> Result<Self> {
        Ok(Self(Database::builder().set_cache_size(CACHE_BYTES).create(directory.join("rows"))?))
    }
}

impl Engine for RedbEngine {
    fn insert_batch(&mut self, batch: &Batch) -> Result<()> {
        let mut transaction = self.0.begin_write()?;
        transaction.set_durability(Durability::None)?;
        let mut table = transaction.open_table(ROWS)?;
        for record in encode_batch(batch) {
            table.insert(record.key(), record.value())?;
        }
        drop(table);
        Ok(transaction.commit()?)
    }

    fn write_checkpoint(&mut self) -> Result<()> {
        Ok(self.0.begin_write()?.commit()?)
    }

    fn find_latest(&self, key: RowKey) -> Result<Option<LogPosition>> {
        let table = self.0.begin_read()?.open_table(ROWS)?;
        let first = table.range(bytes_of(&key)..)?.next().transpose()?;
        let first = first.filter(|(found, _)| found.value().starts_with(bytes_of(&key)));
        Ok(first.map(|(_, value)| decode_position(value.value())))
    }

    fn find_request(&self, key: RowKey) -> Result<Option<LogPosition>> {
        let table = self.0.begin_read()?.open_table(ROWS)?;
        Ok(table.get(bytes_of(&key))?.map(|value| decode_position(value.value())))
    }
}
