//! Reads that a non-blocking call could not serve from the page cache.
//!
//! The call fails with `RetryCause::DiskRead`. Its host may then perform the reads asynchronously
//! and repeat the call with their results, which saves two thread hand-offs (journal/cold-reads.md).

use std::cell::RefCell;
use std::fs;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;

use super::ReadCause;

thread_local! {
    static SCOPE: RefCell<Option<Scope>> = const { RefCell::new(None) };
}

struct Scope {
    completed: Vec<DeferredRead>,
    deferred: Vec<DeferredRead>,
}

/// Runs `call`, whose reads `completed` may serve, and returns the reads that it deferred.
pub fn collect_deferred_reads<T>(
    completed: &mut Vec<DeferredRead>,
    call: impl FnOnce() -> T,
) -> (T, Vec<DeferredRead>) {
    SCOPE.set(Some(Scope { completed: std::mem::take(completed), deferred: Vec::new() }));
    let value = call();
    let scope = SCOPE.take().expect("scopes are not nested");
    *completed = scope.completed;
    (value, scope.deferred)
}

/// A descriptor, and the multiple that its offsets, lengths and addresses must be.
pub(super) struct AlignedFile {
    pub file: Arc<fs::File>,
    pub alignment: usize,
}

pub struct DeferredRead {
    source: AlignedFile,
    cause: ReadCause,
    offset: u64,
    byte_count: usize,
    buffer: Vec<u8>,
    /// The index in `buffer` of the byte at `offset`.
    start: usize,
}

impl DeferredRead {
    pub fn byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn cause(&self) -> ReadCause {
        self.cause
    }

    pub fn count_buffer_bytes(&self) -> usize {
        self.buffer.len()
    }

    /// Returns the descriptor and the offset to read from, and the buffer to fill.
    pub fn allocate_buffer(&mut self) -> (BorrowedFd<'_>, u64, &mut [u8]) {
        let (alignment, skipped_bytes) = (self.source.alignment, self.count_skipped_bytes());
        let aligned_bytes = (skipped_bytes + self.byte_count).next_multiple_of(alignment);
        self.cause.record_read(aligned_bytes as u64);
        self.buffer = vec![0; alignment + aligned_bytes];
        let padding_bytes = self.buffer.as_ptr().addr().wrapping_neg() % alignment;
        self.start = padding_bytes + skipped_bytes;
        let buffer = &mut self.buffer[padding_bytes..][..aligned_bytes];
        (self.source.file.as_fd(), self.offset - skipped_bytes as u64, buffer)
    }

    /// Whether a transfer of `read_bytes` completed the read. It is short at the end of a file.
    pub fn is_covered_by(&self, read_bytes: usize) -> bool {
        read_bytes >= self.count_skipped_bytes() + self.byte_count
    }

    fn count_skipped_bytes(&self) -> usize {
        self.offset as usize % self.source.alignment
    }
}

#[cfg(target_os = "linux")]
impl AlignedFile {
    /// Returns whether a completed read has filled `buffer`.
    pub fn copy_completed_read(&self, buffer: &mut [u8], offset: u64) -> bool {
        SCOPE.with_borrow(|scope| {
            let read = scope.iter().flat_map(|scope| &scope.completed).find(|read| {
                (read.offset, read.byte_count) == (offset, buffer.len())
                    && Arc::ptr_eq(&read.source.file, &self.file)
            });
            read.map(|read| buffer.copy_from_slice(&read.buffer[read.start..][..read.byte_count]))
                .is_some()
        })
    }

    pub fn defer_read(&self, offset: u64, byte_count: usize, cause: ReadCause) {
        let source = Self { file: self.file.clone(), alignment: self.alignment };
        let read = DeferredRead { source, cause, offset, byte_count, buffer: Vec::new(), start: 0 };
        SCOPE.with_borrow_mut(|scope| scope.as_mut().map(|scope| scope.deferred.push(read)));
    }
}
