//! Compares what the members hold.

use recallstore_client::api::{StatusResponse, Watermark};
use recallstore_model::{Origin, Sequence, VersionVector};

/// Returns the last sequence of each origin that any of `statuses` reports.
pub fn merge_watermarks<'a>(
    statuses: impl IntoIterator<Item = &'a StatusResponse>,
) -> VersionVector {
    let mut merged = VersionVector::default();
    merged.extend(statuses.into_iter().flat_map(|status| status.watermark.0.clone()));
    merged
}

/// Returns the number of entries of `target` that `watermark` lacks.
pub fn count_missing_entries(target: &VersionVector, watermark: &Watermark) -> u64 {
    let held = VersionVector::from(watermark);
    let count_missing =
        |(origin, last): (Origin, Sequence)| last.0.saturating_sub(held.get(origin.incarnation).0);
    target.iter().map(count_missing).sum()
}
