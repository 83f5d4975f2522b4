//! Commits again the frames that recovery cut from the log, as each becomes next for its origin.
//!
//! This matters when no peer holds them: every replica may have cut its log at different damage.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use recallstore_model::{Entries, Origin, Sequence};
use recallstore_replication::FrameSpan;
use recallstore_storage::{SalvageFile, StorageResult, Volume};

use crate::Replica;

/// Frames are discarded after all members were in contact for this long without any of them
/// supplying the entry that precedes the frames. Such an entry was never acknowledged.
const ABANDON_TIMEOUT: Duration = Duration::from_secs(30);

pub(super) struct SalvageState {
    files: Vec<PendingFile>,
    blocked_since: Option<Duration>,
}

struct PendingFile {
    file: SalvageFile,
    /// For each origin, the file's first sequence that was not accepted when it was last read,
    /// and the file's last sequence. `None` before the first read.
    remaining: Option<BTreeMap<Origin, (Option<Sequence>, Sequence)>>,
}

impl SalvageState {
    pub fn open(volume: &Volume) -> StorageResult<Self> {
        let files = SalvageFile::list_files(volume)?.into_iter();
        Ok(Self {
            files: files.map(|file| PendingFile { file, remaining: None }).collect(),
            blocked_since: None,
        })
    }

    pub fn file_count(&self) -> usize {
        self.files.len()
    }
}

impl Replica {
    /// Reads or removes at most one salvage file.
    pub(super) fn salvage_frames(&self) -> StorageResult<bool> {
        let SalvageState { files, blocked_since } = &mut *self.maintenance.salvage.lock();
        if files.is_empty() {
            return Ok(false);
        }
        let (finished, readable) = self.update_core(|core, now| {
            let replicator = &core.replicator;
            let can_continue = |pending: &PendingFile| {
                pending.remaining.as_ref().is_none_or(|remaining| {
                    remaining.iter().any(|(origin, (first, _))| {
                        first.is_some_and(|first| {
                            first <= replicator.get_accepted_sequence(*origin).next()
                        })
                    })
                })
            };
            let readable = files.iter().position(can_continue);
            let is_blocked = readable.is_none()
                && replicator.is_in_contact_with_all()
                && replicator.count_missing_entries() == 0;
            if readable.is_some() || !replicator.is_in_contact_with_all() {
                *blocked_since = None;
            }
            let is_abandoned =
                is_blocked && now >= *blocked_since.get_or_insert(now) + ABANDON_TIMEOUT;
            let is_finished = |pending: &PendingFile| {
                pending.remaining.as_ref().is_some_and(|remaining| {
                    (remaining.iter()).all(|(origin, (_, last))| {
                        let accepted = replicator.get_accepted_sequence(*origin);
                        let required = if is_abandoned { accepted.min(*last) } else { *last };
                        replicator.durable().contains(origin.incarnation, required)
                    })
                })
            };
            // One file's frames at a time bound the memory, as credit does for a stream.
            let has_capacity =
                core.queue.count_foreign_bytes() <= self.config.settings.segment_bytes;
            (files.iter().position(is_finished), readable.filter(|_| has_capacity))
        });
        if let Some(index) = finished {
            files[index].file.remove_file(&self.volume)?;
            files.remove(index);
            self.maintenance.damage.lock().salvage_file_count = files.len();
            self.update_core(|core, _| core.replicator.set_salvaging(!files.is_empty()));
        } else if let Some(pending) = readable.map(|index| &mut files[index]) {
            pending.remaining =
                Some(self.enqueue_salvaged_frames(&pending.file.read_entries(&self.volume)?));
        }
        Ok(finished.or(readable).is_some())
    }

    fn enqueue_salvaged_frames(
        &self,
        entries: &Entries,
    ) -> BTreeMap<Origin, (Option<Sequence>, Sequence)> {
        let mut sequences_by_origin: BTreeMap<Origin, Vec<RangeInclusive<Sequence>>> =
            BTreeMap::new();
        for entry in entries.iter() {
            sequences_by_origin
                .entry(entry.origin())
                .or_default()
                .push(entry.first_sequence()..=entry.sequence());
        }
        let enqueue_origin = |(origin, sequences): (Origin, Vec<RangeInclusive<Sequence>>)| {
            let accepted =
                self.update_core(|core, _| core.replicator.get_accepted_sequence(origin));
            let reached = (sequences.iter()).fold(accepted, |last, range| {
                if range.contains(&last.next()) { *range.end() } else { last }
            });
            let frames = entries.select_sequences(origin.incarnation, accepted.next()..=reached);
            // A span is committed as a whole, so a larger one could exceed the index's capacity.
            let window_bytes = self.config.settings.protocol.stream_window_bytes as usize;
            if let Some(span) = FrameSpan::new(frames.truncate_frames(window_bytes)) {
                tracing::info!(%origin, first = %span.first(), last = %span.last(), "committing salvaged frames");
                self.enqueue_foreign_span(None, span);
            }
            let accepted =
                self.update_core(|core, _| core.replicator.get_accepted_sequence(origin));
            let first_remaining =
                sequences.iter().find(|range| *range.end() > accepted).map(|range| *range.start());
            (origin, (first_remaining, *sequences[sequences.len() - 1].end()))
        };
        sequences_by_origin.into_iter().map(enqueue_origin).collect()
    }
}
