//! Counts the entries that only an old disk holds, although no member links to that disk.

use std::collections::BTreeMap;

use recallstore_model::{Incarnation, ReplicaName, Sequence, VersionVector};

use super::report::CleanHello;
use crate::effects::Effects;

/// Keeps a greeting within the size limit of a handshake.
const MAX_PROBED_ORIGIN_COUNT: usize = 32;

/// The questions and answers in the greetings of a disk that is obsolete or has missed a split.
///
/// Invariant: an entry counts as confirmed only after a member has reported it.
#[derive(Default)]
pub(crate) struct EntryProbes {
    /// The origins that each obsolete peer has asked for last.
    by_peer: BTreeMap<ReplicaName, Vec<Incarnation>>,
    /// On an obsolete disk, the greatest sequence of each origin that a member has reported.
    held_by_members: BTreeMap<Incarnation, Sequence>,
}

impl EntryProbes {
    /// Lists the origins of `durable` that no member has reported in full, those without any report first.
    pub fn list_unconfirmed_origins(&self, durable: &VersionVector) -> Vec<Incarnation> {
        let get_held = |origin: &Incarnation| self.held_by_members.get(origin).copied();
        let origins =
            durable.iter().filter(|(origin, last)| get_held(&origin.incarnation) < Some(*last));
        let mut origins = Vec::from_iter(origins.map(|(origin, _)| origin.incarnation));
        origins.sort_by_key(|origin| get_held(origin).is_some());
        origins.truncate(MAX_PROBED_ORIGIN_COUNT);
        origins
    }

    /// Makes the next greetings to `name` answer the probe in its `hello`.
    pub fn record_probe(&mut self, name: ReplicaName, hello: &CleanHello) {
        self.by_peer.insert(name, hello.probed_origins.clone());
    }

    /// Answers the latest probe of `receiver` from `durable`.
    pub fn list_answers(
        &self,
        receiver: ReplicaName,
        durable: &VersionVector,
    ) -> Vec<(Incarnation, Sequence)> {
        let probed = self.by_peer.get(&receiver).into_iter().flatten();
        probed.map(|origin| (*origin, durable.get(*origin))).collect()
    }

    pub fn record_answers(
        &mut self,
        hello: &CleanHello,
        durable: &VersionVector,
        effects: &mut Effects,
    ) {
        let previous_count = self.count_missing_entries(durable);
        for &(origin, sequence) in &hello.held_sequences {
            let held = self.held_by_members.entry(origin).or_default();
            *held = sequence.max(*held);
        }
        let entry_count = self.count_missing_entries(durable);
        if entry_count != previous_count {
            tracing::warn!(entry_count, "this old disk holds entries that the members lack");
            effects.invalidate_view();
        }
    }

    /// Counts the entries of `durable` that the members have reported as missing.
    pub fn count_missing_entries(&self, durable: &VersionVector) -> u64 {
        (self.held_by_members.iter())
            .map(|(origin, held)| durable.get(*origin).0.saturating_sub(held.0))
            .fold(0, u64::saturating_add)
    }
}
