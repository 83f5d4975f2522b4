//! Computes the fields that one operation stores. It reads nothing.

use std::borrow::Cow;

use recallstore_model::limits::{MAX_MERGED_PATCHED_KEYS, MAX_PATCHED_KEYS, check_range};
use recallstore_model::metadata::{apply_patch, check_metadata_growth, list_keys};
use recallstore_model::{
    EmbeddingKind, ErrorCode, FieldId, Fields, FrameBuilder, Revision, StoreError,
};
use recallstore_vector::embed_text;

use crate::EmbeddingInput;
use crate::write::validate::OperationFields;

/// Returns the fields of an operation that keeps nothing. `root` makes their ETag unique.
pub(super) fn build_fields(
    operation: OperationFields<'_>,
    root: Option<Revision>,
    dimension: usize,
) -> Fields<'_> {
    let revisions = root.map(|revision| (FieldId::ROOT, revision)).into_iter().collect();
    replace_values(operation, Fields { revisions, ..Fields::default() }, dimension)
}

/// Makes the ETag cover the default dates of an add whose attempts have different timestamps.
pub(super) fn record_attempt_date(fields: &mut Fields<'_>) {
    let dates =
        [(FieldId::CREATED_AT, fields.created_at), (FieldId::UPDATED_AT, fields.updated_at)];
    let field = dates.iter().find_map(|(field, date)| date.is_none().then_some(*field));
    fields.revisions.record_write(field, Revision::for_attempt_date(FrameBuilder::COMMIT_DATE));
}

/// Returns the fields that an update names, sorted.
pub(super) fn list_written_fields(operation: OperationFields<'_>) -> Vec<FieldId> {
    let fixed = [
        (FieldId::TEXT, operation.text.is_some()),
        (FieldId::EMBEDDING, operation.text.is_none() && operation.embedding.is_some()),
        (FieldId::METADATA, operation.metadata.is_some()),
        (FieldId::CREATED_AT, operation.created_at.is_some()),
        (FieldId::UPDATED_AT, !operation.changes_only_expiry()),
        (FieldId::EXPIRES_AT, operation.expires_at.is_some()),
    ];
    let mut written = Vec::from_iter(fixed.iter().filter(|item| item.1).map(|item| item.0));
    let keys = operation.metadata_patch.map(list_keys).unwrap_or_default();
    written.extend(keys.iter().map(|key| FieldId::for_metadata_key(key)));
    written.sort_unstable();
    written
}

/// Returns `base` after an update. A field that has a greater revision keeps its value.
pub(super) fn apply_update<'a>(
    operation: OperationFields<'a>,
    written: &[FieldId],
    revision: Revision,
    base: Fields<'a>,
    dimension: usize,
) -> Result<Fields<'a>, StoreError> {
    check_embedding_kind(operation, &base)?;
    let later_state = (revision <= base.revisions.get_latest_revision()).then(|| base.clone());
    // A merge can exceed the limits, so they apply only to what an update adds.
    let base_metadata = base.metadata.clone();
    let max_key_count =
        base.revisions.count_metadata_keys().clamp(MAX_PATCHED_KEYS, MAX_MERGED_PATCHED_KEYS);
    let mut fields = replace_values(operation, base, dimension);
    // Attempts of one text update can inherit different embedding kinds, which must differ in their ETags.
    let inherits_no_embedding = operation.text.is_some()
        && operation.embedding.is_none()
        && fields.embedding_kind == EmbeddingKind::None;
    if let Some(patch) = operation.metadata_patch {
        fields.metadata = apply_patch(&fields.metadata, patch).0.into();
    }
    let embedding = inherits_no_embedding.then_some(FieldId::EMBEDDING);
    let import = revision.is_from_import().then_some(FieldId::IMPORT);
    fields.revisions.record_write(written.iter().copied().chain(embedding).chain(import), revision);
    if let Some(later_state) = later_state {
        tracing::debug!("keeping fields that are later than a repeated update");
        let embedding = later_state.revisions.get_revision(FieldId::EMBEDDING);
        if embedding.timestamp > revision.timestamp && operation.text == Some(later_state.text) {
            fields.embedding_kind = later_state.embedding_kind;
            fields.embedding_bytes = later_state.embedding_bytes.clone();
            fields.revisions.record_write([FieldId::EMBEDDING], embedding);
        }
        fields = Fields::merge_states(&[later_state, fields]);
    }
    if written.contains(&FieldId::EMBEDDING) {
        fields.revisions.protect_import();
    }
    // The metadata of an import can be the result of a merge, and was validated as such.
    if !revision.is_from_import() {
        check_metadata_growth(&base_metadata, &fields.metadata)?;
    }
    let subject = "the number of keys that were patched since `metadata` was last replaced";
    check_range(subject, fields.revisions.count_metadata_keys(), 0, max_key_count)?;
    Ok(fields)
}

/// Refuses a new text without an embedding, after which vector searches would miss the memory.
pub(super) fn check_embedding_kind(
    operation: OperationFields<'_>,
    current: &Fields<'_>,
) -> Result<(), StoreError> {
    let lacks_embedding = matches!(operation.embedding, None | Some(EmbeddingInput::BuiltIn));
    if operation.text.is_some()
        && lacks_embedding
        && current.embedding_kind == EmbeddingKind::Client
    {
        let message = format!(
            "memory {:?} has a client embedding, so a write of `text` needs `embedding` too; to \
             use the built-in one instead, delete the memory first",
            operation.id.unwrap_or_default()
        );
        return Err(StoreError::new(ErrorCode::EmbeddingMismatch, message));
    }
    Ok(())
}

/// Replaces the values that `operation` has. A built-in embedding follows the text.
fn replace_values<'a>(
    operation: OperationFields<'a>,
    base: Fields<'a>,
    dimension: usize,
) -> Fields<'a> {
    let text = operation.text.unwrap_or(base.text);
    let (embedding_kind, embedding_bytes) =
        match (operation.embedding, operation.text, base.embedding_kind) {
            (Some(EmbeddingInput::Client(values)), ..) => {
                (EmbeddingKind::Client, Cow::Borrowed(bytemuck::cast_slice(values)))
            }
            (Some(EmbeddingInput::None), ..) => (EmbeddingKind::None, Cow::default()),
            (Some(EmbeddingInput::BuiltIn), ..) | (None, Some(_), EmbeddingKind::BuiltIn) => {
                let bytes = bytemuck::cast_slice(&embed_text(text, dimension)).to_vec();
                (EmbeddingKind::BuiltIn, Cow::Owned(bytes))
            }
            (None, _, kind) => (kind, base.embedding_bytes),
        };
    Fields {
        text,
        metadata: operation.metadata.map_or(base.metadata, Cow::Borrowed),
        embedding_kind,
        embedding_bytes,
        created_at: operation.created_at.or(base.created_at),
        updated_at: if operation.changes_only_expiry() {
            base.updated_at
        } else {
            operation.get_updated_at()
        },
        expires_at: operation.expires_at.unwrap_or(base.expires_at),
        revisions: base.revisions,
    }
}
