//! Reusable buffers for sequential transfers, which direct I/O can use without a copy.
//!
//! Each byte has the same offset in its memory page as in its file page
//! (journal/background-cpu.md).

use std::io;

use bytes::{Bytes, BytesMut};

/// Direct I/O needs at most this alignment on the usual devices. On others it is not used.
pub(crate) const PAGE_BYTES: usize = 4096;
/// Large buffers are a multiple of this size, so that reads of similar sizes can share one.
const LARGE_BUFFER_STEP_BYTES: usize = 64 << 10;

/// Returns how many bytes of `buffer` precede the first address that matches the file's `offset`.
pub(super) fn count_padding_bytes(buffer: &[u8], offset: u64) -> usize {
    (offset as usize).wrapping_sub(buffer.as_ptr().addr()) % PAGE_BYTES
}

/// The memory of a scan's reads. A read reuses it if the results of the previous one are dropped,
/// which saves clearing it and its page faults.
#[derive(Default)]
pub struct ScanBuffer(Bytes);

impl ScanBuffer {
    /// Returns the `byte_count` bytes at `offset` of a file. `read_pages` gets the memory of all
    /// pages that they overlap, and their offset in it, and must fill at least those bytes.
    pub(super) fn fill_pages(
        &mut self,
        offset: u64,
        byte_count: usize,
        read_pages: impl FnOnce(&mut [u8], usize) -> io::Result<()>,
    ) -> io::Result<Bytes> {
        let skipped_bytes = offset as usize % PAGE_BYTES;
        let page_bytes = (skipped_bytes + byte_count).next_multiple_of(PAGE_BYTES);
        let min_bytes = PAGE_BYTES + page_bytes;
        let unshared = std::mem::take(&mut self.0).try_into_mut().ok();
        let mut buffer = unshared.filter(|buffer| buffer.len() >= min_bytes).unwrap_or_else(|| {
            let is_large = min_bytes > 4 * LARGE_BUFFER_STEP_BYTES;
            let step_bytes = if is_large { LARGE_BUFFER_STEP_BYTES } else { 1 };
            BytesMut::zeroed(min_bytes.next_multiple_of(step_bytes))
        });
        let padding_bytes = count_padding_bytes(&buffer, 0);
        read_pages(&mut buffer[padding_bytes..][..page_bytes], skipped_bytes)?;
        self.0 = buffer.freeze();
        let start = padding_bytes + skipped_bytes;
        Ok(self.0.slice(start..start + byte_count))
    }
}

/// The end of a file that is not written yet.
pub(crate) struct WriteBuffer {
    /// The padding, and then the content.
    bytes: Vec<u8>,
    padding_bytes: usize,
    offset: u64,
}

impl WriteBuffer {
    pub fn new(offset: u64) -> Self {
        Self { bytes: Vec::new(), padding_bytes: 0, offset }
    }

    /// Returns the file offset of the content.
    pub fn offset(&self) -> u64 {
        self.offset
    }

    #[inline]
    pub fn content(&self) -> &[u8] {
        &self.bytes[self.padding_bytes..]
    }

    /// Appends `parts`, and returns their concatenation.
    #[inline]
    pub fn append_parts(&mut self, parts: &[&[u8]]) -> &[u8] {
        let byte_count: usize = parts.iter().map(|part| part.len()).sum();
        if self.bytes.capacity() - self.bytes.len() < byte_count {
            self.reserve_bytes(byte_count.max(self.bytes.len()));
        }
        let start = self.bytes.len();
        parts.iter().for_each(|part| self.bytes.extend_from_slice(part));
        &self.bytes[start..]
    }

    /// Makes room for `byte_count` more bytes, in a new allocation.
    #[cold]
    pub fn reserve_bytes(&mut self, byte_count: usize) {
        let mut bytes = Vec::with_capacity(PAGE_BYTES + self.content().len() + byte_count);
        let padding_bytes = count_padding_bytes(&bytes, self.offset);
        bytes.resize(padding_bytes, 0);
        bytes.extend_from_slice(self.content());
        (self.bytes, self.padding_bytes) = (bytes, padding_bytes);
    }

    /// Removes the first `byte_count` bytes of the content, which must end at a page boundary.
    pub fn remove_pages(&mut self, byte_count: usize) {
        let remaining = self.padding_bytes + byte_count..self.bytes.len();
        self.offset += byte_count as u64;
        self.padding_bytes = count_padding_bytes(&self.bytes, self.offset);
        self.bytes.copy_within(remaining.clone(), self.padding_bytes);
        self.bytes.truncate(self.padding_bytes + remaining.len());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn scan_buffer_is_reused_only_after_its_previous_result_is_dropped() {
        let mut buffer = ScanBuffer::default();
        let mut read_value = |value: u8| {
            let fill_pages = |pages: &mut [u8], _| {
                pages.fill(value);
                Ok(())
            };
            buffer.fill_pages(4100, 5000, fill_pages).unwrap()
        };
        let (first, second) = (read_value(1), read_value(2));
        assert!(first == [1; 5000][..] && second == [2; 5000][..]);
        let address = second.as_ptr();
        assert_eq!(count_padding_bytes(&second, 4100), 0);
        drop(second);
        assert_eq!(read_value(3).as_ptr(), address);
    }

    #[test]
    fn write_buffer_keeps_its_content_and_alignment() {
        let (mut rng, mut buffer) = (fastrand::Rng::with_seed(1), WriteBuffer::new(24));
        let mut expected = vec![0; 24];
        for _ in 0..300 {
            let part = Vec::from_iter((0..rng.usize(1..9000)).map(|_| rng.u8(..)));
            assert_eq!(buffer.append_parts(&[&part[..1], &part[1..]]), part);
            expected.extend(part);
            let page_end = expected.len() / PAGE_BYTES * PAGE_BYTES;
            if rng.u8(..4) == 0 && page_end > buffer.offset() as usize {
                buffer.remove_pages(page_end - buffer.offset() as usize);
            }
            assert_eq!(buffer.content(), &expected[buffer.offset() as usize..]);
            assert_eq!(count_padding_bytes(buffer.content(), buffer.offset()), 0);
        }
    }
}
