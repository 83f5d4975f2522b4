//! What a replica does for the other shards, and what it knows about them.
//!
//! The map needs no consensus, because its merge is a union. A member is added once, a removal is
//! final, only a member itself changes its address, and two children replace their parent. Safety
//! does not depend on the map: each read and each commit checks its assistants against the range in
//! its snapshot.

mod directory;
pub(crate) mod gossip;
pub(crate) mod merge;
pub(crate) mod router;
pub(crate) mod transport;

pub(crate) use directory::ShardDirectory;
pub(crate) use router::ShardRouter;
