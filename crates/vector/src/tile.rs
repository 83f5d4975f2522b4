//! The layout of the coarse codes that the kernels read.

/// The vectors whose codes are interleaved, so that a scan needs no sum across SIMD lanes.
pub(crate) const TILE_LENGTH: usize = 16;

/// Eight components of each vector of a tile. Byte `i` of a vector has the level of component `i`
/// in its low half, and that of component `i + 4` in its high half.
#[derive(Clone, Copy, Default)]
#[repr(C, align(64))]
pub(crate) struct CoarseLine(pub [[u8; 4]; TILE_LENGTH]);

/// The query's components for the low and the high halves of a line. The bytes are i8 values.
pub(crate) type QueryLine = [[u8; 4]; 2];
