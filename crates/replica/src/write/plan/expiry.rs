//! Plans the deletes of expired memories, and keeps updates away from such memories.

use recallstore_model::{
    Content, DateTime, EntryDraft, EntryHistory, ErrorCode, OperationKind, StoreError,
};
use recallstore_storage::StorageResult;

use super::{FrameDraft, Planner};
use crate::ExpiredMemory;

/// The earliest expiry among the memories that a frame updates, with the id of that memory.
pub(in crate::write) type FirstExpiry = Option<(DateTime, String)>;

impl Planner<'_> {
    /// Encodes a delete for each of `memories` that still has the same versions.
    pub fn plan_expiry(&mut self, memories: &[ExpiredMemory]) -> StorageResult<()> {
        for ExpiredMemory { id, expires_at, versions } in memories {
            let memory = self.find_memory(id)?;
            self.draft.read_keys.push(memory.key);
            if !memory.heads.iter().map(|row| &row.version).eq(versions) {
                tracing::debug!("keeping an expired memory that was written again");
                continue;
            }
            tracing::debug!("deleting an expired memory");
            let history = EntryHistory {
                parents: &self.list_parents(versions.iter().copied()),
                // Any later put wins over this delete, because it wins over that generation.
                min_timestamp: versions[0].generation.add_steps(1).to_timestamp(),
                ..EntryHistory::default()
            };
            let (operation, assistant) = (OperationKind::Delete, self.assistant);
            let content = Content { expires_at: Some(*expires_at), ..Content::default() };
            self.push_entry(
                EntryDraft { operation, assistant, id, content, ancestor: None },
                &history,
            );
        }
        Ok(())
    }

    /// Refuses an update of the memory `id` if it has expired, and otherwise makes the commit check
    /// that again.
    pub(super) fn check_update_expiry(
        &mut self,
        id: &str,
        expires_at: Option<DateTime>,
    ) -> Result<(), StoreError> {
        let Some(expires_at) = expires_at else { return Ok(()) };
        if self.draft.first_expiry.as_ref().is_none_or(|(first, _)| expires_at < *first) {
            self.draft.first_expiry = Some((expires_at, id.to_owned()));
        }
        self.draft.check_expiry(|| self.context.date)
    }
}

impl FrameDraft {
    /// Fails if the frame updates a memory that has expired at the result of `read_date`.
    pub fn check_expiry(&self, read_date: impl FnOnce() -> DateTime) -> Result<(), StoreError> {
        match &self.first_expiry {
            Some((expires_at, id)) if *expires_at <= read_date() => {
                tracing::debug!("refusing an update of an expired memory");
                let message = format!("If-Match failed: memory {id:?} expired at {expires_at}");
                Err(StoreError::new(ErrorCode::PreconditionFailed, message))
            }
            _ => Ok(()),
        }
    }
}
