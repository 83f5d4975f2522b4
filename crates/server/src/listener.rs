//! A TCP listener with a bound on its open connections.

use std::io;
use std::net::{Ipv4Addr, SocketAddr, ToSocketAddrs};
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::runtime::Handle;

use crate::connection_table::{ConnectionSlot, ConnectionTable};

const ACCEPT_QUEUE_LENGTH: u32 = 4096;
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// Debian and Ubuntu map a host's own name to this address in `/etc/hosts`.
const OWN_NAME_ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 0, 1, 1);

/// Returns `listen_address` if it is set, and otherwise where to listen so that other hosts reach
/// `member_address`. Without `uses_tls`, a loopback address always stays one.
pub(crate) fn select_listen_address(
    listen_address: Option<&str>,
    member_address: &str,
    uses_tls: bool,
) -> Result<SocketAddr> {
    let mut address = resolve_address(listen_address.unwrap_or(member_address))?;
    let is_member_name = listen_address.is_none() && member_address.parse::<SocketAddr>().is_err();
    if uses_tls && is_member_name && address.ip() == OWN_NAME_ADDRESS {
        address.set_ip(Ipv4Addr::UNSPECIFIED.into());
    }
    Ok(address)
}

fn resolve_address(address: &str) -> Result<SocketAddr> {
    let describe_failure = || format!("cannot resolve listen address {address:?}");
    let addresses = address.to_socket_addrs().with_context(describe_failure)?;
    addresses.min_by_key(SocketAddr::is_ipv6).with_context(describe_failure)
}

/// The bound limits memory, and keeps file descriptors free for the storage, where a failed open is fatal.
pub(crate) struct Listener {
    socket: TcpListener,
    connections: ConnectionTable,
}

impl Listener {
    pub fn bind(address: SocketAddr, max_connections: usize, runtime: &Handle) -> Result<Self> {
        let _context = runtime.enter();
        let socket = bind_socket(address).with_context(|| format!("cannot listen on {address}"))?;
        Ok(Self { socket, connections: ConnectionTable::new(max_connections) })
    }

    /// The connection counts against `max_connections` until the slot is dropped. Its owner must
    /// drop the slot soon after an eviction, because the next connection waits for that.
    pub async fn accept_connection(&self) -> (TcpStream, SocketAddr, ConnectionSlot) {
        loop {
            match self.socket.accept().await {
                Ok((stream, address)) if stream.set_nodelay(true).is_ok() => {
                    return (stream, address, self.connections.acquire_slot().await);
                }
                Err(error) if error.kind() != io::ErrorKind::ConnectionAborted => {
                    tracing::warn!("cannot accept a connection: {error}");
                    tokio::time::sleep(ACCEPT_RETRY_INTERVAL).await;
                }
                // The other end has already reset the connection.
                _ => {}
            }
        }
    }
}

fn bind_socket(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    // Accepted sockets inherit it, so the connections of a machine that lost power end.
    socket.set_keepalive(true)?;
    socket.bind(address)?;
    socket.listen(ACCEPT_QUEUE_LENGTH)
}
