//! Groups memories into batches and decides when each is sent. It does no I/O.
//!
//! Batches start in the order of their first lines, and grow while they wait. So lines of
//! interleaved assistants share requests whenever the cluster is the bottleneck.

use std::collections::{HashMap, HashSet, VecDeque};
use std::hash::{BuildHasher, RandomState};
use std::time::Duration;

use recallstore_client::api::{ImportedMemory, MemoryRecord};
use recallstore_model::limits::MAX_BATCH_OPERATIONS;

const MAX_QUEUED_BYTES: usize = 64 << 20;
/// A write that takes over 500 ms to cross a slow link is sent twice, for a new timestamp.
const MAX_BATCH_BYTES: usize = 128 << 10;
/// Each request needs a socket, and macOS allows 256 open files by default.
const MAX_REQUEST_COUNT: usize = 200;
/// The memory of one operation beyond its variable-length fields.
const OPERATION_OVERHEAD_BYTES: usize = 256;
/// The memory of a queued batch beyond its operations.
const BATCH_OVERHEAD_BYTES: usize = 1 << 10;
/// A request costs a replica about as much as this many bytes of memories.
const REQUEST_OVERHEAD_BYTES: usize = 16 << 10;
const MIN_WINDOW_BYTES: usize = MAX_BATCH_BYTES;
const MAX_WINDOW_BYTES: usize = 32 << 20;
/// The window shrinks at a longer delay. Other clients' writes wait in the same queues.
const TARGET_QUEUING_DELAY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Batch {
    pub assistant: String,
    pub line_numbers: Vec<u64>,
    pub memories: Vec<ImportedMemory>,
    /// For each memory, the hash of its assistant and id.
    keys: Vec<u64>,
    byte_count: usize,
}

impl Batch {
    pub fn memory_count(&self) -> usize {
        self.keys.len()
    }
}

#[derive(Default)]
pub struct Scheduler {
    dimension: usize,
    queue: VecDeque<Batch>,
    queued_bytes: usize,
    /// Also the number of the batch at the front of `queue`.
    started_count: usize,
    /// For each assistant, the number of its queued batch that is not full.
    open_batch_numbers: HashMap<String, usize>,
    key_hasher: RandomState,
    in_flight_keys: HashSet<u64>,
    in_flight_count: usize,
    in_flight_bytes: usize,
    /// The limit on `in_flight_bytes`, which follows the cluster's speed.
    window_bytes: usize,
    min_latency: Duration,
}

impl Scheduler {
    pub fn new(dimension: usize) -> Self {
        let (window_bytes, min_latency) = (MIN_WINDOW_BYTES, Duration::MAX);
        Self { dimension, window_bytes, min_latency, ..Self::default() }
    }

    pub fn has_capacity(&self) -> bool {
        self.queued_bytes + self.queue.len() * BATCH_OVERHEAD_BYTES < MAX_QUEUED_BYTES
    }

    /// `record` must have an id.
    pub fn push_record(&mut self, line_number: u64, record: MemoryRecord) {
        let MemoryRecord {
            assistant,
            id,
            text,
            metadata,
            embedding,
            created_at,
            updated_at,
            expires_at,
        } = record;
        let batch_number = self.open_batch_numbers.get(&assistant).copied().unwrap_or_else(|| {
            let batch_number = self.started_count + self.queue.len();
            self.open_batch_numbers.insert(assistant.clone(), batch_number);
            self.queue.push_back(Batch { assistant: assistant.clone(), ..Batch::default() });
            batch_number
        });
        // A built-in embedding is counted too, because the replicas store it.
        let byte_count = OPERATION_OVERHEAD_BYTES
            + assistant.len()
            + id.as_ref().map_or(0, String::len)
            + text.len()
            + metadata.as_ref().map_or(0, |json| json.get().len())
            + size_of::<f32>() * self.dimension;
        self.queued_bytes += byte_count;
        let batch = &mut self.queue[batch_number - self.started_count];
        batch.byte_count += byte_count;
        batch.keys.push(self.key_hasher.hash_one((&assistant, &id)));
        batch.line_numbers.push(line_number);
        let id = id.unwrap_or_default();
        batch.memories.push(ImportedMemory {
            id,
            text,
            metadata,
            embedding,
            created_at,
            updated_at,
            expires_at,
            replaces: None,
        });
        if batch.byte_count >= MAX_BATCH_BYTES || batch.memory_count() == MAX_BATCH_OPERATIONS {
            self.open_batch_numbers.remove(&assistant);
        }
    }

