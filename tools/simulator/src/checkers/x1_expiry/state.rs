//! The deletes of expired memories, and the writes that they must not destroy.

use std::collections::BTreeMap;

use recallstore_model::{DateTime, Generation, VersionVector};

use crate::model::EntryId;

#[derive(Default)]
pub struct Expiries {
    pub(super) deletes: Vec<ExpiryDelete>,
    /// The true time at which each client's entry was committed.
    pub(super) commit_dates: BTreeMap<EntryId, DateTime>,
    /// Whether any client's entry has an expiry.
    pub(super) has_expiry: bool,
}

pub(super) struct ExpiryDelete {
    pub id: EntryId,
    pub expires_at: DateTime,
    /// That of the deleted memory.
    pub generation: Generation,
    /// The entries that its replica held.
    pub held: VersionVector,
    /// Whether the clock of every member had ever been ahead.
    pub may_be_early: bool,
}
