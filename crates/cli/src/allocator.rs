//! The global allocator. Cached data is allocated by one thread and freed by another, so
//! allocators with a heap for each thread needed twice the memory (journal/main-job-cost.md).

use std::ffi::CStr;

use recallstore_server::{Allocator, AllocatorOverhead};
use tikv_jemalloc_ctl::{epoch, raw, stats};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// jemalloc reads its options from this symbol. Few arenas let threads reuse each other's memory.
/// By default a busy thread trims its cache every 10 ms, and then refills it (journal/read-path.md).
/// Allocations above `tcache_max` are rare, but would be half of the threads' caches
/// (journal/heal-costs.md), and those above 1 KiB most of the rest. `cache_oblivious` would add a
/// page to each large allocation (journal/uncounted-memory.md).
#[cfg(target_os = "linux")]
#[unsafe(export_name = "_rjem_malloc_conf")]
static OPTIONS: &u8 = &c"narenas:2,dirty_decay_ms:2000,cache_oblivious:false,tcache_max:8192,\
       tcache_ncached_max:1025-2048:32|2049-8192:8,tcache_gc_incr_bytes:16777216"
    .to_bytes_with_nul()[0];

pub(crate) struct Jemalloc;

impl Allocator for Jemalloc {
    fn measure_overhead(&self) -> AllocatorOverhead {
        read_overhead().expect("jemalloc is built with statistics")
    }

    fn release_free_pages(&self) {
        // 4096 is `MALLCTL_ARENAS_ALL`.
        let (name, null) = (c"arena.4096.purge", std::ptr::null_mut());
        // SAFETY: the name is a C string, and this command reads and writes no value.
        unsafe { tikv_jemalloc_sys::mallctl(name.as_ptr(), null, null.cast(), null, 0) };
    }
}

fn read_overhead() -> tikv_jemalloc_ctl::Result<AllocatorOverhead> {
    // The statistics are a snapshot, which this renews.
    epoch::advance()?;
    // SAFETY: each of these names has a value of the type `size_t`.
    let read_size = |name: &CStr| unsafe { raw::read::<usize>(name.to_bytes_with_nul()) };
    let free_page_bytes = read_size(c"stats.arenas.4096.pdirty")? * read_size(c"arenas.page")?;
    let fragmented_bytes = stats::active::read()?.saturating_sub(stats::allocated::read()?);
    let cached_bytes = read_size(c"stats.arenas.4096.tcache_bytes")?;
    Ok(AllocatorOverhead {
        free_page_bytes: free_page_bytes as u64,
        other_bytes: (fragmented_bytes + cached_bytes + stats::metadata::read()?) as u64,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn freed_pages_count_until_they_are_released() {
        // jemalloc returns an allocation of 8 MiB or more at once.
        let buffers = std::hint::black_box(vec![vec![1_u8; 1 << 20]; 64]);
        drop(buffers);
        assert!(Jemalloc.measure_overhead().free_page_bytes >= 32 << 20);
        Jemalloc.release_free_pages();
        assert!(Jemalloc.measure_overhead().free_page_bytes < 32 << 20);
    }
}
