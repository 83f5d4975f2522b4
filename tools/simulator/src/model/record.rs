//! One entry, with the rank and the fields that the documented rules give it.

use std::cmp::Reverse;

use recallstore_model::{
    Entry, FieldId, Generation, OperationKind, OwnedEntry, Revision, Timestamp, WriterId,
};
use recallstore_replica::MemoryChanges;

use super::fields::{FieldRank, Fields, UPDATED_AT, UpdateOrder, Values, is_named};
use super::{EntryId, get_entry_id};

/// Orders the values of one field across generations.
pub type Position = (Generation, FieldRank);

/// Of the stored conflict fields, the model reads only the timestamp.
#[derive(Clone)]
pub struct Record {
    pub entry: OwnedEntry,
    pub generation: Generation,
    pub revision: Timestamp,
    /// The timestamp of the put or of the earliest add that this version descends from. Zero for an
    /// import.
    pub creation: Timestamp,
    /// The timestamp of the request. That of a late update's entry is greater.
    pub request_timestamp: Timestamp,
    pub fields: Fields,
    pub order: UpdateOrder,
    /// The entry whose put, add or import this state descends from. Only a merge names another one.
    pub root_source_id: EntryId,
}

impl Record {
    /// Builds the record of an entry whose content the model ignores.
    pub fn from_header(entry: Entry<'_>) -> Self {
        let mut record = Self::for_replacement(entry, &MemoryChanges::default(), 0);
        if entry.operation() == OperationKind::Delete {
            // The delete with which a repair replaces an add or import keeps its anchor.
            record.generation = entry.version().generation;
        }
        record
    }

    /// Builds the record of an operation that keeps nothing of an earlier version.
    pub fn for_replacement(entry: Entry<'_>, changes: &MemoryChanges, dimension: usize) -> Self {
        let timestamp = entry.timestamp();
        let revision =
            if entry.operation() == OperationKind::Add { Timestamp(0) } else { timestamp };
        Self {
            entry: entry.to_owned_entry(),
            generation: if revision == timestamp { timestamp.into() } else { Generation::ADD },
            revision,
            creation: timestamp,
            request_timestamp: timestamp,
            fields: Fields::new(Values::new(changes, None, entry, dimension)),
            order: UpdateOrder::default(),
            root_source_id: get_entry_id(entry),
        }
    }

    /// Returns the record of the update at `batch_index`, which read this state.
    pub fn apply_update(
        &self,
        (batch_index, entry): (usize, Entry<'_>),
        changes: &MemoryChanges,
        key_timestamp: Option<Timestamp>,
        dimension: usize,
    ) -> Self {
        let timestamp = key_timestamp.unwrap_or(entry.timestamp());
        let tie_breaker = match entry.request() {
            Some(request) => WriterId::new(&request.to_seed(), batch_index),
            None if is_named(changes, UPDATED_AT) => {
                entry.field_revisions().get_revision(FieldId::UPDATED_AT).writer
            }
            None => entry.field_revisions().get_revision(FieldId::EXPIRES_AT).writer,
        };
        let (order, mut fields) = (UpdateOrder { timestamp, tie_breaker }, self.fields.clone());
        let follows_own_put = self.generation == entry.timestamp();
        // A late attempt changes nothing of a later put.
        if follows_own_put || self.precedes_update(timestamp) {
            let values = Values::new(changes, Some(fields.get_text_values()), entry, dimension);
            fields.apply_update(changes, values, order);
            let root = self.entry.as_entry().field_revisions().get_revision(FieldId::ROOT);
            let is_imported = root != Revision::default() && root.is_from_import();
            if is_imported && changes.text.is_none() && changes.embedding.is_some() {
                fields.protect_import(root.writer);
            }
        }
        Self {
            entry: entry.to_owned_entry(),
            revision: entry.timestamp(),
            request_timestamp: timestamp,
            fields,
            order,
            root_source_id: get_entry_id(entry),
            ..*self
        }
    }

    /// Returns the record of an import that replaced this state. It ranks below every other update.
    pub fn apply_import(
        &self,
        entry: Entry<'_>,
        changes: &MemoryChanges,
        dimension: usize,
    ) -> Self {
        let previous = self.fields.get_rank(UPDATED_AT).1.timestamp;
        let mut record =
            self.apply_update((0, entry), changes, Some(Timestamp(previous.0 + 1)), dimension);
        if self.precedes_update(record.order.timestamp) {
            record.fields.rank_import(record.order);
        }
        Self { request_timestamp: entry.timestamp(), ..record }
    }

    /// Returns the record of an update with which a repair restored this state.
    pub fn restore_with(&self, entry: Entry<'_>) -> Self {
        Self {
            generation: entry.version().generation,
            creation: entry.creation(),
            fields: self.fields.clone(),
            ..Self::from_header(entry)
        }
    }

    /// Returns the record of a merging update that stored this state.
    pub fn merge_with(&self, entry: Entry<'_>) -> Self {
        let order = UpdateOrder { timestamp: entry.timestamp(), ..UpdateOrder::default() };
        Self {
            generation: self.generation,
            creation: self.creation,
            order,
            ..self.restore_with(entry)
        }
    }

    /// Whether this is an update, and not a part of the put in its batch.
    pub fn is_update(&self) -> bool {
        self.generation < self.revision
    }

    /// Whether an update with `timestamp` follows the write that started the generation. The
    /// timestamps of imports count from the horizon.
    fn precedes_update(&self, timestamp: Timestamp) -> bool {
        let is_import = timestamp.0 <= u32::MAX.into();
        let generation = self.generation.to_timestamp();
        let start = if is_import { generation.truncate_to_second().0 } else { 0 };
        timestamp.0 + start > generation.0
    }

    pub fn get_position(&self, field: usize) -> Position {
        let (text, latest) = self.fields.get_merge_rank(field);
        let [text, latest] = [text, latest].map(|order| {
            if self.precedes_update(order.timestamp) { order } else { UpdateOrder::default() }
        });
        (self.generation, (text, latest))
    }

    pub fn get_id(&self) -> EntryId {
        get_entry_id(self.entry.as_entry())
    }

    pub fn get_operation(&self) -> OperationKind {
        self.entry.as_entry().operation()
    }

    /// The timestamp only orders adds, of which the earliest is the greatest.
    pub fn get_rank(&self) -> impl Ord + use<> {
        (self.generation, self.revision, Reverse(self.entry.as_entry().timestamp()), self.get_id())
    }

    /// Whether the value of `field` is from this operation, and not from the state that it read.
    pub fn has_written(&self, field: usize) -> bool {
        self.has_value_from(self, field)
    }

    pub fn has_value_from(&self, writer: &Self, field: usize) -> bool {
        self.fields.get_rank(field).1 == writer.order
    }
}

impl std::fmt::Debug for Record {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { entry, generation, creation, request_timestamp, fields, .. } = self;
        write!(
            formatter,
            "[{entry:?} at {request_timestamp}, generation {generation:?}, creation {creation}: {fields:?}]"
        )
    }
}
