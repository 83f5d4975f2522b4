//! The table in which an entry records which write last set each of its fields.

use std::borrow::Cow;

use bytemuck::{Pod, Zeroable};
use xxhash_rust::xxh3::xxh3_64;

use crate::limits::MAX_BATCH_OPERATIONS;
use crate::{DateTime, EntityTag, Generation, Timestamp};

/// Set in the timestamp of an import for whose text an update has written an embedding. Its values
/// then rank above those of every unprotected import, and below those of every other update.
const PROTECTED_IMPORT_BIT: u64 = 1 << 31;

/// Names a part of a memory that updates write as a unit. The values are stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Pod, Zeroable)]
#[repr(transparent)]
pub struct FieldId(u64);

impl FieldId {
    /// Identifies the put or import that started the generation. Updates never write it.
    pub const ROOT: Self = Self(0);
    /// The text, with the embedding that was written beside it.
    pub const TEXT: Self = Self(1);
    /// An embedding that was written later than the text.
    pub const EMBEDDING: Self = Self(2);
    /// Every metadata key, present or absent, that has no revision of its own.
    pub const METADATA: Self = Self(3);
    pub const CREATED_AT: Self = Self(4);
    pub const UPDATED_AT: Self = Self(5);
    /// The rank of a replacing or protected import as a whole. It selects `ROOT`, and is the least
    /// rank of the metadata and of `created_at`, so that they come from the same import as the text.
    pub const IMPORT: Self = Self(6);
    /// Only among the replaced revisions of an update: the state whose ETag it has matched.
    pub const MATCHED_STATE: Self = Self(7);
    pub const EXPIRES_AT: Self = Self(8);

    const METADATA_KEY_BIT: u64 = 1 << 63;

    /// Names a top-level metadata key by a hash, so that a removed key leaves no content behind.
    pub fn for_metadata_key(key: &str) -> Self {
        Self(xxh3_64(key.as_bytes()) | Self::METADATA_KEY_BIT)
    }

    pub fn is_metadata_key(self) -> bool {
        self.0 & Self::METADATA_KEY_BIT != 0
    }

    /// Whether a write can be reported as lost in this field.
    pub fn can_conflict(self) -> bool {
        !matches!(self, Self::ROOT | Self::UPDATED_AT | Self::IMPORT | Self::MATCHED_STATE)
    }

    /// Whether the position of a value that can be lost depends on this field's revision.
    pub fn affects_positions(self) -> bool {
        self.can_conflict() || self == Self::IMPORT
    }

    /// Returns the larger field whose write also sets this one.
    pub fn get_container(self) -> Option<Self> {
        match self {
            Self::EMBEDDING => Some(Self::TEXT),
            _ => self.is_metadata_key().then_some(Self::METADATA),
        }
    }
}

/// Orders the operations that have equal timestamps. It is equal for all attempts of a request.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Pod, Zeroable)]
#[repr(transparent)]
pub struct WriterId(u64);

impl WriterId {
    const INDEX_MASK: u64 = MAX_BATCH_OPERATIONS.next_power_of_two() as u64 - 1;

    /// Identifies the operation at `batch_index` of the request that `request_seed` names.
    pub fn new(request_seed: &[u8], batch_index: usize) -> Self {
        Self(xxh3_64(request_seed) & !Self::INDEX_MASK | batch_index as u64)
    }

    /// Returns one id for all operations of this one's request.
    pub(super) fn to_whole_request(self) -> Self {
        Self(!self.0 | Self::INDEX_MASK)
    }

    pub fn is_same_request(self, other: Self) -> bool {
        self.0 ^ other.0 <= Self::INDEX_MASK
    }
}

/// Identifies one write of a field. The greatest revision supplies the field's value.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Pod, Zeroable)]
#[repr(C)]
pub struct Revision {
    pub timestamp: Timestamp,
    pub writer: WriterId,
}

