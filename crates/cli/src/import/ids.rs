//! Ids for lines that have none.
//!
//! An id is the hash of the line's content and of the number of equal lines before it. So every
//! run gives a line the same id, wherever the line has moved, and equal lines get distinct ids.

use std::io;

use recallstore_model::hash_parts;

use super::disk_map::DiskMap;
use super::parser::ContentHash;

#[derive(Default)]
pub struct IdGenerator {
    counts: DiskMap,
}

impl IdGenerator {
    pub fn generate_id(&mut self, content_hash: ContentHash) -> io::Result<String> {
        let count = self.increment_count(content_hash)?;
        let id = hash_parts(&[&content_hash, &count.to_le_bytes()]);
        Ok(format!("{:032x}", u128::from_be_bytes(id)))
    }

    fn increment_count(&mut self, content_hash: ContentHash) -> io::Result<u64> {
        Ok(self.counts.update_value(content_hash, |count| count + 1)? + 1)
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
