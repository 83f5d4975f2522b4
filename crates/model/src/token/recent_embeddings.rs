//! The memories to which a session has last given a client embedding, or whose new one it has read.
//!
//! A replica that lacks such a write cannot see that a put would drop the embedding. A short list
//! is exact, so that a cut-off region still takes the puts of all other ids. A longer one is widened
//! to whole assistants, and then to all memories, so it never omits one.

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::{EmbeddingKind, Entry, OperationKind};

/// These take about 130 characters of a token.
const MAX_MEMORY_COUNT: usize = 16;

/// The hashes of the assistant and of the id.
type MemoryHash = ([u8; 2], [u8; 4]);

/// Stands for every id of an assistant.
const ANY_ID: [u8; 4] = [0; 4];
/// Stands for every memory.
const ANY_MEMORY: MemoryHash = ([0; 2], ANY_ID);

/// Oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct RecentEmbeddings(Vec<MemoryHash>);

impl RecentEmbeddings {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn contains_memory(&self, assistant: &str, id: &str) -> bool {
        !self.is_empty() && self.covers_hash(hash_memory(assistant, id))
    }

    pub fn record_entry(&mut self, entry: Entry<'_>) {
        let hash = hash_memory(entry.assistant(), entry.id());
        if entry.operation() == OperationKind::Erase {
            self.0.retain(|other| other.0 != hash.0);
        } else if entry.embedding_kind() == EmbeddingKind::Client {
            self.insert_hash(hash);
        } else {
            self.0.retain(|other| *other != hash);
        }
    }

    pub fn merge_list(&mut self, other: &Self) {
        if self.is_empty() {
            return self.0.clone_from(&other.0);
        }
        other.0.iter().for_each(|hash| self.insert_hash(*hash));
    }

    pub fn includes_list(&self, other: &Self) -> bool {
        other.0.iter().all(|hash| self.covers_hash(*hash))
    }

    fn covers_hash(&self, hash: MemoryHash) -> bool {
        self.0.iter().any(|item| is_covered(hash, *item))
    }

    fn insert_hash(&mut self, hash: MemoryHash) {
        if self.covers_hash(hash) {
            return;
        }
        self.0.retain(|other| !is_covered(*other, hash));
        self.0.push(hash);
        if self.0.len() > MAX_MEMORY_COUNT {
            let repeated_assistant = self.0.iter().map(|item| item.0).duplicates().next();
            self.insert_hash(
                repeated_assistant.map_or(ANY_MEMORY, |assistant| (assistant, ANY_ID)),
            );
        }
    }
}

fn is_covered(hash: MemoryHash, item: MemoryHash) -> bool {
    [hash, (hash.0, ANY_ID), ANY_MEMORY].contains(&item)
}

/// Neither hash is zero, which stands for any value.
fn hash_memory(assistant: &str, id: &str) -> MemoryHash {
    let assistant_hash = xxh3_64(assistant.as_bytes());
    let id_hash = xxh3_64_with_seed(id.as_bytes(), assistant_hash);
    ((assistant_hash as u16).max(1).to_le_bytes(), (id_hash as u32).max(1).to_le_bytes())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_list_is_widened_and_omits_no_memory() {
        for assistant_count in [1, 3, MAX_MEMORY_COUNT, MAX_MEMORY_COUNT + 1] {
            let (mut list, mut parts) = (RecentEmbeddings::default(), Vec::new());
            for index in 0..100 {
                let hash =
                    hash_memory(&format!("a{}", index % assistant_count), &index.to_string());
                parts.push(RecentEmbeddings(vec![hash]));
                list.merge_list(&parts[index]);
                assert!(parts.iter().all(|part| list.includes_list(part)));
                assert!(list.0.len() <= MAX_MEMORY_COUNT);
                assert!(index >= MAX_MEMORY_COUNT || !list.contains_memory("a0", "other"));
            }
            assert_eq!(list.contains_memory("other", "0"), assistant_count > MAX_MEMORY_COUNT);
        }
    }
}
