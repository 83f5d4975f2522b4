//! The boundaries and ids of a new cluster's shards.

use itertools::Itertools;

use super::{Shard, ShardId, ShardRange};
use crate::StoreError;
use crate::limits::{MAX_ASSISTANT_BYTES, check_range};

pub const MAX_INITIAL_SHARDS: usize = 512;

/// Returns the boundaries that divide random lowercase hexadecimal names, such as UUIDs, evenly.
pub fn compute_default_boundaries(shard_count: usize) -> Result<Vec<String>, StoreError> {
    check_shard_count(shard_count)?;
    Ok((1..shard_count).map(|index| format!("{:04x}", index * 65_536 / shard_count)).collect())
}

/// Returns the boundaries that divide the distinct names of `sample` evenly.
pub fn compute_sampled_boundaries(
    shard_count: usize,
    mut sample: Vec<&str>,
) -> Result<Vec<String>, StoreError> {
    check_shard_count(shard_count)?;
    sample.sort_unstable();
    sample.dedup();
    if sample.len() < shard_count {
        return Err(StoreError::invalid_request(format!(
            "the sample has {} distinct names, but {shard_count} shards need at least as many",
            sample.len()
        )));
    }
    Ok((1..shard_count).map(|index| sample[index * sample.len() / shard_count].into()).collect())
}

/// Returns the shards between `boundaries`, which may be in any order, ordered by range. The ids
/// come from halving that list, and the lower half gets the odd shard.
pub fn build_shards(boundaries: &[String]) -> Result<Vec<Shard>, StoreError> {
    check_shard_count(boundaries.len() + 1)?;
    for boundary in boundaries {
        check_range("shard boundary length in bytes", boundary.len(), 1, MAX_ASSISTANT_BYTES)?;
    }
    if let Some(boundary) = boundaries.iter().duplicates().next() {
        let message = format!("shard boundary {boundary:?} is repeated");
        return Err(StoreError::invalid_request(message));
    }
    let sorted = boundaries.iter().cloned().sorted();
    let starts = std::iter::once(String::new()).chain(sorted.clone());
    let ranges = starts.zip(sorted.map(Some).chain([None]));
    let ids = assign_ids(ShardId::ROOT, boundaries.len() + 1).into_iter();
    Ok(ids
        .zip(ranges)
        .map(|(id, (start, end))| Shard { id, range: ShardRange { start, end } })
        .collect())
}

fn assign_ids(root: ShardId, shard_count: usize) -> Vec<ShardId> {
    if shard_count == 1 {
        return vec![root];
    }
    let [lower, upper] = root.children().expect("the initial shards have at most nine digits");
    [assign_ids(lower, shard_count.div_ceil(2)), assign_ids(upper, shard_count / 2)].concat()
}

fn check_shard_count(shard_count: usize) -> Result<(), StoreError> {
    check_range("the number of shards", shard_count, 1, MAX_INITIAL_SHARDS)
}
