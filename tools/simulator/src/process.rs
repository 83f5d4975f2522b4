//! Machines, and the life of a replica process on one: start, pause, crash and exit.

mod state;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use recallstore_model::{Incarnation, Origin, VersionVector};
use recallstore_replica::{Replica, ReplicaConfig, StorageError};

use crate::checkers::{ApplyDelays, ClockHistory};
use crate::disk::ProcessDisk;
use crate::host::{Output, SimulatedHost};
use crate::parameters::CLUSTER_ID;
use crate::random::Draw;
use crate::threads::Threads;
use crate::timeline::Timeline;
use crate::{Simulation, checkers, counters};

pub use self::state::{Node, Pause, Process};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Crash {
    /// The page cache survives, and the kernel closes the connections.
    Kill,
    PowerLoss,
}

impl Simulation {
    /// Recovers and starts the replica, unless it is running.
    pub fn start_process(&mut self, node: usize) {
        let Node { member, disk, process: None, is_retired: false, .. } = &self.nodes[node] else {
            return;
        };
        let incarnation = Incarnation::for_replica(member.name, self.rng.u64(..));
        let config = ReplicaConfig {
            shard: self.nodes[node].configured_shard.clone(),
            cluster_id: CLUSTER_ID,
            origin: Origin { incarnation, replica: member.name },
            members: self.nodes[node].configured_members.clone(),
            restored_at: None,
            restore_marker: 0,
            restored_watermark: Default::default(),
            dimension: self.parameters.dimension,
            settings: self.parameters.settings.clone(),
        };
        counters::set_context(self.now, Some(member.name));
        tracing::debug!(%incarnation, "process: started");
        let host = Arc::new(SimulatedHost::new(ProcessDisk::new(disk.clone()), self.now));
        host.set_clocks(self.now, self.nodes[node].clock_offset_nanoseconds);
        match Replica::open(config, Arc::new(host.disk.clone()), host.clone()) {
            _ if host.disk.has_crashed() => {
                tracing::debug!("process: crashed during recovery");
                self.crash_and_restart(node);
            }
            // The server repeats a recovery that lacks space for the rows that it must derive.
            Err(StorageError::DiskFull) if disk.lock().faults.capacity_bytes.is_some() => {
                self.schedule_restart(node);
            }
            Err(error) => self.exit_process(node, &error),
            Ok(replica) => {
                if self.operator.has_sent_request {
                    replica
                        .peer_path()
                        .expect_greetings(self.parameters.settings.protocol.contact_timeout);
                }
                let watermark = replica.get_status().watermark;
                self.nodes[node].process = Some(Process {
                    incarnation,
                    started_at: self.now,
                    replica: Arc::new(replica),
                    host,
                    threads: Threads::default(),
                    links: BTreeSet::new(),
                    peer_targets: BTreeMap::new(),
                    has_had_corrupt_source: false,
                    pause: None,
                    pause_ends_at: Duration::ZERO,
                    has_paused_since_ready: false,
                    last_tick_at: self.now,
                    tick_schedule_count: 0,
                    tick_count: 0,
                    commit_count: 0,
                    apply_delays: ApplyDelays::default(),
                    logged: watermark.clone(),
                    watermark_at_start: watermark.clone(),
                    watermark,
                    watermarks: Timeline::default(),
                    clocks: ClockHistory::default(),
                    watermark_while_serving: VersionVector::default(),
                    catching_up_since: Some(self.now),
                    compaction_request: None,
                    entry_to_probe: None,
                    skipped_winners: Vec::new(),
                });
                checkers::observe_start(self, node);
                self.schedule_on_process(node, Duration::ZERO, move |this| this.run_tick(node));
                self.schedule_on_process(node, Duration::ZERO, move |this| this.dial_peers(node));
            }
        }
    }

    pub fn crash_process(&mut self, node: usize, crash: Crash) {
        tracing::debug!(node, "process: ended by {crash:?}");
        self.nodes[node].earlier_running_time = self.get_running_time(node);
        self.nodes[node].may_have_rows_from_skips = true;
        if let Some(process) = self.nodes[node].process.take() {
            self.nodes[node].logged_at_exit = process.logged.clone();
            let held = process.watermark.iter();
            self.nodes[node].disk.lock().image.held_by_earlier_processes.extend(held);
            self.nodes[node]
                .watermarks_at_exit
                .insert(process.incarnation, process.watermark.clone());
        }
        self.close_connections(node, crash);
        if crash == Crash::PowerLoss {
            self.nodes[node].disk.lock().image.lose_power(&mut self.rng);
        }
    }

    /// Freezes all threads of the process. They resume in a random order.
    pub fn pause_process(&mut self, node: usize, duration: Duration) {
        if !self.is_responsive(node) {
            return;
        }
        let ends_at = self.now + duration;
        let process = self.get_process_mut(node);
        (process.pause, process.pause_ends_at) = (Some(Pause::new()), ends_at);
        process.has_paused_since_ready = true;
        let incarnation = process.incarnation;
        self.schedule_event(duration, move |this| {
            let pause =
                this.find_process(node, incarnation).and_then(|process| process.pause.take());
            for event in pause.into_iter().flatten() {
                let delay = this.rng.draw_micros(1, 2000);
                this.schedule_on_process(node, delay, event);
            }
        });
    }

