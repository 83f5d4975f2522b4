//! The arguments of `cluster grow`.

use std::path::PathBuf;

use recallstore_model::ShardId;

use crate::connection::ClientArguments;

#[derive(clap::Args)]
pub struct GrowArguments {
    /// Double every shard
    #[arg(long = "all", conflicts_with = "shard_ids")]
    pub(super) selects_all: bool,
    /// Double this shard; may be repeated
    #[arg(long = "shard", value_name = "ID")]
    pub(super) shard_ids: Vec<ShardId>,
    /// The assistant name at which the upper half of a single shard starts [default: the median]
    #[arg(long = "at", value_name = "NAME", allow_hyphen_values = true)]
    pub(super) boundary: Option<String>,
    /// Only write the new replicas' directories, so that they can be copied to their hosts
    #[arg(long = "prepare")]
    pub(super) only_prepares: bool,
    /// File with one line `REGION HOST` for each new replica [default: the members' host]
    #[arg(long, value_name = "FILE")]
    pub(super) hosts_file: Option<PathBuf>,
    /// First port; each replica uses two [default: after the highest, or with --same-ports the lowest]
    #[arg(long, value_name = "PORT", value_parser = clap::value_parser!(u16).range(1..))]
    pub(super) base_port: Option<u16>,
    /// Give each host's replicas its first unassigned ports from --base-port
    #[arg(long = "same-ports")]
    pub(super) has_same_ports: bool,
    #[command(flatten)]
    pub(super) client: ClientArguments,
}
