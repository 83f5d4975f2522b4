//! The simulated world and its event loop.

use std::collections::BTreeMap;
use std::time::Duration;

use fastrand::Rng;
use recallstore_model::Shard;
use recallstore_replica::Member;

use crate::checkers::Observations;
use crate::clients::Clients;
use crate::membership::Operator;
use crate::model::Model;
use crate::network::Network;
use crate::process::Node;
use crate::{Parameters, counters};

/// How often a wait checks its condition again.
pub const POLL_INTERVAL: Duration = Duration::from_millis(50);

pub type Event = Box<dyn FnOnce(&mut Simulation)>;

pub fn build_member(region: &str, node: usize) -> Member {
    let name = format!("{region}{node}").parse().expect("a valid name");
    let (url, peer_address, initial_shard_id) = Default::default();
    Member { name, region: region.to_owned(), url, peer_address, initial_shard_id }
}

pub struct Simulation {
    pub(crate) parameters: Parameters,
    pub(crate) rng: Rng,
    pub(crate) now: Duration,
    pub(crate) nodes: Vec<Node>,
    pub(crate) network: Network,
    pub(crate) clients: Clients,
    pub(crate) operator: Operator,
    pub(crate) model: Model,
    pub(crate) observations: Observations,
    /// Random faults and requests start only while this is set.
    pub(crate) is_fault_phase: bool,
    /// `list_nodes`, the workload and the scripts cover only this shard and its descendants.
    pub(crate) focused_shard: Shard,
    pub(crate) event_count: u64,
    /// The least and the greatest offset that any clock has had.
    pub(crate) min_clock_offset_nanoseconds: i64,
    pub(crate) max_clock_offset_nanoseconds: i64,
    events: BTreeMap<(Duration, u64), Event>,
}

impl Simulation {
    /// Starts every replica on an empty disk.
    pub fn new(parameters: Parameters) -> Self {
        counters::start_counting();
        recallstore_index::use_fixed_embedding_key();
        let mut rng = Rng::with_seed(parameters.seed);
        let mut nodes = Vec::new();
        for (region, &size) in ('a'..).zip(&parameters.region_sizes) {
            for _ in 0..size {
                let member = build_member(&region.to_string(), nodes.len());
                nodes.push(Node::new(member, parameters.disk, rng.fork()));
            }
        }
        let members: Vec<_> = nodes.iter().map(|node| node.member.clone()).collect();
        nodes.iter_mut().for_each(|node| node.configured_members.clone_from(&members));
        let mut simulation = Self {
            network: Network::new(nodes.len()),
            parameters,
            rng,
            now: Duration::ZERO,
            nodes,
            clients: Clients::default(),
            operator: Operator::default(),
            model: Model::default(),
            observations: Observations::default(),
            is_fault_phase: false,
            focused_shard: Shard::default(),
            event_count: 0,
            min_clock_offset_nanoseconds: 0,
            max_clock_offset_nanoseconds: 0,
            events: BTreeMap::new(),
        };
        simulation.operator.has_sent_request = simulation.parameters.has_splits;
        simulation.list_nodes().for_each(|node| simulation.start_process(node));
        simulation
    }

    pub fn get_time(&self) -> Duration {
        self.now
    }

    /// Omits the retired nodes, and those outside the focused shard.
    pub fn list_nodes(&self) -> std::vec::IntoIter<usize> {
        let is_listed = |node: &usize| {
            let Node { is_retired, shard, .. } = &self.nodes[*node];
            !is_retired && shard.id.is_related_to(self.focused_shard.id)
        };
        Vec::from_iter((0..self.nodes.len()).filter(is_listed)).into_iter()
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while let Some(first) = self.events.first_entry().filter(|first| first.key().0 <= end) {
            self.now = first.key().0;
            counters::set_context(self.now, None);
            first.remove()(self);
        }
        self.now = end;
    }

    /// Returns whether `condition` became true within `timeout`.
    #[must_use]
    pub fn run_until(&mut self, timeout: Duration, condition: impl Fn(&Self) -> bool) -> bool {
        let start = self.now;
        while !condition(self) {
            let elapsed = self.now - start;
            if elapsed >= timeout {
                return false;
            }
            self.run_for((elapsed / 2).clamp(Duration::from_millis(1), 4 * POLL_INTERVAL));
        }
        true
    }

    pub(crate) fn schedule_event(
        &mut self,
        delay: Duration,
        event: impl FnOnce(&mut Self) + 'static,
    ) {
        self.event_count += 1;
        self.events.insert((self.now + delay, self.event_count), Box::new(event));
    }

    pub(crate) fn draw_node(&mut self) -> usize {
        let nodes = self.list_nodes();
        nodes.as_slice()[self.rng.usize(..nodes.len())]
    }

    /// Usually draws a node that has or will have `assistant`, as a client with a recent map does.
    pub(crate) fn draw_owner(&mut self, assistant: &str) -> usize {
        let node = self.draw_node();
        if self.nodes[node].shard.range.contains(assistant) || self.rng.u32(..4) == 0 {
            return node;
        }
        let owners =
            self.list_nodes().filter(|node| self.nodes[*node].shard.range.contains(assistant));
        self.rng.choice(Vec::from_iter(owners)).unwrap_or(node)
    }

    pub(crate) fn is_same_region(&self, left: usize, right: usize) -> bool {
        self.nodes[left].member.region == self.nodes[right].member.region
    }

    /// Lists the nodes of the region of `node`, including `node`.
    pub(crate) fn list_region(&self, node: usize) -> Vec<usize> {
        self.list_nodes().filter(|other| self.is_same_region(node, *other)).collect()
    }
}
