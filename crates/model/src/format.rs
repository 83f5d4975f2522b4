//! The versions of the stored and transmitted formats, each of which can change by itself.

/// The version of the log files that this release writes. Older releases refuse a data directory
/// that has such a file.
pub const DISK_FORMAT_VERSION: u32 = 5;
/// The version of the row runs. Runs of any other version are derived from the log again before the
/// replica listens, so a change makes the first start read the whole log.
pub const ROW_FORMAT_VERSION: u32 = 3;
/// The version of the index runs. Runs of any other version are rebuilt while the replica serves.
pub const INDEX_FORMAT_VERSION: u32 = 3;
/// The version of the backups and deletion files that this release writes.
pub const BACKUP_FORMAT_VERSION: u32 = 4;
/// The version of the peer protocol.
pub const WIRE_FORMAT_VERSION: u32 = 5;
