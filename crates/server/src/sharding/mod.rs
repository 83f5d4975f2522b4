//! What a replica does for the other shards, and what it knows about them.

mod directory;
pub(crate) mod gossip;
pub(crate) mod merge;
pub(crate) mod router;
pub(crate) mod transport;

pub(crate) use directory::ShardDirectory;
pub(crate) use router::ShardRouter;
