//! Entries of which no member has an intact copy.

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
