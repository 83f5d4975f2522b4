//! Protocol parameters.

use std::time::Duration;

/// How long a replica that is out of service waits for a peer that is connecting or reconnecting.
/// After that it may be cut off, and must take writes.
pub(crate) const RECONNECT_TIMEOUT: Duration = Duration::from_secs(10);

/// Where a write's second copy must be before the write is acknowledged.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Durability {
    /// On any other replica.
    #[default]
    Replica,
    /// On a replica of another region.
    Region,
}

#[derive(Clone, Debug)]
pub struct ProtocolSettings {
    pub heartbeat_interval: Duration,
    /// The interval of an idle replica's ticks and heartbeats. It must be below `stall_timeout`.
    pub idle_interval: Duration,
    /// Silence after which a link is closed. A longer pause makes a replica catch up again.
    pub peer_timeout: Duration,
    /// How long a starting replica waits for all members before it settles for those in contact.
    pub contact_timeout: Duration,
    /// How long a source may deliver nothing while a peer holds more, before it is replaced.
    pub stall_timeout: Duration,
    /// How long a replica may apply nothing of what its peers offer before it stops serving.
    pub stale_timeout: Duration,
    /// Minimum time between small messages of an origin whose entries no request waits for.
    /// It is also the interval of the ticks, each of which commits such entries.
    pub batch_interval: Duration,
    /// Bytes of one origin that may be in flight or waiting for a commit.
    pub stream_window_bytes: u64,
    /// A replica that lacks more entries than this is replaying a backlog.
    pub replay_entry_count: u64,
    /// Further window bytes during a replay, which the lagging origins share with one window.
    pub replay_window_bytes: u64,
    /// Bytes of recently committed frames that are shipped without reading the log.
    pub recent_frame_bytes: u64,
    /// A token with writes on this many origins, at least 1, omits the older finished ones.
    pub token_origin_count: usize,
}

impl Default for ProtocolSettings {
    fn default() -> Self {
        Self {
            heartbeat_interval: Duration::from_millis(100),
            idle_interval: Duration::from_millis(250),
            peer_timeout: Duration::from_secs(2),
            contact_timeout: Duration::from_secs(1),
            stall_timeout: Duration::from_millis(400),
            stale_timeout: Duration::from_secs(3),
            batch_interval: Duration::from_millis(50),
            stream_window_bytes: 8 << 20,
            replay_entry_count: 100_000,
            replay_window_bytes: 0,
            recent_frame_bytes: 16 << 20,
            token_origin_count: 8,
        }
    }
}
