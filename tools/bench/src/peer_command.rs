//! The `postgres` and `redis` commands: the same benchmarks against another store.

use anyhow::Result;
use clap::{Args, Subcommand};

use crate::driver::peer::{PeerOptions, PeerStore, PeerTarget};
use crate::driver::postgres::PostgresStore;
use crate::driver::redis::RedisStore;
use crate::main_job::{MainJobOptions, run_main_job};
use crate::options::CommonOptions;
use crate::search_cost::{SearchCostOptions, run_search_cost};

#[derive(Subcommand)]
pub enum PeerCommand {
    /// Measure a running PostgreSQL cluster with pgvector. Replaces its table bench_memories
    #[command(subcommand)]
    Postgres(Benchmark<PostgresStore>),
    /// Measure a running Redis primary and its replicas
    #[command(subcommand)]
    Redis(Benchmark<RedisStore>),
}

impl PeerCommand {
    pub fn run_benchmark(&self) -> Result<()> {
        match self {
            Self::Postgres(benchmark) => benchmark.run_benchmark(),
            Self::Redis(benchmark) => benchmark.run_benchmark(),
        }
    }
}

#[derive(Subcommand)]
pub enum Benchmark<Store: PeerStore> {
    /// The same as `recallstore-bench run`
    Run(Arguments<Store, MainJobOptions>),
    /// The same as `recallstore-bench search-cost`
    SearchCost(Arguments<Store, SearchCostOptions>),
}

impl<Store: PeerStore> Benchmark<Store> {
    fn run_benchmark(&self) -> Result<()> {
        match self {
            Self::Run(arguments) => arguments.run_benchmark(run_main_job),
            Self::SearchCost(arguments) => arguments.run_benchmark(run_search_cost),
        }
    }
}

#[derive(Args)]
pub struct Arguments<Store: PeerStore, Options: Args> {
    #[command(flatten)]
    options: Options,
    #[command(flatten)]
    common: CommonOptions,
    #[command(flatten)]
    cluster: PeerOptions,
    #[command(flatten)]
    store: Store::Options,
}

impl<Store: PeerStore, Options: Args> Arguments<Store, Options> {
    fn run_benchmark(
        &self,
        benchmark: impl FnOnce(&PeerTarget<Store>, &CommonOptions, &Options) -> Result<()>,
    ) -> Result<()> {
        let target = PeerTarget::open(&self.cluster, &self.store, self.common.thread_count())?;
        benchmark(&target, &self.common, &self.options)
    }
}
