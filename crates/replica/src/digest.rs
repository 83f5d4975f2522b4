//! Digests of assistants as of a *cut*: a watermark that the replica has reached or passed.
//!
//! A memory's state is a function of the set of applied entries. So replicas that ignore the
//! entries beyond one cut get equal digests, whatever else each holds (journal/cluster-audit.md).

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use itertools::Itertools;
use recallstore_index::AssistantView;
use recallstore_model::{
    Entry, ErrorCode, OperationKind, StoreError, Timestamp, VersionVector, is_erased,
};
use recallstore_storage::{ReadMode, Row, RowKey, StorageResult};

use crate::error::Failure;
use crate::snapshot::Snapshot;
use crate::{Replica, RequestResult};

/// The entries that are read between two calls of `throttle_reads`.
const BATCH_ENTRY_COUNT: usize = 32;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct AssistantDigest {
    /// The memories that are live at the cut.
    pub memory_count: u64,
    /// The sum of the hashes of their whole entries.
    pub hash_sum: u128,
    /// Whether the index disagrees with the rows and the log, at the replica's own watermark.
    pub has_index_mismatch: bool,
}

/// The greatest version of a memory in the snapshot, in the cut, or in both.
struct Winner {
    row: Row,
    is_current: bool,
    is_at_cut: bool,
}

impl Replica {
    /// Digests the assistants whose name hash is in `hashes`, and omits those with an empty digest.
    /// `throttle_reads` receives the size of each group of reads, and may block or end the call.
    /// A refusal is retryable with a later `cut`.
    pub fn digest_assistants(
        &self,
        hashes: RangeInclusive<u64>,
        cut: &VersionVector,
        throttle_reads: &mut dyn FnMut(u64) -> Result<(), StoreError>,
    ) -> RequestResult<BTreeMap<String, AssistantDigest>> {
        let snapshot = self.load_ready_snapshot()?;
        check_cut(&snapshot, cut)?;
        compute_digests(&snapshot, hashes, cut, throttle_reads)
            .map_err(|failure| self.convert_failure(failure))
    }
}

fn check_cut(snapshot: &Snapshot, cut: &VersionVector) -> Result<(), StoreError> {
    for (origin, sequence) in cut.iter() {
        if !snapshot.watermark.contains(origin.incarnation, sequence) {
            let message = format!("the replica lacks entry {sequence} of origin {origin}");
            return Err(StoreError::new(ErrorCode::BehindToken, message));
        }
    }
    // A removed entry is certain to lose at the cut only if the cut has what superseded it.
    let mut superseders = snapshot.collect_skip_dependencies(snapshot.log.range());
    superseders.remove_satisfied(cut);
    if superseders.origin_count() == 0 { Ok(()) } else { Err(build_compacted_error()) }
}

fn build_compacted_error() -> StoreError {
    let message = "compaction has removed a version that may be current at the audited watermark";
    StoreError::new(ErrorCode::CatchingUp, message)
}

fn compute_digests(
    snapshot: &Snapshot,
    hashes: RangeInclusive<u64>,
    cut: &VersionVector,
    throttle_reads: &mut dyn FnMut(u64) -> Result<(), StoreError>,
) -> Result<BTreeMap<String, AssistantDigest>, Failure> {
    let mut digests = BTreeMap::new();
    let groups = scan_winners(snapshot, hashes, cut)
        .chunk_by(|winner| winner.as_ref().ok().map(|winner| winner.row.key.assistant_hash));
    for (_, group) in &groups {
        // More than one only if the hashes of two names collide.
        let mut builders = BTreeMap::<String, DigestBuilder>::new();
        for chunk in &group.chunks(BATCH_ENTRY_COUNT) {
            let winners: Vec<Winner> = chunk.try_collect()?;
            let rows: Vec<Row> = winners.iter().map(|winner| winner.row).collect();
            let mut byte_count = 0;
            for (winner, entry) in winners.into_iter().zip(snapshot.read_row_entries(&rows)) {
                let entry = entry?;
                let (entry, assistant) = (entry.as_entry(), entry.as_entry().assistant());
                let builder = match builders.get_mut(assistant) {
                    Some(builder) => builder,
                    None => {
                        let builder = DigestBuilder::new(snapshot, assistant, cut)?;
                        byte_count += builder.view.byte_count();
                        builders.entry(assistant.to_owned()).or_insert(builder)
                    }
                };
                builder.add_winner(&winner, entry)?;
                byte_count += entry.byte_count();
            }
            throttle_reads(byte_count as u64)?;
        }
        let finished = builders.into_iter().map(|(name, builder)| (name, builder.into_digest()));
        digests.extend(finished.filter(|(_, digest)| *digest != AssistantDigest::default()));
    }
    Ok(digests)
}

fn is_in_cut(row: &Row, cut: &VersionVector) -> bool {
    cut.contains(row.version.incarnation, row.version.sequence)
}

fn scan_winners<'a>(
    snapshot: &'a Snapshot,
    hashes: RangeInclusive<u64>,
    cut: &'a VersionVector,
) -> impl Iterator<Item = StorageResult<Winner>> + 'a {
    let (mut previous_key, mut previous_cut_key) = (None, None);
    snapshot.rows().scan_hash_range(hashes).filter_map_ok(move |row| {
        if matches!(row.operation()?, OperationKind::Erase | OperationKind::Skip) {
            return None;
        }
        let is_current = previous_key.replace(row.key) != Some(row.key);
        let is_at_cut = is_in_cut(&row, cut) && previous_cut_key.replace(row.key) != Some(row.key);
        (is_current || is_at_cut).then_some(Winner { row, is_current, is_at_cut })
    })
}

struct DigestBuilder {
    digest: AssistantDigest,
    view: Arc<AssistantView>,
    current_count: usize,
    /// The timestamps of the latest erases, or zero.
    current_erase: Timestamp,
    cut_erase: Timestamp,
}

impl DigestBuilder {
    fn new(snapshot: &Snapshot, assistant: &str, cut: &VersionVector) -> StorageResult<Self> {
        let erases = snapshot.rows().list_rows(RowKey::for_erase(assistant), ReadMode::Blocking)?;
        let get_timestamp = |row: Option<&Row>| row.map(Row::timestamp).unwrap_or_default();
        Ok(Self {
            digest: AssistantDigest::default(),
            view: snapshot.index().build_view(assistant)?,
            current_count: 0,
            current_erase: get_timestamp(erases.first()),
            cut_erase: get_timestamp(erases.iter().find(|row| is_in_cut(row, cut))),
        })
    }

    fn add_winner(&mut self, winner: &Winner, entry: Entry<'_>) -> Result<(), StoreError> {
        let is_live = |erase| winner.row.has_content() && !is_erased(entry.creation(), erase);
        let is_live_now = winner.is_current && is_live(self.current_erase);
        let is_live_at_cut = winner.is_at_cut && is_live(self.cut_erase);
        if entry.is_bare() && (is_live_now || is_live_at_cut) {
            return Err(build_compacted_error());
        }
        let digest = &mut self.digest;
        if is_live_now {
            self.current_count += 1;
            digest.has_index_mismatch |= !self.view.matches_entry(entry, winner.row.location());
        }
        if is_live_at_cut {
            let hash = xxhash_rust::xxh3::xxh3_128(entry.as_bytes());
            digest.memory_count += 1;
            digest.hash_sum = digest.hash_sum.wrapping_add(hash);
        }
        Ok(())
    }

    fn into_digest(mut self) -> AssistantDigest {
        self.digest.has_index_mismatch |= self.view.live_count() != self.current_count;
        self.digest
    }
}
