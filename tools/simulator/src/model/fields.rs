//! The values of a memory's fields, derived from the clients' requests.

use std::ops::Range;
use std::rc::Rc;

use recallstore_model::{DateTime, EmbeddingKind, Entry, Timestamp, WriterId};
use recallstore_replica::{EmbeddingInput, MemoryChanges};

/// The only metadata keys that clients patch, in ascending order. Their values are integers.
pub const METADATA_KEYS: [&str; 3] = ["color", "level", "tag"];

/// The index of the text with its embedding.
pub const TEXT: usize = 0;
/// The index of the metadata as it was last replaced.
pub const METADATA: usize = 1;
pub const CREATED_AT: usize = 2;
pub const UPDATED_AT: usize = 3;
pub const EXPIRES_AT: usize = 4;
/// The indexes of `METADATA_KEYS`.
pub const KEY_FIELDS: Range<usize> = 5..IMPORT;
/// Has no value, but the rank of a replacing or protected import as a whole.
pub const IMPORT: usize = 5 + METADATA_KEYS.len();
pub const FIELD_COUNT: usize = IMPORT + 1;
/// Selects the rank of the text without its embedding.
pub const TEXT_ALONE: usize = FIELD_COUNT;
/// The fields that a conflict can name. Among them, `TEXT` stands for the embedding.
pub const REPORTED_FIELDS: [usize; 8] =
    [TEXT_ALONE, TEXT, METADATA, CREATED_AT, EXPIRES_AT, 5, 6, 7];

/// Orders the updates of one generation. It is zero for the put or add that started it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct UpdateOrder {
    pub timestamp: Timestamp,
    /// The contract leaves the order of equal timestamps open, so this is the product's.
    pub tie_breaker: WriterId,
}

/// The timestamps of the imported texts for which an update has written an embedding.
pub const PROTECTED_IMPORTS: Range<Timestamp> = Timestamp(1 << 31)..Timestamp(1 << 32);

/// The update that a value depends on, and the one that wrote it. They differ only for an embedding
/// that was written later than its text.
pub type FieldRank = (UpdateOrder, UpdateOrder);

/// The values in one operation.
#[derive(Clone, Debug)]
pub struct Values {
    pub text: String,
    pub embedding_kind: EmbeddingKind,
    pub embedding_bytes: Vec<u8>,
    /// The whole metadata, or a patch.
    metadata: String,
    created_at: DateTime,
    updated_at: DateTime,
    expires_at: Option<DateTime>,
    /// Whether `created_at` is the default date of an import, or of an add with an opaque key.
    has_attempt_date: bool,
}

impl Values {
    /// Takes the default dates from `entry`, where C6 checks them.
    pub fn new(
        changes: &MemoryChanges,
        base: Option<&Self>,
        entry: Entry<'_>,
        dimension: usize,
    ) -> Self {
        let text = changes.text.as_deref().or(base.map(|base| &*base.text)).unwrap_or_default();
        let encode_vector =
            |vector: &[f32]| Vec::from_iter(vector.iter().flat_map(|value| value.to_le_bytes()));
        let base_kind = base.map(|base| base.embedding_kind).unwrap_or_default();
        let (embedding_kind, embedding_bytes) = match (&changes.embedding, base_kind) {
            (Some(EmbeddingInput::Client(vector)), _) => {
                (EmbeddingKind::Client, encode_vector(vector))
            }
            (Some(EmbeddingInput::BuiltIn), _) | (None, EmbeddingKind::BuiltIn) => {
                let vector = recallstore_vector::embed_text(text, dimension);
                (EmbeddingKind::BuiltIn, encode_vector(&vector))
            }
            _ => (EmbeddingKind::None, Vec::new()),
        };
        let metadata = changes.metadata.as_deref().or(changes.metadata_patch.as_deref());
        Self {
            text: text.to_owned(),
            embedding_kind,
            embedding_bytes,
            metadata: metadata.unwrap_or("{}").to_owned(),
            created_at: changes.created_at.unwrap_or(entry.created_at()),
            updated_at: changes.updated_at.unwrap_or(entry.updated_at()),
            expires_at: changes.expires_at.flatten(),
            has_attempt_date: false,
        }
    }
}

