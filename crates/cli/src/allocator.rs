//! The global allocator. Cached data is allocated by one thread and freed by another, so
//! allocators with a heap for each thread needed twice the memory (journal/main-job-cost.md).

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// jemalloc reads its options from this symbol. Few arenas let threads reuse each other's memory.
#[cfg(target_os = "linux")]
#[unsafe(export_name = "_rjem_malloc_conf")]
static OPTIONS: &u8 = &c"narenas:2,dirty_decay_ms:2000".to_bytes_with_nul()[0];

/// Returns the free pages of all arenas to the operating system, without waiting for their decay.
pub(crate) fn release_free_memory() {
    // 4096 is `MALLCTL_ARENAS_ALL`.
    let (name, null) = (c"arena.4096.purge", std::ptr::null_mut());
    // SAFETY: the name is a C string, and this command reads and writes no value.
    unsafe { tikv_jemalloc_sys::mallctl(name.as_ptr(), null, null.cast(), null, 0) };
}
