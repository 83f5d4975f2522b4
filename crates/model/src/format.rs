//! The versions of the stored and transmitted formats, each of which can change by itself.

/// The version of the files that this release writes in a data directory.
pub const DISK_FORMAT_VERSION: u32 = 2;
/// The version of the backups and deletion files that this release writes.
pub const BACKUP_FORMAT_VERSION: u32 = 2;
/// The version of the peer protocol.
pub const WIRE_FORMAT_VERSION: u32 = 2;
