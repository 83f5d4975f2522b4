//! The row keys that a plan depends on and writes, and the conflicts between them.

use std::collections::{BTreeMap, BTreeSet};

use recallstore_model::{Incarnation, LogPosition};
use recallstore_storage::{ExecutionMode, Row, RowKey};

use super::plan::FrameDraft;
use crate::store::snapshot::Snapshot;

/// The lists of `FrameDraft` with the same names. They are empty for a duplicate.
#[derive(Clone, Default)]
pub(super) struct PlanKeys {
    read: Vec<RowKey>,
    pub ordered: Vec<RowKey>,
    built_in: Vec<RowKey>,
    pub written: Vec<RowKey>,
    has_client_embedding: bool,
}

impl PlanKeys {
    pub fn take_from(draft: &mut FrameDraft) -> Self {
        Self {
            read: std::mem::take(&mut draft.read_keys),
            ordered: std::mem::take(&mut draft.ordered_keys),
            built_in: std::mem::take(&mut draft.built_in_keys),
            written: std::mem::take(&mut draft.written_keys),
            has_client_embedding: draft.has_client_embedding,
        }
    }

    /// Yields the keys whose change by a peer's entry outdates the plan.
    pub fn iter_dependencies(&self) -> impl Iterator<Item = RowKey> {
        self.read.iter().chain(&self.ordered).copied()
    }

    /// Whether a row at or after `planned_at` may have outdated the plan. It reads only the
    /// memtables, so it is true once a flush has passed `planned_at`. `own` is this replica's origin.
    pub fn may_be_outdated(
        &self,
        snapshot: &Snapshot,
        planned_at: LogPosition,
        own: Incarnation,
    ) -> bool {
        let rows = snapshot.rows();
        let is_foreign = |row: &Row| row.version.incarnation != own;
        planned_at < snapshot.layout.flushed_range().end
            || self.read.iter().any(|key| rows.may_have_changed(*key, planned_at))
            || (self.built_in.iter())
                .any(|key| rows.has_new_head(*key, planned_at, Row::may_have_client_embedding))
            || self.ordered.iter().any(|key| rows.has_new_head(*key, planned_at, is_foreign))
    }

    /// Whether a dependency has a row at or after `planned_at`, or its rows cannot be read. It also
    /// searches the runs, and so blocks.
    pub fn has_changed_since(&self, snapshot: &Snapshot, planned_at: LogPosition) -> bool {
        let (rows, is_new) = (snapshot.rows(), |row: &Row| row.position >= planned_at);
        self.iter_dependencies().any(|key| {
            rows.may_have_changed(key, planned_at)
                && !(rows.select_rows(key, is_new, 1, ExecutionMode::Blocking))
                    .is_ok_and(|new_rows| new_rows.is_empty())
        })
    }
}

/// The keys that several local writes change.
#[derive(Default)]
pub(super) struct WriteSet {
    /// Each key has whether one of its frames contains a client embedding.
    keys: BTreeMap<RowKey, bool>,
}

impl WriteSet {
    pub fn add_plan(&mut self, plan: &PlanKeys) {
        for key in &plan.written {
            *self.keys.entry(*key).or_default() |= plan.has_client_embedding;
        }
    }

    /// Whether a commit of these writes would outdate `plan`.
    pub fn outdates_plan(&self, plan: &PlanKeys) -> bool {
        plan.read.iter().any(|key| self.keys.contains_key(key))
            || plan.built_in.iter().any(|key| self.keys.get(key) == Some(&true))
    }
}

/// The keys that several plans need unchanged by local writes.
#[derive(Default)]
pub(super) struct ReadSet {
    read: BTreeSet<RowKey>,
    built_in: BTreeSet<RowKey>,
}

impl ReadSet {
    pub fn add_plan(&mut self, plan: &PlanKeys) {
        self.read.extend(&plan.read);
        self.built_in.extend(&plan.built_in);
    }

    /// Whether a commit of `plan` would outdate one of these plans.
    pub fn is_outdated_by(&self, plan: &PlanKeys) -> bool {
        plan.written.iter().any(|key| {
            self.read.contains(key) || plan.has_client_embedding && self.built_in.contains(key)
        })
    }
}
