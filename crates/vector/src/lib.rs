//! Exact scores, compact codes, SIMD kernels and the built-in embedder.
//!
//! A search scans 8-bit codes ([`encode_vector`]) for an upper bound on each score, and computes
//! the exact score only for the vectors that the bound cannot exclude (see [`Query`]). Codes,
//! bounds and scores have the same bits on every CPU.

mod bound;
mod coarse;
mod code;
mod embedder;
mod kernel;
mod lanes;
mod prefetch;
mod query;
mod rotation;
mod score;
mod tile;

pub use coarse::{CoarseCodes, CoarseQuery};
pub use code::{CodeFactors, get_code_bytes};
pub use embedder::embed_text;
pub use kernel::{Kernel, encode_vector, get_kernel_name};
pub use prefetch::prefetch_bytes;
pub use query::Query;

/// The largest dimension that the proof of the upper bound covers.
pub const MAX_DIMENSION: usize = 4096;
