//! An operator who splits shards and fills their vacancies, and the faults at each change of phase.

use std::time::Duration;

use recallstore_model::{
    ErrorCode, Shard, ShardId, SplitPhase, SplitPlan, SplitRequest, StoreError,
};
use recallstore_replica::SplitProposal;

use crate::membership::PendingResult;
use crate::random::Draw;
use crate::{MemberRequest, Simulation};

/// They separate the assistants of the workload, and one of them is an assistant's name.
const BOUNDARIES: [&str; 5] = ["team/aa", "team/b", "team/b", "team/b", "u"];
const SUPERVISION_INTERVAL: Duration = Duration::from_millis(500);
const MIN_SHARD_MEMBER_COUNT: usize = 2;

impl Simulation {
    /// Sends one attempt to `coordinator`, which does what the HTTP route does.
    pub fn send_split_request(
        &mut self,
        coordinator: usize,
        parent_id: ShardId,
        request: &SplitRequest,
    ) -> PendingResult {
        let result = PendingResult::default();
        let slot = result.clone();
        let record_result = move |result: Result<(), StoreError>| {
            match &result {
                Ok(()) => tracing::debug!("split: acknowledged"),
                Err(error) => tracing::debug!(%error, "split: {:?}", error.code),
            }
            *slot.lock() = Some(result.map_err(|error| error.code));
        };
        match self.call_replica(coordinator, |replica| {
            replica.members().prepare_split(parent_id, request)
        }) {
            Ok(SplitProposal { write: Some(write), .. }) => {
                // An activation or a competing proposal can arrive in between.
                let delay = self.rng.draw_micros(5, 50_000);
                self.schedule_on_process(coordinator, delay, move |this| {
                    let callback =
                        Box::new(move |result: Result<_, _>| record_result(result.map(drop)));
                    this.call_replica(coordinator, |replica| replica.submit_write(write, callback));
                });
            }
            other => record_result(other.map(drop)),
        }
        result
    }

    /// Proposes a split of the stored shard of `coordinator`, and returns the result.
    pub fn propose_split(&mut self, coordinator: usize, boundary: &str) -> Result<(), ErrorCode> {
        let request =
            SplitRequest { boundary: Some(boundary.to_owned()), ..SplitRequest::default() };
        let result =
            self.send_split_request(coordinator, self.get_stored_shard(coordinator).id, &request);
        let has_result = self.run_until(Duration::from_secs(5), |_| result.lock().is_some());
        assert!(has_result, "node {coordinator} did not answer the request for a split");
        result.lock().expect("checked above")
    }

    pub fn get_stored_shard(&self, node: usize) -> Shard {
        self.get_process(node).replica.load_shard_state().stored().clone()
    }

    /// Makes `list_nodes`, the workload and the scripts cover only the shard of `node`.
    pub fn focus_on_shard(&mut self, node: usize) {
        self.focused_shard = self.nodes[node].shard.clone();
    }

    /// Calls `visit` once for each shard within the focused one, with the focus on that shard.
    pub(crate) fn visit_shards(&mut self, mut visit: impl FnMut(&mut Self)) {
        let original = self.focused_shard.clone();
        for shard in self.list_shards() {
            self.focused_shard = shard;
            visit(self);
        }
        self.focused_shard = original;
    }

    /// Lists the shards of the nodes, as of all activations so far.
    pub(crate) fn list_shards(&self) -> Vec<Shard> {
        let mut shards =
            Vec::from_iter(self.list_nodes().map(|node| self.nodes[node].shard.clone()));
        shards.sort();
        shards.dedup();
        shards
    }

    /// Lists the nodes that belong to the same shard as `node` after all activations so far.
    pub(crate) fn list_shard_nodes(&self, node: usize) -> impl Iterator<Item = usize> {
        let id = self.nodes[node].shard.id;
        self.list_nodes().filter(move |other| self.nodes[*other].shard.id == id)
    }

    /// Requests random splits until the fault phase ends, often on two replicas at once.
    pub(crate) fn schedule_next_split(&mut self) {
        let delay = self.rng.draw_millis(100, 1500);
        self.schedule_fault_step(delay, |this| {
            for _ in 0..this.rng.draw_item(&[1, 1, 2, 3]) {
                let coordinator = this.draw_node();
                if this.is_responsive(coordinator) {
                    let (parent_id, request) = (
                        this.get_stored_shard(coordinator).id,
                        this.draw_split_request(coordinator),
                    );
                    this.send_split_request(coordinator, parent_id, &request);
                }
            }
            this.schedule_next_split();
        });
    }

    fn draw_split_request(&mut self, coordinator: usize) -> SplitRequest {
        let members = self.call_replica(coordinator, |replica| replica.members().list_members());
        let mut names = Vec::from_iter(members.iter().map(|member| member.name));
        self.rng.shuffle(&mut names);
        names.truncate(names.len() / 2);
        let range = self.get_stored_shard(coordinator).range;
        let inner =
            BOUNDARIES.into_iter().filter(|name| range.contains(name) && range.start != *name);
        let boundary = self.rng.choice(Vec::from_iter(inner)).map(str::to_owned);
        SplitRequest {
            boundary: boundary.filter(|_| self.rng.draw_percent(80)),
            upper_members: self.rng.bool().then_some(names),
            allows_single_member_regions: self.rng.draw_percent(80),
        }
    }

