//! What an entry records about the state that it was written on.

use bytemuck::{Pod, Zeroable};

use super::revisions::{Rank, find_field_source};
use super::{FieldId, FieldRevisions, Revision, WriterId};
use crate::{Entry, Generation, Incarnation, Sequence, Timestamp};

/// Serves conflict reports, receipts and traces. A memory's state does not depend on it.
#[derive(Clone, Debug, Default)]
pub struct Provenance {
    pub replaced: ReplacedState,
    /// The fields in which the write arrived superseded, sorted. `ROOT` stands for all of them.
    /// `UPDATED_AT` is no loss: it marks a write that can have overridden a later, held update.
    pub lost_fields: Vec<FieldId>,
    /// Marks the revisions that an update wrote itself. A merging update has none.
    pub writer: Option<WriterId>,
    /// The entries that wrote the values which an update kept, sorted by field.
    pub field_writers: Vec<FieldWriter>,
}

impl From<ReplacedState> for Provenance {
    fn from(mut replaced: ReplacedState) -> Self {
        replaced.revisions = replaced.revisions.select_fields(FieldId::affects_positions);
        Self { replaced, ..Self::default() }
    }
}

/// The positions that a replica held for the fields of a write.
#[derive(Clone, Debug, Default)]
pub struct ReplacedState {
    /// `None` if it held no entry of the memory.
    pub generation: Option<Generation>,
    pub revisions: FieldRevisions<'static>,
}

impl ReplacedState {
    pub(super) fn find_position(&self, field: FieldId) -> Option<Position> {
        self.generation.map(|generation| Position::new(generation, &self.revisions, field))
    }
}

/// Orders all values that one field of one memory has had.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Position {
    generation: Generation,
    rank: Rank,
}

impl Position {
    pub fn new(generation: Generation, revisions: &FieldRevisions<'_>, field: FieldId) -> Self {
        // An update in the batch of a put is a part of that put.
        let normalize = |revision: Revision| {
            if revision.follows_generation(generation) { revision } else { Revision::default() }
        };
        let (container, latest) = revisions.get_rank(field);
        // A later embedding does not move its text.
        let latest = if field == FieldId::TEXT { container } else { latest };
        Self { generation, rank: (normalize(container), normalize(latest)) }
    }

    /// Returns the time of the request that wrote the value.
    pub fn get_timestamp(self) -> Timestamp {
        self.rank.1.timestamp.max(self.generation.to_timestamp())
    }

    /// Whether both values come from one update, which a late put can have kept in its generation.
    pub fn has_same_rank(self, other: Self) -> bool {
        self.rank == other.rank
    }

    /// Like `has_same_rank`, but an embedding can have been kept without its text.
    pub fn has_same_writer(self, other: Self) -> bool {
        self.rank.1 == other.rank.1
    }

    /// Whether only imports, or the write that started the generation, have written the value.
    pub fn is_imported(self) -> bool {
        self.rank.1.is_from_import()
    }

    pub fn is_imported_in(self, generation: Generation) -> bool {
        self.generation == generation && self.is_imported()
    }

    /// Whether `revision` gives the value its rank.
    pub fn has_revision(self, revision: Revision) -> bool {
        self.rank.1 == revision
    }

    /// Whether this only bounds the position of a value that was unreadable.
    pub fn is_upper_bound(self) -> bool {
        self.rank.1 == Revision::get_greatest_at(self.rank.1.timestamp)
    }
}

/// Names the entry that wrote one field's value. `ROOT` stands for the fields without a revision.
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C, packed)]
pub struct FieldWriter {
    pub field: FieldId,
    /// Zero for an entry of the same frame, which gets its sequence only at the commit.
    incarnation: Incarnation,
    /// For an entry of the same frame, how many entries earlier it is.
    sequence: Sequence,
}

impl FieldWriter {
    /// Lists the writers of the state with `revisions` that `sources` form.
    pub fn list_for_sources(sources: &[Entry<'_>], revisions: &FieldRevisions<'_>) -> Vec<Self> {
        let tables = Vec::from_iter(sources.iter().map(|source| source.field_revisions()));
        let find_writer = |field| {
            let source = sources[find_field_source(&tables, field)];
            let (incarnation, sequence) = source.find_field_writer(field);
            Self { field, incarnation, sequence }
        };
        iter_attributed_fields(revisions).map(find_writer).collect()
    }

    /// Lists the writers of the state with `revisions` that is `distance` entries earlier in the
    /// same frame. `kept` are the writers that this earlier entry records.
    pub fn list_for_frame(
        kept: &[Self],
        revisions: &FieldRevisions<'_>,
        distance: usize,
    ) -> Vec<Self> {
        let find_writer = |field| {
            let mut writer = Self::find_in(kept, field);
            if { writer.incarnation } == Incarnation(0) {
                writer.sequence = Sequence(writer.sequence.0 + distance as u64);
            }
            writer
        };
        iter_attributed_fields(revisions).map(find_writer).collect()
    }

    /// An entry has itself written each field that its `writers` lack.
    fn find_in(writers: &[Self], field: FieldId) -> Self {
        let index = writers.binary_search_by_key(&field, |writer| writer.field);
        index.map_or(Self { field, ..Self::zeroed() }, |index| writers[index])
    }
}

impl Entry<'_> {
    /// Returns the state whose ETag this update has matched. See [`Revision::for_matched_state`].
    pub fn find_matched_state(self) -> Option<Revision> {
        let state = self.replaced_state()?.revisions.get_revision(FieldId::MATCHED_STATE);
        (state != Revision::default()).then_some(state)
    }

    /// Returns the entry that wrote this one's value of `field`.
    pub(super) fn find_field_writer(self, field: FieldId) -> (Incarnation, Sequence) {
        let listed = self.field_revisions().find_listed_field(field);
        let FieldWriter { incarnation, sequence, .. } =
            FieldWriter::find_in(self.field_writers(), listed);
        if incarnation == Incarnation(0) {
            (self.incarnation(), Sequence(self.sequence().0.saturating_sub(sequence.0)))
        } else {
            (incarnation, sequence)
        }
    }
}

/// Yields the fields for which a trace names a writer, in ascending order.
fn iter_attributed_fields(revisions: &FieldRevisions<'_>) -> impl Iterator<Item = FieldId> {
    let fields = revisions.iter().map(|(field, _)| field);
    let is_traced = |field: &FieldId| field.can_conflict() && *field != FieldId::CREATED_AT;
    [FieldId::ROOT].into_iter().chain(fields.filter(is_traced))
}