/// For each field, the operation that wrote it last.
#[derive(Clone)]
pub struct Fields([(FieldRank, Rc<Values>); FIELD_COUNT]);

impl Fields {
    pub fn new(values: Values) -> Self {
        let values = Rc::new(values);
        Self(std::array::from_fn(|_| (FieldRank::default(), values.clone())))
    }

    /// Takes each field from the state at its index.
    pub fn from_sources(sources: [&Self; FIELD_COUNT]) -> Self {
        Self(std::array::from_fn(|field| sources[field].0[field].clone()))
    }

    /// Writes the fields that `changes` names, except for those that a later update has written.
    pub fn apply_update(&mut self, changes: &MemoryChanges, values: Values, order: UpdateOrder) {
        let values = Rc::new(values);
        for (field, (rank, source)) in self.0.iter_mut().enumerate() {
            let is_embedding_only = field == TEXT && changes.text.is_none();
            let new_rank = (if is_embedding_only { rank.0 } else { order }, order);
            if is_named(changes, field) && new_rank > *rank {
                (*rank, *source) = (new_rank, values.clone());
            }
        }
    }

    /// Ranks the values that no update has written as a write at `timestamp`.
    pub fn rank_initial_values(&mut self, timestamp: Timestamp) {
        let orders = self.0[..IMPORT].iter_mut().flat_map(|((text, latest), _)| [text, latest]);
        for order in orders.filter(|order| **order == UpdateOrder::default()) {
            order.timestamp = timestamp;
        }
    }

    pub fn mark_attempt_date(&mut self) {
        Rc::make_mut(&mut self.0[CREATED_AT].1).has_attempt_date = true;
    }

    pub fn find_attempt_date(&self) -> Option<DateTime> {
        let values = &self.0[CREATED_AT].1;
        values.has_attempt_date.then_some(values.created_at)
    }

    pub fn rank_import(&mut self, order: UpdateOrder) {
        self.0[IMPORT].0 = (order, order);
    }

    /// Ranks the import of the text above every unprotected one. `root` identifies the first import.
    pub fn protect_import(&mut self, root: WriterId) {
        let order = &mut self.0[TEXT].0.0;
        if *order == UpdateOrder::default() {
            order.tie_breaker = root;
        }
        if order.timestamp < PROTECTED_IMPORTS.start {
            order.timestamp.0 += PROTECTED_IMPORTS.start.0;
            let order = *order;
            self.rank_import(order);
        }
    }

    /// Returns the rank that decides a merge. The imported values rank with their import.
    pub fn get_merge_rank(&self, field: usize) -> FieldRank {
        match field {
            TEXT | TEXT_ALONE | UPDATED_AT => self.get_rank(field),
            _ => self.get_rank(field).max(self.get_rank(IMPORT)),
        }
    }

    pub fn get_rank(&self, field: usize) -> FieldRank {
        let (text_order, _) = self.0[TEXT].0;
        if field == TEXT_ALONE { (text_order, text_order) } else { self.0[field].0 }
    }

    /// Returns the values that have the current text and embedding.
    pub fn get_text_values(&self) -> &Values {
        &self.0[TEXT].1
    }

    pub fn get_updated_at(&self) -> DateTime {
        self.0[UPDATED_AT].1.updated_at
    }

    pub fn find_expiry(&self) -> Option<DateTime> {
        self.0[EXPIRES_AT].1.expires_at
    }

    pub fn is_expired(&self, date: DateTime) -> bool {
        self.find_expiry().is_some_and(|expires_at| expires_at <= date)
    }

    /// Returns the order of the latest update that has written any field.
    pub fn find_latest_order(&self) -> UpdateOrder {
        self.get_rank(UPDATED_AT).1.max(self.get_rank(EXPIRES_AT).1)
    }

