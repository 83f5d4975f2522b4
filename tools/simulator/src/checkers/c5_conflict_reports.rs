//! C5: a write that lost to a concurrent one is reported, and one that was knowingly replaced is not.
//!
//! A writer has certainly seen what its replica held when the request arrived, and has certainly
//! not seen what lies outside its causal past. Between these two, a report is optional.

use std::collections::BTreeMap;

use recallstore_model::{Conflict, Dependencies, Entries, OperationKind, Timestamp, VersionVector};

use super::commit::{Commit, ExecutionWindow};
use crate::model::fields::{FIELD_COUNT, TEXT_ALONE, UPDATED_AT};
use crate::model::{EntryId, Record, get_entry_id, holds_entry};
use crate::{Simulation, WriteIndex};

/// The circumstances of each client's frame, by first entry.
#[derive(Default)]
pub struct Provenances(BTreeMap<EntryId, Provenance>);

pub struct Provenance {
    write_index: usize,
    watermark_at_arrival: VersionVector,
    causal_past: Dependencies,
}

impl Provenances {
    pub fn build_provenance(&self, commit: &Commit<'_>, write: WriteIndex) -> Provenance {
        let mut seen = Dependencies::default();
        seen.extend(commit.held.iter().map(|(origin, sequence)| (origin.incarnation, sequence)));
        for attempt in &commit.attempts {
            seen.extend(attempt.request.options.token.iter_entry_ids());
        }
        let mut causal_past = seen.clone();
        for earlier in seen.iter().filter_map(|id| self.find_provenance(id)) {
            causal_past.add_all(&earlier.causal_past);
        }
        Provenance {
            write_index: write.0,
            watermark_at_arrival: commit.attempts[0].watermark_at_arrival.clone(),
            causal_past,
        }
    }

    pub fn insert_provenance(&mut self, frame: &Entries, provenance: Provenance) {
        self.0.insert(get_entry_id(frame.iter().next().expect("a frame has an entry")), provenance);
    }

    /// Returns that of the origin's last frame that starts at or before `id`.
    fn find_provenance(&self, id: EntryId) -> Option<&Provenance> {
        self.0.range((id.0, Default::default())..=id).next_back().map(|(_, provenance)| provenance)
    }

    fn get_provenance(&self, record: &Record) -> &Provenance {
        self.find_provenance(record.get_id()).expect("a client wrote the record")
    }
}

/// One memory's entries and its assistant's erases at a watermark, in ascending rank.
struct History<'a> {
    simulation: &'a Simulation,
    records: Vec<(&'a Record, &'a Provenance)>,
    /// The timestamp of the earliest add.
    add_creation: Option<Timestamp>,
}

impl<'a> History<'a> {
    fn new(
        simulation: &'a Simulation,
        (assistant, id): (&str, &str),
        watermark: &VersionVector,
    ) -> Self {
        let versions = [id, ""].map(|id| simulation.model.iter_versions(assistant, id, watermark));
        let mut records = Vec::from_iter(versions.into_iter().flatten());
        records.sort_by_key(|record| record.get_rank());
        let adds = records.iter().take_while(|record| record.generation == Timestamp(0));
        let add_creation = adds.map(|record| record.creation).min();
        let provenances = &simulation.observations.provenances;
        let records =
            records.into_iter().map(|record| (record, provenances.get_provenance(record)));
        Self { simulation, records: records.collect(), add_creation }
    }

    /// Whether the entry at `index` has its value of `field` from an update in its own request.
    fn has_written(&self, index: usize, field: usize) -> bool {
        let ((record, provenance), model) = (self.records[index], &self.simulation.model);
        let frames = &self.simulation.clients.writes[provenance.write_index].frames;
        (frames.iter().flat_map(Entries::iter))
            .filter(|entry| entry.operation() == OperationKind::Update)
            .filter_map(|entry| model.find_record(get_entry_id(entry)))
            .any(|update| record.has_value_from(update, field))
    }

