//! A query that the checkers judge when its answer arrives.

use std::time::Duration;

use recallstore_model::{ShardId, VersionVector};

use crate::clients::{Query, Session};

/// A query, with the state of its session and its replica when it arrived.
pub struct Read {
    pub query: Query,
    pub session: Session,
    pub(super) node: usize,
    pub(super) arrived_at: Duration,
    pub(super) watermark_at_arrival: VersionVector,
    pub(super) was_rebuilding: bool,
    pub(super) stored_id_at_arrival: ShardId,
}
