//! Seeded operations and the expected answers of lookups, generated before any timing starts.

use fastrand::Rng;
use recallstore_model::{
    ClusterId, Content, Entries, EntryDraft, FrameBuilder, Incarnation, LogPosition, OperationKind,
    Origin, RequestIdentity, RequestKey, Sequence, Stamp, Timestamp,
};
use recallstore_storage::{Row, RowBatch, RowKey};

pub const CLUSTER_ID: ClusterId = ClusterId(1);
pub const BATCH_LENGTH: usize = 2_000;
const ORIGIN_COUNT: usize = 12;
const OPERATIONS_PER_ASSISTANT: usize = 133;
const OVERWRITE_PROBABILITY: f64 = 0.3;
const LOOKUP_COUNT: usize = 200_000;
/// 25,000 operations a second.
const OPERATION_INTERVAL_NANOS: u64 = 40_000;

pub struct Batch {
    pub frames: Entries,
    pub rows: RowBatch,
    pub position: LogPosition,
}

impl Batch {
    pub fn iter_rows(&self) -> impl Iterator<Item = Row> {
        self.rows.iter_at(self.position)
    }
}

/// A key and the expected answer.
pub type Lookup = (RowKey, Option<LogPosition>);

pub struct Workload {
    pub batches: Vec<Batch>,
    /// Uniform over the memories.
    pub present_lookups: Vec<Lookup>,
    /// Unused keys of existing assistants.
    pub absent_lookups: Vec<Lookup>,
}

impl Workload {
    pub fn new(batch_count: usize) -> Self {
        let mut rng = Rng::with_seed(1);
        let mut memory_counts = vec![0; batch_count * BATCH_LENGTH / OPERATIONS_PER_ASSISTANT];
        let mut position = LogPosition(0);
        let mut batches = Vec::new();
        for batch_index in 0..batch_count {
            let frames: Vec<_> = (0..BATCH_LENGTH)
                .map(|offset| generate_frame(&mut rng, &mut memory_counts, batch_index, offset))
                .collect();
            let frames = Entries::concat(&frames);
            let end = position + frames.byte_count();
            batches.push(Batch { rows: RowBatch::new(&frames), frames, position });
            position = end;
        }

        let mut winners: Vec<_> =
            batches.iter().flat_map(Batch::iter_rows).filter(|row| !row.is_request()).collect();
        winners.sort_unstable();
        winners.dedup_by_key(|row| row.key);
        let present_lookups = (0..LOOKUP_COUNT)
            .map(|_| winners[rng.usize(..winners.len())])
            .map(|row| (row.key, Some(row.position)))
            .collect();
        let absent_lookups = (0..LOOKUP_COUNT)
            .map(|index| {
                let assistant = sample_zipfian_rank(&mut rng, memory_counts.len()).to_string();
                (RowKey::for_memory(&assistant, &format!("absent-{index}")), None)
            })
            .collect();
        Self { batches, present_lookups, absent_lookups }
    }
}

/// A log-uniform sample approximates a Zipfian distribution with exponent 1.
fn sample_zipfian_rank(rng: &mut Rng, count: usize) -> usize {
    (count as f64).powf(rng.f64()) as usize - 1
}

fn generate_frame(
    rng: &mut Rng,
    memory_counts: &mut [usize],
    batch_index: usize,
    offset: usize,
) -> Entries {
    let rank = sample_zipfian_rank(rng, memory_counts.len());
    let memory_count = memory_counts[rank];
    let is_overwrite = memory_count > 0 && rng.f64() < OVERWRITE_PROBABILITY;
    let id = if is_overwrite { rng.usize(..memory_count) } else { memory_count };
    memory_counts[rank] += usize::from(!is_overwrite);

    let assistant = rank.to_string();
    let origin = Origin {
        incarnation: Incarnation(1 + (batch_index % ORIGIN_COUNT) as u64),
        replica: "replica".parse().expect("the name is a DNS label"),
    };
    let key = RequestKey::new(&assistant, &rng.u128(..).to_le_bytes());
    let mut builder = FrameBuilder::new(origin, Some(RequestIdentity { key, fingerprint: 0 }));
    builder.push_entry(EntryDraft {
        operation: OperationKind::Put,
        assistant: &assistant,
        id: &id.to_string(),
        content: Content::default(),
        ancestor: None,
    });
    builder.finish_frame(Stamp {
        cluster_id: CLUSTER_ID,
        first_sequence: Sequence((1 + batch_index / ORIGIN_COUNT * BATCH_LENGTH + offset) as u64),
        timestamp: Timestamp(
            (1 + batch_index * BATCH_LENGTH + offset) as u64 * OPERATION_INTERVAL_NANOS,
        ),
    })
}
