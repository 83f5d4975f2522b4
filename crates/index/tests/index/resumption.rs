//! A search resumes after its deferred reads.

use std::pin::pin;

use parking_lot::Mutex;
use recallstore_index::{EntrySource, Search, TombstoneLookup};
use recallstore_model::{LogLocation, OwnedEntry};
use recallstore_storage::{
    ExecutionMode, LogRange, RetryCause, StorageResult, poll_call, run_without_suspension,
};
use recallstore_vector::Query;

use crate::scenarios::{KIND, create_store, generate_embedding, put_memories, put_memory};
use crate::store::Store;

/// Defers the first request for each batch of entries.
struct ColdLog<'a> {
    store: &'a Store,
    batches: Mutex<Vec<Vec<LogLocation>>>,
}

impl EntrySource for ColdLog<'_> {
    fn read_entries(
        &self,
        locations: &[LogLocation],
        mode: ExecutionMode,
    ) -> StorageResult<Vec<OwnedEntry>> {
        let mut batches = self.batches.lock();
        if batches.iter().any(|batch| batch == locations) {
            return self.store.read_entries(locations, mode);
        }
        batches.push(locations.to_vec());
        Err(RetryCause::DiskRead.into())
    }

    fn locate_entries(&self, assistant: &str, range: LogRange) -> StorageResult<Vec<LogLocation>> {
        self.store.locate_entries(assistant, range)
    }

    fn locate_tombstones(
        &self,
        assistant: &str,
        lookups: &[TombstoneLookup<'_>],
        mode: ExecutionMode,
    ) -> StorageResult<Vec<LogLocation>> {
        self.store.locate_tombstones(assistant, lookups, mode)
    }
}

#[test]
fn a_suspended_search_reads_each_entry_once_and_has_the_same_hits() {
    let (mut store, _) = create_store();
    put_memories(&mut store, 0..500);
    // Ties need several batches.
    (500..600).for_each(|number| put_memory(&mut store, number, 9000));
    let view = store.as_snapshot().build_view("a").unwrap();
    let query = Query::new(&generate_embedding(9000));
    let create_search =
        |source| Search::new(&query, KIND, 10, None, None, source, ExecutionMode::NonBlocking);

    store.read_count.set(0);
    let mut warm_search = create_search(&store);
    run_without_suspension(warm_search.scan_view(&view)).unwrap();
    let expected_read_count = store.read_count.get();

    store.read_count.set(0);
    let log = ColdLog { store: &store, batches: Mutex::default() };
    let (mut cold_search, mut suspension_count) = (create_search(&log), 0);
    {
        let mut scan = pin!(cold_search.scan_view(&view));
        while poll_call(scan.as_mut()).map(Result::unwrap).is_pending() {
            suspension_count += 1;
        }
    }
    assert!(suspension_count > 1);
    assert_eq!(suspension_count, log.batches.lock().len());
    assert_eq!(store.read_count.get(), expected_read_count);
    assert_eq!(cold_search.finish(), warm_search.finish());
}
