//! What each writer had seen, and which fields it wrote or lost.

use std::collections::BTreeMap;
use std::rc::Rc;

use recallstore_model::{Dependencies, Revision};

use crate::model::fields::UpdateOrder;
use crate::model::{EntryId, Position};

/// By entry. The entries of repairs have none.
#[derive(Default)]
pub struct Provenances(pub(super) BTreeMap<EntryId, Provenance>);

/// Equal for the attempts of one write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum WriteId {
    /// The `ROOT` revision, which imports of equal content share.
    Add(Revision),
    /// A put or delete with the updates that follow it in its batch, or an erase.
    Replacement(usize),
    /// The request and the index in its batch.
    Update(usize, usize),
    ImportedUpdate(UpdateOrder),
    Merge,
    /// The request of the late put.
    KeptUpdates(usize),
}

#[derive(Clone)]
pub struct Provenance {
    pub write: WriteId,
    /// The put or add that the entry descends from. `None` after a repair.
    pub root: Option<WriteId>,
    pub written_fields: Vec<usize>,
    /// Those in which it arrived superseded.
    pub late_fields: Vec<usize>,
    /// Those in which a late put started its generation, but kept a later value.
    pub kept_fields: Vec<usize>,
    /// What its replica held for each field.
    pub held_positions: BTreeMap<usize, Position>,
    pub past: Rc<Past>,
}

#[derive(Default)]
pub struct Past {
    /// What the replica held at the request's arrival, and what the token of every attempt names.
    pub certain: Dependencies,
    /// What the replica held at the commit, and what the token of any attempt names.
    pub possible: Dependencies,
    /// What the token of any attempt names.
    pub session: Dependencies,
}
