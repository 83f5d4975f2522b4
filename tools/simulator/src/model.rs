//! The plain model: every entry that any disk was given, with its own conflict resolution.

use std::collections::BTreeMap;

use recallstore_model::{
    Entries, Entry, Incarnation, KEY_ASSISTANT, OperationKind, OwnedEntry, Sequence, Timestamp,
    VersionVector,
};

pub type EntryId = (Incarnation, Sequence);

pub fn get_entry_id(entry: Entry<'_>) -> EntryId {
    (entry.incarnation(), entry.sequence())
}

/// Yields the id of `entry`, or all ids that a skip stands for.
pub fn list_entry_ids(entry: Entry<'_>) -> impl Iterator<Item = EntryId> {
    (entry.first_sequence().0..=entry.sequence().0)
        .map(move |sequence| (entry.incarnation(), Sequence(sequence)))
}

pub fn get_last_entry(frame: &Entries) -> Entry<'_> {
    frame.iter().last().expect("a frame has an entry")
}

pub fn holds_entry(watermark: &VersionVector, entry: Entry<'_>) -> bool {
    watermark.contains(entry.incarnation(), entry.sequence())
}

pub fn holds_all(watermark: &VersionVector, required: &VersionVector) -> bool {
    required.iter().all(|(origin, sequence)| watermark.contains(origin.incarnation, sequence))
}

/// An entry, with the conflict fields that the documented rules give it. The model never reads
/// the fields that the replica stored.
#[derive(Clone, Debug)]
pub struct Record {
    pub entry: OwnedEntry,
    pub generation: Timestamp,
    pub revision: Timestamp,
    /// The timestamp of the put or add that this version descends from.
    pub creation: Timestamp,
}

impl Record {
    /// `base` is the version that an update read.
    pub fn new(entry: Entry<'_>, base: Option<&Self>) -> Self {
        let time = entry.timestamp();
        let (generation, revision, creation) = match (entry.operation(), base) {
            (OperationKind::Add, _) => (Timestamp(0), Timestamp(0), time),
            (OperationKind::Update, Some(base)) => (base.generation, time, base.creation),
            _ => (time, time, time),
        };
        Self { entry: entry.to_owned_entry(), generation, revision, creation }
    }

    pub fn get_rank(&self) -> (Timestamp, Timestamp, EntryId) {
        (self.generation, self.revision, get_entry_id(self.entry.as_entry()))
    }
}

#[derive(Default)]
pub struct Model {
    records: BTreeMap<EntryId, Record>,
    /// By last entry.
    frames: BTreeMap<EntryId, Entries>,
    /// By assistant and id, in descending rank. Erases have the empty id.
    versions: BTreeMap<String, BTreeMap<String, Vec<Record>>>,
}

impl Model {
    pub fn insert_record(&mut self, record: Record) {
        let entry = record.entry.as_entry();
        let memories = self.versions.entry(entry.assistant().to_owned()).or_default();
        let versions = memories.entry(entry.id().to_owned()).or_default();
        let index = versions.partition_point(|other| other.get_rank() > record.get_rank());
        versions.insert(index, record.clone());
        self.records.insert(get_entry_id(entry), record);
    }

    pub fn insert_frame(&mut self, frame: &Entries) {
        self.frames.insert(get_entry_id(get_last_entry(frame)), frame.clone());
    }

    pub fn find_record(&self, id: EntryId) -> Option<&Record> {
        self.records.get(&id)
    }

    pub fn find_entry(&self, id: EntryId) -> Option<Entry<'_>> {
        self.find_record(id).map(|record| record.entry.as_entry())
    }

    pub fn get_frame(&self, last: EntryId) -> &Entries {
        &self.frames[&last]
    }

    pub fn iter_versions<'a>(
        &'a self,
        assistant: &str,
        id: &str,
        watermark: &'a VersionVector,
    ) -> impl Iterator<Item = &'a Record> + use<'a> {
        let versions = self.versions.get(assistant).and_then(|memories| memories.get(id));
        versions
            .into_iter()
            .flatten()
            .filter(|record| holds_entry(watermark, record.entry.as_entry()))
    }

    pub fn iter_records(&self) -> impl Iterator<Item = &Record> {
        self.records.values()
    }

    pub fn iter_greater_versions<'a>(
        &'a self,
        record: &'a Record,
        watermark: &'a VersionVector,
    ) -> impl Iterator<Item = &'a Record> {
        let entry = record.entry.as_entry();
        self.iter_versions(entry.assistant(), entry.id(), watermark)
            .take_while(|other| other.get_rank() > record.get_rank())
    }

    /// Yields the greater versions and the erases that make the content of `record` dead.
    pub fn iter_superseders<'a>(
        &'a self,
        record: &'a Record,
        watermark: &'a VersionVector,
    ) -> impl Iterator<Item = &'a Record> {
        let erases = self.iter_versions(record.entry.as_entry().assistant(), "", watermark);
        self.iter_greater_versions(record, watermark)
            .chain(erases.filter(|erase| record.creation < erase.revision))
    }

    /// Returns the memory's winning version, or the erase that hides it.
    pub fn find_current<'a>(
        &'a self,
        assistant: &str,
        id: &str,
        watermark: &'a VersionVector,
    ) -> Option<&'a Record> {
        let winner = self.iter_versions(assistant, id, watermark).next()?;
        let erase = self.iter_versions(assistant, "", watermark).next();
        erase.filter(|erase| winner.creation < erase.revision).or(Some(winner))
    }

    pub fn find_live<'a>(
        &'a self,
        assistant: &str,
        id: &str,
        watermark: &'a VersionVector,
    ) -> Option<&'a Record> {
        let current = self.find_current(assistant, id, watermark);
        current.filter(|record| record.entry.as_entry().operation().has_content())
    }

    /// Lists the live memories of the selected assistants, by assistant and then id.
    pub fn list_live<'a>(
        &'a self,
        is_selected: impl Fn(&str) -> bool,
        watermark: &'a VersionVector,
    ) -> Vec<&'a OwnedEntry> {
        let assistants = self
            .versions
            .iter()
            .filter(|(assistant, _)| *assistant != KEY_ASSISTANT && is_selected(assistant));
        let live = assistants.flat_map(|(assistant, memories)| {
            memories.keys().filter_map(|id| self.find_live(assistant, id, watermark))
        });
        live.map(|record| &record.entry).collect()
    }
}
