//! Reads for event loops, which are served from the page cache or deferred.

use std::fs;
use std::io::{self, IoSliceMut};
use std::os::fd::AsRawFd;
use std::sync::{Arc, OnceLock};

use rustix::fs::{AtFlags, StatxFlags};
use rustix::io::ReadWriteFlags;

use super::deferred::AlignedFile;
use super::direct::reopen_direct;
use super::{CachePolicy, Directory, ReadCause};

/// The same on all architectures that Rust supports, except MIPS. libc does not define it yet.
const SYS_CACHESTAT: libc::c_long = 451;

pub(super) struct NonBlockingReader {
    cached: Arc<fs::File>,
    directory: Directory,
    /// Whether deferred reads go through the page cache.
    miss_policy: CachePolicy,
    /// Opened at the first miss.
    miss_source: OnceLock<AlignedFile>,
}

impl NonBlockingReader {
    pub fn new(cached: Arc<fs::File>, directory: Directory) -> Self {
        // The replica caches entries and index blocks itself, more densely than pages would.
        let miss_policy =
            if directory == Directory::Rows { CachePolicy::Cached } else { CachePolicy::Uncached };
        Self { cached, directory, miss_policy, miss_source: OnceLock::new() }
    }

    pub fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        if self.miss_source.get().is_some_and(|source| source.copy_completed_read(buffer, offset))
            || self.read_page_cache(buffer, offset)
        {
            return Ok(());
        }
        let buffered = || AlignedFile { file: self.cached.clone(), alignment: 1 };
        let source = self.miss_source.get_or_init(|| self.open_direct().unwrap_or_else(buffered));
        source.defer_read(offset, buffer.len(), ReadCause::from_thread(self.directory));
        Err(io::ErrorKind::WouldBlock.into())
    }

    fn read_page_cache(&self, buffer: &mut [u8], offset: u64) -> bool {
        let byte_count = buffer.len();
        // A failed `RWF_NOWAIT` read starts filling the page cache, which a direct read would repeat.
        if self.miss_policy == CachePolicy::Uncached && self.has_uncached_page(offset, byte_count) {
            return false;
        }
        let buffers = &mut [IoSliceMut::new(buffer)];
        // A partly cached range gives a short read. The blocking retry reports real errors.
        rustix::io::preadv2(&self.cached, buffers, offset, ReadWriteFlags::NOWAIT) == Ok(byte_count)
    }

    /// False if that is unknown, as before Linux 6.5.
    fn has_uncached_page(&self, offset: u64, byte_count: usize) -> bool {
        let (range, mut counts) = ([offset, byte_count as u64], [0_u64; 5]);
        // SAFETY: the arrays have the layouts of `struct cachestat_range` and `struct cachestat`.
        let status = unsafe {
            libc::syscall(
                SYS_CACHESTAT,
                self.cached.as_raw_fd(),
                &raw const range,
                &raw mut counts,
                0,
            )
        };
        let page_bytes = rustix::param::page_size() as u64;
        status == 0 && counts[0] < (offset + range[1]).div_ceil(page_bytes) - offset / page_bytes
    }

    fn open_direct(&self) -> Option<AlignedFile> {
        (self.miss_policy == CachePolicy::Uncached).then_some(())?;
        let status =
            rustix::fs::statx(&self.cached, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN).ok()?;
        // Both are zero if the file system has no direct I/O.
        let alignment = status.stx_dio_offset_align.max(status.stx_dio_mem_align) as usize;
        let file = (alignment > 0).then(|| reopen_direct(&self.cached))??;
        Some(AlignedFile { file: file.into(), alignment })
    }
}
