//! The `transfer` command: times `recallstore import` and `recallstore export` on a generated file.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::num::Wrapping;
use std::path::Path;
use std::process::{Command, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use recallstore_client::api::{Embedding, MemoryRecord};
use serde::Serialize;
use serde_json::value::RawValue;
use xxhash_rust::xxh3::xxh3_64;

use crate::cpu::CpuMeter;
use crate::driver::{RecallstoreTarget, Target};
use crate::figures::Figures;
use crate::options::CommonOptions;
use crate::report::print_report;
use crate::workload::{ContentIndex, Workload, compute_assistant_sizes};

const LINES_PER_JOB: usize = 2000;
const POLL_INTERVAL: Duration = Duration::from_millis(5);

#[derive(clap::Args)]
pub struct TransferOptions {
    /// Number of lines in the file
    #[arg(long = "memories", value_name = "COUNT", default_value_t = 100_000)]
    memory_count: u32,
    /// How the lines are distributed over assistants
    #[arg(long, value_enum, default_value = "grouped")]
    layout: Layout,
    /// Import and export embeddings as base64 instead of JSON arrays
    #[arg(long)]
    base64: bool,
    /// Let the import generate the ids
    #[arg(long)]
    without_ids: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum Layout {
    /// The main job's assistants, one after the other
    Grouped,
    /// The same lines in random order
    Interleaved,
    /// One assistant
    Single,
}

pub fn run_transfer(
    target: &RecallstoreTarget,
    common: &CommonOptions,
    options: &TransferOptions,
) -> Result<()> {
    let cluster = target.get_cluster()?;
    let [input, output] = ["input", "output"].map(|name| cluster.directory().join(name));
    generate_file(&input, common, options)?;
    let build_command = |name| {
        let mut command = Command::new(&cluster.replicas()[0].binary);
        command.env_clear().args([name, "--dir"]).arg(cluster.directory());
        command
    };
    let (mut import, mut export) = (build_command("import"), build_command("export"));
    import.arg(&input).stdout(Stdio::null());
    export.args(options.base64.then_some("--base64")).stdout(File::create(&output)?);
    for (label, command) in [("import", import), ("export", export)] {
        print_report(&measure_command(label, command, target, options.memory_count)?, common.json)?;
        cluster.wait_until_converged();
    }
    let [expected, actual] =
        [input, output].map(|path| hash_file(&path, common.thread_count(), options.without_ids));
    ensure!(actual? == expected?, "the exported memories differ from the imported ones");
    Ok(())
}

pub fn measure_command(
    label: &str,
    mut command: Command,
    target: &RecallstoreTarget,
    memory_count: u32,
) -> Result<Figures> {
    let (server_cpu, start) = (CpuMeter::new(target.list_process_ids()), Instant::now());
    let mut child = command.spawn()?;
    let client_cpu = CpuMeter::new(vec![child.id()]);
    let (mut client_seconds, mut peak_megabytes) = (None, None);
    while child.try_wait()?.is_none() {
        client_seconds = client_cpu.read_seconds().or(client_seconds);
        peak_megabytes = read_peak_megabytes(child.id()).or(peak_megabytes);
        thread::sleep(POLL_INTERVAL);
    }
    ensure!(child.wait()?.success(), "{command:?} failed");
    let memory_count = f64::from(memory_count);
    let to_microseconds_each = |seconds: f64| seconds * 1e6 / memory_count;
    Ok(Figures::new(label)
        .with("memories_per_second", memory_count / start.elapsed().as_secs_f64())
        .with("client_cpu_us", client_seconds.map(to_microseconds_each))
        .with("server_cpu_us", server_cpu.read_seconds().map(to_microseconds_each))
        .with("client_peak_mb", peak_megabytes))
}

/// Returns `None` if the process has exited or the system is not Linux.
pub fn read_peak_megabytes(process_id: u32) -> Option<f64> {
    let status = fs::read_to_string(format!("/proc/{process_id}/status")).ok()?;
    let kibibytes: f64 = status.split_once("VmHWM:")?.1.split_whitespace().next()?.parse().ok()?;
    Some((kibibytes * 1024.0 / 1e6).round())
}

fn generate_file(path: &Path, common: &CommonOptions, options: &TransferOptions) -> Result<()> {
    let workload = common.generate_workload(match options.layout {
        Layout::Single => vec![options.memory_count],
        _ => compute_assistant_sizes(options.memory_count.into()),
    })?;
    let sizes = workload.assistant_sizes.iter().enumerate();
    let mut keys: Vec<_> = sizes
        .flat_map(|(assistant_index, &size)| (0..size).map(move |index| (assistant_index, index)))
        .collect();
    if options.layout == Layout::Interleaved {
        fastrand::Rng::with_seed(workload.seed).shuffle(&mut keys);
    }
    let mut file = File::create(path)?;
    for keys in keys.chunks(LINES_PER_JOB * common.thread_count()) {
        let blocks = map_in_parallel(keys.chunks(LINES_PER_JOB), |keys| {
            if options.base64 {
                format_lines(&workload, keys, options.without_ids, Embedding)
            } else {
                format_lines(&workload, keys, options.without_ids, |values| values)
            }
        })?;
        blocks.iter().try_for_each(|block| file.write_all(block))?;
    }
    // Otherwise its writeback would compete with the replicas for the disk.
    Ok(file.sync_all()?)
}

fn format_lines<E: Serialize>(
    workload: &Workload,
    keys: &[(usize, ContentIndex)],
    without_ids: bool,
    convert_embedding: fn(Vec<f32>) -> E,
) -> Result<Vec<u8>> {
    let mut lines = Vec::new();
    for &(assistant_index, index) in keys {
        let content = workload.generate_content(assistant_index, index);
        let record = MemoryRecord {
            assistant: workload.format_assistant_name(assistant_index),
            id: (!without_ids).then(|| workload.generate_id(assistant_index, index)),
            text: content.text,
            metadata: Some(RawValue::from_string(content.metadata_json)?),
            created_at: None,
            updated_at: None,
            expires_at: None,
            embedding: Some(Some(convert_embedding(content.embedding))),
        };
        serde_json::to_writer(&mut lines, &record)?;
        lines.push(b'\n');
    }
    Ok(lines)
}

/// Ignores the order of the lines, and the fields that the store generates.
fn hash_file(path: &Path, thread_count: usize, without_ids: bool) -> Result<Wrapping<u64>> {
    let hash_line = |line: std::io::Result<String>| -> Result<Wrapping<u64>> {
        let record: MemoryRecord = serde_json::from_str(&line?)?;
        let id = record.id.filter(|_| !without_ids);
        let record = MemoryRecord { id, created_at: None, updated_at: None, ..record };
        Ok(Wrapping(xxh3_64(&serde_json::to_vec(&record)?)))
    };
    let sums = map_in_parallel(0..thread_count, |thread_index| {
        let lines = BufReader::with_capacity(1 << 20, File::open(path)?).lines();
        lines.skip(thread_index).step_by(thread_count).map(hash_line).sum::<Result<Wrapping<u64>>>()
    })?;
    Ok(sums.iter().sum())
}

fn map_in_parallel<T: Send, U: Send>(
    inputs: impl Iterator<Item = T>,
    job: impl Fn(T) -> Result<U> + Sync,
) -> Result<Vec<U>> {
    thread::scope(|scope| {
        let threads: Vec<_> = inputs.map(|input| scope.spawn(|| job(input))).collect();
        threads.into_iter().map(|thread| thread.join().expect("a thread panicked")).collect()
    })
}
