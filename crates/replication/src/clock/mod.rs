//! Synchronizes the version clock and the wall clock among the members.

pub(crate) mod tracker;
pub(crate) mod version_clock;
pub(crate) mod wall_clock;
