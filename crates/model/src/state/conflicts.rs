//! Finds the writes that lost to a concurrent one.
//!
//! Each entry names its *parents*: the newest entries of its memory that its replica or session
//! had seen. A write lost if the first entry that overrode it does not descend from it.

use std::collections::BTreeMap;

use smallvec::SmallVec;

use super::revisions::Rank;
use super::{FieldId, WriterId, is_erased};
use crate::{
    Dependencies, Entry, Incarnation, OperationKind, OwnedEntry, Sequence, Timestamp, Version,
    VersionVector,
};

/// The attempts of one request are adjacent in a history, as are a text and an embedding that it
/// beat. Looking only this far for them keeps the cost linear for a contended memory.
const NEIGHBOR_COUNT: usize = 64;

/// A write that lost, wholly or in one field, and the write that beat it. Both are header-only.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Conflict {
    pub lost: OwnedEntry,
    pub winner: OwnedEntry,
}

/// What conflict detection keeps of one entry.
#[derive(Clone, Debug)]
pub struct WriteSummary {
    version: Version,
    creation: Timestamp,
    operation: OperationKind,
    /// Equal for the attempts of one request, and for imports of equal content.
    request: Option<u128>,
    /// The fields that this update wrote itself.
    fields: SmallVec<[(FieldId, Rank); 2]>,
    /// `None` for format 1, which did not record them.
    parents: Option<SmallVec<[(Incarnation, Sequence); 1]>>,
}

impl From<Entry<'_>> for WriteSummary {
    fn from(entry: Entry<'_>) -> Self {
        let revisions = entry.field_revisions();
        let writer = entry.request().map(|request| WriterId::new(&request.to_seed(), 0));
        let latest = revisions.get_latest_revision();
        // The entry of a late attempt has a greater timestamp than the fields that it wrote.
        let written = revisions.iter().filter(|(field, revision)| {
            entry.version().is_update()
                && ![FieldId::ROOT, FieldId::UPDATED_AT].contains(field)
                && (revision.timestamp == entry.timestamp()
                    || *revision == latest && latest.is_from_import() && writer.is_none()
                    || writer.is_some_and(|writer| writer.is_same_request(revision.writer)))
        });
        let request = match entry.operation() {
            OperationKind::Add => Some(entry.entity_tag().0),
            _ => entry.request().map(|request| {
                u128::from_le_bytes(request.key.0) ^ u128::from(request.fingerprint)
            }),
        };
        Self {
            version: entry.version(),
            creation: entry.creation(),
            operation: entry.operation(),
            request,
            fields: written.map(|(field, _)| (field, revisions.get_rank(field))).collect(),
            parents: (!entry.is_format_1()).then(|| entry.iter_parents().collect()),
        }
    }
}

impl WriteSummary {
    /// Whether `other` replaces or hides this whole entry, whose memory dates from `creation`.
    fn is_replaced_by(&self, other: &Self, creation: Timestamp) -> bool {
        match other.operation {
            OperationKind::Erase => is_erased(creation, other.version.revision),
            _ if self.version.is_update() => other.version.generation > self.version.generation,
            _ => other.version > self.version,
        }
    }

    /// Yields the fields that both updates wrote, and in which `other` wins.
    fn iter_overridden_fields(&self, other: &Self) -> impl Iterator<Item = FieldId> {
        let is_same_generation = self.version.generation == other.version.generation;
        let other_fields = if is_same_generation { &other.fields[..] } else { &[] };
        self.fields.iter().flat_map(move |&(field, rank)| {
            other_fields.iter().filter(move |other| other.1 > rank).filter_map(
                move |&(other, _)| {
                    if other == field || field.get_container() == Some(other) {
                        Some(field)
                    } else {
                        // A batch can write a field again after its container.
                        let has_own_rank = || self.fields.iter().any(|(own, _)| *own == other);
                        (other.get_container() == Some(field) && !has_own_rank()).then_some(other)
                    }
                },
            )
        })
    }
}

/// Returns the indexes of each write that lost and of the write that beat it.
///
/// `history` has the entries of one memory and the erases of its assistant, in ascending version
/// order. A write is not reported while `watermark` lacks an entry that could show it as seen.
pub fn find_conflicts(history: &[WriteSummary], watermark: &VersionVector) -> Vec<(usize, usize)> {
    let adds = history.iter().take_while(|write| write.version.generation == Timestamp(0));
    let add_creation = adds.map(|write| write.creation).min().unwrap_or_default();
    let ids = history.iter().map(|write| write.version.entry_id());
    let (mut max_indexes, mut previous) = (BTreeMap::from_iter(ids.zip(0..)), None);
    for ((origin, _), index) in &mut max_indexes {
        previous = previous.max(Some((*origin, *index)));
        *index = previous.map_or(0, |(_, max_index)| max_index);
    }
    let history = History { writes: history, watermark, add_creation, max_indexes };
    (0..history.writes.len())
        .filter_map(|index| Some((index, history.find_winner(index)?)))
        .collect()
}

