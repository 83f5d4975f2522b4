//! Tracks the *clean time* of the disk, and keeps a disk from before the horizon out of the cluster
//! (journal/tombstone-horizon.md).
//!
//! A disk stores no add, put or update below a delete that precedes its clean time. A disk that
//! links to one with a lower clean time may receive such versions, and so takes that time first.

pub(crate) mod horizon_vote;
pub(crate) mod probes;
pub(crate) mod report;
pub(crate) mod tracker;
