//! The writes of one memory, and which of them may follow, beat or supersede which.

use std::collections::BTreeSet;

use recallstore_model::{Generation, OperationKind, Timestamp, VersionVector};

use crate::Simulation;
use crate::checkers::provenance::{Provenance, WriteId};
use crate::model::fields::{PROTECTED_IMPORTS, TEXT, TEXT_ALONE};
use crate::model::{Position, Record};

/// One entry of a client's write.
#[derive(Clone, Copy)]
pub(super) struct Attempt<'a> {
    pub(super) record: &'a Record,
    pub(super) provenance: &'a Provenance,
}

impl Attempt<'_> {
    pub(super) fn is_late(self, field: usize) -> bool {
        self.provenance.late_fields.contains(&field) || self.provenance.kept_fields.contains(&field)
    }

    /// Whether this write overrode `field` of `other`, although its request is the earlier one.
    pub(super) fn undoes_field(self, other: &Record, field: usize) -> bool {
        let [own_time, other_time] = [self.record, other].map(|record| {
            let (generation, (_, latest)) = record.get_position(field);
            generation.to_timestamp().max(latest.timestamp)
        });
        own_time < other_time && !self.provenance.kept_fields.contains(&field)
    }

    /// A delete that met a later delete has no written fields.
    pub(super) fn is_late_replacement(self) -> bool {
        let Provenance { late_fields, written_fields, .. } = self.provenance;
        !self.record.is_update() && (!late_fields.is_empty() || written_fields.is_empty())
    }

    pub(super) fn may_have_seen(self, other: &Record) -> bool {
        self.provenance.past.possible.contains(other.get_id().0, other.get_id().1)
            || other.get_id().0 == self.record.get_id().0 && other.get_id() < self.record.get_id()
    }
}

/// One memory's entries and its assistant's erases at a watermark, each in ascending rank.
pub(super) struct History<'a> {
    pub(super) simulation: &'a Simulation,
    pub(super) watermark: &'a VersionVector,
    pub(super) writes: Vec<Attempt<'a>>,
    erases: Vec<Attempt<'a>>,
    /// Whether some replica has removed one of the entries.
    pub(super) has_removed_entry: bool,
    /// The generations in which a repair has given up one of the entries, or has written one.
    repaired_generations: BTreeSet<Generation>,
}

impl<'a> History<'a> {
    pub(super) fn new(
        simulation: &'a Simulation,
        (assistant, id): (&str, &str),
        watermark: &'a VersionVector,
    ) -> Self {
        let Simulation { model, observations, .. } = simulation;
        let to_attempt = |record| {
            Some(Attempt { record, provenance: observations.provenances.find_provenance(record)? })
        };
        let [writes, erases] = [id, ""].map(|id| {
            let attempts = model.iter_versions(assistant, id, watermark).filter_map(to_attempt);
            Vec::from_iter(attempts).into_iter().rev().collect()
        });
        let iter_all =
            || [id, ""].into_iter().flat_map(|id| model.iter_written_versions(assistant, id));
        let has_removed_entry =
            iter_all().any(|record| observations.compacted.is_removed(record.entry.as_entry()));
        let repaired = iter_all().filter(|record| {
            to_attempt(record).is_none() || observations.losses.abandoned.contains(&record.get_id())
        });
        let get_generation = |record: &Record| match record.get_operation() {
            OperationKind::Erase => record.revision.into(),
            _ => record.generation,
        };
        let repaired_generations = repaired.map(get_generation).collect();
        Self { simulation, watermark, writes, erases, has_removed_entry, repaired_generations }
    }

    /// A repair moves old values to a new position, and no loss to its entries is reported.
    pub(super) fn is_affected_by_repair(&self, attempt: Attempt<'a>, field: usize) -> bool {
        let next = self.list_next_writes(attempt.record, field).pop().map(|next| next.record);
        let is_bound = |next: &&Record| {
            next.get_operation() != OperationKind::Erase
                && !self.is_next_write_removed(next, attempt.record)
                && !attempt.is_late(field)
        };
        let last = next.filter(is_bound).map_or(Timestamp(u64::MAX).into(), |next| next.generation);
        self.repaired_generations.range(attempt.record.generation..=last).next().is_some()
    }