struct History<'a> {
    writes: &'a [WriteSummary],
    watermark: &'a VersionVector,
    /// The timestamp of the earliest add, which counts for all its attempts and their updates.
    add_creation: Timestamp,
    /// For each entry, the greatest index of it and the earlier entries of its origin.
    max_indexes: BTreeMap<(Incarnation, Sequence), usize>,
}

impl History<'_> {
    /// Returns the concurrent write that beat the one at `index`.
    fn find_winner(&self, index: usize) -> Option<usize> {
        let write = &self.writes[index];
        let is_empty_update = write.version.is_update() && write.fields.is_empty();
        // The greatest attempt stands for the whole request.
        if write.operation == OperationKind::Erase
            || is_empty_update
            || self.iter_attempts(index).last() != Some(index)
        {
            return None;
        }
        let mut settled_fields = Vec::new();
        let is_settled = |settled: &[FieldId], field: FieldId| {
            settled.iter().any(|other| *other == field || Some(*other) == field.get_container())
        };
        let is_add_generation = write.version.generation == Timestamp(0);
        let creation = if is_add_generation { self.add_creation } else { write.creation };
        // A text edit also beats an embedding with a greater version.
        let start = index.saturating_sub(NEIGHBOR_COUNT);
        for (other_index, other) in self.writes.iter().enumerate().skip(start) {
            if write.is_replaced_by(other, creation) {
                let is_own_update = other.version.is_update()
                    && other.version.generation == write.version.generation;
                let is_loss = write.operation.has_content() || other.operation.has_content();
                return (is_loss && !is_own_update && self.is_concurrent(index, other_index))
                    .then_some(other_index);
            }
            let settled_count = settled_fields.len();
            for field in write.iter_overridden_fields(other) {
                if !is_settled(&settled_fields, field) {
                    settled_fields.push(field);
                }
            }
            if settled_fields.len() > settled_count {
                if self.is_concurrent(index, other_index) {
                    return Some(other_index);
                }
                if write.fields.iter().all(|(field, _)| is_settled(&settled_fields, *field)) {
                    break;
                }
            }
        }
        None
    }

    /// Yields the indexes of all attempts of the request at `index`, in ascending order.
    fn iter_attempts(&self, index: usize) -> impl Iterator<Item = usize> {
        let request = self.writes[index].request;
        (index.saturating_sub(NEIGHBOR_COUNT)..self.writes.len().min(index + NEIGHBOR_COUNT))
            .filter(move |&other| {
                other == index || request.is_some() && self.writes[other].request == request
            })
    }

    /// Whether it is certain that no attempt at `winner_index` descends from one at `lost_index`.
    fn is_concurrent(&self, lost_index: usize, winner_index: usize) -> bool {
        let mut ancestors = Dependencies::default();
        for attempt in self.iter_attempts(winner_index).map(|index| &self.writes[index]) {
            let Some(parents) = &attempt.parents else { return false };
            ancestors.extend(parents.iter().copied().chain([attempt.version.entry_id()]));
        }
        let is_ancestor = |ancestors: &Dependencies, index: usize| {
            let Version { incarnation, sequence, .. } = self.writes[index].version;
            ancestors.contains(incarnation, sequence)
        };
        let find_end = |(origin, sequence): (Incarnation, Sequence)| {
            let mut earlier = self.max_indexes.range((origin, Sequence(0))..=(origin, sequence));
            earlier.next_back().map_or(0, |(_, index)| *index + 1)
        };
        let mut end = ancestors.iter().map(find_end).fold(winner_index + 1, usize::max);
        while end > lost_index.saturating_sub(NEIGHBOR_COUNT) {
            if is_ancestor(&ancestors, lost_index) {
                return false;
            }
            end -= 1;
            if is_ancestor(&ancestors, end) {
                for &(origin, sequence) in self.writes[end].parents.iter().flatten() {
                    if !ancestors.contains(origin, sequence) {
                        ancestors.add_entry(origin, sequence);
                        // The parents of a late attempt have greater versions than it.
                        end = end.max(find_end((origin, sequence)));
                    }
                }
            }
        }
        !self.iter_attempts(lost_index).any(|index| is_ancestor(&ancestors, index))
            && ancestors.iter().all(|(origin, sequence)| self.watermark.contains(origin, sequence))
    }
}
