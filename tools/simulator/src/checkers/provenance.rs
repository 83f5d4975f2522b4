//! Records, at each commit, what the writer had seen and which fields it wrote or lost.
//!
//! All of it comes from the request and from the model, and nothing from the entry's own sections.

mod state;

use std::collections::BTreeMap;
use std::rc::Rc;

use recallstore_model::{Dependencies, FieldId, OperationKind, VersionVector};
use recallstore_replica::WriteAction;

use super::commit::{Change, Commit};
use super::t2_one_write::KeptUpdates;
use crate::WriteIndex;
use crate::model::Record;
use crate::model::fields::{REPORTED_FIELDS, UpdateOrder, is_named};

pub use self::state::{Past, Provenance, Provenances, WriteId};

impl Past {
    fn new(commit: &Commit<'_>) -> Self {
        let convert_vector = |vector: &VersionVector| {
            let mut entries = Dependencies::default();
            entries.extend(vector.iter().map(|(origin, sequence)| (origin.incarnation, sequence)));
            entries
        };
        let mut certain = convert_vector(&commit.attempts[0].watermark_at_arrival);
        let mut possible = convert_vector(commit.held);
        let tokens = commit.attempts.iter().map(|attempt| &attempt.request.options.token);
        let mut session = Dependencies::default();
        for id in tokens.clone().flat_map(|token| token.iter_entry_ids()) {
            session.extend([id]);
            possible.extend([id]);
            let is_in_all = tokens.clone().all(|token| token.iter_entry_ids().any(|own| own == id));
            certain.extend(is_in_all.then_some(id));
        }
        Self { certain, possible, session }
    }
}

impl Provenances {
    pub fn find_provenance(&self, record: &Record) -> Option<&Provenance> {
        self.0.get(&record.get_id())
    }

    pub fn insert_all(&mut self, other: Self) {
        self.0.extend(other.0);
    }

    pub fn insert_merge(&mut self, merge: &Record, base: &Record) {
        let provenance = Provenance {
            write: WriteId::Merge,
            root: self.0.get(&base.root_source_id).and_then(|base| base.root),
            written_fields: Vec::new(),
            late_fields: Vec::new(),
            kept_fields: Vec::new(),
            held_positions: BTreeMap::new(),
            past: Rc::default(),
        };
        self.0.insert(merge.get_id(), provenance);
    }

    /// Call on the result of `derive_for_commit` for `changes`.
    pub fn insert_kept_updates(
        &mut self,
        write: WriteIndex,
        kept: &KeptUpdates,
        changes: &[Change],
    ) {
        let (id, records) =
            (kept.record.entry.as_entry().id(), changes.iter().map(|each| &each.record));
        for put in records.filter(|each| each.entry.as_entry().id() == id && !each.is_update()) {
            let provenance = self.0.get_mut(&put.get_id()).expect("each change has a provenance");
            provenance.kept_fields.clone_from(&kept.fields);
            let merge = Provenance {
                write: WriteId::KeptUpdates(write.0),
                root: provenance.root,
                written_fields: kept.fields.clone(),
                late_fields: Vec::new(),
                kept_fields: Vec::new(),
                held_positions: REPORTED_FIELDS
                    .map(|field| (field, put.get_position(field)))
                    .into(),
                past: provenance.past.clone(),
            };
            self.0.insert(kept.record.get_id(), merge);
        }
    }

    pub fn derive_for_commit(
        &self,
        commit: &Commit<'_>,
        write: WriteIndex,
        changes: &[Change],
    ) -> Self {
        let (past, mut derived) = (Rc::new(Past::new(commit)), Self::default());
        for (batch_index, Change { record, changes, base, .. }) in changes.iter().enumerate() {
            let entry = record.entry.as_entry();
            let id = match (&commit.write.input.action, record.get_operation()) {
                (_, OperationKind::Add) => {
                    WriteId::Add(entry.field_revisions().get_revision(FieldId::ROOT))
                }
                _ if !record.is_update() => WriteId::Replacement(write.0),
                (WriteAction::Import(_), _) => WriteId::ImportedUpdate(record.order),
                _ => WriteId::Update(write.0, batch_index),
            };
            let mut written_fields = Vec::from_iter(
                (REPORTED_FIELDS.into_iter())
                    .filter(|field| !record.is_update() || is_named(changes, *field)),
            );
            let stored =
                commit.simulation.model.find_memory(entry.assistant(), entry.id(), commit.held);
            let held =
                if record.is_update() { base.clone() } else { stored.map(|each| each.to_record()) };
            let held_root = (held.as_ref()).and_then(|held| {
                derived.0.get(&held.root_source_id).or(self.0.get(&held.root_source_id))?.root
            });
            let own_root =
                if let WriteId::Add(_) = id { id } else { WriteId::Replacement(write.0) };
            let has_own_root = held_root == Some(own_root);
            let is_late = |field: &usize| {
                if !record.is_update() {
                    return is_late_replacement(
                        commit,
                        record,
                        held.as_ref().filter(|_| !has_own_root),
                    );
                }
                let (_, writer) = record.fields.get_rank(*field);
                let is_own_request = writer.tie_breaker.is_same_request(record.order.tie_breaker);
                !(is_own_request || has_own_root && writer == UpdateOrder::default())
            };
            let get_positions =
                |held: &Record| REPORTED_FIELDS.map(|field| (field, held.get_position(field)));
            let late_fields = Vec::from_iter(written_fields.iter().copied().filter(is_late));
            // A delete that meets a later delete has nothing to write or to lose.
            if record.get_operation() == OperationKind::Delete
                && late_fields.is_empty()
                && held.iter().any(|held| held.generation > record.generation)
            {
                written_fields.clear();
            }
            let provenance = Provenance {
                write: id,
                root: if record.is_update() { held_root } else { Some(id) },
                late_fields,
                kept_fields: Vec::new(),
                written_fields,
                held_positions: held.iter().flat_map(get_positions).collect(),
                past: past.clone(),
            };
            derived.0.insert(record.get_id(), provenance);
        }
        derived
    }
}

/// Whether an add, put or delete is below the `held` version or hidden by a held erase.
fn is_late_replacement(commit: &Commit<'_>, record: &Record, held: Option<&Record>) -> bool {
    let (assistant, operation) = (record.entry.as_entry().assistant(), record.get_operation());
    let erase = commit.simulation.model.iter_versions(assistant, "", commit.held).next();
    let live =
        commit.simulation.model.find_live(assistant, record.entry.as_entry().id(), commit.held);
    let is_below = |held: &Record| {
        held.get_rank() > record.get_rank() && (operation.has_content() || live.is_some())
    };
    // Every erase hides a repeated add that joins the generation of an import.
    let import = held.filter(|_| record.generation.is_import());
    let creation = import.unwrap_or(record).creation;
    held.is_some_and(is_below)
        || operation.has_content() && erase.is_some_and(|erase| creation < erase.revision)
}
