//! The URL at which clients reach a replica.

use std::net::IpAddr;

use http::Uri;
use http::uri::Authority;

#[derive(Clone, Debug)]
pub struct ReplicaUrl {
    pub uses_tls: bool,
    pub authority: Authority,
}

impl ReplicaUrl {
    /// What `parse` accepts, for error messages.
    pub const SYNTAX: &str = "http://HOST[:PORT] or https://HOST[:PORT]";

    pub fn parse(url: &str) -> Option<Self> {
        let uri: Uri = url.parse().ok()?;
        let (scheme, authority) = (uri.scheme_str()?, uri.authority()?);
        let is_valid = matches!(scheme, "http" | "https")
            // `port` also returns `None` for an invalid port.
            && (authority.port().is_some() || authority == authority.host())
            && uri.path() == "/"
            && !url.contains(['?', '#', '@']);
        is_valid.then(|| Self { uses_tls: scheme == "https", authority: authority.clone() })
    }

    /// An IPv6 address has no brackets.
    pub fn host(&self) -> &str {
        strip_brackets(self.authority.host())
    }

    pub fn port(&self) -> u16 {
        self.authority.port_u16().unwrap_or(if self.uses_tls { 443 } else { 80 })
    }
}

pub fn strip_brackets(host: &str) -> &str {
    host.trim_matches(['[', ']'])
}

/// Only such a host is served without TLS.
pub fn is_loopback_host(host: &str) -> bool {
    host.eq_ignore_ascii_case("localhost") || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
}
