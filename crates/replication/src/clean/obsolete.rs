//! Refuses the links of an *obsolete* disk, and counts the entries that only that disk holds.
//!
//! Such a disk may store a version whose tombstone the members have dropped. It hands over nothing,
//! because even a new update could revive a deleted memory.

use std::collections::BTreeMap;

use recallstore_model::{Incarnation, ReplicaName, Sequence, Timestamp};
use serde::{Deserialize, Serialize};

use super::{CleanState, HorizonVote};
use crate::{AdmissionError, Replicator};

/// Keeps a greeting within the size limit of a handshake.
const MAX_PROBED_ORIGIN_COUNT: usize = 32;

/// The part of a greeting that concerns the checkpoints.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct CleanHello {
    state: CleanState,
    /// Only from an obsolete disk, or one from before a split: the origins whose last sequences it asks for.
    probed_origins: Vec<Incarnation>,
    /// The answers to the `probed_origins` of the receiver's previous greeting.
    held_sequences: Vec<(Incarnation, Sequence)>,
}

#[derive(Default)]
pub(super) struct EntryProbes {
    /// The origins that each obsolete peer has asked for last.
    by_peer: BTreeMap<ReplicaName, Vec<Incarnation>>,
    /// On an obsolete disk, the greatest sequence of each origin that a member has reported.
    held_by_members: BTreeMap<Incarnation, Sequence>,
}

/// Why the clean times of two disks allow no link.
pub(super) enum CleanRefusal {
    OwnDiskObsolete,
    PeerDiskObsolete,
    /// The peer's disk is below a proposed horizon, which this process cannot abort yet.
    HorizonUndecided,
}

impl CleanState {
    /// Whether the disk is not empty, and has a clean time below `time`.
    fn is_below(&self, time: Timestamp) -> bool {
        self.clean.is_some_and(|clean| clean.time < time)
    }
}

impl Replicator {
    /// The result returns to false only if the horizon that it rests on turns out to be aborted.
    pub fn is_obsolete(&self) -> bool {
        self.clean.state.is_below(self.clean.state.horizon.get_min_clean_time())
    }

    /// Call with the greatest horizon in the log.
    pub fn record_logged_horizon(&mut self, horizon: Timestamp) {
        self.merge_horizon_vote(HorizonVote { committed: horizon, ..HorizonVote::default() });
    }

    pub(crate) fn build_clean_hello(&self, receiver: ReplicaName) -> CleanHello {
        let probed = self.clean.probes.by_peer.get(&receiver).filter(|_| !self.is_obsolete());
        let get_sequence = |origin: &Incarnation| (*origin, self.table.durable().get(*origin));
        let mut state = self.get_clean_state();
        // A refused peer learns why, also if this disk has not stored that vote yet.
        state.horizon.merge_vote(self.clean.state.horizon.omit_abort());
        CleanHello {
            state,
            probed_origins: self.list_probed_origins(),
            held_sequences: probed.into_iter().flatten().map(get_sequence).collect(),
        }
    }

    /// Fails if either disk is obsolete, or if that is not decided yet.
    pub(crate) fn check_clean_hello(
        &mut self,
        name: ReplicaName,
        hello: &CleanHello,
    ) -> Result<(), AdmissionError> {
        self.clean.greeted_by.insert(name);
        match self.compare_horizons(&hello.state) {
            Ok(()) => Ok(()),
            Err(CleanRefusal::OwnDiskObsolete) => {
                self.record_probe_answers(hello);
                Err(AdmissionError::ObsoleteDisk(name))
            }
            Err(CleanRefusal::HorizonUndecided) => {
                tracing::debug!("deferring the link to a disk below a proposed horizon");
                Err(AdmissionError::HorizonUndecided(name))
            }
            Err(CleanRefusal::PeerDiskObsolete) => {
                tracing::debug!("refusing an obsolete peer");
                self.record_probe(name, hello);
                Err(AdmissionError::ObsoletePeer(name))
            }
        }
    }

    /// Makes the next greetings to `name` answer the probe in its `hello`.
    pub(crate) fn record_probe(&mut self, name: ReplicaName, hello: &CleanHello) {
        self.clean.probes.by_peer.insert(name, hello.probed_origins.clone());
    }

    /// Whether the members have answered a probe of each origin with all that this disk has of it.
    pub(crate) fn are_all_entries_confirmed(&self) -> bool {
        self.list_probed_origins().is_empty()
    }

    /// Counts the entries of this obsolete disk that the members have reported as missing.
    pub(crate) fn count_obsolete_entries(&self) -> u64 {
        (self.clean.probes.held_by_members.iter())
            .map(|(origin, held)| self.table.durable().get(*origin).0.saturating_sub(held.0))
            .fold(0, u64::saturating_add)
    }

    /// Merges the vote of `other`, and fails unless this disk may take the clean time of `other`. It
    /// aborts a proposed horizon that would forbid that.
    pub(super) fn compare_horizons(&mut self, other: &CleanState) -> Result<(), CleanRefusal> {
        self.merge_horizon_vote(other.horizon);
        let own = self.clean.state;
        if self.is_obsolete() {
            return Err(CleanRefusal::OwnDiskObsolete);
        }
        if other.is_below(own.horizon.get_min_clean_time()) {
            return Err(CleanRefusal::PeerDiskObsolete);
        }
        if let Some(proposed) = own.horizon.find_undecided()
            && other.is_below(proposed)
            && own.get_time() >= proposed
        {
            if !self.has_greeted_all_members() {
                return Err(CleanRefusal::HorizonUndecided);
            }
            tracing::debug!("aborting a proposed horizon");
            self.clean.state.horizon.aborted = proposed;
        }
        Ok(())
    }

    fn merge_horizon_vote(&mut self, vote: HorizonVote) {
        let was_obsolete = self.is_obsolete();
        self.clean.state.horizon.merge_vote(vote);
        self.effects.invalidate_view_if(was_obsolete != self.is_obsolete());
        if !was_obsolete && self.is_obsolete() {
            tracing::error!(
                "this disk is older than the tombstone retention, and must be replaced"
            );
            self.close_all_links();
        }
    }

    /// Lists the origins that no member has reported in full, those without any report first.
    fn list_probed_origins(&self) -> Vec<Incarnation> {
        if !self.is_obsolete() && !self.has_missed_split() {
            return Vec::new();
        }
        let get_held =
            |origin: &Incarnation| self.clean.probes.held_by_members.get(origin).copied();
        let origins = self
            .table
            .durable()
            .iter()
            .filter(|(origin, last)| get_held(&origin.incarnation) < Some(*last));
        let mut origins = Vec::from_iter(origins.map(|(origin, _)| origin.incarnation));
        origins.sort_by_key(|origin| get_held(origin).is_some());
        origins.truncate(MAX_PROBED_ORIGIN_COUNT);
        origins
    }

    pub(crate) fn record_probe_answers(&mut self, hello: &CleanHello) {
        let previous_count = self.count_obsolete_entries();
        for &(origin, sequence) in &hello.held_sequences {
            let held = self.clean.probes.held_by_members.entry(origin).or_default();
            *held = sequence.max(*held);
        }
        let entry_count = self.count_obsolete_entries();
        if entry_count != previous_count {
            tracing::warn!(entry_count, "this old disk holds entries that the members lack");
            self.effects.invalidate_view();
        }
    }
}
