//! The values of a memory's fields with their revisions, and the merge of several such states.

use std::borrow::Cow;

use super::revisions::find_field_source;
use super::{FieldId, FieldRevisions};
use crate::metadata::{join_members, split_members};
use crate::{Content, DateTime, EmbeddingKind, Entry};

/// One state of a memory. The default is the empty content of a delete or erase.
#[derive(Clone, Default)]
pub struct Fields<'a> {
    pub text: &'a str,
    /// A validated JSON object, or empty for none.
    pub metadata: Cow<'a, str>,
    pub embedding_kind: EmbeddingKind,
    pub embedding_bytes: Cow<'a, [u8]>,
    /// `None` means the time of the commit.
    pub created_at: Option<DateTime>,
    pub updated_at: Option<DateTime>,
    /// `None` means that the memory does not expire.
    pub expires_at: Option<DateTime>,
    pub revisions: FieldRevisions<'a>,
}

impl<'a> Fields<'a> {
    /// Merges the whole entries that `select_content_sources` returned.
    pub fn from_entries(sources: impl IntoIterator<Item = Entry<'a>>) -> Self {
        let mut states = Vec::from_iter(sources.into_iter().map(Self::from_entry));
        if states.len() == 1 { states.remove(0) } else { Self::merge_states(&states) }
    }

    fn from_entry(entry: Entry<'a>) -> Self {
        let content = entry.to_content();
        Self {
            text: content.text,
            metadata: content.metadata.into(),
            embedding_kind: content.embedding_kind,
            embedding_bytes: content.embedding_bytes.into(),
            created_at: content.created_at,
            updated_at: content.updated_at,
            expires_at: content.expires_at,
            revisions: entry.field_revisions(),
        }
    }

    /// Takes each field from the state that has its greatest revision, or from the first such one.
    pub fn merge_states(states: &[Self]) -> Self {
        let find_source =
            |field| find_field_source(states.iter().map(|state| &state.revisions), field);
        let get_source = |field| &states[find_source(field)];
        let metadata_index = find_source(FieldId::METADATA);
        let revisions = FieldRevisions::merge_tables(states.iter().map(|state| &state.revisions));
        let has_mixed_metadata = (revisions.iter())
            .any(|(field, _)| field.is_metadata_key() && find_source(field) != metadata_index);
        let metadata = if has_mixed_metadata {
            let members = states.iter().enumerate().flat_map(|(index, state)| {
                (split_members(&state.metadata).into_iter())
                    .filter(move |(key, _)| find_source(FieldId::for_metadata_key(key)) == index)
            });
            join_members(members).into()
        } else {
            states[metadata_index].metadata.clone()
        };
        let text_source = get_source(FieldId::TEXT);
        Self {
            text: text_source.text,
            metadata,
            embedding_kind: text_source.embedding_kind,
            embedding_bytes: text_source.embedding_bytes.clone(),
            created_at: get_source(FieldId::CREATED_AT).created_at,
            updated_at: get_source(FieldId::UPDATED_AT).updated_at,
            expires_at: get_source(FieldId::EXPIRES_AT).expires_at,
            revisions,
        }
    }

    pub fn as_content(&self) -> Content<'_> {
        Content {
            text: self.text,
            metadata: &self.metadata,
            embedding_kind: self.embedding_kind,
            embedding_bytes: &self.embedding_bytes,
            created_at: self.created_at,
            updated_at: self.updated_at,
            expires_at: self.expires_at,
        }
    }
}
