//! Resolves a prefix to the names of its assistants (journal/prefix-scans.md).

use itertools::Itertools;
use recallstore_index::AssistantSelection;
use recallstore_model::limits::MAX_NAMED_ASSISTANTS;
use recallstore_model::{LogPosition, SYSTEM_ASSISTANT};
use recallstore_storage::{ExecutionMode, StorageResult};

use crate::error::Failure;
use crate::store::snapshot::Snapshot;

/// The first page shows whether a prefix has more assistants than a request may name.
const FIRST_PAGE_SIZE: usize = MAX_NAMED_ASSISTANTS + 1;
const PAGE_SIZE: usize = 1024;

/// A superset of the live assistants that have one prefix in one snapshot.
#[derive(Clone, Copy)]
pub(super) struct PrefixNames<'a> {
    snapshot: &'a Snapshot,
    prefix: &'a str,
    selection: AssistantSelection,
    has_gaps: bool,
    mode: ExecutionMode,
}

impl<'a> PrefixNames<'a> {
    pub fn new(
        snapshot: &'a Snapshot,
        prefix: &'a str,
        mode: ExecutionMode,
    ) -> Result<Self, Failure> {
        let gaps = snapshot.layout.list_index_gaps();
        if !gaps.is_empty() {
            snapshot.layout.gap_names.scan_gaps(&snapshot.log, &gaps, mode)?;
        }
        // The token must record each removal that some member may lack, even if no memory is left.
        let selection =
            AssistantSelection::PossiblyLiveOrWrittenSince(find_unreplicated_start(snapshot));
        Ok(Self { snapshot, prefix, selection, has_gaps: !gaps.is_empty(), mode })
    }

    /// Whether a request could name all of the assistants.
    pub fn is_narrow(self) -> StorageResult<bool> {
        Ok(self.list_page(None, FIRST_PAGE_SIZE)?.len() < FIRST_PAGE_SIZE)
    }

    /// Yields the names in ascending order, from `start` inclusive. It ends after an error.
    pub fn iter_names(self, start: Option<&'a str>) -> impl Iterator<Item = StorageResult<String>> {
        let mut next_page = Some((start.map(str::to_owned), FIRST_PAGE_SIZE));
        let pages = std::iter::from_fn(move || {
            let (after, limit) = next_page.take()?;
            Some(self.list_page(after.as_deref(), limit).inspect(|page| {
                next_page = page.get(limit - 1).map(|last| (Some(last.clone()), PAGE_SIZE));
            }))
        });
        let first_name = start.filter(|name| name.starts_with(self.prefix));
        (first_name.map(|name| Ok(name.to_owned())).into_iter())
            .chain(pages.flatten_ok())
            .filter_ok(|name| name != SYSTEM_ASSISTANT)
    }

    fn list_page(self, after: Option<&str>, limit: usize) -> StorageResult<Vec<String>> {
        let Self { snapshot, prefix, selection, has_gaps, mode } = self;
        let indexed =
            snapshot.index().try_list_assistants(prefix, after, limit, selection, mode)?;
        if !has_gaps {
            return Ok(indexed);
        }
        let unindexed = snapshot.layout.gap_names.list_names(prefix, after, limit);
        Ok(itertools::merge(indexed, unindexed).dedup().take(limit).collect())
    }
}

/// Returns a position before which every member has held all entries of the log.
fn find_unreplicated_start(snapshot: &Snapshot) -> LogPosition {
    let starts = snapshot.watermark.iter().filter_map(|(origin, last)| {
        let origin = origin.incarnation;
        let held =
            snapshot.cluster.stable_vector.get(origin).max(snapshot.aged.stable_vector.get(origin));
        let (range, _) =
            (held < last).then(|| snapshot.rows().locate_sequence(origin, held.next()))??;
        Some(range.start)
    });
    starts.min().unwrap_or(snapshot.log.end())
}
