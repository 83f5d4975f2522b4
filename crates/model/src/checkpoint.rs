//! The log entries with which the members agree that old tombstones may be dropped
//! (journal/tombstone-horizon.md).
//!
//! A *checkpoint* states that no member's disk stores a version below a delete that precedes its
//! time. One tombstone retention later, another checkpoint names that time as the *horizon*.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{
    Anchor, Dependencies, Entry, Incarnation, SYSTEM_ASSISTANT, Sequence, Timestamp, VersionVector,
    hash_parts,
};

/// Distinguishes checkpoints from the other entries of [`SYSTEM_ASSISTANT`].
const ENTRY_ID_PREFIX: &str = "checkpoint/";
/// An origin takes at most 44 bytes, so a record stays below `MAX_TEXT_BYTES`.
const MAX_RECORD_ORIGIN_COUNT: usize = 1024;

/// The content of a checkpoint's entry.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckpointRecord {
    /// One more than that of the previous checkpoint, which every member held by then.
    pub number: u64,
    /// A whole second, above the time of every earlier checkpoint.
    pub time: Timestamp,
    /// Identifies the processes whose disks were verified.
    pub process_digest: u64,
    /// The running time since the first start of the cluster, summed over the checkpoints.
    pub cluster_uptime: Duration,
    /// The time of an earlier checkpoint, or zero.
    pub horizon: Timestamp,
    /// The version time at which the record was written.
    pub logged_at: Timestamp,
    /// What every member held and the cuts of the earlier checkpoints lack.
    pub cut_changes: Vec<(Incarnation, Sequence)>,
}

impl CheckpointRecord {
    /// Returns the id and the text of each entry. A cut with many new origins needs several, which
    /// must be in one frame.
    pub fn encode(&self) -> Vec<(String, String)> {
        let encode_part = |cut_changes: &[(Incarnation, Sequence)]| {
            let part = Self { cut_changes: cut_changes.to_vec(), ..*self };
            let text = serde_json::to_string(&part).expect("a record always serializes");
            let hash = u128::from_be_bytes(hash_parts(&[text.as_bytes()]));
            (format!("{ENTRY_ID_PREFIX}{hash:032x}"), text)
        };
        match &self.cut_changes[..] {
            [] => vec![encode_part(&[])],
            changes => changes.chunks(MAX_RECORD_ORIGIN_COUNT).map(encode_part).collect(),
        }
    }

    /// Returns `None` for any other entry.
    pub fn from_entry(entry: Entry<'_>) -> Option<Self> {
        let is_record =
            entry.assistant() == SYSTEM_ASSISTANT && entry.id().starts_with(ENTRY_ID_PREFIX);
        is_record.then(|| serde_json::from_str(entry.text()).ok())?
    }
}

/// A record, and the entry that stores it.
#[derive(Clone, Debug)]
pub struct Checkpoint {
    pub record: CheckpointRecord,
    /// The id of the entry in [`SYSTEM_ASSISTANT`].
    pub id: String,
    pub entry_id: (Incarnation, Sequence),
}

/// The checkpoints of a shard. It is a function of the set of records.
#[derive(Clone, Default)]
pub struct CheckpointTable {
    by_time: imbl::OrdMap<(Timestamp, String), Checkpoint>,
    /// For each horizon above zero, the first checkpoint that names it.
    by_horizon: imbl::OrdMap<Timestamp, Checkpoint>,
}

impl CheckpointTable {
    /// Ignores an entry that is no checkpoint.
    pub fn apply_entry(&mut self, entry: Entry<'_>) {
        if let Some(record) = CheckpointRecord::from_entry(entry) {
            let (id, entry_id) = (entry.id().to_owned(), entry.version().entry_id());
            self.insert_checkpoint(Checkpoint { record, id, entry_id });
        }
    }

    pub fn merge_table(&mut self, other: Self) {
        other.by_time.into_iter().for_each(|(_, checkpoint)| self.insert_checkpoint(checkpoint));
    }

    pub fn record_count(&self) -> usize {
        self.by_time.len()
    }

    /// Yields the checkpoints by descending time.
    pub fn iter_checkpoints(&self) -> impl Iterator<Item = &Checkpoint> {
        self.by_time.values().rev()
    }

    /// Yields the first checkpoint that names each horizon, by descending horizon.
    pub fn iter_horizons(&self) -> impl Iterator<Item = &Checkpoint> {
        self.by_horizon.values().rev()
    }

    /// Returns the time of the latest checkpoint, or zero.
    pub fn get_latest_time(&self) -> Timestamp {
        self.iter_checkpoints().next().map_or(Timestamp(0), |latest| latest.record.time)
    }

    /// Returns the greatest horizon, or zero.
    pub fn get_horizon(&self) -> Timestamp {
        self.iter_horizons().next().map_or(Timestamp(0), |latest| latest.record.horizon)
    }

    /// Returns the anchor of a new add or import. That write then beats every tombstone which this
    /// replica may have dropped, on all replicas.
    pub fn get_anchor(&self) -> Anchor {
        let checkpoint_number =
            self.iter_checkpoints().next().map_or(0, |latest| latest.record.number);
        Anchor { horizon: self.get_horizon(), checkpoint_number }
    }

    /// Returns the greatest horizon that was logged by `timestamp`, or zero.
    pub fn get_horizon_at(&self, timestamp: Timestamp) -> Timestamp {
        let mut records = self.iter_horizons().map(|checkpoint| &checkpoint.record);
        records
            .find(|record| record.logged_at <= timestamp)
            .map_or(Timestamp(0), |record| record.horizon)
    }

    /// Returns what every member held at the checkpoint with `time`.
    pub fn collect_cut(&self, time: Timestamp) -> Dependencies {
        let records = self.by_time.values().map(|checkpoint| &checkpoint.record);
        let mut cut = Dependencies::default();
        for record in records.take_while(|record| record.time <= time) {
            cut.extend(record.cut_changes.iter().copied());
        }
        cut
    }

    /// Returns the `cut_changes` of the next checkpoint, whose cut is `cut`.
    pub fn list_cut_changes(&self, cut: &VersionVector) -> Vec<(Incarnation, Sequence)> {
        let previous = self.collect_cut(self.get_latest_time());
        let entries = cut.iter().map(|(origin, sequence)| (origin.incarnation, sequence));
        entries.filter(|(origin, sequence)| !previous.contains(*origin, *sequence)).collect()
    }

    /// Returns the text of the record whose entries have the id `entry_id`.
    pub fn find_record_text(&self, entry_id: &str) -> Option<String> {
        let checkpoint = self.iter_checkpoints().find(|checkpoint| checkpoint.id == entry_id)?;
        checkpoint.record.encode().pop().map(|(_, text)| text)
    }

    fn insert_checkpoint(&mut self, checkpoint: Checkpoint) {
        let CheckpointRecord { time, horizon, logged_at, .. } = checkpoint.record;
        let is_first = |other: &Checkpoint| {
            (logged_at, checkpoint.entry_id) < (other.record.logged_at, other.entry_id)
        };
        if horizon > Timestamp(0) && self.by_horizon.get(&horizon).is_none_or(is_first) {
            self.by_horizon.insert(horizon, checkpoint.clone());
        }
        self.by_time.entry((time, checkpoint.id.clone())).or_insert(checkpoint);
    }
}
