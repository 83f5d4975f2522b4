//! Lets the members agree on the next horizon, as in an atomic commit
//! (journal/horizon-agreement.md).
//!
//! A new horizon and the admission of a disk below it exclude each other. A member first *proposes*
//! the horizon. It is *prepared* once all members have stored the proposal, and *committed* once all
//! have stored that. A member that has not seen it prepared can *abort* it, and admit such a disk.

use recallstore_model::Timestamp;
use serde::{Deserialize, Serialize};

/// The greatest horizon that has reached each phase. No field ever falls.
///
/// Invariant: at most one proposal is undecided, and no proposal is both committed and aborted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HorizonVote {
    pub proposed: Timestamp,
    pub prepared: Timestamp,
    pub aborted: Timestamp,
    /// Only this horizon can be logged.
    pub committed: Timestamp,
}

impl HorizonVote {
    /// Returns the proposal that is neither committed nor aborted.
    pub fn find_undecided(&self) -> Option<Timestamp> {
        Some(self.proposed).filter(|proposed| *proposed > self.committed.max(self.aborted))
    }

    /// Returns the clean time below which a disk is obsolete. All current disks have stored a
    /// prepared proposal, so none is below it unless it was aborted.
    pub fn get_min_clean_time(&self) -> Timestamp {
        if self.prepared > self.aborted {
            self.prepared.max(self.committed)
        } else {
            self.committed
        }
    }

    pub(super) fn merge_vote(&mut self, other: Self) {
        self.proposed = self.proposed.max(other.proposed).max(other.committed);
        self.prepared = self.prepared.max(other.prepared);
        self.aborted = self.aborted.max(other.aborted);
        self.committed = self.committed.max(other.committed);
    }

    /// Returns a vote that has neither the abort nor the prepared proposal which that has voided.
    pub(super) fn omit_abort(self) -> Self {
        Self { prepared: self.get_min_clean_time(), aborted: Timestamp(0), ..self }
    }
}
