//! The interface between the load generator and a store.

#[cfg(feature = "peers")]
pub mod peer;
#[cfg(feature = "peers")]
pub mod postgres;
mod recallstore;
#[cfg(feature = "peers")]
pub mod redis;

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::Result;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

pub use self::recallstore::{
    RecallstoreDriver, RecallstoreOptions, RecallstoreTarget, build_batch_add, to_raw_json,
    wait_until_ready,
};
use crate::workload::{Content, Query};

/// A running store.
pub trait Target: Sync {
    type Driver: Driver;

    /// Called once by each thread, inside its runtime, so that threads share no sockets.
    fn create_driver(&self) -> Result<Self::Driver>;

    /// The processes whose CPU time counts.
    fn list_process_ids(&self) -> Vec<u32>;

    /// A directory on the disk whose traffic counts.
    fn get_data_directory(&self) -> Option<&Path> {
        None
    }

    /// The greatest memory use of a replica so far, if it runs under a limit.
    fn read_peak_memory_bytes(&self) -> Option<u64> {
        None
    }

    /// Lets the store reorganize the loaded memories. It is not timed.
    fn finish_loading(&self) -> Result<()> {
        Ok(())
    }
}

/// One thread's connections to a store. Calls may overlap.
pub trait Driver: Send + Sync + 'static {
    /// What a session needs to see its own writes. Clones share it, across drivers too.
    type Session: Clone + Default + Send + Sync;

    /// How far a reported score may be from the cosine computed in f64.
    const SCORE_TOLERANCE: f64;

    /// If false, misses and stale reads are counted, and are not wrong answers.
    const IS_EXACT: bool = true;

    /// Stores pairs of id and content. It is not timed.
    fn load_memories(
        &self,
        route: &Route<Self::Session>,
        memories: Vec<(String, Content)>,
    ) -> impl Future<Output = Result<()>> + Send;

    /// Waits until every replica's searches include all acknowledged writes.
    fn wait_until_converged(&self) -> impl Future<Output = Result<()>> + Send;

    fn search_memories(
        &self,
        route: &Route<Self::Session>,
        query: &Query,
        vector: Vec<f32>,
    ) -> impl Future<Output = Result<Answer, OperationError>> + Send;

    /// Sends the same request as `search_memories`, for an answer that nobody verifies.
    fn search_without_answer(
        &self,
        route: &Route<Self::Session>,
        query: &Query,
        vector: Vec<f32>,
    ) -> impl Future<Output = Result<(), OperationError>> + Send {
        async { self.search_memories(route, query, vector).await.map(drop) }
    }

    fn write_memory(
        &self,
        route: &Route<Self::Session>,
        write: Write,
    ) -> impl Future<Output = Result<Acknowledgement, OperationError>> + Send;

    /// Returns what the store's client has counted since its creation, such as its retries.
    fn read_counters(&self) -> Counters {
        Counters::new()
    }
}

pub type Counters = BTreeMap<String, u64>;

pub struct Route<Session> {
    pub assistant: String,
    /// The assistant's initial size, for stores whose client must choose the index.
    #[cfg_attr(not(feature = "peers"), allow(dead_code))]
    pub loaded_count: u32,
    /// Modulo the number of replicas, the one that the session prefers.
    pub placement: usize,
    /// Modulo the number of clients, the one that the session uses.
    pub caller: usize,
    pub session: Session,
}

pub enum Write {
    Add { content: Content },
    Update { id: String, content: Content },
    Delete { id: String },
}

/// A position in the log of one writer.
#[derive(Clone, Copy, Debug)]
pub struct Position {
    pub origin: u64,
    pub sequence: u64,
}

pub struct Acknowledgement {
    pub id: String,
    pub position: Option<Position>,
}

#[derive(Clone, Debug, Default)]
pub struct Answer {
    pub hits: Vec<Hit>,
    /// Empty if the store does not report which writes an answer includes.
    pub watermark: Vec<Position>,
}

impl Answer {
    /// Returns `None` if the watermark does not list the origin of `position`.
    pub fn includes_position(&self, position: Position) -> Option<bool> {
        let own = self.watermark.iter().find(|own| own.origin == position.origin)?;
        Some(own.sequence >= position.sequence)
    }
}

/// One search result, reduced to 24 bytes so that every answer of a run fits in memory.
#[derive(Clone, Copy, Debug)]
pub struct Hit {
    pub score: f64,
    pub content_hash: u64,
    pub id_hash: u32,
    /// Whether the result's own position exceeds the watermark of its answer.
    pub is_above_watermark: bool,
}

impl Hit {
    pub fn new(id: &str, text: &str, metadata_json: &str, score: f64) -> Self {
        let content_hash = hash_content(text, metadata_json);
        Self { score, content_hash, id_hash: hash_id(id), is_above_watermark: false }
    }
}

pub fn hash_id(id: &str) -> u32 {
    xxh3_64(id.as_bytes()) as u32
}

pub fn hash_content(text: &str, metadata_json: &str) -> u64 {
    xxh3_64_with_seed(text.as_bytes(), xxh3_64(metadata_json.as_bytes()))
}

#[derive(Clone, Debug)]
pub enum OperationError {
    /// Nothing was written or answered. Refusals are counted by this short cause.
    Refused(String),
    /// The write may take effect at any later time.
    Unknown,
    /// An error that a correct store never returns to this workload. It counts as a wrong answer.
    Unexpected(String),
}