    pub fn find_metadata_value(&self, key: &str) -> Option<u32> {
        let field = KEY_FIELDS.into_iter().find(|field| get_key_name(*field) == key)?;
        self.find_present_member(field)?.split_once(':')?.1.parse().ok()
    }

    /// Whether a patch has named the key of `field` since the metadata was last replaced.
    pub fn is_patched(&self, field: usize) -> bool {
        self.get_rank(field) != self.get_rank(METADATA)
    }

    /// Returns `"KEY":VALUE` for the key of `field`, unless that key is absent.
    pub fn find_present_member(&self, field: usize) -> Option<&str> {
        find_member(&self.0[field].1.metadata, field).filter(|member| !member.ends_with("null"))
    }

    pub fn has_same_ranks(&self, other: &Self) -> bool {
        (0..FIELD_COUNT).all(|field| self.get_rank(field) == other.get_rank(field))
    }

    /// Whether both states have the same text, embedding, metadata and expiry.
    pub fn has_same_content(&self, other: &Self) -> bool {
        let [left, right] = [self, other].map(Self::get_text_values);
        (&left.text, left.embedding_kind, &left.embedding_bytes)
            == (&right.text, right.embedding_kind, &right.embedding_bytes)
            && self.iter_members().eq(other.iter_members())
            && self.find_expiry() == other.find_expiry()
    }

    pub fn matches_entry(&self, entry: Entry<'_>) -> bool {
        // Only patched metadata has an unspecified key order.
        let is_metadata_equal = if KEY_FIELDS.into_iter().any(|field| self.is_patched(field)) {
            let mut members = Vec::from_iter(split_members(entry.metadata()));
            members.sort_unstable();
            self.iter_members().eq(members)
        } else {
            entry.metadata() == self.0[METADATA].1.metadata
        };
        let Values { text, embedding_kind, embedding_bytes, .. } = self.get_text_values();
        is_metadata_equal
            && (entry.text(), entry.embedding_kind()) == (text, *embedding_kind)
            && entry.embedding_bytes() == embedding_bytes
            && entry.created_at() == self.0[CREATED_AT].1.created_at
            && entry.updated_at() == self.get_updated_at()
            && entry.expires_at() == self.find_expiry()
    }

    fn iter_members(&self) -> impl Iterator<Item = &str> {
        KEY_FIELDS.filter_map(|field| self.find_present_member(field))
    }
}

impl std::fmt::Debug for Fields {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Values { text, embedding_kind, .. } = self.get_text_values();
        let members = Vec::from_iter(self.iter_members()).join(",");
        write!(formatter, "{text:?} {embedding_kind:?} {{{members}}}")?;
        self.find_expiry().map_or(Ok(()), |date| write!(formatter, " until {date}"))
    }
}

/// Whether an update with `changes` writes `field`.
pub fn is_named(changes: &MemoryChanges, field: usize) -> bool {
    match field {
        TEXT_ALONE => changes.text.is_some(),
        TEXT => changes.text.is_some() || changes.embedding.is_some(),
        METADATA => changes.metadata.is_some(),
        CREATED_AT => changes.created_at.is_some(),
        EXPIRES_AT => changes.expires_at.is_some(),
        // An update of only the expiry keeps the date.
        UPDATED_AT => {
            changes.expires_at.is_none()
                || changes.updated_at.is_some()
                || changes.metadata_patch.is_some()
                || [TEXT, METADATA, CREATED_AT].into_iter().any(|other| is_named(changes, other))
        }
        IMPORT => false,
        _ => {
            changes.metadata.is_some()
                || changes.metadata_patch.iter().any(|patch| find_member(patch, field).is_some())
        }
    }
}

pub fn get_key_name(field: usize) -> &'static str {
    METADATA_KEYS[field - KEY_FIELDS.start]
}

/// `json` must be an object without spaces or nested values.
fn split_members(json: &str) -> impl Iterator<Item = &str> {
    json[1..json.len() - 1].split_terminator(',')
}

fn find_member(json: &str, field: usize) -> Option<&str> {
    split_members(json).find(|member| member.split('"').nth(1) == Some(get_key_name(field)))
}
