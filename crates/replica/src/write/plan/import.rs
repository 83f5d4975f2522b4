//! Plans an import, which writes only the ids that were never written.
//!
//! Its entries are adds, the lowest versions. So even on a replica that lacks a later put, update,
//! delete or erase of an id, an import cannot undo it.

use std::collections::BTreeMap;

use recallstore_model::metadata::is_equal_metadata;
use recallstore_model::{
    EntryDraft, EntryHistory, Fields, ImportOutcome, OperationKind, OwnedEntry, Revision,
    Timestamp, WriterId,
};
use recallstore_storage::reduce_memory_charge;

use super::Planner;
use super::operation::build_fields;
use crate::MemoryInput;
use crate::error::Failure;
use crate::stored_memory::StoredMemory;
use crate::write::validate::OperationFields;

impl Planner<'_> {
    pub fn plan_import(&mut self, memories: &[(String, MemoryInput)]) -> Result<(), Failure> {
        self.follow_erase();
        let mut created = BTreeMap::new();
        for operation in memories.iter().map(OperationFields::from) {
            let id = operation.id.unwrap_or_default();
            // Imports of equal content are one version, with one ETag.
            let writer = WriterId::new(&operation.compute_fingerprint(0, true).to_le_bytes(), 0);
            let root = Revision { timestamp: Timestamp(0), writer };
            let fields = build_fields(operation, Some(root), self.context.config.dimension);
            let stored = self.find_memory(id)?;
            self.draft.read_keys.push(stored.key);
            let outcome = if let Some(earlier) = created.get(id) {
                compare_fields(earlier, &fields)
            } else if stored.heads.is_empty() {
                let (operation, assistant, content) =
                    (OperationKind::Add, self.assistant, fields.as_content());
                let history =
                    EntryHistory { revisions: fields.revisions.clone(), ..EntryHistory::default() };
                self.push_entry(
                    EntryDraft { operation, assistant, id, content, ancestor: None },
                    &history,
                );
                created.insert(id, fields);
                ImportOutcome::Created
            } else {
                self.compare_with_stored(&stored, &fields)?
            };
            self.draft.outcome.import_outcomes.push(outcome);
        }
        Ok(())
    }

    fn compare_with_stored(
        &mut self,
        stored: &StoredMemory,
        fields: &Fields<'_>,
    ) -> Result<ImportOutcome, Failure> {
        let rows = stored.heads.iter().chain(stored.find_hiding_erase());
        self.draft.outcome.relied_on.extend(rows.map(|row| row.version.entry_id()));
        if stored.find_hiding_erase().is_some() {
            return Ok(ImportOutcome::Erased);
        }
        if !stored.is_live() {
            return Ok(ImportOutcome::Deleted);
        }
        let sources = stored.read_sources(self.context.snapshot, self.context.mode)?;
        reduce_memory_charge(0);
        Ok(compare_fields(&Fields::from_entries(sources.iter().map(OwnedEntry::as_entry)), fields))
    }
}

fn compare_fields(stored: &Fields<'_>, imported: &Fields<'_>) -> ImportOutcome {
    let is_equal = stored.text == imported.text
        && stored.embedding_kind == imported.embedding_kind
        && stored.embedding_bytes == imported.embedding_bytes
        && is_equal_metadata(&stored.metadata, &imported.metadata);
    if is_equal { ImportOutcome::Unchanged } else { ImportOutcome::Different }
}
