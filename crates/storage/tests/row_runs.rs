//! What a merge of row runs keeps of the entries that compaction has removed from the log.

use std::sync::Arc;

use itertools::Itertools;
use recallstore_model::{
    ClusterId, CompactedRange, Content, Dependencies, EntryDraft, FrameBuilder, Incarnation,
    LogPosition, OperationKind, Origin, RequestIdentity, RequestKey, Sequence, Stamp, Timestamp,
    VersionVector,
};
use recallstore_storage::{
    CachePolicy, Directory, ExecutionMode, LogRange, LogReader, LogWriter, MemoryDisk, MergeFilter,
    Row, RowBatch, RowKey, RowMemtable, RowRun, RowTable, Run, RunWriter, SegmentRewriter,
    StoredForm, Volume,
};

const ASSISTANT: &str = "a";
/// Enough for each section to be written in several groups of pages.
const ID_COUNT: u64 = 5000;

/// A log of one origin, with its row table. Each write is a request with its sequence as its key.
struct Store {
    volume: Volume,
    origin: Origin,
    writer: LogWriter,
    log: LogReader,
    watermark: VersionVector,
    runs: Vec<Arc<RowRun>>,
    memtables: [Arc<RowMemtable>; 1],
}

impl Store {
    fn new() -> Self {
        let disk = Arc::new(MemoryDisk::default());
        let volume = Volume { disk, cluster_id: ClusterId(1), restore_marker: 0 };
        let origin = Origin { incarnation: Incarnation(1), replica: "r1-1".parse().unwrap() };
        let writer = LogWriter::new(volume.clone(), LogPosition(0), origin.incarnation, 1 << 30);
        let (log, watermark, runs) = Default::default();
        let memtables = [Arc::new(RowMemtable::new(LogPosition(0), 0))];
        Self { volume, origin, writer, log, watermark, runs, memtables }
    }

    fn rows(&self) -> RowTable<'_> {
        RowTable { runs: &self.runs, memtables: &self.memtables, end: self.log.end() }
    }

    fn append_operation(&mut self, operation: OperationKind, id: &str) {
        let sequence = self.watermark.get(self.origin.incarnation).next();
        let request = RequestIdentity { key: to_request_key(sequence.0), fingerprint: 1 };
        let mut builder = FrameBuilder::new(self.origin, Some(request));
        let text = &"x".repeat(if operation.has_content() { 2000 } else { 0 });
        let content = Content { text, ..Content::default() };
        builder.push_entry(EntryDraft {
            operation,
            assistant: ASSISTANT,
            id,
            content,
            ancestor: None,
        });
        let timestamp = Timestamp(sequence.0);
        let stamp = Stamp { cluster_id: ClusterId(1), first_sequence: sequence, timestamp };
        let frame = builder.finish_frame(stamp);
        self.memtables[0].append_batch(&RowBatch::new(&frame), &frame, self.log.end());
        self.writer.reserve_space(frame.byte_count()).unwrap();
        self.writer.append_frames([&frame], CachePolicy::Cached).unwrap();
        self.writer.extend_reader(&mut self.log);
        self.watermark.advance_to(self.origin, sequence);
    }

    fn create_run_writer(&self, start: LogPosition) -> RunWriter {
        let coverage = self.log.get_coverage(LogRange { start, end: self.log.end() });
        RunWriter::create(&self.volume, Directory::Rows, coverage).unwrap()
    }

    fn flush_memtable(&mut self) {
        let writer = self.create_run_writer(self.memtables[0].start());
        self.runs.push(Arc::new(self.memtables[0].write_run(writer).unwrap()));
        self.memtables = [Arc::new(RowMemtable::new(self.log.end(), 0))];
    }

    /// Replaces every put by a compacted range.
    fn compact_puts(&mut self) {
        self.writer.close_segment();
        self.writer.extend_reader(&mut self.log);
        let (range, incarnation) = (self.log.range(), self.origin.incarnation);
        let mut rewriter =
            SegmentRewriter::create(&self.volume, &self.log, range, incarnation).unwrap();
        for (start, frames) in self.log.scan_frames(range).map(Result::unwrap) {
            for (offset, entry) in frames.iter_with_offsets() {
                if entry.operation() == OperationKind::Put {
                    let range = CompactedRange::replace_entry(entry, Dependencies::default());
                    rewriter.push_skip(start + offset, range);
                } else {
                    rewriter.push_entry(start + offset, entry).unwrap();
                }
            }
        }
        self.log.replace_segments(&rewriter.finish_segment().unwrap());
    }

    fn merge_runs(&mut self, aged: &VersionVector) {
        let writer = self.create_run_writer(LogPosition(0));
        let filter = MergeFilter {
            log: &self.log,
            aged,
            shard: &Default::default(),
            request_retention: std::time::Duration::from_hours(2),
            checks_winners: false,
        };
        let merged = RowRun::merge_runs(&self.runs, writer, filter).unwrap();
        self.runs = vec![Arc::new(merged)];
    }

    fn has_request(&self, sequence: u64) -> bool {
        let key = RowKey::for_request(ASSISTANT, to_request_key(sequence));
        self.rows().find_winner(key, ExecutionMode::Blocking).unwrap().is_some()
    }
}

