//! Returns disks of any age, and replaces the obsolete ones as an operator does.

use std::time::Duration;

use recallstore_replica::{Directory, Readiness, Status};

use crate::Simulation;
use crate::random::Draw;

const MAX_ARCHIVED_IMAGE_COUNT: usize = 4;
const SUPERVISION_INTERVAL: Duration = Duration::from_millis(500);

impl Simulation {
    /// Keeps copies of random disks until the faults end.
    pub(crate) fn schedule_next_archive(&mut self) {
        let delay = self.rng.draw_millis(200, 2000);
        self.schedule_fault_step(delay, |this| {
            let node = this.draw_node();
            let mut image = this.copy_disk(node);
            image.held_at_copy = this.nodes[node].held_since_wipe.clone();
            let images = &mut this.nodes[node].archived_images;
            if images.len() == MAX_ARCHIVED_IMAGE_COUNT {
                images.remove(this.rng.usize(..MAX_ARCHIVED_IMAGE_COUNT));
            }
            images.push(image);
            this.schedule_next_archive();
        });
    }

    /// Restores all `directories` of one archived copy, as a snapshot or as a backup.
    pub(super) fn restore_archived_disk(&mut self, node: usize, directories: &[Directory]) {
        let Some(mut image) = self.rng.choice(&self.nodes[node].archived_images).cloned() else {
            return;
        };
        // The writes on a snapshot from before a split need a hand-over, which is not simulated.
        if self.rng.draw_percent(30)
            || self.observations.splits.has_record_after(&image.held_at_copy)
        {
            image.mark_log_copied();
        }
        self.crash_and_restart(node);
        self.restore_directories(node, &image, directories);
    }

    /// Whether replacing the log of `node` could leave old disks that know no current one. They would
    /// acknowledge writes, and only then learn from an added member that they are obsolete.
    pub(super) fn may_hide_added_member(&self, node: usize) -> bool {
        self.is_fault_phase
            && self.nodes.iter().any(|machine| machine.was_added)
            && self.list_nodes().any(|other| other != node && self.nodes[other].may_be_obsolete)
    }

    /// Whether an old log on `node` could lose a replicated write even if it stores that write. An
    /// obsolete disk supplies nothing, so it is equivalent to an empty one.
    pub(super) fn may_lose_last_copy_as_obsolete(&self, node: usize) -> bool {
        self.is_fault_phase && self.parameters.drops_tombstones && self.holds_last_copy(node)
    }

    /// Wipes `node`, and rolls other disks back while it copies them.
    pub(super) fn roll_back_during_resync(&mut self, node: usize, duration: Duration) {
        self.crash_and_restart(node);
        self.wipe_disk(node);
        for other in self
            .draw_side(node)
            .into_iter()
            .chain([self.draw_node()])
            .filter(|other| *other != node)
        {
            let delay = self.rng.draw_micros(1, duration.as_micros() as u64 / 2);
            self.schedule_fault_step(delay, move |this| {
                if !this.nodes[other].is_retired {
                    this.restore_archived_disk(other, &Directory::ALL);
                }
            });
        }
    }

    /// Wipes each obsolete disk after a random delay, for the whole run.
    pub(crate) fn supervise_disks(&mut self) {
        let nodes = Vec::from_iter(
            (0..self.nodes.len())
                .filter(|node| !self.nodes[*node].is_retired && self.is_responsive(*node)),
        );
        let statuses =
            Vec::from_iter(nodes.iter().map(|node| self.get_replica(*node).get_status()));
        let is_obsolete = |status: &&Status| matches!(status.readiness, Readiness::Obsolete { .. });
        let obsolete_count = statuses.iter().filter(is_obsolete).count();
        for (node, status) in nodes.into_iter().zip(&statuses) {
            let unlinked_count = status.peers.iter().filter(|peer| peer.state.is_none()).count();
            if is_obsolete(&status) && self.rng.draw_percent(50) {
                tracing::debug!(node, "disk: replacing an obsolete one");
                self.crash_and_restart(node);
                self.wipe_disk(node);
                // An archived copy can return writes that an earlier fault has destroyed. W1 still
                // requires the acknowledged ones.
                if !self.is_fault_phase
                    && self.nodes[node].disk.lock().image.iter_files().next().is_some()
                {
                    let original = self.nodes[node].disk.lock().image.clone();
                    self.replace_disk(node);
                    self.record_destroyed_data(node, &original);
                }
            } else if status.readiness == Readiness::Ready && unlinked_count <= obsolete_count
                || !self.is_fault_phase && !is_obsolete(&status)
            {
                self.nodes[node].may_be_obsolete = false;
            }
        }
        self.schedule_event(SUPERVISION_INTERVAL, Self::supervise_disks);
    }
}
