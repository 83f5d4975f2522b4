//! What a replica does for the other shards, and what it knows about them.

mod directory;

pub(crate) use directory::ShardDirectory;
