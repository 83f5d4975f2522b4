//! Moves messages between the replica and the two connections of an established link.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use parking_lot::{Mutex, RwLock};
use recallstore_replica::{Channel, Host, Link, MAX_MESSAGE_BYTES, Message, Replica, Worker};
use tokio::io::{ReadHalf, WriteHalf};
use tokio::sync::oneshot;
use tokio::task::{JoinHandle, JoinSet};

use super::framing::read_message;
use super::handshake::{Connection, PeerStream, is_disconnection};
use super::outbox::Outbox;
use crate::host::ProcessHost;

/// A message of this size costs about 0.1 ms of CPU, several times a thread hand-off.
pub(super) const LARGE_MESSAGE_BYTES: usize = 128 << 10;
/// Each side sends an empty message on an idle connection, which detects one that a firewall has
/// dropped. Heartbeats test only the control connection.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);

static NEXT_LINK_ID: AtomicU64 = AtomicU64::new(1);

type PeerOutbox = Arc<Outbox<WriteHalf<PeerStream>>>;

struct OpenLink {
    outboxes: Vec<(Channel, PeerOutbox)>,
    /// Dropping it ends the link, even if a writer is blocked on a full socket.
    _close_signal: oneshot::Sender<()>,
}

/// The sending ends of the open links.
#[derive(Default)]
pub(crate) struct LinkTable {
    links_by_id: RwLock<HashMap<u64, OpenLink>>,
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

/// Reports a link to the replica, and returns after it has been closed and reported as such.
pub(super) async fn run_link(
    replica: &Arc<Replica>,
    host: &Arc<ProcessHost>,
    connections: [Connection; 2],
) {
    let link = Link { peer: connections[0].peer, id: NEXT_LINK_ID.fetch_add(1, Ordering::Relaxed) };
    let handshake_start = connections[0].handshake_start.min(connections[1].handshake_start);
    let mut outboxes = Vec::new();
    let channels = connections.map(|Connection { channel, stream, .. }| {
        let (reader, writer) = tokio::io::split(stream);
        let (host, replica) = (host.clone(), replica.clone());
        let outbox = Arc::new(Outbox::new(writer, move || host.wake_worker(Worker::Ship)));
        outboxes.push((channel, outbox.clone()));
        async move {
            tokio::select! {
                result = receive_messages(replica, link, channel, reader) => result,
                result = outbox.run_task(KEEPALIVE_INTERVAL) => Ok(result?),
            }
        }
    });
    let (close_signal, closed) = oneshot::channel();
    host.links
        .links_by_id
        .write()
        .insert(link.id, OpenLink { outboxes, _close_signal: close_signal });
    replica.handle_connect(link);

    // The replica takes what arrives on a new link as current. After a pause between the
    // handshake and `handle_connect`, the sockets could hold old heartbeats.
    let result = if host.has_stalled_since(handshake_start) {
        Err(anyhow!("this process was paused during the handshake"))
    } else {
        tracing::info!("connected to {}", link.peer);
        let mut tasks = JoinSet::from_iter(channels);
        tokio::select! {
            _ = closed => Ok(()),
            Some(Ok(result)) = tasks.join_next() => result,
        }
    };
    host.links.close_link(link);
    replica.handle_disconnect(link);
    match result {
        Ok(()) => tracing::info!("closed the link to {}", link.peer),
        Err(error) if is_disconnection(&error) => tracing::info!("{} closed its link", link.peer),
        Err(error) => tracing::warn!("the link to {} failed: {error:#}", link.peer),
    }
}

/// A large message is handled on another thread while the next one is decrypted on this one.
/// Only one is in progress at a time, which preserves the order.
async fn receive_messages(
    replica: Arc<Replica>,
    link: Link,
    channel: Channel,
    mut reader: ReadHalf<PeerStream>,
) -> Result<()> {
    let mut in_progress: Option<JoinHandle<Result<()>>> = None;
    loop {
        let previous = in_progress.take();
        let report_progress = || replica.handle_partial_message(link, channel);
        let read = read_message(&mut reader, MAX_MESSAGE_BYTES, IDLE_TIMEOUT, report_progress);
        let (bytes, ()) = tokio::try_join!(
            async { read.await.with_context(|| format!("cannot read the {channel:?} channel")) },
            async { if let Some(task) = previous { task.await? } else { Ok(()) } },
        )?;
        if bytes.is_empty() {
            continue;
        }
        let (is_large, replica) = (bytes.len() >= LARGE_MESSAGE_BYTES, replica.clone());
        let deliver_message = move || {
            replica.handle_message(link, Message::decode(bytes)?);
            Ok(())
        };
        if is_large {
            in_progress = Some(tokio::task::spawn_blocking(deliver_message));
            tokio::task::yield_now().await;
        } else {
            deliver_message()?;
        }
    }
}