    /// Whether the write at `later` has certainly seen the one at `index`, or is the same request.
    /// An add names no id, so it never replaces a version knowingly.
    fn has_seen(&self, later: usize, index: usize) -> bool {
        let is_add = self.records[later].0.get_operation() == OperationKind::Add;
        let ((record, provenance), later) = (self.records[index], self.records[later].1);
        provenance.write_index == later.write_index
            || !is_add && holds_entry(&later.watermark_at_arrival, record.entry.as_entry())
    }

    /// Lists the index of the first write that overrode each value of the write at `index`.
    fn list_overriders(&self, index: usize) -> Vec<usize> {
        let record = self.records[index].0;
        let is_update = record.revision > record.generation;
        let creation =
            self.add_creation.filter(|_| record.generation.0 == 0).unwrap_or(record.creation);
        let written = (0..FIELD_COUNT)
            .chain([TEXT_ALONE])
            .filter(|field| !is_update || self.has_written(index, *field));
        let mut remaining = Vec::from_iter(written.filter(|field| *field != UPDATED_AT));
        let mut overriders = Vec::new();
        let start = self.records.partition_point(|other| other.0.generation < record.generation);
        for (other_index, (other, _)) in self.records.iter().enumerate().skip(start) {
            let previous_count = remaining.len();
            remaining.retain(|&field| match other.get_operation() {
                OperationKind::Erase => creation >= other.revision,
                _ if is_update && other.generation == record.generation => {
                    other.fields.get_rank(field) <= record.fields.get_rank(field)
                        || other.revision == other.generation
                        || !self.has_written(other_index, field)
                }
                _ => other_index <= index,
            });
            if remaining.len() < previous_count {
                overriders.push(other_index);
            }
            if remaining.is_empty() {
                break;
            }
        }
        // An update continues the put or add of its generation, and tombstones do not conflict.
        overriders.retain(|other_index| {
            let other = self.records[*other_index].0;
            let is_continuation = !is_update
                && other.generation == record.generation
                && other.revision > other.generation;
            !is_continuation
                && record.get_operation() != OperationKind::Erase
                && (record.get_operation().has_content() || other.get_operation().has_content())
        });
        overriders
    }

    /// Yields the indexes of all entries of the request at `index`.
    fn iter_attempts(&self, index: usize) -> impl Iterator<Item = usize> {
        let write_index = self.records[index].1.write_index;
        (0..self.records.len())
            .filter(move |other| self.records[*other].1.write_index == write_index)
    }

    fn may_have_seen(&self, winner_index: usize, lost_index: usize) -> bool {
        let (origin, sequence) = self.records[lost_index].0.get_id();
        self.records[winner_index].1.causal_past.contains(origin, sequence)
    }

    /// Whether no attempt of the request at `winner` can have seen one of the request at `lost`.
    fn is_concurrent(&self, lost: usize, winner: usize) -> bool {
        !self.may_have_seen(winner, lost)
            && self.iter_attempts(winner).all(|winner| {
                self.iter_attempts(lost)
                    .all(|lost| lost != winner && !self.may_have_seen(winner, lost))
            })
    }

    /// Whether `watermark` has every entry that the writers can have seen.
    fn is_causally_closed(&self, watermark: &VersionVector) -> bool {
        (self.records.iter().flat_map(|(_, provenance)| provenance.causal_past.iter()))
            .all(|(origin, sequence)| watermark.contains(origin, sequence))
    }
}

