//! Run-time selection of an instruction set.
//!
//! A kernel implements only the integer dot products and the prefetch. All float code is written
//! once and compiled for each instruction set. Rust neither reorders nor fuses float operations,
//! so every kernel returns the same bits.

use std::sync::LazyLock;

use crate::bound::Scan;
use crate::coarse::{CoarseCodes, CoarseQuery};
use crate::code::CodeFactors;

/// Defines `detect_kernel` from the calling module's `compute_dot_product`,
/// `compute_tile_products`, `prefetch_line` and `HAS_FAST_COARSE_SCAN`.
macro_rules! define_kernel {
    ($name:literal $(, $is_detected:ident, [$($feature:tt),+])?) => {
        pub(super) fn detect_kernel() -> Option<$crate::Kernel> {
            use $crate::{CoarseCodes, CoarseQuery, CodeFactors};
            use $crate::{bound::Scan, coarse, code, kernel::Functions, score};

            $($(#[target_feature(enable = $feature)])+)?
            fn encode_vector(embedding: &[u8], code: &mut [u8]) -> CodeFactors {
                code::quantize_embedding(embedding, code)
            }
            $($(#[target_feature(enable = $feature)])+)?
            fn encode_query(embedding: &[u8], code: &mut [i16]) -> CodeFactors {
                code::quantize_query(embedding, code)
            }
            $($(#[target_feature(enable = $feature)])+)?
            fn compute_cosine(left: &[u8], right: &[u8]) -> f64 {
                score::compute_cosine(left, right)
            }
            $($(#[target_feature(enable = $feature)])+)?
            fn compute_bounds(scan: &Scan, bounds: &mut [f32]) {
                scan.compute_bounds(
                    bounds,
                    |query, code| compute_dot_product(query, code),
                    |byte| prefetch_line(byte),
                );
            }
            $($(#[target_feature(enable = $feature)])+)?
            fn encode_coarse_codes(codes: &[u8], factors: &[CodeFactors]) -> CoarseCodes {
                coarse::encode_codes(codes, factors)
            }
            $($(#[target_feature(enable = $feature)])+)?
            fn compute_coarse_bounds(query: &CoarseQuery, codes: &CoarseCodes, bounds: &mut [f32]) {
                query.scan_codes(
                    codes,
                    bounds,
                    |query, lines, later_lines| compute_tile_products(query, lines, later_lines),
                    |byte| prefetch_line(byte),
                );
            }

            static FUNCTIONS: Functions = Functions {
                name: $name,
                has_fast_coarse_scan: HAS_FAST_COARSE_SCAN,
                encode_vector,
                encode_query,
                compute_cosine,
                compute_bounds,
                encode_coarse_codes,
                compute_coarse_bounds,
            };
            $($(std::arch::$is_detected!($feature).then_some(())?;)+)?
            Some($crate::kernel::Kernel(&FUNCTIONS))
        }
    };
}

#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "x86_64")]
mod avx512;
#[cfg(target_arch = "aarch64")]
mod neon;
mod portable;

/// Calling one of these requires the CPU features that it was compiled for.
#[derive(Debug)]
struct Functions {
    name: &'static str,
    has_fast_coarse_scan: bool,
    encode_vector: unsafe fn(&[u8], &mut [u8]) -> CodeFactors,
    encode_query: unsafe fn(&[u8], &mut [i16]) -> CodeFactors,
    compute_cosine: unsafe fn(&[u8], &[u8]) -> f64,
    compute_bounds: unsafe fn(&Scan, &mut [f32]),
    encode_coarse_codes: unsafe fn(&[u8], &[CodeFactors]) -> CoarseCodes,
    compute_coarse_bounds: unsafe fn(&CoarseQuery, &CoarseCodes, &mut [f32]),
}

/// An instruction set that this CPU supports. Only tests and benchmarks need to choose one.
#[derive(Clone, Copy, Debug)]
pub struct Kernel(&'static Functions);

impl Kernel {
    /// Returns the supported kernels, fastest first. The last is the portable one.
    pub fn list_available() -> Vec<Self> {
        let kernels = [
            #[cfg(target_arch = "x86_64")]
            avx512::detect_kernel(),
            #[cfg(target_arch = "x86_64")]
            avx2::detect_kernel(),
            #[cfg(target_arch = "aarch64")]
            neon::detect_kernel(),
            portable::detect_kernel(),
        ];
        kernels.into_iter().flatten().collect()
    }

    pub(crate) fn get_fastest() -> Self {
        static FASTEST: LazyLock<Kernel> = LazyLock::new(|| Kernel::list_available()[0]);
        *FASTEST
    }

    pub fn name(self) -> &'static str {
        self.0.name
    }

    pub(crate) fn has_fast_coarse_scan(self) -> bool {
        self.0.has_fast_coarse_scan
    }

    /// Runs [`encode_vector`] with this kernel.
    pub fn encode_vector(self, embedding_le_bytes: &[u8], code: &mut [u8]) -> CodeFactors {
        // SAFETY: `detect_kernel` constructs a `Kernel` only if the CPU has its features.
        unsafe { (self.0.encode_vector)(embedding_le_bytes, code) }
    }

    pub(crate) fn encode_query(self, embedding_le_bytes: &[u8], code: &mut [i16]) -> CodeFactors {
        // SAFETY: as in `encode_vector`.
        unsafe { (self.0.encode_query)(embedding_le_bytes, code) }
    }

    pub(crate) fn compute_cosine(self, left: &[u8], right: &[u8]) -> f64 {
        // SAFETY: as in `encode_vector`.
        unsafe { (self.0.compute_cosine)(left, right) }
    }

    pub(crate) fn compute_bounds(self, scan: &Scan, bounds: &mut [f32]) {
        // SAFETY: as in `encode_vector`.
        unsafe { (self.0.compute_bounds)(scan, bounds) }
    }

    pub(crate) fn encode_coarse_codes(self, codes: &[u8], factors: &[CodeFactors]) -> CoarseCodes {
        // SAFETY: as in `encode_vector`.
        unsafe { (self.0.encode_coarse_codes)(codes, factors) }
    }

    pub(crate) fn compute_coarse_bounds(
        self,
        query: &CoarseQuery,
        codes: &CoarseCodes,
        bounds: &mut [f32],
    ) {
        // SAFETY: as in `encode_vector`.
        unsafe { (self.0.compute_coarse_bounds)(query, codes, bounds) }
    }
}

/// Overwrites `code`, of [`get_code_bytes`](crate::get_code_bytes) bytes, with the code of a vector.
/// Zero and non-finite vectors are accepted.
pub fn encode_vector(embedding_le_bytes: &[u8], code: &mut [u8]) -> CodeFactors {
    Kernel::get_fastest().encode_vector(embedding_le_bytes, code)
}

/// Returns the name of the kernel in use: `avx512-vnni`, `avx2`, `neon` or `portable`.
pub fn get_kernel_name() -> &'static str {
    Kernel::get_fastest().name()
}
