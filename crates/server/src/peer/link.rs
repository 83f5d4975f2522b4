//! Moves messages between the replica and the two connections of an established link.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use parking_lot::RwLock;
use recallstore_replica::{Channel, Link, MAX_MESSAGE_BYTES, Message, Replica};
use tokio::io::{ReadHalf, WriteHalf};
use tokio::sync::{mpsc, oneshot};
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::timeout;

use super::framing::{MessageWriter, read_message};
use super::handshake::{Connection, PeerStream, is_disconnection};
use crate::host::ProcessHost;

/// A message of this size costs about 0.1 ms of CPU, several times a thread hand-off.
const LARGE_MESSAGE_BYTES: usize = 128 << 10;
/// Each side sends an empty message on an idle connection, which detects one that a firewall has
/// dropped. Heartbeats test only the control connection.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);

static NEXT_LINK_ID: AtomicU64 = AtomicU64::new(1);

struct OpenLink {
    /// The protocol's flow control bounds the queues.
    queues: Vec<(Channel, mpsc::UnboundedSender<Message>)>,
    /// Dropping it ends the link, even if a writer is blocked on a full socket.
    _close_signal: oneshot::Sender<()>,
}

/// The sending ends of the open links, by link id.
#[derive(Default)]
pub(crate) struct LinkTable(RwLock<HashMap<u64, OpenLink>>);

impl LinkTable {
    pub fn send_message(&self, link: Link, channel: Channel, message: Message) {
        if let Some(link) = self.0.read().get(&link.id)
            && let Some((_, queue)) = link.queues.iter().find(|queue| queue.0 == channel)
        {
            _ = queue.send(message);
        }
    }

    pub fn close_link(&self, link: Link) {
        self.0.write().remove(&link.id);
    }
}

/// Reports a link to the replica, and returns after it has been closed and reported as such.
pub(super) async fn run_link(
    replica: &Arc<Replica>,
    host: &ProcessHost,
    connections: [Connection; 2],
) {
    let link = Link { peer: connections[0].peer, id: NEXT_LINK_ID.fetch_add(1, Ordering::Relaxed) };
    let handshake_start = connections[0].handshake_start.min(connections[1].handshake_start);
    let mut queues = Vec::new();
    let channels = connections.map(|connection| {
        let (sender, receiver) = mpsc::unbounded_channel();
        queues.push((connection.channel, sender));
        run_channel(replica.clone(), link, connection.channel, connection.stream, receiver)
    });
    let (close_signal, closed) = oneshot::channel();
    host.links.0.write().insert(link.id, OpenLink { queues, _close_signal: close_signal });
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

async fn run_channel(
    replica: Arc<Replica>,
    link: Link,
    channel: Channel,
    stream: PeerStream,
    queue: mpsc::UnboundedReceiver<Message>,
) -> Result<()> {
    let (reader, writer) = tokio::io::split(stream);
    tokio::select! {
        result = receive_messages(replica, link, channel, reader) => result,
        result = send_messages(queue, writer) => result,
    }
}

async fn send_messages(
    mut queue: mpsc::UnboundedReceiver<Message>,
    writer: WriteHalf<PeerStream>,
) -> Result<()> {
    let mut writer = MessageWriter::new(writer);
    loop {
        let (head, payload) = match timeout(KEEPALIVE_INTERVAL, queue.recv()).await {
            Ok(Some(message)) => message.encode(),
            Ok(None) => return Ok(()),
            Err(_) => Default::default(),
        };
        writer.append_message(&head, &payload).await?;
        if queue.is_empty() {
            writer.flush().await?;
        }
        if payload.len() >= LARGE_MESSAGE_BYTES {
            // Control channels on this thread wait for the encryption of one message at most.
            tokio::task::yield_now().await;
        }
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
