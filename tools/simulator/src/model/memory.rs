//! The state of one memory, as a function of a set of its entries.

use recallstore_model::{DateTime, FieldId};

use super::Record;
use super::fields::{CREATED_AT, EXPIRES_AT, FIELD_COUNT, Fields, IMPORT};

#[derive(Clone)]
pub struct Memory<'a> {
    /// The entry with the greatest rank.
    pub winner: &'a Record,
    /// For each field, the greatest entry that has its latest value.
    pub field_sources: [&'a Record; FIELD_COUNT],
    /// The greatest entry that has the earliest creation of the winner's generation.
    pub creation_source: &'a Record,
    /// The assistant's latest erase, if it hides the memory.
    pub hiding_erase: Option<&'a Record>,
}

impl<'a> Memory<'a> {
    /// The ranks of `versions` must descend. Returns `None` if there are none.
    pub(super) fn from_versions(
        mut versions: impl Iterator<Item = &'a Record>,
        erase: Option<&'a Record>,
    ) -> Option<Self> {
        let winner = versions.next()?;
        let (mut field_sources, mut creation_source) = ([winner; FIELD_COUNT], winner);
        for record in versions.take_while(|record| record.generation == winner.generation) {
            if record.creation < creation_source.creation {
                creation_source = record;
            }
            // An update in the batch of its put is part of that put.
            if record.is_update() {
                for (field, source) in field_sources.iter_mut().enumerate() {
                    if record.fields.get_merge_rank(field) > source.fields.get_merge_rank(field) {
                        *source = record;
                    }
                }
            }
        }
        let hiding_erase = erase.filter(|erase| creation_source.creation < erase.revision);
        Some(Self { winner, field_sources, creation_source, hiding_erase })
    }

    pub fn is_live(&self) -> bool {
        self.hiding_erase.is_none() && self.winner.get_operation().has_content()
    }

    pub fn find_expiry(&self) -> Option<DateTime> {
        self.field_sources[EXPIRES_AT].fields.find_expiry()
    }

    /// A live memory that has expired is hidden from requests, and otherwise still live.
    pub fn is_expired(&self, date: DateTime) -> bool {
        self.field_sources[EXPIRES_AT].fields.is_expired(date)
    }

    /// Whether several entries supply the fields.
    pub fn is_merged(&self) -> bool {
        self.field_sources.iter().any(|source| source.get_id() != self.winner.get_id())
    }

    /// Whether the earliest attempt of an add replaces the `created_at` of another attempt.
    pub fn has_earlier_attempt(&self) -> bool {
        let sources = [self.field_sources[CREATED_AT], self.creation_source];
        let dates = sources.map(|source| source.fields.find_attempt_date());
        let [own_root, earliest_root] = sources
            .map(|source| source.entry.as_entry().field_revisions().get_revision(FieldId::ROOT));
        matches!(dates, [Some(own), Some(earliest)] if own != earliest) && own_root == earliest_root
    }

    pub fn merge_fields(&self) -> Fields {
        let mut sources = self.field_sources;
        if self.has_earlier_attempt() {
            sources[CREATED_AT] = self.creation_source;
        }
        Fields::from_sources(sources.map(|source| &source.fields))
    }

    /// Returns the state that an update reads.
    pub fn to_record(&self) -> Record {
        let (fields, creation) = (self.merge_fields(), self.creation_source.creation);
        let root_source_id = self.field_sources[IMPORT].get_id();
        Record { fields, creation, root_source_id, ..self.winner.clone() }
    }

    /// Yields the entries that a read needs whole, some of them repeatedly.
    pub fn iter_content_sources(&self) -> impl Iterator<Item = &'a Record> + use<'a> {
        std::iter::once(self.winner).chain(self.field_sources)
    }

    pub fn needs_content(&self, record: &Record) -> bool {
        self.hiding_erase.is_none()
            && self.iter_content_sources().any(|source| source.get_id() == record.get_id())
    }

    /// An erase makes no header unnecessary, because it does not hide every lower version.
    pub fn needs_header(&self, record: &Record) -> bool {
        (self.iter_content_sources().chain([self.creation_source]))
            .any(|source| source.get_id() == record.get_id())
    }
}

impl std::fmt::Debug for Memory<'_> {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{:?} {:?}", self.winner.entry, self.merge_fields())
    }
}