fn to_request_key(sequence: u64) -> RequestKey {
    RequestKey::new(ASSISTANT, &sequence.to_le_bytes())
}

/// Puts each id twice and deletes it, so the deletes have the sequences that are multiples of 3.
fn create_compacted_store() -> Store {
    let mut store = Store::new();
    for index in 0..ID_COUNT {
        for operation in [OperationKind::Put, OperationKind::Put, OperationKind::Delete] {
            store.append_operation(operation, &index.to_string());
        }
        if (index + 1).is_multiple_of(ID_COUNT / 4) {
            store.flush_memtable();
        }
    }
    store.compact_puts();
    store
}

#[test]
fn after_a_merge_a_scan_reads_one_row_for_each_deleted_id() {
    let mut store = create_compacted_store();
    store.merge_runs(&VersionVector::default());
    let rows: Vec<Row> =
        RowRun::scan_operations(&store.runs, RowKey::MIN, 0).try_collect().unwrap();
    assert_eq!(rows.len() as u64, ID_COUNT);
    assert!(rows.is_sorted());
    for row in rows {
        assert_eq!(row.operation(), Some(OperationKind::Delete));
        assert_eq!(store.rows().list_rows(row.key, ExecutionMode::Blocking).unwrap(), [row]);
    }
}

#[test]
fn a_repair_finds_the_row_of_every_stored_entry_after_repeated_merges() {
    let mut store = create_compacted_store();
    (0..2).for_each(|_| store.merge_runs(&VersionVector::default()));
    let rows = store.rows().scan_entry_rows(store.log.range()).map(Result::unwrap);
    let rows = rows.sorted_by_key(|row| row.position).collect_vec();
    assert_eq!(rows.len() as u64, 2 * ID_COUNT);
    for (index, row) in rows.iter().enumerate() {
        let entry = store.log.read_entry_at(row.position).unwrap();
        assert_eq!(row.version.entry_id(), entry.as_entry().version().entry_id());
        assert_eq!(row.ends_frame(), entry.as_entry().ends_frame());
        let expected_form = [StoredForm::CompactedRange, StoredForm::Full][index % 2];
        assert_eq!(store.log.get_stored_form(row), expected_form);
    }
}

#[test]
fn a_merge_shrinks_the_summary_with_the_log_and_still_locates_every_sequence() {
    let mut store = create_compacted_store();
    let count_summary_bytes = |store: &Store| -> usize {
        store.runs.iter().map(|run| run.summary().count_resident_bytes()).sum()
    };
    let previous_bytes = count_summary_bytes(&store);
    store.merge_runs(&VersionVector::default());
    assert!(count_summary_bytes(&store) * 5 < previous_bytes);
    for row in store.rows().scan_entry_rows(store.log.range()).map(Result::unwrap) {
        let (incarnation, sequence) = row.version.entry_id();
        let (range, _) = store.rows().locate_sequence(incarnation, sequence).unwrap();
        assert!(range.contains(row.position) && store.log.count_stored_bytes(range) <= 1 << 20);
    }
}

#[test]
fn each_deleted_id_counts_as_one_tombstone() {
    let mut store = create_compacted_store();
    store.append_operation(OperationKind::Delete, "unflushed");
    store.append_operation(OperationKind::Put, "0");
    assert_eq!(store.rows().count_tombstones(), ID_COUNT + 1);
    store.flush_memtable();
    store.merge_runs(&VersionVector::default());
    assert_eq!(store.rows().count_tombstones(), ID_COUNT);
}

#[test]
fn a_merge_drops_a_request_once_it_has_aged_and_its_entry_is_compacted() {
    let mut store = create_compacted_store();
    let mut aged = VersionVector::default();
    aged.advance_to(store.origin, Sequence(ID_COUNT));
    store.merge_runs(&aged);
    for sequence in 1..=3 * ID_COUNT {
        let expected = sequence > ID_COUNT || sequence.is_multiple_of(3);
        assert_eq!(store.has_request(sequence), expected, "sequence {sequence}");
    }
}