    /// Returns the next batch, unless the window is full or an earlier line of one of its ids is
    /// still in flight.
    pub fn start_batch(&mut self) -> Option<Batch> {
        if self.in_flight_count >= MAX_REQUEST_COUNT || self.in_flight_bytes >= self.window_bytes {
            return None;
        }
        let is_independent =
            |batch: &mut Batch| !batch.keys.iter().any(|key| self.in_flight_keys.contains(key));
        let batch = self.queue.pop_front_if(is_independent)?;
        if self.open_batch_numbers.get(&batch.assistant) == Some(&self.started_count) {
            self.open_batch_numbers.remove(&batch.assistant);
        }
        self.started_count += 1;
        self.queued_bytes -= batch.byte_count;
        self.in_flight_keys.extend(&batch.keys);
        self.in_flight_count += 1;
        self.in_flight_bytes += batch.byte_count + REQUEST_OVERHEAD_BYTES;
        Some(batch)
    }

    pub fn finish_batch(&mut self, batch: &Batch, latency: Duration) {
        for key in &batch.keys {
            self.in_flight_keys.remove(key);
        }
        let byte_count = batch.byte_count + REQUEST_OVERHEAD_BYTES;
        self.in_flight_count -= 1;
        self.in_flight_bytes -= byte_count;
        self.min_latency = self.min_latency.min(latency);
        let window_bytes = if latency <= self.min_latency + TARGET_QUEUING_DELAY {
            self.window_bytes + byte_count / 2
        } else {
            self.window_bytes.saturating_sub(byte_count / 2)
        };
        self.window_bytes = window_bytes.clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn build_record(assistant: u32, id: u64, text: u64) -> MemoryRecord {
        let [assistant, id, text] = [assistant.into(), id, text].map(|number| number.to_string());
        let json = json!({"assistant": assistant, "id": id, "text": text});
        serde_json::from_str(&json.to_string()).unwrap()
    }

    #[test]
    fn lines_of_one_id_commit_in_order_however_requests_are_reordered() {
        const LINE_COUNT: u64 = 5000;
        for (seed, (assistant_count, id_count)) in (0..).zip([(1, 3), (1, 4000), (50, 20)]) {
            let mut rng = fastrand::Rng::with_seed(seed);
            let (mut scheduler, mut in_flight) = (Scheduler::new(384), Vec::new());
            let (mut stored, mut pushed_count, mut committed_count) = (HashMap::new(), 0, 0);
            while committed_count < LINE_COUNT {
                for _ in 0..rng.u64(..40).min(LINE_COUNT - pushed_count) {
                    pushed_count += 1;
                    let (assistant, id) = (rng.u32(..assistant_count), rng.u64(..id_count));
                    scheduler.push_record(pushed_count, build_record(assistant, id, pushed_count));
                }
                in_flight.extend(std::iter::from_fn(|| scheduler.start_batch()));
                assert!(!in_flight.is_empty() || committed_count == pushed_count);
                if !in_flight.is_empty() && rng.bool() {
                    let batch = in_flight.swap_remove(rng.usize(..in_flight.len()));
                    scheduler.finish_batch(&batch, Duration::ZERO);
                    for ImportedMemory { id, text, .. } in batch.memories {
                        let number: u64 = text.parse().unwrap();
                        assert!(
                            stored.insert((batch.assistant.clone(), id), number) < Some(number)
                        );
                        committed_count += 1;
                    }
                }
            }
            assert!(scheduler.open_batch_numbers.is_empty() && scheduler.queued_bytes == 0);
        }
    }

    #[test]
    fn concurrency_of_one_assistant_follows_the_latency() {
        let (mut scheduler, mut ids) = (Scheduler::new(4096), 0..);
        let mut run_round = |latency| {
            while scheduler.has_capacity() {
                scheduler.push_record(1, build_record(0, ids.next().unwrap(), 0));
            }
            let batches: Vec<_> = std::iter::from_fn(|| scheduler.start_batch()).collect();
            batches.iter().for_each(|batch| scheduler.finish_batch(batch, latency));
            batches.len()
        };
        let distant_latency = Duration::from_millis(300);
        assert!((0..16).map(|_| run_round(distant_latency)).max() > Some(50));
        assert_eq!((0..16).map(|_| run_round(2 * distant_latency)).min(), Some(1));
    }
}
