//! The `backup` command: times `backup create`, `backup verify` and `restore cluster`.

use std::fs;
use std::num::NonZero;
use std::process::{Command, Stdio};

use anyhow::Result;

use super::recovery::evict_page_cache;
use crate::driver::RecallstoreTarget;
use crate::options::CommonOptions;
use crate::report::print_report;
use crate::transfer::measure_command;
use crate::workload::compute_assistant_sizes;

#[derive(clap::Args)]
pub struct BackupOptions {
    /// Memories to load first
    #[arg(long = "memories", value_name = "COUNT", default_value = "200000")]
    memory_count: NonZero<u32>,
}

pub fn run_backup(
    target: &RecallstoreTarget,
    common: &CommonOptions,
    options: &BackupOptions,
) -> Result<()> {
    let (directory, replica) = (target.get_cluster()?.directory(), target.get_last_replica()?);
    let memory_count = options.memory_count.get();
    common.load_workload(target, compute_assistant_sizes(memory_count.into()))?;
    for (label, arguments) in [
        ("backup create", &["--dir", ".", "--replica", &replica.name][..]),
        ("backup verify", &[]),
        ("restore cluster", &["--dir", "restored"]),
    ] {
        evict_page_cache(directory)?;
        let mut command = Command::new(fs::canonicalize(&replica.binary)?);
        command.env_clear().current_dir(directory).stdout(Stdio::null());
        command.args(label.split(' ')).arg("backup").args(arguments);
        let figures = measure_command(label, command, target, memory_count)?;
        let file_bytes = fs::metadata(directory.join("backup"))?.len();
        print_report(&figures.with("file_mb", file_bytes as f64 / 1e6), common.json)?;
    }
    Ok(())
}
