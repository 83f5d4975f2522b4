//! The timeouts, retries, protocols and routing of a client.

use std::path::PathBuf;
use std::time::Duration;

#[derive(Clone, Debug)]
pub struct ClientOptions {
    /// The certificate authorities that `https` URLs are verified against.
    pub ca_certificates_pem: Option<Vec<u8>>,
    /// The source of `ca_certificates_pem`. Each new connection uses its current content.
    pub ca_certificate_file: Option<PathBuf>,
    /// Limit for one call, with all of its attempts.
    pub timeout: Duration,
    /// How often a call may fail on every replica before it ends ahead of `timeout`.
    pub max_round_count: u32,
    /// How far an answer may exceed a replica's usual latency before the next one is tried too.
    pub hedge_delay: Duration,
    /// Hedges allowed in a burst, in addition to one per 20 recent requests. 0 disables hedging.
    pub hedge_burst_count: u32,
    /// Calls in a burst that may back off and retry when no replica has capacity. Beyond that and
    /// one per 20 requests, they are refused. A job with bounded concurrency may use `u32::MAX`.
    pub overload_retry_count: u32,
    /// How long a failed or silent replica is avoided at first.
    pub avoidance_period: Duration,
    /// Whether requests share connections where the server supports that, by HTTP/2 or by the framed
    /// protocol. Otherwise each request in flight needs an HTTP/1.1 connection.
    pub is_http2_enabled: bool,
    /// Whether shared connections prefer the framed protocol, which takes less CPU than HTTP/2.
    pub is_framed_protocol_enabled: bool,
    /// The name of the nearest region. With it, the client loads the shard map and sends each
    /// request straight to a member of its shard, so it must be able to reach the members' URLs.
    /// Without it, the configured replicas forward requests to the other shards.
    pub region: Option<String>,
    /// A load balancer that passes `/replicas/HOST:PORT/` to the member with that address. With it,
    /// the client connects to nothing else, whichever member a request is meant for.
    pub balancer_url: Option<String>,
}

impl Default for ClientOptions {
    fn default() -> Self {
        Self {
            ca_certificates_pem: None,
            ca_certificate_file: None,
            timeout: Duration::from_secs(10),
            max_round_count: u32::MAX,
            hedge_delay: Duration::from_millis(20),
            hedge_burst_count: 500,
            overload_retry_count: 500,
            avoidance_period: Duration::from_millis(200),
            is_http2_enabled: true,
            is_framed_protocol_enabled: true,
            region: None,
            balancer_url: None,
        }
    }
}