impl Revision {
    pub fn get_greatest_at(timestamp: Timestamp) -> Self {
        Self { timestamp, writer: WriterId(u64::MAX) }
    }

    /// Records the default `date` of an add whose other attempts can have other dates. It makes the
    /// ETag cover that date, and has no rank.
    pub fn for_attempt_date(date: DateTime) -> Self {
        Self { timestamp: Timestamp(0), writer: WriterId(!date.0.cast_unsigned()) }
    }

    /// Identifies the state with `entity_tag`, whose latest write has `timestamp`.
    pub fn for_matched_state(timestamp: Timestamp, entity_tag: EntityTag) -> Self {
        Self { timestamp, writer: WriterId(xxh3_64(&entity_tag.0.to_le_bytes())) }
    }

    /// Whether an update with this revision is later than the write that started `generation`. The
    /// revisions of imports count from their horizon, which is a whole second.
    pub fn follows_generation(self, generation: Generation) -> bool {
        let generation = generation.to_timestamp();
        let start =
            if self.is_from_import() { generation.truncate_to_second() } else { Timestamp(0) };
        self.timestamp.0 > generation.0 - start.0
    }

    /// The revisions of imports count from zero. Those of all other writes are times, far above.
    pub fn is_from_import(self) -> bool {
        self.timestamp.0 <= u32::MAX.into()
    }
}

/// One stored item of [`FieldRevisions`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Pod, Zeroable)]
#[repr(C, packed)]
pub struct FieldRevision {
    pub field: FieldId,
    pub revision: Revision,
}

/// Orders the values of one field. An embedding ranks by its text first, so that it never outlives
/// the text that it was written for. For other fields the two parts are equal.
pub(super) type Rank = (Revision, Revision);

/// The revision of each field that was written since the put or add, sorted by field.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct FieldRevisions<'a>(Cow<'a, [FieldRevision]>);

impl<'a> FieldRevisions<'a> {
    /// `bytes` must come from [`Self::as_bytes`].
    pub fn from_bytes(bytes: &'a [u8]) -> Self {
        Self(Cow::Borrowed(bytemuck::cast_slice(bytes)))
    }

    pub fn as_bytes(&self) -> &[u8] {
        bytemuck::cast_slice(&self.0)
    }

    pub fn iter(&self) -> impl Iterator<Item = (FieldId, Revision)> {
        self.0.iter().map(|item| (item.field, item.revision))
    }

    /// Returns the revision that is listed for `field`, or zero.
    pub fn get_revision(&self, field: FieldId) -> Revision {
        let index = self.0.binary_search_by_key(&field, |item| item.field);
        index.map(|index| self.0[index].revision).unwrap_or_default()
    }

    /// Returns `created_at` if it is the date of one attempt. See [`Revision::for_attempt_date`].
    pub fn find_attempt_date(&self) -> Option<DateTime> {
        let revision = self.get_revision(FieldId::CREATED_AT);
        (revision != Revision::default() && revision.timestamp == Timestamp(0))
            .then(|| DateTime((!revision.writer.0).cast_signed()))
    }

    /// Returns `field` if it has a revision, or else its container if that has one, or else `ROOT`.
    pub fn find_listed_field(&self, field: FieldId) -> FieldId {
        let is_listed = |field: &FieldId| self.get_revision(*field) != Revision::default();
        [field].into_iter().chain(field.get_container()).find(is_listed).unwrap_or(FieldId::ROOT)
    }

