//! The memories to which a session has last given a client embedding.
//!
//! A replica that lacks such a write cannot see that a put would drop the embedding. The list is
//! exact but short, so that a cut-off region still takes the puts of all other ids.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::{EmbeddingKind, Entry, OperationKind};

/// These take about 130 characters of a token.
const MAX_MEMORY_COUNT: usize = 16;

/// The hashes of the assistant and of the id.
type MemoryHash = ([u8; 2], [u8; 4]);

/// Oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct RecentEmbeddings(Vec<MemoryHash>);

impl RecentEmbeddings {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn contains_memory(&self, assistant: &str, id: &str) -> bool {
        !self.is_empty() && self.0.contains(&hash_memory(assistant, id))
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
        other.0.iter().for_each(|hash| self.insert_hash(*hash));
    }

    fn insert_hash(&mut self, hash: MemoryHash) {
        self.0.retain(|other| *other != hash);
        self.0.push(hash);
        self.0.drain(..self.0.len().saturating_sub(MAX_MEMORY_COUNT));
    }
}

fn hash_memory(assistant: &str, id: &str) -> MemoryHash {
    let assistant_hash = xxh3_64(assistant.as_bytes());
    let id_hash = xxh3_64_with_seed(id.as_bytes(), assistant_hash);
    ((assistant_hash as u16).to_le_bytes(), (id_hash as u32).to_le_bytes())
}
