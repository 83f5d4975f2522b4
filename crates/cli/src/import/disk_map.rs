//! A hash map in a temporary file, so that memory does not grow with the input.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

/// Pairs of a fingerprint and its value. A value of 0 marks a free slot.
type Bucket = [[u64; 2]; 32];

const FIRST_LEVEL_BUCKET_COUNT: u64 = if cfg!(test) { 2 } else { 1 << 15 };
const LEVEL_GROWTH_FACTOR: u64 = 4;

/// The file is a sequence of ever larger hash tables. A key is in the first one whose bucket had a
/// free slot, so nothing is ever moved.
#[derive(Default)]
pub struct DiskMap {
    file: Option<File>,
    file_bytes: u64,
}

impl DiskMap {
    /// Replaces the value of the hash `key`, and returns the previous one, which is 0 for a new
    /// key. `compute_value` must not return 0.
    pub fn update_value(
        &mut self,
        key: [u8; 16],
        compute_value: impl FnOnce(u64) -> u64,
    ) -> io::Result<u64> {
        const BUCKET_BYTES: u64 = size_of::<Bucket>() as u64;
        let file = match &mut self.file {
            Some(file) => file,
            absent => absent.insert(tempfile::tempfile()?),
        };
        let [selector, fingerprint]: [u64; 2] = bytemuck::cast(key);
        let (mut level_offset, mut bucket_count) = (0, FIRST_LEVEL_BUCKET_COUNT);
        loop {
            let level_end = level_offset + bucket_count * BUCKET_BYTES;
            if self.file_bytes < level_end {
                file.set_len(level_end)?;
                self.file_bytes = level_end;
            }
            let offset = level_offset + selector % bucket_count * BUCKET_BYTES;
            let mut bucket = Bucket::default();
            file.read_exact_at(bytemuck::bytes_of_mut(&mut bucket), offset)?;
            let is_usable = |[stored, value]: &[u64; 2]| *stored == fingerprint || *value == 0;
            if let Some(index) = bucket.iter().position(is_usable) {
                let previous = bucket[index][1];
                bucket[index] = [fingerprint, compute_value(previous)];
                file.write_all_at(bytemuck::bytes_of(&bucket), offset)?;
                return Ok(previous);
            }
            (level_offset, bucket_count) = (level_end, bucket_count * LEVEL_GROWTH_FACTOR);
        }
    }
}
