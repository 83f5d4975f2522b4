//! Chooses the boundary that divides a shard's index evenly.

use recallstore_index::AssistantSelection;
use recallstore_model::{ErrorCode, SYSTEM_ASSISTANT, Shard, StoreError};

use crate::store::snapshot::Snapshot;

/// Returns the default boundary for a split of `shard`. It blocks, but reads no file.
pub(super) fn find_default_boundary(
    snapshot: &Snapshot,
    shard: &Shard,
) -> Result<String, StoreError> {
    if !snapshot.layout.list_index_gaps().is_empty() {
        let message = "the default boundary needs the index, which this replica is rebuilding";
        return Err(StoreError::new(ErrorCode::Repairing, message));
    }
    let index = snapshot.index();
    let names = index.list_assistants("", None, usize::MAX, AssistantSelection::PossiblyLive);
    let names = names.iter().filter(|name| shard.range.contains(name) && *name != SYSTEM_ASSISTANT);
    let sizes = Vec::from_iter(names.map(|name| (name.as_str(), index.estimate_bytes(name))));
    select_boundary(&sizes).map(str::to_owned).ok_or_else(|| {
        let id = shard.id;
        let message =
            format!("shard {id} has fewer than two assistants, so its split needs a boundary");
        StoreError::new(ErrorCode::PreconditionFailed, message)
    })
}

/// Returns the shortest prefix of the median name that is above the preceding name. `sizes` has each
/// name with its size, in ascending order of the names. Each child gets at least one.
fn select_boundary<'a>(sizes: &[(&'a str, usize)]) -> Option<&'a str> {
    let (total_bytes, mut sum_bytes) = (sizes.iter().map(|(_, bytes)| bytes).sum::<usize>(), 0);
    let median_index = sizes.iter().position(|(_, bytes)| {
        sum_bytes += bytes;
        2 * sum_bytes > total_bytes
    });
    let median_index = median_index.unwrap_or_default().max(1);
    let (median, preceding) = (sizes.get(median_index)?.0, sizes[median_index - 1].0);
    (1..=median.len()).filter_map(|length| median.get(..length)).find(|prefix| *prefix > preceding)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_boundary_is_the_shortest_prefix_that_separates_the_median() {
        for (sizes, expected) in [
            (&[][..], None),
            (&[("alice", 5)], None),
            (&[("alice", 1), ("bob", 1)], Some("b")),
            (&[("alice", 100), ("bob", 1), ("carol", 1)], Some("b")),
            (&[("alice", 1), ("bob", 1), ("carol", 100)], Some("c")),
            (&[("a", 1), ("user-17", 1), ("user-18x", 1), ("z", 1)], Some("user-18")),
            (&[("user", 1), ("user-1", 1)], Some("user-")),
            (&[("é1", 1), ("êa", 1)], Some("ê")),
        ] {
            assert_eq!(select_boundary(sizes), expected, "{sizes:?}");
        }
    }
}
