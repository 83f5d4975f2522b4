//! Keeps the updates that are later than the key of a put.
//!
//! A put starts a generation, which wins over all updates of earlier ones, whatever their time. So
//! its frame ends with a merging update that stores those updates' fields in the new generation.

use std::collections::{BTreeMap, BTreeSet};

use recallstore_model::limits::{MAX_MERGED_METADATA_BYTES, check_range};
use recallstore_model::{
    Ancestor, FieldId, FieldWriter, Fields, OperationKind, Provenance, ReplacedState, StoreError,
};

use super::Planner;
use super::batch::{Record, Target};
use crate::write::validate::OperationFields;

impl Planner<'_> {
    /// Returns the fields to keep for each id that `operations` put and do not delete. A delete
    /// removes the later updates, also if a put follows it (C3).
    pub(super) fn collect_later_records<'a, 't>(
        &self,
        operations: impl Iterator<Item = OperationFields<'a>>,
        targets: &'t BTreeMap<&'a str, Target<'_>>,
    ) -> BTreeMap<&'a str, Record<'t>> {
        // The text of each last put, unless an update of the batch replaces it or its embedding.
        let (mut puts, mut deleted_ids) = (BTreeMap::new(), BTreeSet::new());
        for operation in operations {
            let Some(id) = operation.id else { continue };
            if operation.kind == OperationKind::Put {
                puts.insert(id, operation.text);
            } else if operation.kind == OperationKind::Delete {
                deleted_ids.insert(id);
            } else if operation.text.is_some() || operation.embedding.is_some() {
                puts.entry(id).and_modify(|text| *text = None);
            }
        }
        (puts.into_iter())
            .filter(|(id, _)| !deleted_ids.contains(id))
            .filter_map(|(id, text)| Some((id, self.select_later_fields(&targets[id], text)?)))
            .collect()
    }

    /// Returns the state of `target` with only the revisions that a put must keep, if there are any.
    /// Its ancestor is that put. A later embedding of an earlier text is kept if the put has that `text`.
    fn select_later_fields<'t>(
        &self,
        target: &'t Target<'_>,
        text: Option<&str>,
    ) -> Option<Record<'t>> {
        let timestamp = self.draft.timing.key_timestamp();
        let timestamp = timestamp.filter(|_| self.has_later_update(&target.memory))?;
        let mut later = target.to_record()?;
        let embedding = later.fields.revisions.get_revision(FieldId::EMBEDDING);
        later.fields.revisions = later.fields.revisions.select_later_than(timestamp);
        if embedding.timestamp > timestamp && text == Some(later.fields.text) {
            later.fields.revisions.record_write([FieldId::EMBEDDING], embedding);
        }
        later.ancestor = Some(Ancestor { generation: timestamp.into(), creation: timestamp });
        (!list_kept_fields(&later).is_empty()).then_some(later)
    }

    /// Encodes the merge of the `later` fields with `put`, which is `distance` entries earlier.
    pub(super) fn push_kept_fields<'r>(
        &mut self,
        (id, target): (&str, &Target<'_>),
        later: Record<'r>,
        put: Record<'r>,
        distance: usize,
    ) -> Result<(), StoreError> {
        tracing::debug!("keeping the updates that are later than a put");
        let (kept_fields, put_revisions) = (list_kept_fields(&later), put.fields.revisions.clone());
        let fields = Fields::merge_states(&[put.fields, later.fields]);
        let subject = "the length in bytes of the metadata with the keys of later updates";
        check_range(subject, fields.metadata.len(), 0, MAX_MERGED_METADATA_BYTES)?;
        let is_kept = |writer: &FieldWriter| kept_fields.binary_search(&{ writer.field }).is_ok();
        let mut field_writers =
            FieldWriter::list_for_frame(&put.provenance.field_writers, &put_revisions, distance);
        field_writers.retain(|writer| !is_kept(writer));
        field_writers.extend(later.provenance.field_writers.into_iter().filter(is_kept));
        field_writers.sort_by_key(|writer| writer.field);
        let replaced = ReplacedState {
            generation: later.ancestor.map(|ancestor| ancestor.generation),
            revisions: put_revisions.select_fields(FieldId::can_conflict),
        };
        let provenance = Provenance { replaced, field_writers, ..Provenance::default() };
        let record = Record { fields, ancestor: later.ancestor, entity_tag: None, provenance };
        self.push_record(OperationKind::Update, id, Some(&target.memory), &record);
        Ok(())
    }
}

/// Returns the sorted fields in which a put loses to the result of `select_later_fields`.
pub(super) fn list_kept_fields(later: &Record<'_>) -> Vec<FieldId> {
    let fields = later.fields.revisions.iter().map(|(field, _)| field);
    fields.filter(|field| field.can_conflict()).collect()
}
