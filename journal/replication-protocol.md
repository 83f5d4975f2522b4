# Pull streams per origin, with one relay per region

## Problem

Entries must reach 11 replicas exactly once, cross between regions about once, route around dead origins and broken
links, and never delay a fresh write's acknowledgement behind a backlog of 83 GB.

## Options

- **Push from the origin to all.** Simple, but each entry crosses to a region four times, and an entry whose origin died
  needs a second mechanism.
- **Gossip with periodic sync.** Entries arrive out of order, which needs gap tables.
- **The receiver pulls each origin from one source.** Chosen. "Accept only the next sequence" is the whole
  deduplication, and catch-up, relay and live traffic are one path.

## Details, and why

- **One stream per origin, not per peer.** A source scans past other origins' entries when it serves a backlog from an
  interleaved log. In return a fresh origin never waits for an old one, and sources can change independently.
- **The relay is chosen by rotation, not by hashing.** Rendezvous hashing spreads 8 remote origins unevenly over 4 replicas.
- **A new link is presumed to exist for the region's other members too**, for three heartbeats. Links come up one by one
  after a heal, and each replica would otherwise see itself as the only way out and pull a full window across regions.
- **A stall means "nothing arrived", not "the source is behind".** The second rule was the first draft. During a heal the
  relay is always behind the remote replica, so all four replicas would have switched to pulling across regions.
- **The stall timeout doubles.** With a fixed 400 ms, a 32 MiB batch on a slow link would change source for ever. That was not enough; see [slow-links.md](slow-links.md).
- **Two connections per link.** Priorities in one queue do not help once megabytes sit in the socket buffer.
- **After a pause all links are closed.** Heartbeats that waited in a socket would give a stale catch-up target. Numbering
  heartbeats would also work, but a new handshake already proves freshness.
- **Version vectors are persistent trees**, and heartbeats carry their differences, because every restart adds an origin.
