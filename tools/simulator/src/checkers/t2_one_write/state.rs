//! The updates that a repeated write must keep.

use crate::model::Record;

/// The merging update in which a late put keeps the `fields` of later updates.
pub struct KeptUpdates {
    pub record: Record,
    pub fields: Vec<usize>,
}
