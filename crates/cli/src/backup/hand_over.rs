//! Adds the entries that only an old disk holds to the restored log of a current backup
//! (journal/old-disk-hand-over.md).
//!
//! No member links to such a disk, because its versions could revive deleted memories or belong to
//! another shard. The current backup shows which of them are safe, and the members fetch the result.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use recallstore_client::api::BackupSource;
use recallstore_model::{
    Ancestor, CheckpointRecord, CheckpointTable, CompactedRange, Dependencies, Entries, Entry,
    EntryDraft, EntryHistory, Fields, FrameBuilder, Generation, Incarnation, OperationKind, Origin,
    OwnedEntry, SPLIT_ID_PREFIX, SYSTEM_ASSISTANT, Shard, Stamp, Timestamp, VectorId, Version,
    VersionVector,
};
use recallstore_server::generate_random_bytes;

use super::archive::{ArchiveKind, ArchiveReader};
use super::read_backup;
use super::set::BackupSet;
use crate::output::print_diagnostic;

const MAX_LISTED_MEMORY_COUNT: usize = 20;

/// What becomes of an unverified memory: one that only the old disks store, and whose id the cluster
/// may have deleted before its horizon.
#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum UnverifiedPolicy {
    /// Create them, although some may have been deleted
    Create,
    /// Leave them out, although some may never have been deleted
    Omit,
}

/// What both sides hold of a memory that an old disk has written.
#[derive(Default)]
struct MemoryVersions {
    /// The greatest generation among the entries that the cluster lacks.
    old_generation: Generation,
    /// The greatest generation that an add or put among those entries has started.
    created_generation: Option<Generation>,
    /// The greatest version in the current backup, and whether it has content.
    current: Option<(Version, bool)>,
    /// The same for the entries of the old disks that the cluster has held too.
    shared: Option<(Version, bool)>,
}

impl MemoryVersions {
    /// Returns whether the memory was live in the cluster, which has since dropped its delete.
    fn has_dropped_delete(&self) -> bool {
        self.current.is_none() && self.shared.is_some_and(|(_, has_content)| has_content)
    }
}

/// The form in which the cluster gets one entry.
enum Conversion {
    Keep,
    /// Replace it by a compacted range with these dependencies.
    Remove(Dependencies),
    /// Replace it by a copy above the horizon, as if its memory were added now.
    Raise,
}

/// Invariant: it passes on no version below a delete that precedes the current backup's clean time,
/// also if that delete is dropped. Where no backup shows that, it needs an `UnverifiedPolicy`.
pub struct HandOver {
    paths: Vec<PathBuf>,
    shard: Shard,
    clean_time: Timestamp,
    /// The entries of the restored log.
    watermark: VersionVector,
    checkpoints: CheckpointTable,
    memories: HashMap<VectorId, MemoryVersions>,
    /// The origin of the copies of each origin's entries, so that concurrent updates stay concurrent.
    copy_origins: BTreeMap<Incarnation, Origin>,
    entry_count: u64,
    /// The assistant and id of each memory whose writes have lost to a put or delete of the cluster.
    overridden_memories: BTreeSet<(String, String)>,
    unverified_policy: Option<UnverifiedPolicy>,
    unverified_memories: BTreeSet<(String, String)>,
}

impl HandOver {
    /// Verifies the backups of old disks at `paths`, and finds their entries that `current` lacks.
    pub async fn open(
        paths: &[PathBuf],
        unverified_policy: Option<UnverifiedPolicy>,
        current: &BackupSource,
        scratch_directory: &Path,
    ) -> Result<Self> {
        let find_file = |path: &PathBuf| BackupSet::find_file(path, current.shard_id);
        let paths = &paths.iter().map(find_file).collect::<Result<Vec<_>>>()?;
        let mut this = Self {
            paths: paths.clone(),
            shard: current.to_shard(),
            clean_time: current.clean_time,
            watermark: VersionVector::from(&current.watermark),
            checkpoints: CheckpointTable::default(),
            memories: HashMap::new(),
            copy_origins: BTreeMap::new(),
            entry_count: 0,
            overridden_memories: BTreeSet::new(),
            unverified_policy,
            unverified_memories: BTreeSet::new(),
        };
        for path in paths {
            let archive = ArchiveReader::open(path, ArchiveKind::Backup)?;
            let old = &archive.header.source;
            ensure!(
                (&old.cluster_id, old.restored_at) == (&current.cluster_id, current.restored_at),
                "{} is a backup of another cluster",
                path.display()
            );
            ensure!(
                old.shard_id == current.shard_id || old.shard_id.is_ancestor_of(current.shard_id),
                "{} is a backup of shard {}, which has no writes for shard {}",
                path.display(),
                old.shard_id,
                current.shard_id
            );
            let record_frames = |frames: &Entries| {
                frames.iter().for_each(|entry| this.record_old_entry(entry));
                Ok(())
            };
            read_backup(archive, scratch_directory, record_frames).await?;
        }
        // A shared entry precedes the missing ones of its memory, so it needs a second pass.
        for path in paths {
            let record_frames = |frames: &Entries| {
                frames.iter().for_each(|entry| this.record_shared_entry(entry));
                Ok(())
            };
            ArchiveReader::open(path, ArchiveKind::Backup)?.read_frames(record_frames).await?;
        }
        Ok(this)
    }

