//! The operator's requests.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use recallstore_model::ErrorCode;

#[derive(Default)]
pub struct Operator {
    /// Until then all replicas know the same members, so greetings and their checks are skipped.
    pub has_sent_request: bool,
    /// Whether a disk was reverted to a snapshot from before a proposal or an activation.
    pub has_restored_early_snapshot: bool,
    /// The unfinished request for each node, and the results of its attempts.
    pub requests: BTreeMap<usize, (MemberRequest, Vec<PendingResult>)>,
    /// Every attempt, with the node that it adds or removes.
    pub(super) attempts: Vec<(MemberRequest, usize, PendingResult)>,
}

/// The result of a request, once it has one.
pub type PendingResult = Arc<Mutex<Option<Result<(), ErrorCode>>>>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MemberRequest {
    Add,
    Drain,
    RemoveUnreachable,
    Force,
}
