//! A write that has been planned, and waits for its commit.

use std::sync::Arc;

use recallstore_model::{Entries, LogPosition, RequestIdentity, Timestamp};

use super::keys::PlanKeys;
use super::plan::{FilterMatches, FrameDraft, ViewSummary};
use super::timing::WriteTiming;
use crate::control::state::ControlState;
use crate::error::MAX_NON_BLOCKING_WORK_BYTES;
use crate::store::disk_space::WriteClass;
use crate::{ApiKey, RequiredWrites, WriteRequest};

/// A validated write that has left no trace yet.
pub struct PreparedWrite {
    /// The caller's key. The commit refuses the write if that is revoked by then.
    pub api_key: Option<Arc<ApiKey>>,
    pub(super) request: Arc<WriteRequest>,
    pub(super) identity: Option<RequestIdentity>,
    /// As it was on arrival, before any plan.
    pub(super) timing: WriteTiming,
    pub(super) plan: Plan,
    pub(super) keys: PlanKeys,
    /// The end of the log in the snapshot that `plan` is based on.
    pub(super) planned_at: LogPosition,
    pub(super) scans: IndexScans,
}

pub(super) enum Plan {
    Commit(Box<FrameDraft>),
    /// The log holds this attempt of the same request.
    Duplicate(Entries),
}

impl Plan {
    pub(super) fn take_keys(&mut self) -> PlanKeys {
        match self {
            Self::Commit(draft) => PlanKeys::take_from(draft),
            Self::Duplicate(_) => PlanKeys::default(),
        }
    }
}

/// What a write has read from the index. It is kept, so that a repeated plan loads no view.
#[derive(Default)]
pub(super) struct IndexScans {
    pub matches: Option<Box<FilterMatches>>,
    pub(super) view: Option<Box<ViewSummary>>,
}

impl PreparedWrite {
    /// Whether the log already holds an attempt of this request.
    pub fn is_duplicate(&self) -> bool {
        matches!(self.plan, Plan::Duplicate(_))
    }

    /// Returns the states whose ETags have matched. No member may hold a later version (C7).
    pub fn get_version_bounds(&self) -> &[crate::VersionBound] {
        match &self.plan {
            Plan::Commit(draft) => &draft.version_bounds,
            Plan::Duplicate(_) => &[],
        }
    }

    /// Says what the host must fetch from the other members before it submits this write.
    pub fn get_required_writes(&self) -> RequiredWrites {
        match &self.plan {
            Plan::Commit(draft) => draft.required_writes,
            Plan::Duplicate(_) => RequiredWrites::None,
        }
    }

    /// Returns the timestamp that the commit must use, if the idempotency key fixes one.
    pub(super) fn get_key_timestamp(&self) -> Option<Timestamp> {
        match &self.plan {
            Plan::Commit(draft) => draft.timing.key_timestamp(),
            Plan::Duplicate(_) => None,
        }
    }

    /// Whether the write has an id of which the replica has no row.
    pub(super) fn has_new_id(&self) -> bool {
        matches!(&self.plan, Plan::Commit(draft) if draft.has_new_id)
    }

    /// Whether its plan is too long for an event loop.
    pub(super) fn is_expensive(&self) -> bool {
        matches!(&self.plan, Plan::Commit(draft) if draft.work_bytes > MAX_NON_BLOCKING_WORK_BYTES)
    }

    pub(super) fn get_class(&self, control: &ControlState) -> WriteClass {
        let has_ineffective_removal =
            matches!(&self.plan, Plan::Commit(draft) if draft.has_ineffective_removal);
        WriteClass::new(&self.request, has_ineffective_removal, control)
    }

    /// Returns the number of bytes that the commit will append to the log.
    pub fn byte_count(&self) -> usize {
        match &self.plan {
            Plan::Commit(draft) => draft.builder.byte_count(),
            Plan::Duplicate(_) => 0,
        }
    }
}
