//! The subdirectory of a data directory in which `restore replica` builds the log.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, Result};

pub const STAGING_NAME: &str = "restore.partial";

/// Durably removes what a killed restore has left, because no purge reaches it. The caller must
/// hold the lock of `data_directory`.
pub fn remove_staged_restore(data_directory: &Path) -> Result<()> {
    let path = data_directory.join(STAGING_NAME);
    match fs::remove_dir_all(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => (result.and_then(|()| File::open(data_directory)?.sync_all()))
            .with_context(|| format!("cannot remove {}", path.display())),
    }
}
