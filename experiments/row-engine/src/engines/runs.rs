//! The product's row table, with the product's merge policy.

use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use recallstore_model::{Incarnation, LogPosition};
use recallstore_storage::{
    Coverage, Directory, LogRange, LogReader, ReadMode, RowKey, RowRun, RowTable, RowTail, Run,
    RunSet, RunWriter, SystemDisk, Volume, remove_run_file,
};

use super::Engine;
use crate::workload::{Batch, CLUSTER_ID};

const HASH_SEED: u64 = 1;

pub struct RunEngine {
    volume: Volume,
    runs: RunSet<RowRun>,
    tail: Arc<RowTail>,
    end: LogPosition,
}

impl RunEngine {
    pub fn open(directory: &Path) -> Result<Self> {
        let volume =
            Volume { disk: Arc::new(SystemDisk::open(directory)?), cluster_id: CLUSTER_ID };
        let end = LogPosition(0);
        Ok(Self {
            volume,
            runs: RunSet::default(),
            tail: Arc::new(RowTail::new(end, HASH_SEED)),
            end,
        })
    }

    fn create_writer(&self, range: LogRange) -> Result<RunWriter> {
        let coverage = Coverage {
            range,
            log_writer: Incarnation(1),
            rewriter: Default::default(),
            rewrite_number: 0,
        };
        Ok(RunWriter::create(&self.volume, Directory::Rows, coverage)?)
    }
}

impl Engine for RunEngine {
    fn insert_batch(&mut self, batch: &Batch) -> Result<()> {
        self.tail.append_batch(&batch.rows, &batch.frames, batch.position);
        self.end = batch.position + batch.frames.byte_count();
        Ok(())
    }

    fn write_checkpoint(&mut self) -> Result<()> {
        let range = LogRange { start: self.tail.start(), end: self.end };
        let run = self.tail.write_run(self.create_writer(range)?)?;
        self.runs = self.runs.replace_range(range, Some(Arc::new(run)));
        self.tail = Arc::new(RowTail::new(self.end, HASH_SEED));
        while let Some((range, inputs)) = self.runs.plan_merge(&[]) {
            let run =
                RowRun::merge_runs(inputs, self.create_writer(range)?, &LogReader::default())?;
            for input in inputs {
                remove_run_file(&self.volume, Directory::Rows, input.file().range());
            }
            self.runs = self.runs.replace_range(range, Some(Arc::new(run)));
        }
        Ok(())
    }

    fn find_latest(&self, key: RowKey) -> Result<Option<LogPosition>> {
        let table =
            RowTable { runs: &self.runs, tails: std::slice::from_ref(&self.tail), end: self.end };
        Ok(table.find_winner(key, ReadMode::Blocking)?.map(|row| row.position))
    }

    fn find_request(&self, key: RowKey) -> Result<Option<LogPosition>> {
        self.find_latest(key)
    }
}
