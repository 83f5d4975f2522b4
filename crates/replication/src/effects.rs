//! The output of the protocol: the actions for the caller, and whether a new view is due.

use std::collections::VecDeque;
use std::sync::Arc;

use recallstore_model::Sequence;

use crate::cluster_state::ClusterState;
use crate::message::{Channel, Link, Message, Stream};

#[derive(Debug)]
pub enum Action {
    Send {
        link: Link,
        channel: Channel,
        message: Message,
    },
    CloseLink(Link),
    /// Read frames from the log and pass them to `Replicator::handle_log_read`.
    ReadLog(LogRead),
    /// Make this view visible to requests before the next commit.
    PublishView(Arc<ClusterState>),
}

/// A request to read the frames of `stream.origin` that follow `after`.
#[derive(Clone, Copy, Debug)]
pub struct LogRead {
    pub link: Link,
    /// The connection of `link` that will carry the frames.
    pub channel: Channel,
    pub stream: Stream,
    pub after: Sequence,
    /// The receiver's remaining credit. No frame may start after this many bytes.
    pub max_bytes: usize,
}

/// Collects the effects of the protocol's components.
///
/// Invariant: the caller gets the actions in the order in which they were added.
pub(crate) struct Effects {
    actions: VecDeque<Action>,
    /// Whether the readiness, the connected peers or the active origins have changed since the last
    /// view. The next tick then publishes a view and sends heartbeats.
    is_view_stale: bool,
}

impl Effects {
    pub fn new() -> Self {
        Self { actions: VecDeque::new(), is_view_stale: true }
    }

    pub fn push_action(&mut self, action: Action) {
        self.actions.push_back(action);
    }

    pub fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    pub fn send_control(&mut self, link: Link, message: Message) {
        self.actions.push_back(Action::Send { link, channel: Channel::Control, message });
    }

    pub fn is_view_stale(&self) -> bool {
        self.is_view_stale
    }

    pub fn invalidate_view(&mut self) {
        self.is_view_stale = true;
    }

    pub fn invalidate_view_if(&mut self, has_changed: bool) {
        self.is_view_stale |= has_changed;
    }

    pub fn publish_view(&mut self, view: ClusterState) {
        self.actions.push_back(Action::PublishView(Arc::new(view)));
        self.is_view_stale = false;
    }
}