    /// Call with all frames of the current backup, before `convert_frames`.
    pub fn record_current_frames(&mut self, frames: &Entries) {
        for entry in
            frames.iter().filter(|entry| !self.paths.is_empty() && !entry.is_compacted_range())
        {
            self.checkpoints.apply_entry(entry);
            if let Some(memory) = self.memories.get_mut(&entry.vector_id()) {
                memory.current =
                    memory.current.max(Some((entry.version(), entry.operation().has_content())));
            }
        }
    }

    /// Passes the entries that the cluster lacks to `append`, each in its safe form. Fails if a
    /// memory is unverified and there is no policy for it.
    pub async fn convert_frames(
        &mut self,
        mut append: impl FnMut(&Entries) -> Result<()>,
    ) -> Result<()> {
        for path in self.paths.clone() {
            let convert = |frames: &Entries| {
                let (mut entries, mut copies) = (Vec::new(), Vec::new());
                for entry in frames.iter() {
                    if self.is_missing(entry) {
                        entries.push(self.convert_entry(entry, &mut copies));
                        self.watermark.advance_to(entry.origin(), entry.sequence());
                    }
                }
                append(&Entries::concat(&copies))?;
                append(&entries.iter().map(OwnedEntry::as_entry).collect())
            };
            ArchiveReader::open(&path, ArchiveKind::Backup)?.read_frames(convert).await?;
        }
        ensure!(
            self.unverified_policy.is_some() || self.unverified_memories.is_empty(),
            "nothing was restored, because the cluster may have deleted {} memories that only the old \
             disks store, and their tombstones would have expired; pass --unverified omit to leave \
             them out, or --unverified create and then repeat the deletes that you know of:{}",
            self.unverified_memories.len(),
            format_names(self.unverified_memories.iter())
        );
        Ok(())
    }

    pub fn print_result(&self) {
        if self.paths.is_empty() {
            return;
        }
        print_diagnostic(&format!(
            "Handed over {} log entries that the backup lacked.",
            self.entry_count
        ));
        let overridden_count = self.overridden_memories.len();
        if overridden_count > 0 {
            let lines = format_names(self.overridden_memories.iter().take(MAX_LISTED_MEMORY_COUNT));
            print_diagnostic(&format!(
                "warning: the cluster has deleted or replaced {overridden_count} of their memories, which \
                 stay as they are:{lines}"
            ));
        }
        if !self.unverified_memories.is_empty() {
            let is_created = self.unverified_policy == Some(UnverifiedPolicy::Create);
            print_diagnostic(&format!(
                "warning: {} {} memories that the cluster may have deleted:{}",
                if is_created { "created" } else { "omitted" },
                self.unverified_memories.len(),
                format_names(self.unverified_memories.iter())
            ));
        }
    }

    fn is_missing(&self, entry: Entry<'_>) -> bool {
        !self.watermark.contains(entry.incarnation(), entry.sequence())
    }

    fn record_old_entry(&mut self, entry: Entry<'_>) {
        if self.is_missing(entry) && !entry.is_compacted_range() {
            let memory = self.memories.entry(entry.vector_id()).or_default();
            let generation = entry.version().generation;
            memory.old_generation = memory.old_generation.max(generation);
            if matches!(entry.operation(), OperationKind::Add | OperationKind::Put) {
                memory.created_generation = memory.created_generation.max(Some(generation));
            }
        }
    }

    fn record_shared_entry(&mut self, entry: Entry<'_>) {
        if !self.is_missing(entry)
            && !entry.is_compacted_range()
            && let Some(memory) = self.memories.get_mut(&entry.vector_id())
        {
            memory.shared =
                memory.shared.max(Some((entry.version(), entry.operation().has_content())));
        }
    }

    /// Returns the entry with the sequences of `entry`, and may push a frame to `copies`.
    fn convert_entry(&mut self, entry: Entry<'_>, copies: &mut Vec<Entries>) -> OwnedEntry {
        // A compacted range can start with entries that the cluster holds.
        let first = self.watermark.get(entry.incarnation()).next();
        self.entry_count += entry.sequence().0 + 1 - first.0;
        let dependencies = match self.choose_conversion(entry) {
            Conversion::Keep => return entry.to_owned_entry(),
            Conversion::Remove(dependencies) => dependencies,
            Conversion::Raise => {
                let (origin, frame) = self.copy_above_horizon(entry);
                copies.push(frame);
                Dependencies::for_entry(origin, self.watermark.get(origin))
            }
        };
        CompactedRange { first, ..CompactedRange::replace_entry(entry, dependencies) }.encode()
    }

