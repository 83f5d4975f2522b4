//! Seeded inputs that stress rounding, overflow and block boundaries.

use fastrand::Rng;

const BOUNDARY_DIMENSIONS: [usize; 14] =
    [1, 2, 3, 15, 16, 17, 127, 128, 129, 384, 512, 513, 4095, 4096];

pub fn generate_dimension(rng: &mut Rng) -> usize {
    if rng.bool() { rng.choice(BOUNDARY_DIMENSIONS).unwrap() } else { rng.usize(1..=700) }
}

/// Returns a finite vector, which may be zero.
pub fn generate_vector(rng: &mut Rng, dimension: usize) -> Vec<f32> {
    let shape = rng.u8(..7);
    let magnitude = rng.choice([1.0, 1.0, 3e-7, f32::MAX, f32::MIN_POSITIVE, 1e-43]).unwrap();
    let generate_component = |index| {
        let sign = if rng.bool() { 1.0 } else { -1.0 };
        match shape {
            0 => magnitude,
            1 => magnitude * sign,
            2 => magnitude * sign * rng.f32(),
            3 => magnitude * sign * rng.f32().powi(12),
            4 => magnitude * sign * f32::from(rng.u8(..20) == 0),
            // Half a quantization step: the largest possible error in each component.
            5 => magnitude * sign * if index == 0 { 1.0 } else { 0.499 / 127.0 },
            _ => sign * f32::from_bits(rng.u32(..=f32::MAX.to_bits())),
        }
    };
    (0..dimension).map(generate_component).collect()
}

pub fn to_le_bytes(vector: &[f32]) -> Vec<u8> {
    vector.iter().flat_map(|value| value.to_le_bytes()).collect()
}
