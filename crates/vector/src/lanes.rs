//! Building blocks for float loops that vectorize without reordering any operation.

/// Decodes up to `N` little-endian f32 values and pads them with zeros.
#[inline(always)]
pub(crate) fn load_lanes<const N: usize>(bytes: &[u8]) -> [f32; N] {
    let mut lanes = [0f32; N];
    // The common case has a constant length, so it compiles to vector loads instead of a call.
    if bytes.len() == N * 4 {
        bytemuck::cast_slice_mut(&mut lanes).copy_from_slice(bytes);
    } else {
        lanes = pad_lanes(bytes);
    }
    for lane in &mut lanes {
        *lane = f32::from_le_bytes(lane.to_ne_bytes());
    }
    lanes
}

#[cold]
#[inline(never)]
fn pad_lanes<const N: usize>(bytes: &[u8]) -> [f32; N] {
    let mut lanes = [0f32; N];
    bytemuck::cast_slice_mut(&mut lanes)[..bytes.len()].copy_from_slice(bytes);
    lanes
}

/// Adds the upper half of `lanes` to the lower half until one is left. `N` is a power of two.
// When inlined, the narrow last steps make LLVM vectorize the caller's loop just as narrowly.
#[inline(never)]
pub(crate) fn sum_lanes<T: Copy + std::ops::Add<Output = T>, const N: usize>(lanes: &[T; N]) -> T {
    let mut lanes = *lanes;
    for level in (0..N.ilog2()).rev() {
        let width = 1 << level;
        for lane in 0..width {
            lanes[lane] = lanes[lane] + lanes[lane + width];
        }
    }
    lanes[0]
}