    pub fn select_fields(&self, predicate: impl Fn(FieldId) -> bool) -> FieldRevisions<'static> {
        self.iter().filter(|(field, _)| predicate(*field)).collect()
    }

    /// Selects the revisions after `timestamp`. An embedding counts only with its text.
    pub fn select_later_than(&self, timestamp: Timestamp) -> FieldRevisions<'static> {
        self.select_fields(|field| self.get_rank(field).0.timestamp > timestamp)
    }

    /// Takes each field from the table that has its greatest revision, or from the first such one.
    pub fn merge_tables<'b>(
        tables: impl Iterator<Item = &'b Self> + Clone,
    ) -> FieldRevisions<'static>
    where
        'a: 'b,
    {
        let mut items = Vec::new();
        for (index, table) in tables.clone().enumerate() {
            let is_source = |field| find_field_source(tables.clone(), field) == index;
            items.extend(table.iter().filter(|(field, _)| is_source(*field)));
        }
        items.into_iter().collect()
    }

    pub fn get_latest_revision(&self) -> Revision {
        self.iter().map(|(_, revision)| revision).max().unwrap_or_default()
    }

    pub fn count_metadata_keys(&self) -> usize {
        self.0.len() - self.0.partition_point(|item| !{ item.field }.is_metadata_key())
    }

    /// Records a write of `fields`, which also replaces the fields that they contain.
    pub fn record_write(&mut self, fields: impl IntoIterator<Item = FieldId>, revision: Revision) {
        let mut fields = Vec::from_iter(fields);
        fields.sort_unstable();
        fields.dedup();
        let is_written = |field: FieldId| fields.binary_search(&field).is_ok();
        let kept = self.iter().filter(|(field, _)| {
            !is_written(*field) && !field.get_container().is_some_and(is_written)
        });
        *self = kept.chain(fields.iter().map(|field| (*field, revision))).collect();
    }

    /// Sets `PROTECTED_IMPORT_BIT` if the text is imported, and keeps the revision of its embedding.
    pub fn protect_import(&mut self) {
        let mut source = self.get_revision(self.find_listed_field(FieldId::TEXT));
        if source != Revision::default() && source.is_from_import() {
            let others = self.iter().filter(|(field, _)| *field != FieldId::TEXT);
            source.timestamp.0 |= PROTECTED_IMPORT_BIT;
            *self = others.chain([(FieldId::TEXT, source)]).collect();
            self.record_write([FieldId::IMPORT], source);
        }
    }

    pub(super) fn get_rank(&self, field: FieldId) -> Rank {
        let get_import = || self.get_revision(FieldId::IMPORT);
        let latest = match field {
            FieldId::TEXT | FieldId::EMBEDDING => {
                let text = self.get_revision(FieldId::TEXT);
                return (text, self.get_revision(FieldId::EMBEDDING).max(text));
            }
            FieldId::UPDATED_AT => self.get_revision(field),
            FieldId::ROOT if self.get_revision(field).is_from_import() => get_import(),
            // A repair can merge a put with imports. Among puts, the first table wins.
            FieldId::ROOT => Revision::get_greatest_at(Timestamp(u64::MAX)),
            FieldId::CREATED_AT if self.find_attempt_date().is_some() => get_import(),
            _ => {
                let container = field.get_container().map(|field| self.get_revision(field));
                self.get_revision(field).max(container.unwrap_or_default()).max(get_import())
            }
        };
        (latest, latest)
    }
}

impl FromIterator<(FieldId, Revision)> for FieldRevisions<'_> {
    fn from_iter<I: IntoIterator<Item = (FieldId, Revision)>>(items: I) -> Self {
        let to_item = |(field, revision)| FieldRevision { field, revision };
        let mut items = Vec::from_iter(items.into_iter().map(to_item));
        items.sort_by_key(|item| item.field);
        Self(Cow::Owned(items))
    }
}

/// Returns the index of the table whose value of `field` wins. Of equal ranks, the first wins.
pub(super) fn find_field_source<'a, 'b: 'a>(
    tables: impl IntoIterator<Item = &'a FieldRevisions<'b>>,
    field: FieldId,
) -> usize {
    let ranks = tables.into_iter().map(|table| table.get_rank(field)).enumerate();
    ranks.min_by_key(|(_, rank)| std::cmp::Reverse(*rank)).map_or(0, |(index, _)| index)
}
