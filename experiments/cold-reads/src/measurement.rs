//! Times each reader on an uncached file, and prints a row per variant and thread count.

use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::time::Instant;

use rustix::fs::{Advice, OFlags, fadvise};
use rustix::time::{ClockId, clock_gettime};

use crate::readers::*;

const FILE_BYTES: usize = 1 << 30;
const ENTRY_BYTES: usize = 1848;
const CLUSTER_BYTES: usize = 250_000;
const SEARCH_COUNT: usize = 800;
const ROUND_COUNT: usize = 3;

#[derive(Clone, Copy)]
enum Layout {
    Scattered,
    Clustered,
}

const VARIANTS: [(&str, Layout, ReaderFactory); 10] = [
    ("pread", Layout::Scattered, create_pread_reader),
    ("probe, hand-off, fadvise, pread", Layout::Scattered, |files| {
        Ok(add_probe(files, add_handoff(files, create_fadvise_reader)?))
    }),
    ("fadvise, pread", Layout::Scattered, create_fadvise_reader),
    ("mmap", Layout::Scattered, create_mmap_reader::<false>),
    ("mmap, madvise", Layout::Scattered, create_mmap_reader::<true>),
    ("io_uring, buffered", Layout::Scattered, create_ring_reader::<false>),
    ("io_uring, direct", Layout::Scattered, create_ring_reader::<true>),
    ("hand-off, io_uring, direct", Layout::Scattered, |files| {
        add_handoff(files, create_ring_reader::<true>)
    }),
    ("250 KB, buffered", Layout::Clustered, create_pread_reader),
    ("250 KB, direct", Layout::Clustered, create_direct_pread_reader),
];

/// Microseconds per search: CPU for reading, CPU for evicting the pages, p50 and p99 latency.
type Sample = [f64; 4];

pub fn compare_variants(path: &Path, thread_counts: &[usize]) -> io::Result<()> {
    let files = Box::leak(Box::new(create_files(path)?));
    println!("µs per search, median (min-max): read CPU | eviction CPU | p50 | p99");
    for &thread_count in thread_counts {
        let mut samples = VARIANTS.map(|_| Vec::new());
        for _ in 0..=ROUND_COUNT {
            for ((_, layout, create_reader), samples) in VARIANTS.into_iter().zip(&mut samples) {
                samples.push(measure_variant(files, layout, create_reader, thread_count)?);
            }
        }
        println!("{thread_count} threads");
        for ((name, ..), mut samples) in VARIANTS.into_iter().zip(samples) {
            // The first round is a warm-up, because a VM's first access to a page is slow.
            let samples = &mut samples[1..];
            let columns: [String; 4] = std::array::from_fn(|column| {
                samples.sort_by(|left, right| left[column].total_cmp(&right[column]));
                let [min, median, max] =
                    [0, ROUND_COUNT / 2, ROUND_COUNT - 1].map(|rank| samples[rank][column]);
                format!("{median:.0} ({min:.0}-{max:.0})")
            });
            println!("{name} | {}", columns.join(" | "));
        }
    }
    Ok(())
}

fn create_files(path: &Path) -> io::Result<Files> {
    let mut buffered = File::create_new(path)?;
    let direct = File::options().read(true).custom_flags(OFlags::DIRECT.bits() as i32).open(path);
    fs::remove_file(path)?;
    for start in (0..FILE_BYTES as u64).step_by(1 << 20) {
        let words: Vec<_> = (start..start + (1 << 20)).step_by(8).map(u64::to_le_bytes).collect();
        buffered.write_all(words.as_flattened())?;
    }
    buffered.sync_all()?;
    fadvise(&buffered, 0, None, Advice::Random)?;
    fadvise(&buffered, 0, None, Advice::DontNeed)?;
    Ok(Files { buffered, direct: direct? })
}

/// No two ranges share a page, so every read misses the page cache.
fn generate_searches(layout: Layout) -> Vec<Vec<Range<usize>>> {
    let (range_bytes, range_counts) = match layout {
        Layout::Scattered => (ENTRY_BYTES, 12..=17),
        Layout::Clustered => (CLUSTER_BYTES, 1..=1),
    };
    let stride = (range_bytes + 4096).next_power_of_two();
    let mut starts: Vec<_> = (0..FILE_BYTES).step_by(stride).collect();
    fastrand::shuffle(&mut starts);
    let starts = starts.into_iter().map(|start| start + 8 * fastrand::usize(..512));
    let mut ranges = starts.map(|start| start..start + range_bytes);
    (0..SEARCH_COUNT)
        .map(|_| ranges.by_ref().take(fastrand::usize(range_counts.clone())).collect())
        .collect()
}

fn measure_variant(
    files: &'static Files,
    layout: Layout,
    create_reader: ReaderFactory,
    thread_count: usize,
) -> io::Result<Sample> {
    let searches = generate_searches(layout);
    let start_cpu = get_cpu_microseconds();
    let latencies = std::thread::scope(|scope| {
        let threads: Vec<_> = searches
            .chunks(SEARCH_COUNT.div_ceil(thread_count))
            .map(|searches| scope.spawn(move || measure_latencies(create_reader(files)?, searches)))
            .collect();
        let results = threads.into_iter().map(|thread| thread.join().expect("join reader thread"));
        results.collect::<io::Result<Vec<_>>>()
    })?;
    let read_cpu = get_cpu_microseconds();
    fadvise(&files.buffered, 0, None, Advice::DontNeed)?;
    let eviction_cpu = get_cpu_microseconds();
    let mut latencies = latencies.concat();
    latencies.sort_by(f64::total_cmp);
    Ok([
        (read_cpu - start_cpu) / SEARCH_COUNT as f64,
        (eviction_cpu - read_cpu) / SEARCH_COUNT as f64,
        latencies[SEARCH_COUNT / 2],
        latencies[SEARCH_COUNT * 99 / 100],
    ])
}

fn measure_latencies(
    mut read_ranges: Reader,
    searches: &[Vec<Range<usize>>],
) -> io::Result<Vec<f64>> {
    let latencies = searches.iter().map(|ranges| {
        let start = Instant::now();
        read_ranges(ranges)?;
        Ok(start.elapsed().as_secs_f64() * 1e6)
    });
    latencies.collect()
}

/// The sum over all threads, so that it includes hand-off threads and io_uring workers.
fn get_cpu_microseconds() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 * 1e6 + time.tv_nsec as f64 / 1e3
}
