//! Everything for which requests compete, with its capacity and the share of one tenant.
//! A request that exceeds its share waits, and gets `overloaded` after the `timeout` of its pool.

use std::time::Duration;

use recallstore_replica::Settings;
use tokio::sync::Semaphore;

use super::congestion::CONGESTION;
use super::disk_admission::DiskAdmission;
use super::request_memory::{MemoryBudget, OVERSIZED_REQUEST_COUNT};
use crate::admission::fair_semaphore::{FairLimits, FairSemaphore, Shares};
use crate::admission::resources::Resources;
use crate::runtime::blocking_pool::BlockingPool;

const REQUEST_QUEUE_LENGTH: usize = 1024;
/// A stream has no TLS state and no buffers, so it needs a quarter of a connection's memory.
const STREAMS_PER_CONNECTION_SLOT: usize = 4;
/// One in this many connections can have a large HTTP/2 window.
const CONNECTION_SLOTS_PER_LARGE_WINDOW: usize = 32;
const MAX_PENDING_REFUSAL_COUNT: usize = 512;
/// Holds a part of an assistant's index, and one memory of the largest size with its JSON.
const MIN_SEARCH_LIMIT_BYTES: usize = 48 << 20;

pub(crate) struct Pools {
    pub memory: MemoryBudget,
    /// The oversized searches that run at once fit in the RAM beside the budget.
    pub max_search_bytes: usize,
    /// Disk reads, long searches, and the parsing and rendering of large bodies.
    pub request_threads: BlockingPool,
    /// Scans of an unbounded number of assistants.
    pub scan_threads: BlockingPool,
    pub audit_thread: BlockingPool,
    pub disk_reads: DiskAdmission,
    /// Bytes in the replica's queue of small writes, and in that of large ones.
    pub small_writes: FairSemaphore,
    pub large_writes: FairSemaphore,
    /// The concurrent requests on connections that carry several.
    pub streams: FairSemaphore,
    /// Streams beyond `streams` whose 429 waits for flow control.
    pub stream_refusals: FairSemaphore,
    /// Connections whose HTTP/2 window exceeds the memory of their slot.
    pub large_windows: Semaphore,
    /// Leaves most connections and streams to the requests that can be answered.
    pub max_token_waiter_count: usize,
}

impl Pools {
    pub fn new(resources: &Resources, settings: &Settings) -> std::io::Result<Self> {
        let budget_bytes = resources.memory_budget_bytes as usize;
        let spare_bytes =
            (resources.memory_limit.limit_bytes as usize).saturating_sub(budget_bytes);
        let affordable_thread_count = budget_bytes / (8 << 20);
        let write_limits = FairLimits {
            resource_name: "a commit",
            capacity: settings.write_queue_bytes,
            shares: Shares::HALF,
            queue_length: REQUEST_QUEUE_LENGTH,
            timeout: Some(Duration::from_secs(1)),
        };
        Ok(Self {
            memory: MemoryBudget::new(budget_bytes),
            max_search_bytes: (spare_bytes / OVERSIZED_REQUEST_COUNT).max(MIN_SEARCH_LIMIT_BYTES),
            request_threads: BlockingPool::new(FairLimits {
                resource_name: "a thread",
                // More threads than cores, because most of them wait for the disk.
                capacity: (4 * resources.core_count).min(affordable_thread_count).clamp(8, 128),
                // The requests of one assistant may all wait for one load of its view.
                shares: Shares { tenant_divisor: 2, assistant_divisor: 4 },
                queue_length: REQUEST_QUEUE_LENGTH,
                timeout: None,
            })?,
            scan_threads: BlockingPool::new(FairLimits {
                resource_name: "a scan thread",
                capacity: resources.core_count.clamp(4, 32),
                shares: Shares::QUARTER,
                queue_length: 256,
                timeout: None,
            })?,
            audit_thread: BlockingPool::new(FairLimits {
                resource_name: "the audit thread",
                capacity: 1,
                shares: Shares::WHOLE,
                queue_length: 32,
                timeout: None,
            })?,
            disk_reads: DiskAdmission::new(&CONGESTION),
            small_writes: FairSemaphore::new(write_limits).with_uncontended_limit(),
            large_writes: FairSemaphore::new(write_limits).with_uncontended_limit(),
            max_token_waiter_count: resources.compute_connection_limit() / 4,
            large_windows: Semaphore::new(
                resources.compute_connection_limit() / CONNECTION_SLOTS_PER_LARGE_WINDOW,
            ),
            stream_refusals: FairSemaphore::new(FairLimits {
                resource_name: "a refused stream",
                capacity: MAX_PENDING_REFUSAL_COUNT,
                shares: Shares::HALF,
                queue_length: 0,
                timeout: None,
            }),
            streams: FairSemaphore::new(FairLimits {
                resource_name: "a stream",
                capacity: STREAMS_PER_CONNECTION_SLOT * resources.compute_connection_limit(),
                shares: Shares::HALF,
                queue_length: 0,
                timeout: None,
            }),
        })
    }
}
