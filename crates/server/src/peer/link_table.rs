//! The open links, through which the host sends its messages.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::{Mutex, RwLock};
use recallstore_replica::{Channel, Link, Message};
use tokio::io::WriteHalf;
use tokio::sync::watch;

use super::handshake::PeerStream;
use super::outbox::Outbox;
use super::stripes::StripeReceiver;

pub(super) type PeerOutbox = Arc<Outbox<WriteHalf<PeerStream>>>;

pub(super) struct OpenLink {
    pub(super) link: Link,
    /// The id that both ends know from the handshake.
    pub(super) handshake_id: u64,
    pub(super) outboxes: Vec<(Channel, PeerOutbox)>,
    pub(super) stripes: Arc<StripeReceiver>,
    /// Dropping it ends the link and its stripes, even if a writer is blocked on a full socket.
    pub(super) close_signal: watch::Sender<()>,
}

/// The sending ends of the open links.
#[derive(Default)]
pub(crate) struct LinkTable {
    pub(super) links_by_id: RwLock<HashMap<u64, OpenLink>>,
    /// The outboxes that wait for `flush_messages`.
    unflushed: Mutex<Vec<PeerOutbox>>,
}

impl LinkTable {
    pub fn send_message(&self, link: Link, channel: Channel, message: &Message) {
        if let Some(outbox) = self.find_outbox(link, channel)
            && outbox.queue_message(message)
        {
            outbox.wake_task();
        }
    }

    /// Like `send_message`, but the caller must call `flush_messages` soon.
    pub fn queue_message(&self, link: Link, channel: Channel, message: &Message) {
        if let Some(outbox) = self.find_outbox(link, channel)
            && outbox.queue_message(message)
        {
            self.unflushed.lock().push(outbox);
        }
    }

    pub fn flush_messages(&self) {
        let outboxes = std::mem::take(&mut *self.unflushed.lock());
        outboxes.iter().for_each(|outbox| outbox.flush_queue());
    }

    pub fn is_channel_congested(&self, link: Link, channel: Channel) -> bool {
        self.find_outbox(link, channel).is_some_and(|outbox| outbox.is_congested())
    }

    /// Returns the size of the messages that wait for their sockets.
    pub fn count_queued_bytes(&self) -> u64 {
        let links = self.links_by_id.read();
        let outboxes = links.values().flat_map(|link| &link.outboxes);
        outboxes.map(|(_, outbox)| outbox.count_queued_bytes() as u64).sum()
    }

    pub fn close_link(&self, link: Link) {
        self.links_by_id.write().remove(&link.id);
    }

    fn find_outbox(&self, link: Link, channel: Channel) -> Option<PeerOutbox> {
        let links = self.links_by_id.read();
        let (_, outbox) = links.get(&link.id)?.outboxes.iter().find(|each| each.0 == channel)?;
        Some(outbox.clone())
    }
}
