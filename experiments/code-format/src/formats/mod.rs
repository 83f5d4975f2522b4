//! The formats under comparison, and the arithmetic that they share.

mod blocks;
mod centred;
mod full;
mod short;
mod split;

use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};

use recallstore_vector::encode_vector;

use crate::dataset::{DIMENSION, Dataset, Vector};
use crate::search::Search;

#[cfg(not(target_feature = "avx512vnni"))]
compile_error!("build in this experiment's directory, on a CPU with AVX-512 VNNI");

/// Covers the error of a 16-bit query (3.1e-4 at most) twice, and float rounding.
const MARGIN: f32 = 7e-4;
/// Clustering takes quadratic time.
const MAX_CLUSTERED_COUNT: usize = 100_000;

pub trait Format {
    fn run_search(&self, search: &mut Search);
}

type Copies = Vec<Box<dyn Format>>;
type Builder = fn(&Dataset, usize) -> Copies;

pub const FORMATS: [(&str, Builder); 6] = [
    ("8 bits", |data, count| copy_format(full::FullCodes::new(data.iter_vectors()), count)),
    ("4 + 4 bits", |data, count| copy_format(split::SplitCodes::new(data.iter_vectors()), count)),
    ("4 + 4 bits, centred", |data, count| copy_format(centred::CentredCodes::new(data), count)),
    ("5 bits", |data, count| copy_format(short::ShortCodes::<5>::new(data.iter_vectors()), count)),
    ("4 bits", |data, count| copy_format(short::ShortCodes::<4>::new(data.iter_vectors()), count)),
    ("block bounds", |data, count| match data.count {
        ..=MAX_CLUSTERED_COUNT => copy_format(blocks::Blocks::new(data), count),
        _ => Vec::new(),
    }),
];

fn copy_format(format: impl Format + Clone + 'static, count: usize) -> Copies {
    std::iter::repeat_n(format, count).map(|copy| Box::new(copy) as _).collect()
}

/// Returns the product's 8-bit code, with its reciprocal norm and its relative error.
fn encode_code(vector: &Vector) -> ([u8; DIMENSION], [f32; 2]) {
    let mut code = [0; DIMENSION];
    let factors = encode_vector(bytemuck::bytes_of(vector), &mut code);
    (code, bytemuck::cast(factors))
}

/// The product's proof is symmetric, so a score is at most twice the slack below its upper bound.
fn compute_lower_bound(upper_bound: f32, error_norm: f32) -> f32 {
    upper_bound - 2.0 * error_norm * (1.0 + MARGIN + error_norm) - MARGIN
}

fn prefetch_value<T>(value: &T) {
    for offset in (0..size_of::<T>()).step_by(64) {
        // SAFETY: `offset` lies within `value`.
        unsafe { _mm_prefetch::<_MM_HINT_T0>(std::ptr::from_ref(value).cast::<i8>().add(offset)) };
    }
}
