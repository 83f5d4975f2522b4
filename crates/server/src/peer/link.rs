//! Moves messages between the replica and the two connections of an established link.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use recallstore_replica::{Channel, Host, Link, MAX_MESSAGE_BYTES, Message, Replica, Worker};
use tokio::io::{AsyncBufReadExt, ReadHalf};
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::task::{JoinHandle, JoinSet};

use super::Transport;
use super::framing::read_message;
use super::handshake::{Connection, PeerStream, Purpose, is_disconnection};
use super::link_table::{OpenLink, PeerOutbox};
use super::outbox::{LARGE_MESSAGE_BYTES, Outbox};
use super::placement::{BACKLOG_BYTES, Placement};
use super::stripes::StripeReceiver;
use crate::host::ProcessHost;

/// Each side sends an empty message on an idle connection, which detects one that a firewall has
/// dropped. Heartbeats test only the control connection.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);

/// The delay after stripes could not be opened. The bulk connection carries everything meanwhile.
const STRIPE_RETRY_DELAY: Duration = Duration::from_secs(10);

static NEXT_LINK_ID: AtomicU64 = AtomicU64::new(1);

/// Reports a link to the replica, and returns after it has been closed and reported as such.
pub(super) async fn run_link(transport: &Transport, connections: [Connection; 2]) {
    let Transport { replica, host, loops, .. } = transport;
    let link = Link { peer: connections[0].peer, id: NEXT_LINK_ID.fetch_add(1, Ordering::Relaxed) };
    let handshake_start = connections[0].handshake_start.min(connections[1].handshake_start);
    let (handshake_id, stripes) = (connections[0].link_id, StripeReceiver::new(IDLE_TIMEOUT));
    let mut outboxes = Vec::new();
    let channels = connections.map(|Connection { purpose, stream, .. }| {
        let channel = if purpose == Purpose::Bulk { Channel::Bulk } else { Channel::Control };
        let (reader, writer) = tokio::io::split(stream);
        let (host, replica, stripes) = (host.clone(), replica.clone(), stripes.clone());
        let outbox = Arc::new(Outbox::new(writer, move || host.wake_worker(Worker::Ship)));
        outboxes.push((channel, outbox.clone()));
        let (placement, queue) = (Placement::new(loops), outbox.clone());
        let reader_placement = placement.clone();
        let run_connection = async move {
            tokio::select! {
                result = receive_messages(replica, link, channel, reader, &stripes, &reader_placement) => result,
                result = outbox.run_task(KEEPALIVE_INTERVAL) => Ok(result?),
            }
        };
        async move { placement.run_task(run_connection, move || queue.count_queued_bytes()).await? }
    });
    let bulk = outboxes.iter().find(|(channel, _)| *channel == Channel::Bulk);
    let bulk = bulk.expect("the connections complement each other").1.clone();
    let (close_signal, mut closed) = watch::channel(());
    let open_link = OpenLink { link, handshake_id, outboxes, stripes, close_signal };
    host.links.links_by_id.write().insert(link.id, open_link);
    replica.peer_path().handle_connect(link);

    // The replica takes what arrives on a new link as current. After a pause between the
    // handshake and `handle_connect`, the sockets could hold old heartbeats.
    let result = if host.has_stalled_since(handshake_start) {
        Err(anyhow!("this process was paused during the handshake"))
    } else {
        tracing::info!("connected to {}", link.peer);
        let mut tasks = JoinSet::from_iter(channels);
        tokio::select! {
            _ = closed.changed() => Ok(()),
            error = stripe_on_demand(transport, link, handshake_id, &bulk) => Err(error),
            Some(Ok(result)) = tasks.join_next() => result,
        }
    };
    host.links.close_link(link);
    replica.peer_path().handle_disconnect(link);
    match result {
        Ok(()) => tracing::info!("closed the link to {}", link.peer),
        Err(error) if is_disconnection(&error) => tracing::info!("{} closed its link", link.peer),
        Err(error) => tracing::warn!("the link to {} failed: {error:#}", link.peer),
    }
}

/// Opens stripes whenever one connection limits `bulk`. It returns only the error of a stripe.
async fn stripe_on_demand(
    transport: &Transport,
    link: Link,
    handshake_id: u64,
    bulk: &PeerOutbox,
) -> anyhow::Error {
    let needs_stripes = || bulk.count_queued_bytes() > 0 && transport.is_remote(link.peer);
    loop {
        bulk.stripes.wait_for_demand(needs_stripes).await;
        match transport.dial_stripes(link.peer, handshake_id).await {
            Ok(streams) => {
                tracing::info!("sending to {} over {} more connections", link.peer, streams.len());
                if let Err(error) =
                    bulk.stripes.run_stripes(streams, bulk.stripes.wait_until_idle()).await
                {
                    return error.into();
                }
            }
            Err(error) => {
                tracing::warn!("cannot open more connections to {}: {error:#}", link.peer);
                tokio::time::sleep(STRIPE_RETRY_DELAY).await;
            }
        }
    }
}

/// Reads the stripe with `index` for the link that `connection` names, if that link is open.
pub(super) async fn accept_stripe(
    replica: &Replica,
    host: &ProcessHost,
    Connection { mut stream, peer, link_id, .. }: Connection,
    index: u8,
) {
    let found = (host.links.links_by_id.read().values())
        .find(|open| open.link.peer == peer && open.handshake_id == link_id)
        .map(|open| (open.link, open.stripes.clone(), open.close_signal.subscribe()));
    let Some((link, stripes, mut closed)) = found else { return };
    let report_progress = || replica.peer_path().handle_partial_message(link, Channel::Bulk);
    let read_stripe = async {
        // A dialer drops all stripes unused if one of their handshakes fails.
        if stream.fill_buf().await.is_ok_and(|bytes| !bytes.is_empty()) {
            stripes.read_stripe(index, stream, report_progress).await?;
        }
        anyhow::Ok(())
    };
    tokio::select! {
        _ = closed.changed() => {}
        result = read_stripe => if let Err(error) = result {
            tracing::warn!("a further connection from {peer} failed: {error:#}");
            host.links.close_link(link);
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
    stripes: &StripeReceiver,
    placement: &Placement,
) -> Result<()> {
    let peer_runtime = Handle::current();
    let mut in_progress: Option<JoinHandle<Result<()>>> = None;
    loop {
        let previous = in_progress.take();
        let report_progress = || {
            placement.record_backlog();
            replica.peer_path().handle_partial_message(link, channel);
        };
        let read = read_message(&mut reader, MAX_MESSAGE_BYTES, IDLE_TIMEOUT, report_progress);
        let read = async { stripes.resolve_message(read.await?).await };
        let (bytes, ()) = tokio::try_join!(
            async { read.await.with_context(|| format!("cannot read the {channel:?} channel")) },
            async { if let Some(task) = previous { task.await? } else { Ok(()) } },
        )?;
        if bytes.is_empty() {
            continue;
        }
        if bytes.len() >= BACKLOG_BYTES {
            placement.record_backlog();
        }
        let (is_large, replica) = (bytes.len() >= LARGE_MESSAGE_BYTES, replica.clone());
        let deliver_message = move || {
            replica.peer_path().handle_message(link, Message::decode(bytes)?);
            Ok(())
        };
        if is_large {
            in_progress = Some(peer_runtime.spawn_blocking(deliver_message));
            tokio::task::yield_now().await;
        } else {
            deliver_message()?;
        }
    }
}
