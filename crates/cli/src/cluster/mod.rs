//! The `cluster` commands, and the directory that they share.

mod directory;
mod growth;
mod init;
mod input_files;
mod member_files;
mod members;
mod process;
mod supervisor;
mod up;

pub use directory::{DEFAULT_DIRECTORY, DIRECTORY_VARIABLE, LocalCluster, quote_path};
pub use growth::{GrowArguments, run_grow};
pub use init::{ClusterArguments, run_init};
pub use member_files::{is_removal_recorded, record_split};
pub use members::{
    AddMemberArguments, ListMembersArguments, RemoveMemberArguments, run_add_member,
    run_list_members, run_remove_member,
};
pub use recallstore_server::read_file;
pub use up::run_up;
