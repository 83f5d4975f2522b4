//! What the drivers of other stores share. Such a store has one primary, which takes the writes,
//! and replicas that hold all data. Every node answers searches from whatever it has applied.

mod group_commit;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::runtime::Runtime;

use self::group_commit::GroupCommitter;
use super::{Acknowledgement, Answer, Driver, Hit, OperationError, Route, Target, Write};
use crate::workload::{Content, Query};

const CONVERGENCE_TIMEOUT: Duration = Duration::from_mins(1);

#[derive(clap::Args)]
#[command(next_help_heading = "Cluster")]
pub struct PeerOptions {
    /// Addresses of all nodes, the primary first
    #[arg(long = "address", value_name = "IP:PORT,...", value_delimiter = ',', required = true)]
    addresses: Vec<SocketAddr>,
    /// Process ids of the nodes, to measure their CPU time and that of their child processes
    #[arg(long = "pid", value_name = "PID,...", value_delimiter = ',')]
    process_ids: Vec<u32>,
    /// Minimum time between commits. The writes that arrive meanwhile share one transaction
    #[arg(long, value_name = "MILLISECONDS", default_value_t = 10)]
    commit_interval_ms: u64,
}

/// The changes of one transaction. Removals apply first, so an update is one of each.
#[derive(Default)]
pub struct Batch {
    pub removals: Vec<MemoryKey>,
    pub insertions: Vec<(MemoryKey, Content)>,
}

pub struct MemoryKey {
    pub assistant: String,
    pub loaded_count: u32,
    pub id: String,
}

impl MemoryKey {
    fn new(route: &Route<()>, id: &str) -> Self {
        let (assistant, loaded_count) = (route.assistant.clone(), route.loaded_count);
        Self { assistant, loaded_count, id: id.to_owned() }
    }
}

pub trait PeerStore: Sized + Send + Sync + 'static {
    type Options: clap::Args;

    const SCORE_TOLERANCE: f64;

    async fn connect(addresses: &[SocketAddr], options: &Self::Options) -> Result<Self>;

    /// Returns when `batch` is durable on two nodes.
    fn commit_batch(&self, batch: Batch) -> impl Future<Output = Result<()>> + Send;

    /// Runs once, after loading. It is not timed.
    async fn optimize_layout(&self) -> Result<()> {
        Ok(())
    }

    fn wait_until_converged(&self) -> impl Future<Output = Result<()>> + Send;

    fn search_memories(
        &self,
        route: &Route<()>,
        query: &Query,
        vector: &[f32],
    ) -> impl Future<Output = Result<Vec<Hit>>> + Send;
}

/// All threads share one set of connections, which lasts for all rates. That is the best case for
/// the store: the largest commits, the most pipelining, and no new server processes.
pub struct PeerTarget<Store> {
    store: Arc<Store>,
    committer: GroupCommitter,
    process_ids: Vec<u32>,
    runtime: Runtime,
}

impl<Store: PeerStore> PeerTarget<Store> {
    pub fn open(peer: &PeerOptions, options: &Store::Options, thread_count: usize) -> Result<Self> {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime = builder.worker_threads(thread_count).enable_all().build()?;
        let store = Arc::new(runtime.block_on(Store::connect(&peer.addresses, options))?);
        let interval = Duration::from_millis(peer.commit_interval_ms);
        let committer = GroupCommitter::start(&runtime, Arc::clone(&store), interval);
        Ok(Self { store, committer, process_ids: peer.process_ids.clone(), runtime })
    }
}

impl<Store: PeerStore> Target for PeerTarget<Store> {
    type Driver = PeerDriver<Store>;

    fn create_driver(&self) -> Result<Self::Driver> {
        Ok(PeerDriver { store: Arc::clone(&self.store), committer: self.committer.clone() })
    }

    fn list_process_ids(&self) -> Vec<u32> {
        self.process_ids.clone()
    }

    fn finish_loading(&self) -> Result<()> {
        self.runtime.block_on(self.store.optimize_layout())?;
        self.runtime.block_on(self.create_driver()?.wait_until_converged())?;
        // Otherwise the writeback of the loaded data would delay the measured fsyncs.
        rustix::fs::sync();
        Ok(())
    }
}

pub struct PeerDriver<Store> {
    store: Arc<Store>,
    committer: GroupCommitter,
}

impl<Store: PeerStore> Driver for PeerDriver<Store> {
    type Session = ();

    const SCORE_TOLERANCE: f64 = Store::SCORE_TOLERANCE;
    const IS_EXACT: bool = false;

    async fn load_memories(
        &self,
        route: &Route<()>,
        memories: Vec<(String, Content)>,
    ) -> Result<()> {
        let add_key = |(id, content): (String, _)| (MemoryKey::new(route, &id), content);
        let insertions = memories.into_iter().map(add_key).collect();
        self.store.commit_batch(Batch { insertions, ..Batch::default() }).await
    }

    async fn wait_until_converged(&self) -> Result<()> {
        let result = tokio::time::timeout(CONVERGENCE_TIMEOUT, self.store.wait_until_converged());
        result
            .await
            .with_context(|| format!("a node lags or is down after {CONVERGENCE_TIMEOUT:?}"))?
    }

    async fn search_memories(
        &self,
        route: &Route<()>,
        query: &Query,
        vector: Vec<f32>,
    ) -> Result<Answer, OperationError> {
        let hits = self.store.search_memories(route, query, &vector).await;
        Ok(Answer { hits: hits.map_err(to_operation_error)?, watermark: Vec::new() })
    }

    async fn write_memory(
        &self,
        route: &Route<()>,
        write: Write,
    ) -> Result<Acknowledgement, OperationError> {
        let (id, exists, content) = match write {
            Write::Add { content } => {
                (format!("{:032x}", fastrand::u128(..)), false, Some(content))
            }
            Write::Update { id, content } => (id, true, Some(content)),
            Write::Delete { id } => (id, true, None),
        };
        let mut batch = Batch::default();
        batch.removals.extend(exists.then(|| MemoryKey::new(route, &id)));
        batch.insertions.extend(content.map(|content| (MemoryKey::new(route, &id), content)));
        self.committer.commit_batch(batch).await?;
        Ok(Acknowledgement { id, position: None })
    }
}

/// No faults are injected into these stores, so an error means that the setup is wrong.
fn to_operation_error(error: anyhow::Error) -> OperationError {
    OperationError::Unexpected(format!("{error:#}"))
}
