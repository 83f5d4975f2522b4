//! Measures one engine: `row-engine ENGINE OPERATION_COUNT`. It writes under `TMPDIR`. Linux only.

mod engines;
mod workload;

use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use recallstore_model::LogPosition;
use recallstore_storage::RowKey;
use rustix::time::{ClockId, clock_gettime};

use crate::workload::{BATCH_LENGTH, Lookup, Workload};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A replica flushes its tail after 256 MiB of log: about 140,000 entries of 1.85 KB.
const BATCHES_PER_CHECKPOINT: usize = 70;

/// User and system time of all threads, so that background compaction counts.
fn read_cpu_micros() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 * 1e6 + time.tv_nsec as f64 / 1e3
}

/// Bytes destined for the device. Overwriting a page that is still dirty adds nothing.
fn read_written_bytes() -> Result<f64> {
    let counters = std::fs::read_to_string("/proc/self/io")?;
    let value = counters.lines().find_map(|line| line.strip_prefix("write_bytes: "));
    Ok(value.context("/proc/self/io has no write_bytes")?.parse()?)
}

fn measure_lookups(
    lookups: &[Lookup],
    find_row: impl Fn(RowKey) -> Result<Option<LogPosition>>,
) -> Result<f64> {
    let start = read_cpu_micros();
    for &(key, expected) in lookups {
        let actual = find_row(key)?;
        ensure!(actual == expected, "{key:?}: expected {expected:?}, found {actual:?}");
    }
    Ok((read_cpu_micros() - start) / lookups.len() as f64)
}

fn main() -> Result<()> {
    let arguments: Vec<_> = std::env::args().collect();
    let [_, name, operation_count] = arguments.as_slice() else {
        bail!(
            "usage: row-engine runs|fjall|redb|rocksdb-leveled|rocksdb-universal OPERATION_COUNT"
        );
    };
    let workload = Workload::new(operation_count.parse::<usize>()?.div_ceil(BATCH_LENGTH).max(1));
    let operation_count = (workload.batches.len() * BATCH_LENGTH) as f64;
    let directory = tempfile::tempdir()?;
    let mut engine = engines::open_engine(name, directory.path())?;

    let (start, start_cpu, start_bytes) =
        (Instant::now(), read_cpu_micros(), read_written_bytes()?);
    for batches in workload.batches.chunks(BATCHES_PER_CHECKPOINT) {
        batches.iter().try_for_each(|batch| engine.insert_batch(batch))?;
        engine.write_checkpoint()?;
    }
    engine.finish_compaction()?;
    print!(
        "{name}: insert {:.2} us CPU, {:.2} us wall, {:.0} B; ",
        (read_cpu_micros() - start_cpu) / operation_count,
        start.elapsed().as_secs_f64() * 1e6 / operation_count,
        (read_written_bytes()? - start_bytes) / operation_count,
    );
    println!(
        "latest {:.2} us, absent memory {:.2} us, absent request {:.2} us",
        measure_lookups(&workload.present_lookups, |key| engine.find_latest(key))?,
        measure_lookups(&workload.absent_lookups, |key| engine.find_latest(key))?,
        measure_lookups(&workload.absent_lookups, |key| engine.find_request(key))?,
    );
    Ok(())
}
