//! E5: every replica drops the tombstones after their retention, and keeps its answers.

use std::time::Duration;

use recallstore_model::{Entry, OperationKind, SYSTEM_ASSISTANT, VersionVector};

use super::p1_splits::is_foreign_entry;
use super::r3_convergence;
use crate::Simulation;
use crate::disk::scan_entries;
use crate::model::{EntryId, get_entry_id, holds_entry};

/// Covers the steps of a checkpoint and a purge, which a simulated retention can be shorter than.
const MAX_STEP_DURATION: Duration = Duration::from_secs(60);

impl Simulation {
    /// Waits until no log of the converged cluster has one of the present tombstones.
    pub fn check_tombstones_are_dropped(&mut self) {
        let settings = &self.parameters.settings;
        let timeout = 4 * (settings.tombstone_retention + settings.compute_key_lifetime())
            + MAX_STEP_DURATION;
        let (watermark, deadline) = (
            self.get_process(self.list_nodes().as_slice()[0]).watermark.clone(),
            self.now + timeout,
        );
        for node in self.list_nodes() {
            while let Some(delete) = self.find_stored_delete(node, &watermark) {
                require!(
                    "E5",
                    self.now < deadline,
                    "node {node} still stores {delete:?} after {timeout:?}"
                );
                self.run_for(Duration::from_secs(1));
            }
        }
        self.wait_for_convergence();
        r3_convergence::check_answers(self);
        tracing::debug!("check: all tombstones are dropped");
    }

    /// Whether an erase in `watermark` hides each version of the id of `entry` by its own creation.
    fn is_erased_id(&self, entry: Entry<'_>, watermark: &VersionVector) -> bool {
        let erase = self.model.iter_versions(entry.assistant(), "", watermark).next();
        let mut versions = self.model.iter_written_versions(entry.assistant(), entry.id());
        entry.operation().has_content()
            && erase.is_some_and(|erase| {
                versions.all(|version| {
                    version.creation < erase.revision
                        && holds_entry(watermark, version.entry.as_entry())
                        && !self.model.successors.contains(&version.get_id())
                })
            })
    }

    /// The delete that stands for a lost write stays. One below a later version is no tombstone, and
    /// waits for the next purge of the erasure deadline.
    fn find_stored_delete(&self, node: usize, watermark: &VersionVector) -> Option<EntryId> {
        let image = &self.nodes[node].disk.lock().image;
        let entries = image.iter_durable_logs().flat_map(|(_, bytes)| scan_entries(bytes));
        let deletes = entries.filter(|entry| {
            (entry.operation() == OperationKind::Delete || self.is_erased_id(*entry, watermark))
                && entry.assistant() != SYSTEM_ASSISTANT
                && holds_entry(watermark, *entry)
        });
        let is_latest = |entry: &Entry<'_>| {
            let latest = self.model.iter_versions(entry.assistant(), entry.id(), watermark).next();
            latest.is_some_and(|latest| latest.get_id() == get_entry_id(*entry))
        };
        deletes
            .filter(is_latest)
            .map(get_entry_id)
            .find(|id| !self.model.successors.contains(id) && !is_foreign_entry(self, node, *id))
    }
}
