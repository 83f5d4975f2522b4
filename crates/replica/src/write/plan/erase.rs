//! Plans the erase of an assistant.

use recallstore_index::AssistantView;
use recallstore_model::{Dependencies, EntryHistory, OperationKind, Provenance, Sequence};

use super::Planner;

impl Planner<'_> {
    /// Encodes the one entry that hides the memories in `view`.
    pub fn plan_erase(&mut self, view: &AssistantView) {
        let (mut erased_count, mut seen) = (0, Dependencies::default());
        for memory in view.iter_live() {
            erased_count += u64::from(!self.draft.timing.is_later_write(memory.creation()));
            self.draft.timing.record_held_version(memory.creation());
            self.draft.timing.exclude_timestamp(memory.creation());
        }
        seen.extend(view.iter_entry_ids());
        seen.extend(self.iter_session_parents());
        // The view lacks superseded entries, so the rest of the watermark follows as far as it fits.
        let watermark = &self.context.snapshot.watermark;
        let mut parents = Vec::from_iter(
            seen.iter().map(|(origin, sequence)| (origin, sequence.max(watermark.get(origin)))),
        );
        let held = watermark.iter().map(|(origin, sequence)| (origin.incarnation, sequence));
        parents.extend(held.filter(|(origin, _)| !seen.contains(*origin, Sequence(0))));
        let provenance = Provenance::default();
        let history = EntryHistory {
            parents: &parents,
            erased_count: Some(erased_count),
            provenance: Some(&provenance),
            ..EntryHistory::default()
        };
        self.push_tombstone(OperationKind::Erase, "", &history);
    }
}
