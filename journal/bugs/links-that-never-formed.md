# Some peer links never formed

**Found by** an independent tester, a model, on real processes of release 0.3.0.

**How it showed.** No link formed at a round trip of 1 s, or if the first address of a name was a proxy without a backend. On Debian, a replica listened only on 127.0.1.1.

**Cause.** The handshake takes three round trips, and had 3 s. An address was preferred once it had accepted a TCP connection. Debian maps a host's own name to 127.0.1.1.

**Fix.** A handshake has 10 s, and an address at which one failed is tried last. A replica with TLS whose member name resolves to 127.0.1.1 listens on all interfaces.

**Cost.** A silent handshake is repeated after 10 s instead of 3 s. A round trip above the peer timeout of 2 s still counts as a partition.

**Test.** `tools/regressions/membership/test_peer_links.py`, and `failed_handshakes_rotate_through_all_addresses` in `crates/server/src/peer/connector.rs`.
