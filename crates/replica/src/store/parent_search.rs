//! Gives up the missing parents that no member holds, so that their assistants become readable.

use recallstore_model::Incarnation;
use recallstore_replication::{LossCheck, Replicator};

use super::Store;

/// Invariant: it gives up a parent only after reports that all members sent after the update had
/// arrived, because its frame can overtake the heartbeats that announce the parent.
#[derive(Default)]
pub(crate) struct ParentSearch {
    /// Origins of missing parents that no member has reported, and the request for newer reports.
    round: Option<(Vec<Incarnation>, LossCheck)>,
}

impl ParentSearch {
    pub fn remove_lost_parents(&mut self, replicator: &mut Replicator, store: &Store) {
        let snapshot = store.borrow_snapshot();
        let is_unreported = |origin: &Incarnation| !snapshot.cluster.may_receive_entries(*origin);
        let Some((origins, check)) = &self.round else {
            let origins =
                Vec::from_iter(snapshot.missing_parents.iter_origins().filter(is_unreported));
            self.round = (!origins.is_empty()).then(|| (origins, replicator.start_report_round()));
            return;
        };
        let Some(reported) = replicator.poll_reported_entries(*check) else { return };
        for origin in origins.iter().copied().filter(is_unreported) {
            if replicator.find_process_digest().is_some()
                && snapshot.watermark.get(origin) >= reported.get(origin)
            {
                store.publish_snapshot(|next| next.missing_parents.remove_origin(origin));
            }
        }
        self.round = None;
    }
}
