//! An entry enters each region once, and an idle cluster sends only heartbeats.

use std::collections::BTreeSet;
use std::time::Duration;

use super::w4_availability;
use crate::Simulation;

/// Longer than the protocol's retry intervals, so that a loop cannot pass as silence.
const IDLE_DURATION: Duration = Duration::from_millis(600);
/// After this, every receiver has returned from a replacement source to its preferred one.
const SETTLING_DURATION: Duration = Duration::from_secs(6);
/// Longer than the peer timeout, so that all links between the sides close.
const PARTITION_DURATION: Duration = Duration::from_secs(3);
/// The rate of a slow link is chosen so that it needs this long for the backlog.
const SLOW_HEAL_SECONDS: usize = 20;

pub fn find_remaining_traffic(simulation: &Simulation) -> Option<(&'static str, String)> {
    (simulation.now < simulation.network.last_activity_at + IDLE_DURATION)
        .then(|| ("traffic", "replicas still send more than heartbeats".to_owned()))
}

pub fn check_region_crossings(
    simulation: &mut Simulation,
    writers: impl IntoIterator<Item = usize>,
) {
    if count_other_regions(simulation) == 0 {
        return;
    }
    simulation.run_for(SETTLING_DURATION);
    simulation.network.cross_region_frame_bytes = 0;
    let first_write = simulation.clients.writes.len();
    w4_availability::check_writes(simulation, writers);
    simulation.wait_for_convergence();
    let minimum = count_minimum_bytes(simulation, first_write);
    let actual = simulation.network.cross_region_frame_bytes;
    tracing::debug!("check: entries cross regions once");
    require!(
        "traffic",
        actual <= minimum * 5 / 4,
        "{actual} bytes crossed regions, where {minimum} suffice"
    );
}

impl Simulation {
    /// Writes batches on each replica during a partition of the regions, and heals it over a slow
    /// link. That may take 1.1 times the bytes and 1.2 times the link's time.
    pub fn check_slow_heal(&mut self, batch_count: usize, batch_size: usize) {
        if count_other_regions(self) == 0 {
            return;
        }
        for node in self.list_nodes() {
            self.partition_nodes(&self.list_region(node), Duration::MAX);
        }
        self.run_for(PARTITION_DURATION);
        let first_write = self.clients.writes.len();
        for node in self.list_nodes().flat_map(|node| std::iter::repeat_n(node, batch_count)) {
            // A refusal, as by a replica that is alone in its region, only shortens the backlog.
            _ = self.put_batch(node, batch_size);
        }
        self.run_for(PARTITION_DURATION);
        let minimum = count_minimum_bytes(self, first_write);
        self.heal_network();
        self.limit_bandwidth(minimum / SLOW_HEAL_SECONDS + 1, Duration::MAX);
        self.network.cross_region_frame_bytes = 0;
        let has_converged = |this: &Self| {
            let mut watermarks = this.list_nodes().map(|node| &this.get_process(node).watermark);
            watermarks.next().is_some_and(|first| watermarks.all(|other| other == first))
        };
        let timeout = Duration::from_secs_f64(1.2 * SLOW_HEAL_SECONDS as f64);
        let is_in_time = self.run_until(timeout, has_converged);
        let actual = self.network.cross_region_frame_bytes;
        tracing::debug!("check: a backlog crosses a slow link once");
        require!(
            "traffic",
            actual <= minimum * 11 / 10,
            "{actual} bytes were sent over a slow link, where {minimum} suffice"
        );
        require!("traffic", is_in_time, "a heal of {SLOW_HEAL_SECONDS} s took over {timeout:?}");
        self.heal_network();
        self.wait_for_convergence();
    }

    /// Writes on `writer` several times as fast as `slow_node`, which is in another region, can
    /// receive from there. Every other replica must stay current.
    pub fn check_slow_node(&mut self, writer: usize, slow_node: usize) {
        self.limit_node_bandwidth(slow_node, 2000);
        for _ in 0..200 {
            w4_availability::check_writes(self, [writer]);
            self.run_for(Duration::from_millis(25));
        }
        self.run_for(Duration::from_secs(1));
        for node in self.list_nodes().filter(|node| *node != slow_node) {
            let lag = self.get_replica(node).get_status().lag;
            require!(
                "traffic",
                lag == 0,
                "node {node} lacks {lag} entries beside the slow node {slow_node}"
            );
        }
    }
}

fn count_other_regions(simulation: &Simulation) -> usize {
    let regions = simulation.list_nodes().map(|node| &simulation.nodes[node].member.region);
    BTreeSet::from_iter(regions).len() - 1
}

/// Counts the bytes that the writes from index `first_write` on need to reach each region once.
fn count_minimum_bytes(simulation: &Simulation, first_write: usize) -> usize {
    let frames = simulation.clients.writes[first_write..].iter().flat_map(|write| &write.frames);
    count_other_regions(simulation) * frames.map(|frame| frame.byte_count()).sum::<usize>()
}
