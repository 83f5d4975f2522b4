//! Entries of which no member has an intact copy.
//!
//! After two rounds of refusals from all members, a replica logs a *loss record*, and replaces the
//! entry by a compacted range that depends on that record. If the entry has a row, it also logs a
//! *successor*, whose version is just above the lost one. That is the same delete, erase, key,
//! member change or loss record, or the memory's previous version, or else a delete. These entries
//! have an origin of their own, and replicate like any other.
//!
//! A successor starts a generation, so a member stops its updates of the memory before it sends a
//! refusal, which names its current versions. If the lost entry is found later, or an update
//! arrives that the successor lacks, a further update merges its fields into that generation.
//! Compaction keeps the header of each version above a full one, and those of the previous state
//! while any dead version is full, so that a repair does not restore that one instead.
//!
//! - If no replica has the row of a lost delete or erase, the reads and updates of its assistant
//!   get `repairing` until an operator repeats it and accepts the loss. A lost revocation stays in
//!   force, or all created keys get `repairing` if the key's id is illegible.
//! - A purged version becomes current if the write that replaced it is lost. Its assistant's reads
//!   get `catching_up` until all members are connected and have caught up, except on a replica that
//!   still has its content. The version is then reported as lost. If a member has its content, it
//!   is stored again, and the reads get `repairing` until the loss is accepted.
//! - A replica that lacks a dependency serves nothing until a peer supplies it. If no member has
//!   it, it is declared lost no sooner than 30 s after the start, and at most 30 s after all are
//!   connected.

pub(crate) mod acceptance;
pub(crate) mod found_entries;
pub(crate) mod header_only_winners;
pub(crate) mod lost_entry;
pub(crate) mod removed_versions;
pub(crate) mod repair_origin;
pub(crate) mod report;
pub(crate) mod session;
pub(crate) mod successor_merge;
pub(crate) mod update_fence;
