//! The heavy-tailed distribution of memories over assistants.

const MEAN_SIZE: u64 = 133;
const MAX_SIZE: f64 = 1e6;
/// The reciprocal of the Lomax distribution's shape parameter.
const TAIL_EXPONENT: f64 = 0.7;

/// Returns sizes in descending order that sum to `memory_count`.
///
/// They are evenly spaced quantiles, not samples: with samples the largest assistant, and so the
/// cost of a run, would vary severalfold between seeds.
pub fn compute_assistant_sizes(memory_count: u64) -> Vec<u32> {
    let assistant_count = memory_count.div_ceil(MEAN_SIZE);
    let weights: Vec<f64> = (0..assistant_count)
        .map(|rank| ((rank as f64 + 0.5) / assistant_count as f64).powf(-TAIL_EXPONENT) - 1.0)
        .collect();
    let scale_weights =
        |scale: f64| weights.iter().map(move |weight| (1.0 + weight * scale).min(MAX_SIZE) as u32);
    let sum_sizes = |scale| scale_weights(scale).map(u64::from).sum::<u64>();
    let (mut low, mut high) = (0.0, MAX_SIZE);
    for _ in 0..50 {
        let middle = f64::midpoint(low, high);
        (low, high) =
            if sum_sizes(middle) <= memory_count { (middle, high) } else { (low, middle) };
    }
    let mut sizes: Vec<u32> = scale_weights(low).collect();
    sizes[0] += (memory_count - sum_sizes(low)) as u32;
    sizes
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sizes_are_heavy_tailed_and_sum_to_the_memory_count() {
        for memory_count in [1, 134, 200_000] {
            assert_eq!(
                compute_assistant_sizes(memory_count.into()).iter().sum::<u32>(),
                memory_count
            );
        }
        let sizes = compute_assistant_sizes(4_000_000);
        assert!(sizes[0] > 100_000 && sizes[10] > 10_000, "{:?}", &sizes[..11]);
        assert!(sizes[sizes.len() / 2] < 50);
    }
}
