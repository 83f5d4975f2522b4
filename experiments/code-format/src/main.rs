//! Usage: `code-format wide|narrow|topics|narrow-topics|FVECS_PATH VECTOR_COUNT`

mod dataset;
mod formats;
mod queue;
mod search;

use rustix::time::{ClockId, clock_gettime};

use dataset::Dataset;
use formats::{FORMATS, Format};
use search::{Probe, Search};

const ROUND_COUNT: usize = 3;
/// Searches rotate over this many vectors in copies of the index, so that they read from DRAM.
const ROTATED_VECTOR_COUNT: usize = 600_000;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, source, count] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err(
            "usage: code-format wide|narrow|topics|narrow-topics|FVECS_PATH VECTOR_COUNT".into()
        );
    };
    let count: usize = count.parse()?;
    let query_count = if count > ROTATED_VECTOR_COUNT { 10 } else { 100 };
    let dataset = Dataset::open(source, count, query_count)?;
    let probes = search::prepare_probes(&dataset);
    let copy_count = ROTATED_VECTOR_COUNT.div_ceil(count);
    let indexes = FORMATS.map(|(_, build_copies)| build_copies(&dataset, copy_count));
    let mut samples = FORMATS.map(|_| Vec::new());
    for _ in 0..ROUND_COUNT {
        for (copies, samples) in indexes.iter().zip(&mut samples) {
            if !copies.is_empty() {
                samples
                    .push([copies, &copies[..1]].map(|copies| measure_searches(copies, &probes)));
            }
        }
    }
    println!("{source} {count}: bytes per vector | log reads | µs from DRAM | µs with one copy");
    for ((name, _), samples) in FORMATS.into_iter().zip(samples) {
        let Some([Sample { scanned_bytes, read_count, .. }, _]) = samples.first() else { continue };
        let [dram, cached] = [0, 1].map(|column| {
            let mut times: Vec<_> = samples.iter().map(|pair| pair[column].microseconds).collect();
            times.sort_by(f64::total_cmp);
            format!("{:.0} ({:.0}-{:.0})", times[ROUND_COUNT / 2], times[0], times[ROUND_COUNT - 1])
        });
        let bytes_per_vector = scanned_bytes / count as f64;
        println!("{name} | {bytes_per_vector:.0} | {read_count:.1} | {dram} | {cached}");
    }
    Ok(())
}

/// Means per search.
struct Sample {
    scanned_bytes: f64,
    read_count: f64,
    microseconds: f64,
}

fn measure_searches(copies: &[Box<dyn Format>], probes: &[Probe]) -> Sample {
    let search_count = copies.len().max(probes.len());
    let (mut scanned_bytes, mut read_count) = (0, 0);
    let start = get_thread_microseconds();
    for (format, probe) in copies.iter().cycle().zip(probes.iter().cycle()).take(search_count) {
        let mut search = Search::new(probe);
        format.run_search(&mut search);
        search.assert_exact();
        scanned_bytes += search.scanned_bytes;
        read_count += search.read_count;
    }
    Sample {
        microseconds: (get_thread_microseconds() - start) / search_count as f64,
        scanned_bytes: scanned_bytes as f64 / search_count as f64,
        read_count: read_count as f64 / search_count as f64,
    }
}

fn get_thread_microseconds() -> f64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as f64 * 1e6 + time.tv_nsec as f64 / 1e3
}
