//! A TCP proxy that can stop or delay the traffic between two replicas.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::BytesMut;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Semaphore, mpsc, watch};
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::Instant;

use crate::RUNTIME;

const CHUNK_BYTES: usize = 256 << 10;
/// The bytes on their way in one direction. With Linux's default send buffer, a TCP connection
/// carries twice as many in each round trip.
const WINDOW_BYTES: usize = 2 << 20;
/// Connections take turns on a shared link after at least this many bytes.
const MIN_LINK_PACKET_BYTES: usize = 16 << 10;
/// A packet takes several ticks of tokio's timer, or the timer would limit a fast link.
const MAX_LINK_PACKETS_PER_SECOND: u64 = 500;

/// A link of limited bandwidth that several connections share.
pub(crate) struct SharedLink {
    bytes_per_second: u64,
    busy_until: Mutex<Instant>,
}

impl SharedLink {
    pub fn new(bytes_per_second: u64) -> Self {
        Self { bytes_per_second, busy_until: Instant::now().into() }
    }

    fn get_packet_bytes(&self) -> usize {
        MIN_LINK_PACKET_BYTES.max((self.bytes_per_second / MAX_LINK_PACKETS_PER_SECOND) as usize)
    }

    /// Queues `byte_count` bytes, and returns the time at which they have crossed the link.
    fn enqueue_bytes(&self, byte_count: usize) -> Instant {
        let mut busy_until = self.busy_until.lock().expect("no holder panics");
        let duration = Duration::from_secs_f64(byte_count as f64 / self.bytes_per_second as f64);
        *busy_until = Instant::now().max(*busy_until) + duration;
        *busy_until
    }
}

#[derive(Clone, Default)]
pub(crate) struct Conditions {
    /// Nothing is delivered and no connection is reset, so only a timeout detects the partition.
    pub is_partitioned: bool,
    pub one_way_delay: Duration,
    pub link: Option<Arc<SharedLink>>,
}

#[derive(Default)]
struct Shared {
    conditions: watch::Sender<Conditions>,
    bytes_to_target: AtomicU64,
    bytes_from_target: AtomicU64,
}

pub(crate) struct Proxy {
    pub address: SocketAddr,
    shared: Arc<Shared>,
    task: JoinHandle<io::Result<()>>,
}

impl Proxy {
    pub fn start(target: SocketAddr) -> io::Result<Self> {
        let listener = std::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        listener.set_nonblocking(true)?;
        let (address, shared) = (listener.local_addr()?, Arc::<Shared>::default());
        let task = RUNTIME.spawn(shared.clone().accept_connections(listener, target));
        Ok(Self { address, shared, task })
    }

    pub fn modify_conditions(&self, modify: impl FnOnce(&mut Conditions)) {
        self.shared.conditions.send_modify(modify);
    }

    pub fn get_bytes_to_target(&self) -> u64 {
        self.shared.bytes_to_target.load(Ordering::Relaxed)
    }

    pub fn get_bytes_from_target(&self) -> u64 {
        self.shared.bytes_from_target.load(Ordering::Relaxed)
    }
}

impl Drop for Proxy {
    fn drop(&mut self) {
        self.task.abort();
    }
}

impl Shared {
    async fn accept_connections(
        self: Arc<Self>,
        listener: std::net::TcpListener,
        target: SocketAddr,
    ) -> io::Result<()> {
        let listener = TcpListener::from_std(listener)?;
        let mut connections = JoinSet::new();
        loop {
            let (client, _) = listener.accept().await?;
            connections.spawn(self.clone().relay_connection(client, target));
            while connections.try_join_next().is_some() {}
        }
    }

    async fn relay_connection(
        self: Arc<Self>,
        mut client: TcpStream,
        target: SocketAddr,
    ) -> io::Result<()> {
        let mut server = TcpStream::connect(target).await?;
        client.set_nodelay(true)?;
        server.set_nodelay(true)?;
        let (client_reader, client_writer) = client.split();
        let (server_reader, server_writer) = server.split();
        tokio::try_join!(
            self.forward_bytes(client_reader, server_writer, &self.bytes_to_target),
            self.forward_bytes(server_reader, client_writer, &self.bytes_from_target),
        )?;
        Ok(())
    }

    /// Reads ahead of the writer, so that a delay limits the throughput only as it does with TCP.
    async fn forward_bytes(
        &self,
        mut reader: ReadHalf<'_>,
        mut writer: WriteHalf<'_>,
        byte_count: &AtomicU64,
    ) -> io::Result<()> {
        let window = &Semaphore::new(WINDOW_BYTES);
        let (sender, mut receiver) = mpsc::unbounded_channel();
        let read_chunks = async move {
            let mut buffer = BytesMut::with_capacity(CHUNK_BYTES);
            while let Ok(1..) = reader.read_buf(&mut buffer).await {
                let permit = window.acquire_many(buffer.len().min(WINDOW_BYTES) as u32).await;
                let chunk = (Instant::now(), buffer.split().freeze(), permit);
                sender.send(chunk).map_err(|_| io::ErrorKind::BrokenPipe)?;
                buffer.reserve(CHUNK_BYTES / 4);
            }
            Ok(())
        };
        let write_chunks = async {
            let mut conditions = self.conditions.subscribe();
            while let Some((arrival, chunk, _permit)) = receiver.recv().await {
                let healed = conditions.wait_for(|conditions| !conditions.is_partitioned);
                let Conditions { one_way_delay: delay, link, .. } =
                    healed.await.map_err(io::Error::other)?.clone();
                if !delay.is_zero() {
                    tokio::time::sleep_until(arrival + delay).await;
                }
                let packet_bytes =
                    link.as_ref().map_or(chunk.len(), |link| link.get_packet_bytes());
                for packet in chunk.chunks(packet_bytes) {
                    if let Some(link) = &link {
                        tokio::time::sleep_until(link.enqueue_bytes(packet.len())).await;
                    }
                    writer.write_all(packet).await?;
                    byte_count.fetch_add(packet.len() as u64, Ordering::Relaxed);
                }
            }
            writer.shutdown().await
        };
        tokio::try_join!(read_chunks, write_chunks).map(drop)
    }
}
