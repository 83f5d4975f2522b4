//! Decides which of a memory's concurrent entries supply its state, and combines them.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use smallvec::{SmallVec, smallvec};

use super::revisions::find_field_source;
use super::{FieldId, FieldRevisions, Fields, HasLineage, Lineage};
use crate::metadata::split_members;
use crate::{DateTime, Entry, Origin, OwnedEntry, Sequence, VersionVector};

/// What the merge needs to know about one entry. A header-only entry still has all of it.
#[derive(Clone, Debug)]
pub struct Sibling<'a> {
    pub lineage: Lineage,
    pub revisions: FieldRevisions<'a>,
}

impl<'a> From<Entry<'a>> for Sibling<'a> {
    fn from(entry: Entry<'a>) -> Self {
        Self { lineage: entry.lineage(), revisions: entry.field_revisions() }
    }
}

/// What a memory's state takes from one entry. Further entries can only lower it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum SiblingRole {
    Superseded,
    /// Only its header matters, which shows the earliest attempt of the add.
    Creation,
    /// It has the greatest version, or the latest write of some field.
    Content,
}

/// Returns the role of each of one memory's `siblings`: at least one, in descending version order.
pub fn assign_roles(siblings: &[Sibling<'_>]) -> SmallVec<[SiblingRole; 8]> {
    let mut roles = smallvec![SiblingRole::Superseded; siblings.len()];
    let lineages = siblings.iter().map(|sibling| sibling.lineage);
    roles[Lineage::find_creation_index(lineages)] = SiblingRole::Creation;
    roles[0] = SiblingRole::Content;
    // For each field, the best sibling that lists it and outranks the first sibling.
    let mut candidates = BTreeMap::new();
    for (index, table) in iter_update_tables(siblings).enumerate().skip(1) {
        for (field, _) in table.iter() {
            let candidate = (table.get_rank(field), Reverse(index));
            if candidate.0 > siblings[0].revisions.get_rank(field) {
                let best = candidates.entry(field).or_insert(candidate);
                *best = candidate.max(*best);
            }
        }
    }
    let metadata_index = find_sibling_source(siblings, FieldId::METADATA);
    for (field, candidate @ (_, Reverse(index))) in candidates {
        // Of the siblings that do not list a key, only the source of the metadata can supply it.
        let is_source = if field.is_metadata_key() {
            candidate
                >= (siblings[metadata_index].revisions.get_rank(field), Reverse(metadata_index))
        } else {
            find_sibling_source(siblings, field) == index
        };
        if is_source {
            roles[index] = SiblingRole::Content;
        }
    }
    roles
}

/// Returns the index of the sibling that supplies `field`.
pub fn find_sibling_source(siblings: &[Sibling<'_>], field: FieldId) -> usize {
    find_field_source(iter_update_tables(siblings), field)
}

/// Yields the tables of the updates of the greatest generation, which are a prefix of `siblings`.
fn iter_update_tables<'a, 'b>(
    siblings: &'a [Sibling<'b>],
) -> impl Iterator<Item = &'a FieldRevisions<'b>> {
    let is_current_update = |sibling: &&Sibling<'_>| {
        let version = sibling.lineage.version;
        version.is_update() && version.generation == siblings[0].lineage.version.generation
    };
    siblings.iter().take_while(is_current_update).map(|sibling| &sibling.revisions)
}

/// Returns the date of the earliest creation among `siblings`, if that is an attempt of the add that
/// supplies `created_at`, and its attempts can differ. It replaces the dates of the others.
pub fn find_earliest_attempt_date(siblings: &[Sibling<'_>]) -> Option<DateTime> {
    let index = Lineage::find_creation_index(siblings.iter().map(|sibling| sibling.lineage));
    // Different imports of one id share a generation, but not their `ROOT` revision.
    let get_root = |index: usize| siblings[index].revisions.get_revision(FieldId::ROOT);
    let has_same_root =
        || get_root(index) == get_root(find_sibling_source(siblings, FieldId::CREATED_AT));
    siblings[index].revisions.find_attempt_date().filter(|_| has_same_root())
}

/// Keeps those of a live memory's `entries` that supply its content, and gives them the result of
/// [`find_earliest_attempt_date`]. Their versions must descend.
///
/// If one of the results is header-only, the content is unknown until its superseder arrives.
pub fn select_content_sources(mut entries: Vec<OwnedEntry>) -> Vec<OwnedEntry> {
    if entries.len() > 1 {
        let siblings = Vec::from_iter(entries.iter().map(|entry| entry.as_entry().into()));
        let mut roles = assign_roles(&siblings).into_iter();
        let date = find_earliest_attempt_date(&siblings);
        entries.retain(|_| roles.next() == Some(SiblingRole::Content));
        if let Some(date) = date {
            return entries.into_iter().map(|entry| entry.with_attempt_date(date)).collect();
        }
    }
    entries
}

/// Returns the memory that the whole entries from [`select_content_sources`] form.
///
/// For several `sources` the result is in no log: it has the header of the first one.
pub fn merge_entries(mut sources: Vec<OwnedEntry>) -> OwnedEntry {
    if sources.len() == 1 {
        return sources.remove(0);
    }
    let entries = sources.iter().map(OwnedEntry::as_entry);
    let siblings = Vec::from_iter(entries.clone().skip(1).map(|entry| entry.version()));
    sources[0].as_entry().to_merged_entry(&Fields::from_entries(entries), &siblings)
}

/// A field as a trace names it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum FieldName {
    Text,
    Embedding,
    Metadata,
    /// Only if the memory expires.
    ExpiresAt,
    /// A present top-level key that was patched since the metadata was last replaced.
    MetadataKey(String),
}

/// Returns each field of the memory that `sources` form, with the entry that wrote it.
pub fn list_field_writers(
    sources: &[OwnedEntry],
    watermark: &VersionVector,
) -> Vec<(FieldName, Origin, Sequence)> {
    let entries = sources.iter().map(OwnedEntry::as_entry);
    let tables = Vec::from_iter(entries.clone().map(Entry::field_revisions));
    let merged = Fields::from_entries(entries);
    let keys = split_members(&merged.metadata).into_iter().filter_map(|(key, _)| {
        let field = FieldId::for_metadata_key(&key);
        let is_patched = merged.revisions.get_revision(field) != Default::default();
        is_patched.then_some((FieldName::MetadataKey(key), field))
    });
    let fixed = [
        (FieldName::Text, FieldId::TEXT),
        (FieldName::Embedding, FieldId::EMBEDDING),
        (FieldName::Metadata, FieldId::METADATA),
    ];
    let find_writer = |(name, field)| {
        let source = sources[find_field_source(&tables, field)].as_entry();
        let (incarnation, sequence) = source.find_field_writer(field);
        // An origin's name is known only once one of its entries has arrived.
        match watermark.find_origin(incarnation) {
            Some(origin) => (name, origin, sequence),
            None => (name, source.origin(), source.sequence()),
        }
    };
    let expiry = merged.expires_at.map(|_| (FieldName::ExpiresAt, FieldId::EXPIRES_AT));
    fixed.into_iter().chain(expiry).chain(keys).map(find_writer).collect()
}
