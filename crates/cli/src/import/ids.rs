//! Ids for lines that have none.
//!
//! An id is the hash of the line's content and of the number of equal lines before it. So every
//! run gives a line the same id, wherever the line has moved, and equal lines get distinct ids.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use recallstore_model::hash_parts;

use super::parser::ContentHash;

/// Pairs of a fingerprint and its count. A count of 0 marks a free slot.
type Bucket = [[u64; 2]; 32];

const FIRST_LEVEL_BUCKET_COUNT: u64 = if cfg!(test) { 2 } else { 1 << 15 };
const LEVEL_GROWTH_FACTOR: u64 = 4;

/// Counts contents in a temporary file, so that memory does not grow with the input.
///
/// The file is a sequence of ever larger hash tables. A content is in the first one whose bucket
/// had a free slot, so nothing is ever moved.
#[derive(Default)]
pub struct IdGenerator {
    file: Option<File>,
    file_bytes: u64,
}

impl IdGenerator {
    pub fn generate_id(&mut self, content_hash: ContentHash) -> io::Result<String> {
        let count = self.increment_count(content_hash)?;
        let id = hash_parts(&[&content_hash, &count.to_le_bytes()]);
        Ok(format!("{:032x}", u128::from_be_bytes(id)))
    }

    fn increment_count(&mut self, content_hash: ContentHash) -> io::Result<u64> {
        const BUCKET_BYTES: u64 = size_of::<Bucket>() as u64;
        let file = match &mut self.file {
            Some(file) => file,
            absent => absent.insert(tempfile::tempfile()?),
        };
        let [selector, fingerprint]: [u64; 2] = bytemuck::cast(content_hash);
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
            let is_usable = |[stored, count]: &[u64; 2]| *stored == fingerprint || *count == 0;
            if let Some(index) = bucket.iter().position(is_usable) {
                let count = bucket[index][1] + 1;
                bucket[index] = [fingerprint, count];
                file.write_all_at(bytemuck::bytes_of(&bucket), offset)?;
                return Ok(count);
            }
            (level_offset, bucket_count) = (level_end, bucket_count * LEVEL_GROWTH_FACTOR);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_are_exact_across_levels() {
        let mut generator = IdGenerator::default();
        for expected_count in 1..=3 {
            for content in 0..2000_u32 {
                let content_hash = hash_parts(&[&content.to_le_bytes()]);
                assert_eq!(generator.increment_count(content_hash).unwrap(), expected_count);
            }
        }
    }
}