    pub(crate) fn crash_and_restart(&mut self, node: usize) {
        let crash = self.rng.draw_item(&[Crash::Kill, Crash::PowerLoss]);
        self.crash_process(node, crash);
        self.schedule_restart(node);
    }

    pub(crate) fn exit_process(&mut self, node: usize, error: &StorageError) {
        tracing::debug!(%error, "process: exited after an error");
        checkers::check_exit_cause(self, node, error);
        self.crash_process(node, Crash::Kill);
        self.schedule_restart(node);
    }

    pub(crate) fn schedule_restart(&mut self, node: usize) {
        let delay = self.rng.draw_millis(20, 3000);
        self.schedule_event(delay, move |this| this.start_process(node));
    }

    /// Whether the node has a process that is not paused.
    pub(crate) fn is_responsive(&self, node: usize) -> bool {
        self.nodes[node].process.as_ref().is_some_and(|process| process.pause.is_none())
    }

    /// Returns the sum of the uptimes of all processes of `node`.
    pub(crate) fn get_running_time(&self, node: usize) -> Duration {
        let Node { process, earlier_running_time, .. } = &self.nodes[node];
        let started_at = process.as_ref().map_or(self.now, |process| process.started_at);
        *earlier_running_time + (self.now - started_at)
    }

    pub(crate) fn get_process(&self, node: usize) -> &Process {
        self.nodes[node].process.as_ref().expect("the process is running")
    }

    pub(crate) fn get_process_mut(&mut self, node: usize) -> &mut Process {
        self.nodes[node].process.as_mut().expect("the process is running")
    }

    /// Counts the ticks of the running process.
    pub fn get_tick_count(&self, node: usize) -> usize {
        self.get_process(node).tick_count
    }

    /// Counts the groups that the running process has committed.
    pub fn get_commit_count(&self, node: usize) -> usize {
        self.get_process(node).commit_count
    }

    /// Returns the running replica, with its clocks set to the present.
    pub fn get_replica(&self, node: usize) -> &Arc<Replica> {
        let process = self.get_process(node);
        process.host.set_clocks(self.now, self.nodes[node].clock_offset_nanoseconds);
        counters::set_context(self.now, Some(self.nodes[node].member.name));
        &process.replica
    }

    /// Makes a call that does not block, and executes its outputs.
    pub fn call_replica<T>(&mut self, node: usize, call: impl FnOnce(&Replica) -> T) -> T {
        let result = call(self.get_replica(node));
        self.execute_outputs(node);
        result
    }

    /// Schedules an event that waits during a pause, and is dropped if the current process ends.
    pub(crate) fn schedule_on_process(
        &mut self,
        node: usize,
        delay: Duration,
        event: impl FnOnce(&mut Self) + 'static,
    ) {
        let Some(Process { incarnation, .. }) = self.nodes[node].process else { return };
        self.schedule_event(delay, move |this| match this.find_process(node, incarnation) {
            Some(Process { pause: Some(pause), .. }) => pause.push(Box::new(event)),
            Some(_) => event(this),
            None => {}
        });
    }

    pub(crate) fn execute_outputs(&mut self, node: usize) {
        checkers::check_clock(self, node);
        for output in self.get_process(node).host.take_outputs() {
            match output {
                Output::Send(link, channel, message) => {
                    self.send_message(node, link, channel, &message)
                }
                Output::CloseLink(link) => self.close_link(node, link),
                Output::ScheduleTick(time) => self.schedule_tick(node, time),
                Output::WakeWorker(worker) => self.wake_worker(node, worker),
                Output::WatermarkChanged => {
                    self.get_process_mut(node).commit_count += 1;
                    checkers::observe_commit(self, node);
                    self.probe_new_entry(node);
                }
                Output::WriteResult(attempt, result) => self.finish_attempt(attempt, node, *result),
            }
        }
    }

    fn find_process(&mut self, node: usize, incarnation: Incarnation) -> Option<&mut Process> {
        self.nodes[node].process.as_mut().filter(|process| process.incarnation == incarnation)
    }

    /// Replaces the scheduled tick by one that runs shortly after `time`.
    fn schedule_tick(&mut self, node: usize, time: Duration) {
        let lateness = self.parameters.tick_lateness + self.rng.draw_micros(1, 1000);
        let delay = time.saturating_sub(self.now) + lateness;
        let process = self.get_process_mut(node);
        process.tick_schedule_count += 1;
        let schedule_count = process.tick_schedule_count;
        self.schedule_on_process(node, delay, move |this| {
            if this.get_process(node).tick_schedule_count == schedule_count {
                this.run_tick(node);
            }
        });
    }

    fn run_tick(&mut self, node: usize) {
        self.get_process_mut(node).tick_count += 1;
        let links = self.get_process(node).links.clone();
        self.network.ended_connections.clear();
        self.call_replica(node, Replica::handle_tick);
        checkers::observe_tick(self, node, &links);
        // The server's gossip is not simulated.
        if self.parameters.has_splits {
            self.call_replica(node, |replica| replica.peer_path().finish_shard_exchange());
        }
    }
}
