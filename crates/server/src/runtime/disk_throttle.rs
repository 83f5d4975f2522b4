//! A limit on the rate of writes to the derived files. The log is never limited.

use std::io;
use std::num::NonZeroU64;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use recallstore_replica::{Directory, Disk, ExecutionMode, File, ScanBuffer};

struct RateLimiter {
    bytes_per_second: NonZeroU64,
    /// The end of the time that earlier writes have reserved.
    reserved_until: Mutex<Instant>,
    is_enabled: AtomicBool,
}

impl RateLimiter {
    fn new(bytes_per_second: NonZeroU64, now: Instant) -> Self {
        Self { bytes_per_second, reserved_until: now.into(), is_enabled: false.into() }
    }

    /// Returns how long a write of `byte_count` bytes must wait. Idle time allows no later burst.
    fn reserve_bytes(&self, byte_count: usize, now: Instant) -> Duration {
        let seconds = byte_count as f64 / self.bytes_per_second.get() as f64;
        let mut reserved_until = self.reserved_until.lock();
        *reserved_until = now.max(*reserved_until) + Duration::from_secs_f64(seconds);
        *reserved_until - now
    }
}

pub(crate) struct ThrottledDisk<D> {
    inner: D,
    limiter: Arc<RateLimiter>,
}

impl<D> ThrottledDisk<D> {
    pub fn new(inner: D, bytes_per_second: NonZeroU64) -> Self {
        Self { inner, limiter: RateLimiter::new(bytes_per_second, Instant::now()).into() }
    }

    /// Call after recovery, during which a limit would only prolong the outage.
    pub fn enable_limit(&self) {
        self.limiter.is_enabled.store(true, Ordering::Relaxed);
    }

    fn wrap_file(&self, directory: Directory, inner: Arc<dyn File>) -> Arc<dyn File> {
        if directory == Directory::Log {
            return inner;
        }
        Arc::new(ThrottledFile { inner, limiter: self.limiter.clone() })
    }
}

impl<D: Disk> Disk for ThrottledDisk<D> {
    fn list_files(&self, directory: Directory) -> io::Result<Vec<String>> {
        self.inner.list_files(directory)
    }

    fn create_file(&self, directory: Directory, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(self.wrap_file(directory, self.inner.create_file(directory, name)?))
    }

    fn open_file(&self, directory: Directory, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(self.wrap_file(directory, self.inner.open_file(directory, name)?))
    }

    fn rename_file(&self, directory: Directory, from: &str, to: &str) -> io::Result<()> {
        self.inner.rename_file(directory, from, to)
    }

    fn remove_file(&self, directory: Directory, name: &str) -> io::Result<()> {
        self.inner.remove_file(directory, name)
    }

    fn sync_directory(&self, directory: Directory) -> io::Result<()> {
        self.inner.sync_directory(directory)
    }

    fn get_free_bytes(&self) -> io::Result<u64> {
        self.inner.get_free_bytes()
    }

    fn get_file_identity(&self, directory: Directory, name: &str) -> io::Result<Option<[u64; 2]>> {
        self.inner.get_file_identity(directory, name)
    }
}

struct ThrottledFile {
    inner: Arc<dyn File>,
    limiter: Arc<RateLimiter>,
}

impl ThrottledFile {
    fn wait_for_capacity(&self, parts: &[&[u8]]) {
        if self.limiter.is_enabled.load(Ordering::Relaxed) {
            let byte_count = parts.iter().map(|part| part.len()).sum();
            std::thread::sleep(self.limiter.reserve_bytes(byte_count, Instant::now()));
        }
    }
}

// A default method that is not forwarded would silently disable the inner file's override.
#[deny(clippy::missing_trait_methods)]
impl File for ThrottledFile {
    fn write_all_at(&self, parts: &[&[u8]], offset: u64) -> io::Result<()> {
        self.wait_for_capacity(parts);
        self.inner.write_all_at(parts, offset)
    }

    fn write_uncached_at(&self, parts: &[&[u8]], offset: u64) -> io::Result<()> {
        self.wait_for_capacity(parts);
        self.inner.write_uncached_at(parts, offset)
    }

    fn read_uncached_at(
        &self,
        offset: u64,
        byte_count: usize,
        buffer: &mut ScanBuffer,
    ) -> io::Result<Bytes> {
        self.inner.read_uncached_at(offset, byte_count, buffer)
    }

    fn get_length(&self) -> io::Result<u64> {
        self.inner.get_length()
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.inner.set_length(length)
    }

    fn read_exact_at(&self, buffer: &mut [u8], offset: u64, mode: ExecutionMode) -> io::Result<()> {
        self.inner.read_exact_at(buffer, offset, mode)
    }

    fn reserve_space(&self, offset: u64, byte_count: u64) -> io::Result<()> {
        self.inner.reserve_space(offset, byte_count)
    }

    fn release_reserved_space(&self) {
        self.inner.release_reserved_space();
    }

    fn sync_data(&self) -> io::Result<()> {
        self.inner.sync_data()
    }

    fn prefetch_range(&self, offset: u64, byte_count: u64) {
        self.inner.prefetch_range(offset, byte_count);
    }

    fn evict_range(&self, offset: u64, byte_count: u64) {
        self.inner.evict_range(offset, byte_count);
    }

    fn read_bytes_at(
        &self,
        offset: u64,
        byte_count: usize,
        mode: ExecutionMode,
    ) -> io::Result<Bytes> {
        self.inner.read_bytes_at(offset, byte_count, mode)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn concurrent_writes_share_the_rate_and_idle_time_allows_no_burst() {
        let (start, second) = (Instant::now(), Duration::from_secs(1));
        let bytes_per_second = NonZeroU64::new(100).unwrap();
        let limiter = RateLimiter::new(bytes_per_second, start);
        assert_eq!(limiter.reserve_bytes(100, start), second);
        assert_eq!(limiter.reserve_bytes(200, start), 3 * second);
        assert_eq!(limiter.reserve_bytes(100, start + 60 * second), second);
    }
}
