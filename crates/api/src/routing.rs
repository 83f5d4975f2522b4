//! The order in which a request tries the replicas. Clients and forwarding replicas share it, so
//! that both send an assistant to the replica that has cached it.

use std::ops::Range;

use smallvec::SmallVec;

/// Indexes of endpoints.
pub type FailoverOrder = SmallVec<[usize; 16]>;

/// The Python client uses the same hash, so both send an assistant to the same replica.
pub fn hash_assistant(assistant: &str) -> usize {
    crc32fast::hash(assistant.as_bytes()) as usize
}

/// Returns a number below 100. A replica that warms its cache takes assistants in this order.
pub fn compute_percentile(assistant_hash: usize) -> u64 {
    (assistant_hash as u64 * 100) >> 32
}

/// Starts at `preferred_index`, or else in the first of `regions`. A region is left last, because
/// another one gets a session's writes later. The assistants of a failed replica spread evenly over
/// its region, since one successor would get twice its load (journal/failover.md). For the same
/// reason, those of a failed region spread over the other regions, unless it has only one replica.
pub fn compute_failover_order(
    regions: &[Range<usize>],
    preferred_index: Option<usize>,
    assistant_hash: usize,
) -> FailoverOrder {
    let find_preferred = |region: &Range<usize>| preferred_index.filter(|i| region.contains(i));
    let nearest = regions.iter().position(|region| find_preferred(region).is_some());
    let (last_regions, first_regions) = regions.split_at(nearest.unwrap_or(0));
    let mut regions: SmallVec<[_; 16]> =
        first_regions.iter().chain(last_regions).filter(|region| !region.is_empty()).collect();
    if let [first, others @ ..] = &mut regions[..]
        && first.len() > 1
        && !others.is_empty()
    {
        // The low bits of the hash select the replica within a region.
        others.rotate_left((assistant_hash >> 16) % others.len());
    }
    let mut order = FailoverOrder::new();
    for region in regions {
        let (start, count) = (region.start, region.len());
        let first = find_preferred(region).map_or(assistant_hash % count, |index| index - start);
        let steps = (0..count - 1).map(|rank| 1 + (assistant_hash / count + rank) % (count - 1));
        order.extend([0].into_iter().chain(steps).map(|step| start + (first + step) % count));
    }
    order
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn assistants_spread_over_a_region_before_and_after_a_failure() {
        for (preferred_index, region) in [(None, 0..4), (Some(7), 4..8)] {
            let mut counts = std::collections::BTreeMap::new();
            for hash in 0..120 {
                let mut order = compute_failover_order(&[0..4, 4..4, 4..8], preferred_index, hash);
                assert!(order[..4].iter().all(|index| region.contains(index)));
                assert!(preferred_index.is_none_or(|index| index == order[0]));
                *counts.entry((order[0], order[1])).or_insert(0) += 1;
                order.sort_unstable();
                assert!(order.into_iter().eq(0..8));
            }
            let expected_count = if preferred_index.is_some() { 40 } else { 10 };
            assert!(counts.values().all(|count| *count == expected_count), "{counts:?}");
        }
    }

    #[test]
    fn assistants_of_a_failed_region_spread_over_all_other_replicas() {
        let mut counts = [0; 12];
        for number in 0..8000 {
            let hash = hash_assistant(&format!("assistant-{number}"));
            counts[compute_failover_order(&[0..4, 4..8, 8..12], None, hash)[4]] += 1;
        }
        assert!(counts[4..].iter().all(|count| (900..1100).contains(count)), "{counts:?}");
    }

    #[test]
    fn regions_of_one_replica_keep_their_order() {
        assert_eq!(*compute_failover_order(&[0..1, 1..2, 2..3], Some(1), 77), [1, 2, 0]);
    }
}
