//! The load generator. `tools/bench/README.md` describes its use and its workload.

mod cpu;
mod driver;
mod history;
mod loader;
mod main_job;
mod open_loop;
mod options;
#[cfg(feature = "peers")]
mod peer_command;
mod recorder;
mod report;
mod search_cost;
mod statistics;
mod threads;
mod timer;
mod verifier;
mod workload;

use anyhow::Result;
use clap::{Args, Parser};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::driver::{RecallstoreOptions, RecallstoreTarget};
use crate::main_job::{MainJobOptions, run_main_job};
use crate::options::CommonOptions;
use crate::search_cost::{SearchCostOptions, run_search_cost};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Measures a cluster and verifies its answers against brute force
#[derive(Parser)]
enum Command {
    /// Send searches and writes in an open loop, and report throughput per core and latency
    Run(Arguments<MainJobOptions>),
    /// Report the server CPU time of one top-10 search, by assistant size and filter
    SearchCost(Arguments<SearchCostOptions>),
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
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        eprintln!("warning: cannot raise the limit on open files: {error}");
    }
    match Command::parse() {
        Command::Run(arguments) => arguments.run_benchmark(run_main_job),
        Command::SearchCost(arguments) => arguments.run_benchmark(run_search_cost),
        #[cfg(feature = "peers")]
        Command::Peer(command) => command.run_benchmark(),
    }
}
