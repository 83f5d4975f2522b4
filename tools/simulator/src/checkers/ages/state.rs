//! When each entry reached a node.

use std::time::Duration;

use recallstore_model::VersionVector;

/// The growth of what one node has held, oldest first.
#[derive(Default)]
pub struct Arrivals(pub(super) Vec<Arrival>);

pub(super) struct Arrival {
    pub(super) ever_held: VersionVector,
    pub(super) time: Duration,
    pub(super) running_time: Duration,
}
