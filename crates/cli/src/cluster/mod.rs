//! `cluster init` and `cluster up`, and the directory that they share.

mod directory;
mod init;
mod process;
mod up;

pub use directory::{DEFAULT_DIRECTORY, DIRECTORY_VARIABLE, LocalCluster, quote_path, read_file};
pub use init::{ClusterArguments, run_init};
pub use up::run_up;