/// Checks the conflicts that a trace or a list reports for the memory `names`.
pub fn check_conflicts(
    simulation: &Simulation,
    names: (&str, &str),
    (watermark, window): (&VersionVector, &ExecutionWindow<'_>),
    conflicts: &[&Conflict],
) {
    // A repair writes entries that no client requested, and breaks the chain of parents.
    if simulation.observations.losses.affected_assistants.contains(names.0) {
        return;
    }
    let history = History::new(simulation, names, watermark);
    let records = &history.records;
    let compacted = &simulation.observations.compacted;
    let is_complete = !records.iter().any(|record| compacted.is_removed(record.0.entry.as_entry()));
    // Ages are measured with the clocks, so after a wrong one a removed entry can look recent.
    let may_lack_recent_entry =
        !is_complete && simulation.nodes.iter().any(|node| node.has_had_wrong_clock);
    let mut reported = Vec::new();
    for conflict in conflicts {
        let [lost, winner] = [&conflict.lost, &conflict.winner].map(|entry| {
            let id = get_entry_id(entry.as_entry());
            (records.iter().position(|(record, _)| record.get_id() == id))
                .filter(|index| records[*index].0.entry.as_entry().to_bare_entry() == *entry)
                .unwrap_or_else(|| panic!("violation C5: {entry:?} is no header of {names:?}"))
        });
        // The named winner can have found the write already beaten by a concurrent one.
        let was_beaten = (lost + 1..records.len())
            .any(|other| history.may_have_seen(winner, other) && !history.has_seen(other, lost));
        require!(
            "C5",
            !history.has_seen(winner, lost) || was_beaten || may_lack_recent_entry,
            "{conflict:?} are not concurrent"
        );
        // A late update can also have lost some values before its entry was written.
        let is_late = records[lost].0.request_timestamp < records[lost].0.revision;
        require!(
            "C5",
            !is_complete || is_late || history.list_overriders(lost).contains(&winner),
            "the winner of {conflict:?} is not the first write that overrode it"
        );
        tracing::debug!("check: a reported conflict");
        reported.push(lost);
    }
    if !is_complete || !history.is_causally_closed(watermark) {
        return;
    }
    let retention = simulation.parameters.settings.history_retention;
    let is_retained =
        |index: usize| records[index].0.entry.as_entry().timestamp() + retention > window.max_time;
    let last_expired = (0..records.len()).rfind(|index| !is_retained(*index));
    let is_required = |index: usize| is_retained(index) || Some(index) == last_expired;
    for lost in (0..records.len()).filter(|index| is_required(*index) && !reported.contains(index))
    {
        let overriders = history.list_overriders(lost);
        // Only the first winner is reported, so an expired one can end the report of an expired write.
        let may_have_expired_winner = records[lost].0.request_timestamp < records[lost].0.revision
            || !overriders.iter().copied().all(is_retained);
        if !is_retained(lost) && may_have_expired_winner {
            continue;
        }
        for winner in overriders {
            // The greatest attempt stands for its request.
            let is_missing = history.is_concurrent(lost, winner)
                && history.iter_attempts(lost).last() == Some(lost);
            let [lost, winner] = [lost, winner].map(|index| records[index].0);
            require!("C5", !is_missing, "{lost:?} lost to {winner:?}, but is not reported");
        }
    }
}

/// Checks a complete list of the conflicts of `assistant`, or of all assistants.
pub fn check_conflict_list(
    simulation: &Simulation,
    assistant: Option<&str>,
    (watermark, window): (&VersionVector, &ExecutionWindow<'_>),
    conflicts: &[Conflict],
) {
    let mut remaining = Vec::from_iter(conflicts);
    let is_selected = |name: &str| assistant.is_none_or(|assistant| assistant == name);
    for memory in simulation.model.list_memories(is_selected, watermark) {
        let winner = memory.winner.entry.as_entry();
        let names = (winner.assistant(), winner.id());
        let own = Vec::from_iter(remaining.extract_if(.., |conflict| {
            (conflict.lost.as_entry().assistant(), conflict.lost.as_entry().id()) == names
        }));
        check_conflicts(simulation, names, (watermark, window), &own);
    }
    require!("C5", remaining.is_empty(), "{remaining:?} are not conflicts of {assistant:?}");
}
