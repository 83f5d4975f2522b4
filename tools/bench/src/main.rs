//! The load generator. `tools/bench/README.md` describes its use and its workload.

mod cpu;
mod disk;
mod driver;
mod figures;
mod fraction;
mod generate;
mod history;
mod loader;
mod main_job;
mod open_loop;
mod options;
#[cfg(feature = "peers")]
mod peer_command;
mod recorder;
mod report;
mod scenario;
mod search_cost;
mod start_barrier;
mod statistics;
mod threads;
mod timer;
mod transfer;
mod verifier;
mod width;
mod workload;

use anyhow::Result;
use clap::{Args, Parser};

use crate::driver::{RecallstoreOptions, RecallstoreTarget};
use crate::generate::{GenerateOptions, run_generator};
use crate::main_job::TrafficOptions;
use crate::options::CommonOptions;
use crate::scenario::backup::{BackupOptions, run_backup};
use crate::scenario::catch_up::{CatchUpOptions, run_catch_up};
use crate::scenario::disk_use::{DiskUseOptions, run_disk_use};
use crate::scenario::disturbance::{RunOptions, run_scenarios};
use crate::scenario::origins::{OriginsOptions, run_many_restarts};
use crate::scenario::recovery::{RestartOptions, run_rebuild, run_restart};
use crate::scenario::tombstones::{TombstoneOptions, run_tombstones};
use crate::search_cost::{SearchCostOptions, run_search_cost};
use crate::transfer::{TransferOptions, run_transfer};
use crate::width::{WidthOptions, run_width};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// Measures a cluster and verifies its answers against brute force
#[derive(Parser)]
enum Command {
    /// Send searches and writes in an open loop, and report throughput per core and latency
    Run(Arguments<RunOptions>),
    /// Load and send one generator's share of a long run, and print each second's results as JSON
    Generate(Arguments<GenerateOptions>),
    /// Report the server CPU time of one top-10 search, by assistant size and filter
    SearchCost(Arguments<SearchCostOptions>),
    /// Report the cost of each other kind of request
    Width(Arguments<WidthOptions>),
    /// Time the import of a generated file, and its export
    Transfer(Arguments<TransferOptions>),
    /// Time the catch-up of a region after a partition
    CatchUp(Arguments<CatchUpOptions>),
    /// Time the rebuild of a replica's deleted index
    Rebuild(Arguments<TrafficOptions>),
    /// Time a replica's return after a crash, with or without its data
    Restart(Arguments<RestartOptions>),
    /// Report the size and cost of tokens, heartbeats and responses after many restarts
    ManyRestarts(Arguments<OriginsOptions>),
    /// Report disk use and write amplification under sustained overwrites and deletes
    DiskUse(Arguments<DiskUseOptions>),
    /// Report the space that a deleted id keeps. It needs a short history_retention_seconds
    Tombstones(Arguments<TombstoneOptions>),
    /// Time a backup, its verification and its restore
    Backup(Arguments<BackupOptions>),
    #[cfg(feature = "peers")]
    #[command(flatten)]
    Peer(peer_command::PeerCommand),
}

#[derive(Args)]
struct Arguments<Options: Args> {
    #[command(flatten)]
    options: Options,
    #[command(flatten)]
    common: CommonOptions,
    #[command(flatten)]
    cluster: RecallstoreOptions,
}

impl<Options: Args> Arguments<Options> {
    fn with_proxies(mut self) -> Self {
        self.cluster.round_trip_ms.get_or_insert(0);
        self
    }

    fn run_benchmark(
        &self,
        benchmark: impl FnOnce(&RecallstoreTarget, &CommonOptions, &Options) -> Result<()>,
    ) -> Result<()> {
        let target = RecallstoreTarget::open(&self.cluster, self.common.dimension)?;
        match (benchmark(&target, &self.common, &self.options), target.check_running()) {
            (Err(error), Err(exit)) => Err(error.context(exit)),
            (result, exit_check) => result.and(exit_check),
        }
    }
}

fn main() -> Result<()> {
    // Each operation in flight needs a socket, and the usual soft limit is 1,024.
    recallstore_server::reserve_file_descriptors();
    match Command::parse() {
        Command::Run(arguments) => arguments.run_benchmark(run_scenarios),
        Command::Generate(arguments) => arguments.run_benchmark(run_generator),
        Command::SearchCost(arguments) => arguments.run_benchmark(run_search_cost),
        Command::Width(arguments) => arguments.run_benchmark(run_width),
        Command::Transfer(arguments) => arguments.run_benchmark(run_transfer),
        Command::CatchUp(arguments) => arguments.with_proxies().run_benchmark(run_catch_up),
        Command::Rebuild(arguments) => arguments.run_benchmark(run_rebuild),
        Command::Restart(arguments) => arguments.run_benchmark(run_restart),
        Command::ManyRestarts(arguments) => {
            arguments.with_proxies().run_benchmark(run_many_restarts)
        }
        Command::DiskUse(arguments) => arguments.run_benchmark(run_disk_use),
        Command::Tombstones(arguments) => arguments.run_benchmark(run_tombstones),
        Command::Backup(arguments) => arguments.run_benchmark(run_backup),
        #[cfg(feature = "peers")]
        Command::Peer(command) => command.run_benchmark(),
    }
}