    /// Call when `node` enters a phase. The phases are too short for faults at random times.
    pub(crate) fn aim_faults_at_phase(&mut self, node: usize, phase: SplitPhase) {
        tracing::debug!(node, "split: entered {phase:?}");
        if !self.rng.draw_percent(self.parameters.phase_fault_percent) {
            return;
        }
        let Some(&fault) = self.rng.choice(&self.parameters.faults) else { return };
        let (target, delay) = (
            if self.rng.bool() { node } else { self.draw_node() },
            self.rng.draw_micros(1, 300_000),
        );
        self.schedule_fault_step(delay, move |this| {
            if !this.nodes[target].is_retired {
                this.inject_fault(fault, target);
            }
        });
    }

    /// Does periodically what the manual asks of an operator during and after a split.
    pub fn supervise_splits(&mut self) {
        if !self.is_fault_phase || self.rng.draw_percent(20) {
            self.fill_vacancy();
        }
        if self.is_fault_phase && self.rng.draw_percent(10) {
            self.record_finished_splits();
        }
        self.schedule_event(SUPERVISION_INTERVAL, Self::supervise_splits);
    }

    /// Adds one member to a shard, or to a proposed child, that removals have left too small.
    fn fill_vacancy(&mut self) {
        let ready = self.list_nodes().filter(|node| {
            self.is_responsive(*node) && self.get_replica(*node).check_ready().is_ok()
        });
        let vacancy = { ready }.find_map(|node| Some((node, self.find_vacancy(node)?)));
        if let Some((coordinator, (shard_id, region))) = vacancy {
            tracing::debug!("split: filled a vacancy");
            let node = self.create_node_in_shard(coordinator, &region, shard_id);
            self.start_process(node);
            self.repeat_until_acknowledged(MemberRequest::Add, node);
        }
    }

    /// Returns the shard and the region of a member that the shard of `node` lacks.
    fn find_vacancy(&self, node: usize) -> Option<(ShardId, String)> {
        let state = self.get_process(node).replica.load_shard_state();
        let (shard, region) = (state.served(), &self.nodes[node].member.region);
        let is_related = |other: &usize| self.nodes[*other].shard.id.is_related_to(shard.id);
        let related = Vec::from_iter(self.list_nodes().filter(is_related));
        // The model keeps an activation whose only copy was lost, but its split is proposed again.
        let serves_shard = |other: &usize| {
            self.is_responsive(*other)
                && self.get_process(*other).replica.load_shard_state().served() == shard
        };
        if *shard != self.nodes[node].shard && !related.iter().all(serves_shard) {
            return None;
        }
        let machines = related.iter().map(|other| &self.nodes[*other]);
        let staying = machines.clone().filter(|other| !other.is_departing);
        let members = Vec::from_iter(staying.map(|other| &other.member));
        let Some(plan) = state.find_plan(shard.id) else {
            return (members.len() < MIN_SHARD_MEMBER_COUNT).then(|| (shard.id, region.clone()));
        };
        // No member can drain before the detach, so the departing ones count for the barrier.
        let all = Vec::from_iter(machines.map(|other| &other.member));
        let children = plan.to_children();
        let mut cases = children.iter().flat_map(|child| [(child, &members), (child, &all)]);
        cases.find_map(|(child, members)| {
            let assigned = members.iter().filter(|member| plan.get_child_id(member) == child.id);
            let regions = Vec::from_iter(assigned.map(|member| &member.region));
            let region = find_vacant_region(plan, &regions, region)?;
            Some((child.id, region.clone()))
        })
    }

    /// Updates `[shard]` and `[[members]]` as `shard split --wait` does, once all splits are complete.
    fn record_finished_splits(&mut self) {
        let is_complete = |node: usize| {
            self.is_responsive(node) && {
                let status = self.get_replica(node).get_status();
                (status.shard_id, status.shard_phase)
                    == (self.nodes[node].shard.id, SplitPhase::Complete)
            }
        };
        if !self.list_nodes().all(is_complete) {
            return;
        }
        for node in self.list_nodes() {
            let shard = self.nodes[node].shard.clone();
            let others = self.nodes.iter().filter(|other| other.shard != shard);
            let other_names = Vec::from_iter(others.map(|other| other.member.name));
            self.nodes[node]
                .configured_members
                .retain(|member| !other_names.contains(&member.name));
            self.nodes[node].configured_shard = shard;
        }
    }
}

/// `regions` has the region of each member of one child.
fn find_vacant_region<'a>(
    plan: &SplitPlan,
    regions: &[&'a String],
    default: &'a String,
) -> Option<&'a String> {
    let has_single_member = |region: &&String| {
        regions.iter().filter(|other| *other == region).count() < MIN_SHARD_MEMBER_COUNT
    };
    (regions.iter().copied().find(has_single_member))
        .filter(|_| !plan.allows_single_member_regions)
        .or((regions.len() < MIN_SHARD_MEMBER_COUNT).then_some(default))
}
