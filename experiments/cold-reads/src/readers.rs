//! The ways to read one search's byte ranges.

use std::fs::File;
use std::hint::black_box;
use std::io::{self, IoSliceMut};
use std::num::NonZero;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::sync::mpsc;

use io_uring::{IoUring, opcode, types};
use memmap2::{Mmap, MmapMut};
use rustix::fs::{Advice, fadvise};
use rustix::io::{ReadWriteFlags, preadv2};

const BUFFER_BYTES: usize = 256 << 10;
const PAGE_BYTES: usize = 4096;
const SECTOR_BYTES: usize = 512;

/// Two descriptors of one file, in which each 8-byte word holds its own offset.
pub struct Files {
    pub buffered: File,
    pub direct: File,
}

pub type Reader = Box<dyn FnMut(&[Range<usize>]) -> io::Result<()>>;
pub type ReaderFactory = fn(&'static Files) -> io::Result<Reader>;

fn check_bytes(bytes: &[u8], range: &Range<usize>) {
    for offset in [range.start, range.end - 8] {
        let word = &black_box(bytes)[offset - range.start..][..8];
        assert_eq!(word, (offset as u64).to_le_bytes(), "word at offset {offset}");
    }
}

fn create_aligned_pread_reader(file: &'static File, alignment: usize) -> io::Result<Reader> {
    let mut buffer = MmapMut::map_anon(BUFFER_BYTES)?;
    Ok(Box::new(move |ranges| {
        for range in ranges {
            let aligned = align_range(range, alignment);
            file.read_exact_at(&mut buffer[..aligned.len()], aligned.start as u64)?;
            check_bytes(&buffer[range.start - aligned.start..], range);
        }
        Ok(())
    }))
}

fn align_range(range: &Range<usize>, alignment: usize) -> Range<usize> {
    range.start - range.start % alignment..range.end.next_multiple_of(alignment)
}

pub fn create_pread_reader(files: &'static Files) -> io::Result<Reader> {
    create_aligned_pread_reader(&files.buffered, 1)
}

pub fn create_direct_pread_reader(files: &'static Files) -> io::Result<Reader> {
    create_aligned_pread_reader(&files.direct, SECTOR_BYTES)
}

pub fn create_fadvise_reader(files: &'static Files) -> io::Result<Reader> {
    let mut read_ranges = create_pread_reader(files)?;
    Ok(Box::new(move |ranges| {
        for range in ranges {
            let length = NonZero::new(range.len() as u64);
            fadvise(&files.buffered, range.start as u64, length, Advice::WillNeed)?;
        }
        read_ranges(ranges)
    }))
}

pub fn create_mmap_reader<const PREFETCH: bool>(files: &'static Files) -> io::Result<Reader> {
    // SAFETY: the file is unlinked, and this process no longer writes to it.
    let mapping = unsafe { Mmap::map(&files.buffered)? };
    mapping.advise(memmap2::Advice::Random)?;
    Ok(Box::new(move |ranges| {
        for range in ranges.iter().filter(|_| PREFETCH) {
            mapping.advise_range(memmap2::Advice::WillNeed, range.start, range.len())?;
        }
        ranges.iter().for_each(|range| check_bytes(&mapping[range.clone()], range));
        Ok(())
    }))
}

/// Accepts up to 32 ranges, each of at most `PAGE_BYTES` after alignment.
pub fn create_ring_reader<const DIRECT: bool>(files: &'static Files) -> io::Result<Reader> {
    let (file, alignment) =
        if DIRECT { (&files.direct, SECTOR_BYTES) } else { (&files.buffered, 1) };
    // Deferred completions wake the thread once per batch instead of once per read.
    let mut ring: IoUring =
        IoUring::builder().setup_single_issuer().setup_defer_taskrun().build(32)?;
    let buffer = Box::leak(Box::new(MmapMut::map_anon(BUFFER_BYTES)?));
    Ok(Box::new(move |ranges| {
        for (range, page) in ranges.iter().zip(buffer.chunks_mut(PAGE_BYTES)) {
            let aligned = align_range(range, alignment);
            let target = &mut page[..aligned.len()];
            let descriptor = types::Fd(file.as_raw_fd());
            let request = opcode::Read::new(descriptor, target.as_mut_ptr(), target.len() as u32)
                .offset(aligned.start as u64)
                .build()
                .user_data(target.len() as u64);
            // SAFETY: `buffer` is never freed, and is read only after all requests have completed.
            unsafe { ring.submission().push(&request) }.map_err(io::Error::other)?;
        }
        while ring.completion().len() < ranges.len() {
            ring.submit_and_wait(ranges.len())?;
        }
        for completion in ring.completion() {
            assert_eq!(completion.result(), completion.user_data() as i32, "bytes read");
        }
        for (range, page) in ranges.iter().zip(buffer.chunks(PAGE_BYTES)) {
            check_bytes(&page[range.start % alignment..], range);
        }
        Ok(())
    }))
}

/// Runs the reader on another thread, as the server does with a request that would block.
pub fn add_handoff(files: &'static Files, create_reader: ReaderFactory) -> io::Result<Reader> {
    let (request_sender, requests) = mpsc::channel::<Vec<Range<usize>>>();
    let (result_sender, results) = mpsc::channel();
    std::thread::spawn(move || {
        let mut read_ranges = create_reader(files).expect("create the blocking thread's reader");
        requests.iter().try_for_each(|ranges| result_sender.send(read_ranges(&ranges)))
    });
    Ok(Box::new(move |ranges| {
        request_sender.send(ranges.to_vec()).map_err(io::Error::other)?;
        results.recv().map_err(io::Error::other)?
    }))
}

/// Prepends the failed non-blocking read with which the server detects a page cache miss.
pub fn add_probe(files: &'static Files, mut read_ranges: Reader) -> Reader {
    let mut buffer = vec![0; BUFFER_BYTES];
    Box::new(move |ranges| {
        let buffers = &mut [IoSliceMut::new(&mut buffer[..ranges[0].len()])];
        let _ = preadv2(&files.buffered, buffers, ranges[0].start as u64, ReadWriteFlags::NOWAIT);
        read_ranges(ranges)
    })
}