    pub(super) fn iter_writers(&self, field: usize) -> impl Iterator<Item = Attempt<'a>> + Clone {
        self.writes
            .iter()
            .copied()
            .filter(move |each| each.provenance.written_fields.contains(&field))
    }

    /// Returns the last update of the embedding that has raised `field` of `import`. For one with
    /// `replaces`, it counts only if the next write has met no lower value.
    fn find_protection(&self, import: &Record, field: usize) -> Option<Attempt<'a>> {
        let provenance = self.simulation.observations.provenances.find_provenance(import);
        let write = provenance.filter(|_| field != TEXT)?.write;
        let position = import.get_position(field);
        let is_protection = |each: &Attempt<'a>| {
            (import.is_update() || each.provenance.root == Some(write))
                && !each.provenance.written_fields.contains(&field)
                && each.provenance.held_positions.get(&field) == Some(&position)
                && each.record.get_position(field) > position
                && PROTECTED_IMPORTS.contains(&each.record.get_position(field).1.0.timestamp)
        };
        self.iter_writers(TEXT).filter(is_protection).last().filter(|protection| {
            let next = self.list_writes_after(import, protection.record, field).pop();
            let held = next.and_then(|next| next.provenance.held_positions.get(&field));
            !import.is_update()
                || held.is_none_or(|held| *held >= protection.record.get_position(field))
        })
    }

    /// Returns the attempts of the first write of `field` after `start`, which has the value of `lost`.
    fn list_writes_after(&self, lost: &Record, start: &Record, field: usize) -> Vec<Attempt<'a>> {
        // A write of the embedding can raise the position of an imported value.
        let is_candidate = |each: &Attempt<'a>| {
            [field, TEXT].iter().any(|field| each.provenance.written_fields.contains(field))
        };
        let later = self.writes.iter().copied().filter(is_candidate).filter(|each| {
            let position = each.record.get_position(field);
            let keeps_value = lost.is_update()
                && !each.provenance.written_fields.contains(&field)
                && each.provenance.held_positions.get(&field) == Some(&lost.get_position(field));
            position > start.get_position(field)
                && !keeps_value
                && (!each.provenance.late_fields.contains(&field)
                    || self.is_erased_put_above(*each, lost))
                && each.provenance.held_positions.get(&field) < Some(&position)
        });
        // Attempts that arrived superseded count only if there is no other.
        let get_order = |each: &Attempt<'a>| {
            (each.record.get_position(field), each.provenance.late_fields.contains(&field))
        };
        let next = later.clone().map(|each| get_order(&each)).min();
        later.filter(|each| Some(get_order(each)) == next).collect()
    }

    /// Whether `put` arrived hidden by an erase that does not hide `lost`, which an add started.
    fn is_erased_put_above(&self, put: Attempt<'a>, lost: &Record) -> bool {
        let find_erase_time =
            |record| self.list_hiding_erases(record).first().map(|erase| erase.record.revision);
        lost.generation.is_initial()
            && !put.record.generation.is_initial()
            && put.record.generation > lost.generation
            && put.record.get_operation().has_content()
            && put.is_late_replacement()
            && find_erase_time(put.record).is_some_and(|time| {
                find_erase_time(lost).is_none_or(|later_time| time < later_time)
            })
    }

    /// Whether some replica has removed `next`, or the erase that shows it to be the next write.
    pub(super) fn is_next_write_removed(&self, next: &Record, lost: &Record) -> bool {
        let is_erased_put = self.writes.iter().any(|each| {
            each.record.get_id() == next.get_id() && self.is_erased_put_above(*each, lost)
        });
        self.is_removed(next)
            || is_erased_put
                && self.list_hiding_erases(next).iter().any(|erase| self.is_removed(erase.record))
    }

    /// Returns the attempts of the next write of `field` or of the first hiding erase, whichever
    /// is earlier.
    pub(super) fn list_next_writes(&self, lost: &Record, field: usize) -> Vec<Attempt<'a>> {
        let start = self.find_protection(lost, field).map_or(lost, |each| each.record);
        self.list_writes_or_erases_after(lost, start, field)
    }

    /// Like `list_next_writes`, but it passes the values that imports have written or protected.
    pub(super) fn list_writes_after_imports(
        &self,
        root: &Record,
        field: usize,
    ) -> Vec<Attempt<'a>> {
        let mut start = root;
        while let Some(next) = self.list_writes_after(root, start, field).pop()
            && next.record.generation == root.generation
            && find_imported_position(next.record, field).is_some()
        {
            start = next.record;
        }
        self.list_writes_or_erases_after(root, start, field)
    }

    fn list_writes_or_erases_after(
        &self,
        lost: &Record,
        start: &Record,
        field: usize,
    ) -> Vec<Attempt<'a>> {
        let (writes, erases) =
            (self.list_writes_after(lost, start, field), self.list_hiding_erases(lost));
        let precedes_erases = writes.first().is_some_and(|next| {
            erases.iter().all(|erase| next.record.generation < erase.record.revision)
        });
        if precedes_erases { writes } else { erases }
    }

    pub(super) fn list_hiding_erases(&self, lost: &Record) -> Vec<Attempt<'a>> {
        let siblings = self.writes.iter().filter(|each| each.record.generation == lost.generation);
        let creation = siblings.map(|each| each.record.creation).min();
        let mut timestamps = self.erases.iter().map(|erase| erase.record.revision);
        let first = timestamps.find(|timestamp| creation < Some(*timestamp));
        self.erases.iter().copied().filter(|erase| Some(erase.record.revision) == first).collect()
    }

    /// Yields the other imports, puts and deletes that have the position of `root`.
    pub(super) fn iter_other_roots(&self, root: Attempt<'a>) -> impl Iterator<Item = Attempt<'a>> {
        self.writes.iter().copied().filter(move |other| {
            other.record.generation == root.record.generation
                && !other.record.is_update()
                && !root.record.is_update()
                && other.provenance.write != root.provenance.write
                && !other.is_late_replacement()
        })
    }

    /// Whether `root` is the root of its generation's winner, or of what a next write replaced.
    fn may_continue_from(&self, root: Attempt<'a>, lost: Attempt<'a>, field: usize) -> bool {
        let siblings = self.writes.iter().filter(|each| {
            each.record.generation == root.record.generation && !each.is_late_replacement()
        });
        let next_writes = self.list_writes_after_imports(lost.record, field);
        let is_replaced = |sibling: &&Attempt<'_>| {
            next_writes.iter().any(|next| next.may_have_seen(sibling.record))
        };
        (siblings.clone().max_by_key(|each| find_imported_position(each.record, field)).into_iter())
            .chain(siblings.filter(is_replaced))
            .chain(&next_writes)
            .any(|each| {
                let is_root =
                    |other: &Attempt<'_>| each.provenance.root == Some(other.provenance.write);
                // A root that replaced `root` knowingly continues from it.
                let has_replaced = |other: Attempt<'_>| {
                    other.record.get_operation() != OperationKind::Add
                        && other.may_have_seen(root.record)
                        && root.record.get_rank() > lost.record.get_rank()
                };
                is_root(&root) || self.iter_other_roots(root).filter(is_root).any(has_replaced)
            })
    }

    /// Whether `winner` is the entry to name for `field` of `lost`.
    pub(super) fn is_winner(&self, lost: Attempt<'a>, winner: &Record, field: usize) -> bool {
        let is_same = |each: &Attempt<'_>| each.record.get_id() == winner.get_id();
        let position = winner.get_position(field);
        if let Some(root) = self.iter_other_roots(lost).find(is_same) {
            return self.has_removed_entry || self.may_continue_from(root, lost, field);
        }
        let expected = match (lost.is_late(field), winner.get_operation()) {
            (true, OperationKind::Erase) => {
                // A later erase wins if each earlier one that remains has seen the late write.
                let first = self.list_hiding_erases(lost.record);
                let start = first.first().map_or(Timestamp(u64::MAX), |each| each.record.revision);
                let mut earlier = (self.erases.iter())
                    .filter(|each| (start..winner.revision).contains(&each.record.revision));
                if start < winner.revision
                    && earlier
                        .all(|each| each.may_have_seen(lost.record) || self.is_removed(each.record))
                {
                    return true;
                }
                first
            }
            (true, _) => {
                let erases = self.list_hiding_erases(lost.record);
                let is_hidden = erases.iter().any(|erase| !self.is_removed(erase.record))
                    && [lost.record, winner].iter().all(|each| each.get_operation().has_content())
                    && self.writes.iter().any(|each| is_same(each) && each.is_late_replacement());
                return lost.provenance.held_positions.get(&field) == Some(&position) && !is_hidden;
            }
            (false, _) => self.list_next_writes(lost.record, field),
        };
        // Once the next write is removed, a replica can name only one that followed it.
        let is_later = |next: &Attempt<'_>| match winner.get_operation() {
            OperationKind::Erase => self
                .list_hiding_erases(lost.record)
                .first()
                .is_some_and(|first| first.record.revision <= winner.revision),
            // An erase precedes a put or delete that has its timestamp.
            _ if next.record.get_operation() == OperationKind::Erase
                && winner.generation == next.record.revision =>
            {
                self.list_writes_after(lost.record, lost.record, field).iter().any(is_same)
                    || position > next.record.get_position(field)
            }
            _ => position > next.record.get_position(field),
        };
        expected.iter().any(is_same)
            || !expected.is_empty()
                && expected.iter().all(|next| {
                    self.is_next_write_removed(next.record, lost.record) && is_later(next)
                })
    }

    /// Returns the attempts that a report can name as the write that the replica of `late` held:
    /// a report prefers the one that `late` has seen. It returns `None` if all are removed.
    pub(super) fn find_superseders(
        &self,
        late: Attempt<'a>,
        field: usize,
    ) -> Option<Vec<&'a Record>> {
        let held = late.provenance.held_positions.get(&field);
        let entry = late.record.entry.as_entry();
        let versions = self.simulation.model.iter_written_versions(entry.assistant(), entry.id());
        let met = Vec::from_iter(versions.filter(|record| late.may_have_seen(record)));
        // An entry lists the greatest version that it met, and only the last one of each origin.
        let is_listed = |writer: &Attempt<'a>| {
            let (origin, sequence) = writer.record.get_id();
            late.provenance.past.certain.contains(origin, sequence)
                && met.iter().all(|other| {
                    other.get_rank() <= writer.record.get_rank()
                        && (other.get_id().0 != origin || other.get_id().1 <= sequence)
                })
        };
        let writers = self.iter_writers(field).filter(|each| {
            let has_applied = each.provenance.held_positions.get(&field) < held
                && !each.provenance.late_fields.contains(&field);
            Some(&each.record.get_position(field)) == held
                && (has_applied || !late.record.get_operation().has_content() && is_listed(each))
                && !each.may_have_seen(late.record)
                && (!late.is_late_replacement() || each.record.get_rank() > late.record.get_rank())
        });
        // A missing parent can be the attempt that `late` met. The report may wait for it, unless
        // the headers show that a held attempt of the winner had not seen `late`.
        let mut parents =
            met.iter().map(|record| record.get_id()).chain(late.provenance.past.session.iter());
        let lacks_parent =
            parents.any(|(origin, sequence)| !self.watermark.contains(origin, sequence));
        let is_decided = |writer: Attempt<'a>| {
            is_listed(&writer)
                || writer.record.get_id().0 == late.record.get_id().0
                || writer.provenance.held_positions.get(&field)
                    < Some(&late.record.get_position(field))
        };
        let mut stored = writers.clone().filter(|each| !self.is_removed(each.record)).peekable();
        if lacks_parent && stored.peek().is_some() && !stored.any(is_decided) {
            return None;
        }
        let erases = self.list_hiding_erases(late.record);
        let erases = erases.into_iter().filter(|erase| {
            late.record.get_operation().has_content() && late.may_have_seen(erase.record)
        });
        let find_greatest = |attempts: Vec<Attempt<'a>>| {
            let greatest = attempts.iter().rposition(|each| !self.is_removed(each.record))?;
            let seen = attempts[..greatest].iter().filter(|each| late.may_have_seen(each.record));
            Some(Vec::from_iter(attempts[greatest..].iter().chain(seen).map(|each| each.record)))
        };
        // A replica that still stores a removed writer names that one instead of the erase.
        let removed = writers.clone().map(|each| each.record);
        find_greatest(writers.collect())
            .or_else(|| Some(find_greatest(erases.collect())?.into_iter().chain(removed).collect()))
    }

    /// Yields the merging updates with which late puts have kept the value of `record`.
    pub(super) fn iter_keeping_merges(
        &self,
        record: &Record,
        field: usize,
    ) -> impl Iterator<Item = Attempt<'a>> {
        let (generation, (_, writer)) = record.get_position(field);
        self.iter_writers(field).filter(move |merge| {
            matches!(merge.provenance.write, WriteId::KeptUpdates(_))
                && merge.record.generation > generation
                && merge.record.get_position(field).1.1 == writer
        })
    }

    /// Whether a read returns a text that only the add or import `attempt` has written. This follows from
    /// the values alone, so it also checks the order that `find_protection` assumes.
    pub(super) fn has_live_imported_text(&self, attempt: Attempt<'a>) -> bool {
        let model = &self.simulation.model;
        let entry = attempt.record.entry.as_entry();
        let has_text = |record: &Record| record.entry.as_entry().text() == entry.text();
        matches!(attempt.provenance.write, WriteId::Add(_) | WriteId::ImportedUpdate(_))
            && !self.has_removed_entry
            && self.repaired_generations.is_empty()
            && self.iter_writers(TEXT_ALONE).filter(|each| has_text(each.record)).count() == 1
            && (model.find_live(entry.assistant(), entry.id(), self.watermark))
                .is_some_and(|live| has_text(live.field_sources[TEXT]))
    }

    pub(super) fn is_removed(&self, record: &Record) -> bool {
        self.simulation.observations.compacted.is_removed(record.entry.as_entry())
    }
}

/// Returns the position of `field` in `record`, unless an update other than an import has set it.
pub(super) fn find_imported_position(record: &Record, field: usize) -> Option<Position> {
    let position @ (_, (_, latest)) = record.get_position(field);
    (latest.timestamp < PROTECTED_IMPORTS.end).then_some(position)
}
