//! Opens TCP connections to one peer without waiting for DNS each time.
//!
//! A lookup takes 5 s while the first name server is silent. So it runs in the background and
//! without a timeout, and connections use the addresses of the last lookup that succeeded.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use futures_util::StreamExt;
use futures_util::future::try_join_all;
use futures_util::stream::FuturesUnordered;
use tokio::net::TcpStream;
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::{Instant, sleep_until, timeout};

/// Applies to each address, so that one which drops packets does not hide the others.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// The kernel repeats a lost SYN only after 1 s, for which a healed link would stay unused.
const ATTEMPT_INTERVAL: Duration = Duration::from_millis(250);
const MIN_LOOKUP_INTERVAL: Duration = Duration::from_secs(1);

type LookupResult = io::Result<Vec<SocketAddr>>;

pub(crate) struct Connector {
    resolve_addresses: Arc<dyn Fn() -> LookupResult + Send + Sync>,
    addresses: Vec<SocketAddr>,
    last_connected_address: Option<SocketAddr>,
    /// The addresses at which a handshake has failed, the latest one last.
    failed_addresses: Vec<SocketAddr>,
    lookup: Option<JoinHandle<LookupResult>>,
    next_lookup_at: Instant,
}

impl Connector {
    pub fn new(peer_address: String) -> Self {
        Self::with_resolver(move || peer_address.to_socket_addrs().map(Vec::from_iter))
    }

    fn with_resolver(resolve_addresses: impl Fn() -> LookupResult + Send + Sync + 'static) -> Self {
        Self {
            resolve_addresses: Arc::new(resolve_addresses),
            addresses: Vec::new(),
            last_connected_address: None,
            failed_addresses: Vec::new(),
            lookup: None,
            next_lookup_at: Instant::now(),
        }
    }

    /// Opens `N` connections to the first address that accepts them.
    pub async fn open_sockets<const N: usize>(&mut self) -> Result<[TcpStream; N]> {
        self.refresh_addresses().await?;
        let mut failure = anyhow!("the name has no address");
        for &address in &self.addresses {
            let connect = || try_join_all([address; N].map(TcpStream::connect));
            match timeout(CONNECT_TIMEOUT, race_attempts(connect)).await {
                Ok(Ok(sockets)) => {
                    self.last_connected_address = Some(address);
                    return Ok(sockets.try_into().expect("there are N sockets"));
                }
                Ok(Err(error)) => failure = error.into(),
                Err(_) => failure = anyhow!("connect timeout at {address}"),
            }
        }
        Err(failure)
    }

    /// Tries the address of the latest sockets last from now on, because a proxy without a backend
    /// accepts connections too.
    pub fn record_handshake_failure(&mut self) {
        let latest = self.last_connected_address.take();
        self.failed_addresses
            .retain(|address| Some(*address) != latest && self.addresses.contains(address));
        self.failed_addresses.extend(latest);
    }

    /// Waits for the lookup, and fails with it, only if no earlier one has succeeded.
    async fn refresh_addresses(&mut self) -> Result<()> {
        let must_wait = self.addresses.is_empty();
        if must_wait && Instant::now() < self.next_lookup_at {
            sleep_until(self.next_lookup_at).await;
        }
        if self.lookup.is_none() && Instant::now() >= self.next_lookup_at {
            self.next_lookup_at = Instant::now() + MIN_LOOKUP_INTERVAL;
            let resolve_addresses = self.resolve_addresses.clone();
            self.lookup = Some(spawn_blocking(move || resolve_addresses()));
        }
        if let Some(lookup) = self.lookup.take_if(|lookup| must_wait || lookup.is_finished()) {
            match lookup.await? {
                Ok(addresses) => self.addresses = addresses,
                Err(error) if must_wait => return Err(error).context("cannot resolve the name"),
                Err(_) => {}
            }
        }
        self.addresses.sort_by_key(|address| {
            let failure_index = self.failed_addresses.iter().position(|failed| failed == address);
            (Some(*address) != self.last_connected_address, failure_index)
        });
        Ok(())
    }
}

/// Starts an attempt in each `ATTEMPT_INTERVAL`, and returns the result of the first that ends.
async fn race_attempts<F: Future>(start_attempt: impl Fn() -> F) -> F::Output {
    let mut attempts = FuturesUnordered::new();
    loop {
        attempts.push(start_attempt());
        if let Ok(Some(result)) = timeout(ATTEMPT_INTERVAL, attempts.next()).await {
            return result;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;
    use std::sync::atomic::{AtomicU32, Ordering};
    use std::sync::mpsc;

    use parking_lot::Mutex;

    use super::*;

    fn bind_listener() -> (TcpListener, SocketAddr) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        (listener, address)
    }

    async fn connect_once(connector: &mut Connector) -> SocketAddr {
        let [socket] = connector.open_sockets().await.unwrap();
        socket.peer_addr().unwrap()
    }

    #[tokio::test]
    async fn known_addresses_are_used_while_lookups_hang_or_fail_and_until_they_change() {
        let [(_old_listener, old), (_new_listener, new)] = [(); 2].map(|()| bind_listener());
        let (answers, receiver) = mpsc::channel::<LookupResult>();
        let receiver = Mutex::new(receiver);
        let mut connector =
            Connector::with_resolver(move || receiver.lock().recv().map_err(io::Error::other)?);
        answers.send(Ok(vec![old])).unwrap();
        assert_eq!(connect_once(&mut connector).await, old);
        for (answer, expected) in [(Err(io::ErrorKind::TimedOut.into()), old), (Ok(vec![new]), new)]
        {
            connector.next_lookup_at = Instant::now();
            assert_eq!(connect_once(&mut connector).await, old);
            answers.send(answer).unwrap();
            while !connector.lookup.as_ref().unwrap().is_finished() {
                tokio::task::yield_now().await;
            }
            assert_eq!(connect_once(&mut connector).await, expected);
        }
    }

    #[tokio::test]
    async fn a_later_attempt_replaces_one_without_an_answer() {
        let attempt_count = AtomicU32::new(0);
        let start_attempt = || async {
            match attempt_count.fetch_add(1, Ordering::Relaxed) {
                0 => std::future::pending().await,
                index => index,
            }
        };
        assert_eq!(race_attempts(start_attempt).await, 1);
    }

    #[tokio::test]
    async fn failed_handshakes_rotate_through_all_addresses() {
        let listeners = [(); 3].map(|()| bind_listener());
        let addresses = listeners.each_ref().map(|(_, address)| *address);
        let mut connector = Connector::with_resolver(move || Ok(addresses.to_vec()));
        for expected in addresses.repeat(2) {
            assert_eq!(connect_once(&mut connector).await, expected);
            connector.record_handshake_failure();
        }
    }

    #[tokio::test]
    async fn a_later_address_is_tried_and_lookups_are_rate_limited() {
        let refusing_socket = tokio::net::TcpSocket::new_v4().unwrap();
        refusing_socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
        let (refusing, (_listener, listening)) =
            (refusing_socket.local_addr().unwrap(), bind_listener());
        let (lookup_count, start) = (Arc::new(AtomicU32::new(0)), Instant::now());
        let counter = lookup_count.clone();
        let mut connector = Connector::with_resolver(move || {
            counter.fetch_add(1, Ordering::Relaxed);
            Ok(vec![refusing, listening])
        });
        for _ in 0..20 {
            assert_eq!(connect_once(&mut connector).await, listening);
        }
        assert!(
            MIN_LOOKUP_INTERVAL * (lookup_count.load(Ordering::Relaxed) - 1) <= start.elapsed()
        );
    }
}
