//! X1: a read has its replica's date, and an expired memory takes no update. X2: it is deleted only
//! after every member's clock has reached its expiry, and that delete destroys no extension and no
//! later put. X3: once the faults stop, it is deleted.
//!
//! S1 verifies that every read omits exactly the memories that had expired at its reported date.
//!
//! The delete of an expired memory also waits for the members' earlier writes, and is never
//! reported as a conflict. An unreachable member delays it until it returns or is removed, and a
//! slow clock delays it by its error. A requested purge first waits for these deletes. If they make
//! no progress for 10 s, it removes only the other content, and `compact --wait` fails.

mod state;

use std::time::Duration;

use recallstore_model::{DateTime, Entries, OperationKind};

use self::state::ExpiryDelete;
use super::Read;
use super::commit::{Change, Commit, ExecutionWindow};
use super::p1_splits::iter_acknowledged_writes;
use crate::Simulation;
use crate::host::compute_wall_time;
use crate::model::{Memory, Record, holds_entry};

pub use self::state::Expiries;

/// A converged cluster waits for the memories that expire within this time on its slowest clock.
const MAX_AWAITED_DELAY: Duration = Duration::from_secs(15);
const DELETE_TIMEOUT: Duration = Duration::from_secs(60);

fn compute_date(simulation: &Simulation, offset_nanoseconds: i64) -> DateTime {
    compute_wall_time(simulation.now, offset_nanoseconds).into()
}

/// The replica must have had `date` between the arrival of `read` and its response. C6 compares the
/// replica's date with the wall clocks.
pub fn check_read_date(simulation: &Simulation, read: &Read, date: DateTime) {
    let Read { node, arrived_at, query, .. } = read;
    let ExecutionWindow { min_date, max_date, .. } =
        ExecutionWindow::new(simulation, *node, *arrived_at);
    require!(
        "X1",
        (min_date..=max_date).contains(&date),
        "node {node} answered {query:?} with the date {date}, outside {min_date} to {max_date}"
    );
}

pub fn check_change(commit: &Commit<'_>, Change { record, base, .. }: &Change) {
    let is_expired =
        base.as_ref().is_some_and(|base| base.fields.is_expired(commit.window.min_date));
    require!(
        "X1",
        record.get_operation() != OperationKind::Update || !is_expired,
        "{record:?} updates {base:?} at {}",
        commit.window.min_date
    );
}

pub fn record_commit(simulation: &mut Simulation, changes: &[Change]) {
    let date = compute_date(simulation, 0);
    let expiries = &mut simulation.observations.expiries;
    for Change { record, .. } in changes {
        expiries.commit_dates.insert(record.get_id(), date);
        expiries.has_expiry |= record.fields.find_expiry().is_some();
    }
}

pub fn observe_delete_frame(simulation: &mut Simulation, node: usize, frame: &Entries) {
    // An added member can be too new to have been asked.
    let members = simulation.get_replica(node).members().list_members();
    let shard_nodes = simulation.list_shard_nodes(node).map(|other| &simulation.nodes[other]);
    let min_offset = shard_nodes
        .filter(|other| members.contains(&other.member) && !other.was_added && !other.is_departing)
        .chain([&simulation.nodes[node]])
        .map(|other| other.max_clock_offset_nanoseconds)
        .min()
        .unwrap_or_default();
    for entry in frame.iter() {
        let held = simulation.get_process(node).logged.clone();
        let expires_at = entry.expires_at().expect("it is an expiry delete");
        // An erase can arrive after the sweep has read the memory.
        let memory = simulation.model.find_memory(entry.assistant(), entry.id(), &held);
        let Some(memory) = memory.filter(|memory| memory.find_expiry() == Some(expires_at)) else {
            panic!("violation X2: {entry:?} deletes no memory that expires at {expires_at}");
        };
        let date = compute_date(simulation, min_offset);
        require!(
            "X2",
            expires_at <= date,
            "{entry:?} deletes {memory:?}, but a clock is at {date}"
        );
        let (record, generation) = (Record::from_header(entry), memory.winner.generation);
        require!("X3", record.generation > generation, "{record:?} loses to {memory:?}");
        let (id, may_be_early) = (record.get_id(), min_offset > 0);
        let Simulation { model, observations, .. } = simulation;
        observations.expiries.deletes.push(ExpiryDelete {
            id,
            expires_at,
            generation,
            held,
            may_be_early,
        });
        observations.written.advance_to(entry.origin(), entry.sequence());
        model.insert_record(record);
    }
}

/// An acknowledged write that the deleting replica lacked must win, or be an update that was late.
fn check_surviving_writes(simulation: &Simulation) {
    let Simulation { model, observations, .. } = simulation;
    let receipts =
        iter_acknowledged_writes(simulation).flat_map(|(_, response)| &response.receipts);
    let ids = receipts.map(|receipt| (receipt.origin.incarnation, receipt.sequence));
    let intact = ids.filter(|id| !observations.losses.abandoned.contains(id));
    let written = Vec::from_iter(intact.filter_map(|id| model.find_record(id)));
    for delete in &observations.expiries.deletes {
        let tombstone = model.find_record(delete.id).expect("the delete was written");
        let names = tombstone.entry.as_entry();
        for record in &written {
            let entry = record.entry.as_entry();
            if (entry.assistant(), entry.id()) != (names.assistant(), names.id())
                || holds_entry(&delete.held, entry)
                || record.get_rank() > tombstone.get_rank()
            {
                continue;
            }
            let is_in_time =
                observations.expiries.commit_dates[&record.get_id()] < delete.expires_at;
            let is_destroyed = match entry.operation() {
                OperationKind::Put => record.generation > delete.generation,
                OperationKind::Update => {
                    record.generation == delete.generation && is_in_time && !delete.may_be_early
                }
                _ => false,
            };
            require!("X2", !is_destroyed, "the expiry {tombstone:?} has destroyed {record:?}");
        }
    }
}

impl Simulation {
    /// Waits until the converged shard has deleted the memories that expire soon.
    pub fn check_expiry_deletes(&mut self) {
        if !self.observations.expiries.has_expiry {
            return;
        }
        let offsets = self.list_nodes().map(|node| self.nodes[node].clock_offset_nanoseconds);
        let time =
            compute_wall_time(self.now + MAX_AWAITED_DELAY, offsets.min().unwrap_or_default());
        let deadline = self.now + MAX_AWAITED_DELAY + DELETE_TIMEOUT;
        for node in self.list_nodes() {
            while let Some(memory) = self.find_expired_memory(node, time.into()) {
                require!("X3", self.now < deadline, "node {node} has not deleted {memory:?}");
                self.run_for(Duration::from_millis(500));
            }
        }
        self.wait_for_convergence();
        check_surviving_writes(self);
    }

    fn find_expired_memory(&self, node: usize, date: DateTime) -> Option<Memory<'_>> {
        let (range, watermark) = (&self.nodes[node].shard.range, &self.get_process(node).watermark);
        let live = self.model.list_live(|name| range.contains(name), watermark);
        live.into_iter().find(|memory| memory.is_expired(date))
    }
}
