//! Requests compactions, as an operator does.

use std::time::Duration;

use recallstore_replica::Replica;

use crate::Simulation;
use crate::random::Draw;

const COMPACTION_TIMEOUT: Duration = Duration::from_secs(60);

impl Simulation {
    pub fn start_compaction(&mut self, node: usize) {
        tracing::debug!(node, "compaction: requested");
        self.call_replica(node, Replica::start_compaction);
        let process = self.get_process_mut(node);
        process.compaction_request = Some(process.watermark.clone());
    }

    /// Requests a compaction on each of `nodes`, and waits until all have finished.
    pub fn compact_nodes(&mut self, nodes: impl IntoIterator<Item = usize> + Clone) {
        nodes.clone().into_iter().for_each(|node| self.start_compaction(node));
        for node in nodes {
            let has_finished = self.run_until(COMPACTION_TIMEOUT, |this| {
                this.get_process(node).compaction_request.is_none()
            });
            assert!(
                has_finished,
                "violation E2: node {node} compacts for over {COMPACTION_TIMEOUT:?}"
            );
        }
    }

    /// Whether any file of the node contains `text`, or could after a power loss.
    pub fn is_stored(&self, node: usize, text: &str) -> bool {
        let disk = self.nodes[node].disk.lock();
        let mut files = disk.image.iter_recoverable_files();
        files.any(|(.., inode)| memchr::memmem::find(&inode.cached, text.as_bytes()).is_some())
    }

    pub(crate) fn schedule_next_compaction(&mut self) {
        let Some(max_gap_millis) = self.parameters.max_compaction_gap_millis else { return };
        let (node, delay) = (self.draw_node(), self.rng.draw_millis(200, max_gap_millis));
        self.schedule_fault_step(delay, move |this| {
            this.schedule_on_process(node, Duration::ZERO, move |this| this.start_compaction(node));
            this.schedule_next_compaction();
        });
    }
}
