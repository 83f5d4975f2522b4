//! Lets a keyword search read an assistant that does not fit in memory once instead of twice.
//!
//! No score is known before the last part, because it depends on the statistics of all parts. So
//! each part is ranked with the statistics so far, and its best records are copied to a shortlist.
//! The search then ranks the shortlist with the final statistics. That result is exact if it beats
//! a proven bound of all omitted records. Otherwise the search reads the assistant again.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::Arc;

use recallstore_model::Timestamp;
use recallstore_storage::{StorageResult, charge_memory};

use super::query::TermWeights;
use crate::AssistantIndex;
use crate::chunk::{Chunk, build_chunks};
use crate::query::CandidateQueue;

/// For each this many bytes of a part, the shortlist keeps one more of the best records.
const PART_BYTES_PER_RECORD: usize = 2 << 10;
const RECORDS_PER_RESULT: usize = 4;
/// A record stays when later ones surpass it, so in random order the shortlist grows with the
/// logarithm of the assistant's size. Beyond this many parts' bytes, it accepts no more records.
const MAX_SIZE_IN_PARTS: usize = 8;
const MIN_SIZE_LIMIT_BYTES: usize = 1 << 20;
/// Exceeds the rounding errors of a score by far.
const ROUNDING_MARGIN: f64 = 1e-9;

pub(super) struct Shortlist {
    /// The `encode_bound` of the best provisional bounds, at most `capacity` of them.
    best_bounds: BinaryHeap<Reverse<u64>>,
    capacity: usize,
    /// With ascending ids.
    chunks: Vec<Arc<Chunk>>,
    remaining_bytes: usize,
    /// For each part with omitted records, their greatest bound and the weights that gave it.
    omissions: Vec<(f64, TermWeights)>,
}

impl Shortlist {
    pub fn new(k: usize, part_bytes: usize) -> Self {
        Self {
            best_bounds: BinaryHeap::new(),
            capacity: RECORDS_PER_RESULT * k + part_bytes / PART_BYTES_PER_RECORD,
            chunks: Vec::new(),
            remaining_bytes: part_bytes.saturating_mul(MAX_SIZE_IN_PARTS).max(MIN_SIZE_LIMIT_BYTES),
            omissions: Vec::new(),
        }
    }

    /// Adds the candidates of the next part, whose bounds were computed with `weights`.
    pub fn add_part(
        &mut self,
        mut queue: CandidateQueue<'_, f64>,
        weights: &TermWeights,
    ) -> StorageResult<()> {
        let mut records = Vec::new();
        while let Some(candidate) = queue.pop_candidate(f64::NEG_INFINITY, |_| false) {
            let key = Reverse(encode_bound(candidate.bound));
            self.best_bounds.push(key);
            let is_worst =
                self.best_bounds.len() > self.capacity && self.best_bounds.pop() == Some(key);
            if is_worst || self.remaining_bytes == 0 {
                self.omissions.push((candidate.bound, weights.clone()));
                break;
            }
            records.push(candidate.selection.data.get_record(candidate.slot_index));
        }
        // The records are live, so no erase hides one.
        let chunks = build_chunks(&mut records, Timestamp(0));
        let byte_count = chunks.iter().map(|chunk| chunk.byte_count()).sum();
        self.remaining_bytes = self.remaining_bytes.saturating_sub(byte_count);
        self.chunks.extend(chunks);
        charge_memory(byte_count)
    }

    /// Returns a view of the copied records of the assistant that has the part `part`.
    pub fn build_view(&self, part: &AssistantIndex) -> AssistantIndex {
        part.to_view_of_chunks(self.chunks.clone())
    }

    /// Whether every omitted record scores below `threshold` with the final `weights`.
    ///
    /// An omitted record had a bound `w v + (1 - w) s <= T`, with the vector weight `w`, a vector
    /// bound `v >= -1` and its provisional keyword score `s`. Hence `(1 - w) s <= T + w`. If its
    /// final keyword score is at most `r s`, its score is at most `T + (r - 1) (T + w)`.
    pub fn is_complete(&self, weights: &TermWeights, vector_weight: f64, threshold: f64) -> bool {
        self.omissions.iter().all(|(bound, provisional)| {
            let growth = weights.compute_max_ratio(provisional) - 1.0;
            bound + growth * (bound + vector_weight).max(0.0) + ROUNDING_MARGIN < threshold
        })
    }
}

/// Returns an integer that orders like `bound`, which is at least -2, apart from rounding.
fn encode_bound(bound: f64) -> u64 {
    (bound + 2.0).to_bits()
}
