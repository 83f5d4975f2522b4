//! The options that all benchmarks share.

use std::num::NonZero;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result};

use crate::driver::Target;
use crate::fraction::parse_fraction;
use crate::loader::load_memories;
use crate::recorder::{Recorder, Sampling};
use crate::workload::{Placement, Vectors, Workload};

#[derive(Clone, clap::Args)]
#[command(next_help_heading = "Data and verification")]
pub struct CommonOptions {
    /// Seed of the data and the traffic [default: random]
    #[arg(long)]
    seed: Option<u64>,
    /// Number of values in an embedding
    #[arg(long, default_value_t = 384)]
    pub dimension: usize,
    /// Real embeddings in the fvecs format, instead of synthetic ones
    #[arg(long = "vectors", value_name = "FILE")]
    vectors_file: Option<PathBuf>,
    /// Cosine of unrelated synthetic vectors; 0.8 resembles a model with a narrow distribution
    #[arg(long, default_value_t = 0.2, value_parser = parse_fraction)]
    #[arg(conflicts_with = "vectors_file")]
    mean_cosine: f64,
    /// Memories in one request while loading. With 1, each has its own frame and idempotency key
    #[arg(long, value_name = "COUNT", default_value = "500")]
    load_batch_size: NonZero<usize>,
    /// Verify only one in this many answers
    #[arg(long = "verify-one-in", value_name = "COUNT", default_value = "1")]
    sampling_interval: NonZero<u64>,
    /// Record and verify only one in this many assistants, which bounds the memory of a long run
    #[arg(long = "verify-assistants-one-in", value_name = "COUNT", default_value = "1")]
    assistant_sampling_interval: NonZero<usize>,
    /// Stop verifying an assistant after this many writes [default: unlimited]
    #[arg(long = "verify-max-writes", value_name = "COUNT")]
    max_verified_write_count: Option<usize>,
    /// Threads that send requests [default: a quarter of the cores]
    #[arg(long = "threads", value_name = "COUNT")]
    thread_count: Option<NonZero<usize>>,
    /// How long an idle thread sleeps before it sends and receives again. Each latency includes
    /// about twice this much
    // 500 saves a fifth of the CPU. It is off because it inflates the latencies; use it when
    // generators are scarce (journal/two-shards-on-twelve-machines.md).
    #[arg(long, value_name = "MICROSECONDS", default_value_t = 0)]
    pub batch_interval_us: u16,
    /// Print each result as one line of JSON
    #[arg(long)]
    pub json: bool,
    #[arg(skip)]
    placement: Placement,
}

impl CommonOptions {
    pub fn thread_count(&self) -> usize {
        let core_count = std::thread::available_parallelism().map_or(1, NonZero::get);
        self.thread_count.map_or(core_count.div_ceil(4), NonZero::get)
    }

    pub fn with_sampling_interval(&self, sampling_interval: NonZero<u64>) -> Self {
        Self { sampling_interval, ..self.clone() }
    }

    pub fn with_placement(&self, placement: Placement) -> Self {
        Self { placement, ..self.clone() }
    }

    /// Generates assistants of `assistant_sizes` and loads them into `target`.
    pub fn load_workload<T: Target>(
        &self,
        target: &T,
        assistant_sizes: Vec<u32>,
    ) -> Result<Arc<Recorder<T::Driver>>> {
        let workload = self.generate_workload(assistant_sizes)?;
        let sampling = Sampling {
            assistant_interval: self.assistant_sampling_interval.get(),
            answer_interval: self.sampling_interval.get(),
            max_write_count: self.max_verified_write_count.unwrap_or(usize::MAX),
        };
        let recorder = Arc::new(Recorder::new(workload, sampling));
        load_memories(target, &recorder, self.thread_count(), self.load_batch_size.get())?;
        Ok(recorder)
    }

    pub fn generate_workload(&self, assistant_sizes: Vec<u32>) -> Result<Workload> {
        // 32 bits survive tools that read JSON numbers as f64.
        let seed = self.seed.unwrap_or_else(|| fastrand::u32(..).into());
        eprintln!("seed {seed}");
        let vectors = match &self.vectors_file {
            Some(path) => Vectors::read_file(path, self.dimension)
                .with_context(|| format!("cannot read --vectors {}", path.display()))?,
            None => Vectors::generate_synthetic(seed, self.dimension, self.mean_cosine as f32),
        };
        let mut workload = Workload::new(seed, assistant_sizes, vectors);
        workload.placement = self.placement;
        Ok(workload)
    }
}
