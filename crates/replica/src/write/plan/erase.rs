//! Plans the erase of an assistant.

use recallstore_model::{EntryHistory, OperationKind, Provenance, Sequence};

use super::{Planner, ViewSummary};

impl Planner<'_> {
    /// Encodes the one entry that hides the memories in `view`.
    pub fn plan_erase(&mut self, view: &ViewSummary) {
        let mut seen = view.entry_ids.clone();
        self.draft.timing.record_held_version(view.latest_creation);
        if let Some(creation) = view.equal_creation {
            self.draft.timing.exclude_timestamp(creation);
        }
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
            erased_count: Some(view.unexpired_count),
            provenance: Some(&provenance),
            ..EntryHistory::default()
        };
        self.draft.has_ineffective_removal = view.earlier_count == 0;
        self.push_tombstone(OperationKind::Erase, "", &history);
    }
}