    fn choose_conversion(&mut self, entry: Entry<'_>) -> Conversion {
        // The old disks may have agreed on a checkpoint or a split without the other members.
        let is_system_entry = entry.assistant() == SYSTEM_ASSISTANT;
        if entry.is_compacted_range()
            || !self.shard.owns_assistant(entry.assistant())
            || CheckpointRecord::from_entry(entry).is_some()
            || is_system_entry && entry.id().starts_with(SPLIT_ID_PREFIX)
        {
            return Conversion::Remove(Dependencies::default());
        }
        let (generation, horizon) = (entry.version().generation, self.checkpoints.get_horizon());
        if is_system_entry
            || !entry.operation().has_content()
            || generation >= self.clean_time.max(horizon)
        {
            return Conversion::Keep;
        }
        let memory = &self.memories[&entry.vector_id()];
        let is_last_generation = generation == memory.old_generation;
        let is_created =
            entry.creation() >= horizon || memory.created_generation == Some(generation);
        let superseder = match memory.current {
            Some((version, _)) if version.generation > generation => version.entry_id(),
            // A stored version shows that no delete above it was dropped.
            Some((_, true)) => return Conversion::Keep,
            _ if generation >= horizon => return Conversion::Keep,
            _ if !is_last_generation || entry.is_header_only() => {
                return Conversion::Remove(Dependencies::default());
            }
            _ if is_created && !memory.has_dropped_delete() => return self.convert_creation(entry),
            // The cluster held the memory that this entry changes, and has dropped its delete. The
            // time of that delete is unknown, so it counts as later than a put below the horizon.
            _ => {
                self.checkpoints.iter_horizons().next().expect("the horizon is above zero").entry_id
            }
        };
        if is_last_generation {
            self.overridden_memories.insert((entry.assistant().to_owned(), entry.id().to_owned()));
        }
        Conversion::Remove(Dependencies::for_entry(superseder.0, superseder.1))
    }

    /// Converts an entry of a memory that only the old disks are known to have created. A dropped delete
    /// can follow that creation only if it precedes the horizon, as every import does.
    fn convert_creation(&mut self, entry: Entry<'_>) -> Conversion {
        if entry.creation() >= self.checkpoints.get_horizon() {
            return Conversion::Raise;
        }
        self.unverified_memories.insert((entry.assistant().to_owned(), entry.id().to_owned()));
        match self.unverified_policy {
            Some(UnverifiedPolicy::Create) => Conversion::Raise,
            Some(UnverifiedPolicy::Omit) | None => Conversion::Remove(Dependencies::default()),
        }
    }

    /// Returns the origin and the frame of a copy of `entry` in the generation of a new add or import.
    fn copy_above_horizon(&mut self, entry: Entry<'_>) -> (Incarnation, Entries) {
        let origin = *self.copy_origins.entry(entry.incarnation()).or_insert_with(|| Origin {
            incarnation: Incarnation(u64::from_le_bytes(generate_random_bytes())),
            ..entry.origin()
        });
        let creation = entry.creation();
        let initial =
            if creation == Ancestor::IMPORT.creation { Ancestor::IMPORT } else { Ancestor::ADD };
        let ancestor = Ancestor { creation, ..initial.with_anchor(self.checkpoints.get_anchor()) };
        let (operation, timestamp) = match entry.operation() {
            OperationKind::Add => (OperationKind::Add, entry.timestamp()),
            _ => (
                OperationKind::Update,
                entry.timestamp().max(ancestor.generation.to_timestamp().next()),
            ),
        };
        let (fields, assistant, id) =
            (Fields::from_entries([entry]), entry.assistant(), entry.id());
        let content = fields.as_content();
        let mut builder = FrameBuilder::new(origin, None);
        builder.push_entry_with_history(
            EntryDraft { operation, assistant, id, content, ancestor: Some(ancestor) },
            &EntryHistory { revisions: fields.revisions.clone(), ..EntryHistory::default() },
        );
        let first_sequence = self.watermark.get(origin.incarnation).next();
        self.watermark.advance_to(origin, first_sequence);
        let stamp = Stamp { cluster_id: entry.cluster_id(), first_sequence, timestamp };
        (origin.incarnation, builder.finish_frame(stamp))
    }
}

/// Returns one indented line for each assistant and id.
fn format_names<'a>(names: impl Iterator<Item = &'a (String, String)>) -> String {
    names.map(|(assistant, id)| format!("\n  {assistant:?} {id:?}")).collect()
}
