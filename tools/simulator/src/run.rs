//! One seed's run: load with faults, then a heal and the demand for progress.

use std::panic::catch_unwind;
use std::time::Duration;

use crate::random::Draw;
use crate::{Counters, Parameters, Simulation, checkers, counters};

#[derive(Debug, Default, PartialEq, Eq)]
pub struct Report {
    pub counters: Counters,
    pub event_count: u64,
    pub simulated_time: Duration,
    /// Depends on every random draw and on every byte of the final files.
    pub fingerprint: u64,
}

impl Report {
    pub fn add_report(&mut self, other: Self) {
        for (message, count) in other.counters {
            *self.counters.entry(message).or_default() += count;
        }
        self.event_count += other.event_count;
        self.simulated_time += other.simulated_time;
        self.fingerprint ^= other.fingerprint;
    }
}

/// The error is the message of a violation, or of a panic in the product.
pub fn run_seed(seed: u64) -> Result<Report, String> {
    catch_unwind(|| simulate_seed(seed)).map_err(|payload| {
        let literal = payload.downcast_ref::<&str>().map(|message| (*message).to_owned());
        payload.downcast_ref::<String>().cloned().or(literal).unwrap_or_default()
    })
}

fn simulate_seed(seed: u64) -> Report {
    let simulation = &mut Simulation::new(Parameters::from_seed(seed));
    tracing::trace!("{:#?}", simulation.parameters);
    simulation.is_fault_phase = true;
    simulation.clients.probe_session = Some(simulation.create_session());
    for _ in 0..simulation.parameters.workload.session_count {
        let session = simulation.create_session();
        simulation.run_session(session);
    }
    let fault_free_duration = simulation.rng.draw_millis(100, 2000);
    if simulation.parameters.has_splits {
        simulation.schedule_next_split();
        simulation.supervise_splits();
    }
    if simulation.parameters.drops_tombstones {
        simulation.schedule_next_archive();
        simulation.supervise_disks();
    }
    simulation.run_for(fault_free_duration);
    simulation.schedule_next_fault();
    simulation.schedule_next_compaction();
    simulation.run_for(simulation.parameters.fault_phase_duration);
    simulation.check_recovery();
    if simulation.parameters.has_splits {
        let node = simulation.draw_node();
        simulation.focus_on_shard(node);
    }
    if simulation.rng.draw_percent(20) {
        simulation.destroy_random_entry();
    }
    // A requested purge waits for the acceptance of a loss through read errors.
    simulation.accept_losses(|_| true);
    checkers::check_erasure_deadline(simulation);
    if simulation.rng.draw_percent(30) {
        simulation.check_full_compaction();
    }
    // These checks need many idle seconds, so only some seeds pay for them.
    if simulation.parameters.drops_tombstones {
        if simulation.rng.draw_percent(30) {
            simulation.check_tombstones_are_dropped();
        }
    } else if simulation.rng.draw_percent(10) {
        checkers::check_steady_state(simulation);
    }
    let mut fingerprint = simulation.rng.get_seed();
    for node in &simulation.nodes {
        for (.., inode) in node.disk.lock().image.iter_files() {
            fingerprint = xxhash_rust::xxh3::xxh3_64_with_seed(&inode.cached, fingerprint);
        }
    }
    Report {
        counters: counters::take_counters(),
        event_count: simulation.event_count,
        simulated_time: simulation.now,
        fingerprint,
    }
}
