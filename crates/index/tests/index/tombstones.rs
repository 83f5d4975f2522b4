//! A view reads what its live memories take, however many tombstones the runs hold.

use std::ops::Range;

use fastrand::Rng;
use itertools::Itertools;
use recallstore_index::{AssistantCache, AssistantIndex};
use recallstore_model::OperationKind::{self, Add, Delete, Erase, Put};
use recallstore_model::{Content, EntryDraft, Incarnation, Sequence};
use recallstore_storage::ExecutionMode;

use crate::model::Checker;
use crate::scenarios::{KIND, check_view, create_store, generate_embedding};
use crate::store::{Store, build_frame};

const LIVE_COUNT: usize = 100;
const DEAD_COUNT: usize = 30_000;
/// The bytes of a live memory's record, with a margin.
const RECORD_BYTES: usize = 400;

/// Appends one frame with `operation` for each id, at `timestamp`.
fn append_at(store: &mut Store, operation: OperationKind, ids: &[String], timestamp: u64) {
    let embedding = generate_embedding(ids.len());
    let embedding_bytes = bytemuck::cast_slice(&embedding);
    let content = Content { embedding_kind: KIND, embedding_bytes, ..Content::default() };
    let content = if operation.has_content() { content } else { Content::default() };
    let to_draft = |id| EntryDraft { operation, assistant: "a", id, content, ancestor: None };
    let drafts = ids.iter().map(|id| to_draft(id.as_str())).collect_vec();
    store.append_frame(&build_frame(&drafts, store.log.len() as u64 + 1, timestamp));
}

fn append_operations(store: &mut Store, operation: OperationKind, numbers: Range<usize>) {
    for numbers in &numbers.chunks(1000) {
        let ids = numbers.map(|number| number.to_string()).collect_vec();
        append_at(store, operation, &ids, 1000 * (store.log.len() as u64 + 1));
    }
}

fn append_erase(store: &mut Store) {
    append_at(store, Erase, &[String::new()], 1000 * (store.log.len() as u64 + 1));
}

fn merge_all_runs(store: &mut Store) {
    store.flush_oldest_memtable();
    store.merge_runs(0..store.runs.len()).unwrap();
}

/// Checks the answers of a cold view, and that it has read little more than its live memories.
fn check_cold_view(store: &Store, max_entry_count: usize) {
    store.read_count.set(0);
    // A view outside the cache keeps every block that it has read.
    let view = store.as_snapshot().build_view("a").unwrap();
    assert!(view.byte_count() < (view.live_count() + 20) * RECORD_BYTES, "{}", view.byte_count());
    assert!(store.read_count.get() <= max_entry_count, "{} entries", store.read_count.get());
    // A non-blocking load fails if it takes more than a millisecond's worth of blocks.
    let (_, cache) = create_store();
    cache.get_view(&store.as_snapshot(), "a", ExecutionMode::NonBlocking).unwrap().unwrap();
    check_all_views(store, &cache);
}

/// Compares the cached view and the parts with the model, and with a view of all blocks.
fn check_all_views(store: &Store, cache: &AssistantCache) {
    let snapshot = store.as_snapshot();
    check_view(store, cache);
    let parts: Vec<_> = snapshot.iter_view_parts("a", 1).unwrap().try_collect().unwrap();
    let complete: Vec<_> = snapshot.iter_audit_parts("a").unwrap().try_collect().unwrap();
    let [actual, expected] = [&parts, &complete].map(|parts| {
        let parts = parts.iter().map(|part| &**part);
        let removals = parts.clone().flat_map(AssistantIndex::iter_removal_ids);
        (parts.map(AssistantIndex::get_newest_version).max().unwrap().0, removals.max())
    });
    assert_eq!(actual, expected);
    Checker::new(store, vec![("a", parts)]);
}

#[test]
fn a_cold_view_skips_the_deletes_of_the_first_run() {
    let (mut store, _) = create_store();
    append_operations(&mut store, Add, 0..LIVE_COUNT + DEAD_COUNT);
    store.flush_oldest_memtable();
    append_operations(&mut store, Delete, LIVE_COUNT..LIVE_COUNT + DEAD_COUNT);
    merge_all_runs(&mut store);
    check_cold_view(&store, 0);
    let view = store.as_snapshot().build_view("a").unwrap();
    let last_delete = (Incarnation(1), Sequence(store.log.len() as u64));
    assert_eq!(view.iter_removal_ids().max(), Some(last_delete));
    assert_eq!(view.iter_entry_ids().max(), Some(last_delete));
}

#[test]
fn a_cold_view_looks_up_the_few_deletes_that_hide_an_older_run() {
    let (mut store, _) = create_store();
    append_operations(&mut store, Add, 99_900..100_000);
    store.flush_oldest_memtable();
    append_operations(&mut store, Add, 0..DEAD_COUNT);
    append_operations(&mut store, Delete, 0..DEAD_COUNT);
    append_operations(&mut store, Delete, 99_990..100_000);
    store.flush_oldest_memtable();
    store.read_count.set(0);
    let view = store.as_snapshot().build_view("a").unwrap();
    assert_eq!((view.live_count(), store.read_count.get()), (90, 10));
    // The run's main block has its first 1,024 tombstones.
    assert!(view.byte_count() < 200 << 10, "{} bytes", view.byte_count());
    check_all_views(&store, &create_store().1);
}

#[test]
fn a_cold_view_skips_erased_memories_before_and_after_each_flush_and_merge() {
    let (mut store, _) = create_store();
    append_operations(&mut store, Put, 0..DEAD_COUNT);
    store.flush_oldest_memtable();
    append_erase(&mut store);
    append_operations(&mut store, Put, 0..10);
    // The erased put of this id has a greater version than the add, and so hides it.
    append_operations(&mut store, Add, 9_999..10_000);
    for maintain_store in [|_: &mut Store| {}, Store::flush_oldest_memtable, merge_all_runs] {
        maintain_store(&mut store);
        check_cold_view(&store, 1);
    }
}

#[test]
fn a_cached_view_that_missed_a_merge_does_not_read_the_old_tombstones() {
    let (mut store, cache) = create_store();
    append_operations(&mut store, Add, 0..LIVE_COUNT + DEAD_COUNT);
    store.flush_oldest_memtable();
    append_operations(&mut store, Delete, LIVE_COUNT..LIVE_COUNT + DEAD_COUNT);
    merge_all_runs(&mut store);
    check_view(&store, &cache);
    let ids = (LIVE_COUNT..DEAD_COUNT).step_by(100).map(|number| number.to_string()).collect_vec();
    append_at(&mut store, Delete, &ids, u64::MAX / 4);
    merge_all_runs(&mut store);
    cache.get_view(&store.as_snapshot(), "a", ExecutionMode::NonBlocking).unwrap().unwrap();
    check_view(&store, &cache);
}

/// Large bursts of deletes and erases leave few memories, and timestamps go back, so that many
/// writes arrive below a tombstone that a view has skipped.
#[test]
fn late_writes_below_skipped_tombstones_match_the_model() {
    for seed in 0..24 {
        println!("seed {seed}");
        let (mut rng, (mut store, cache)) = (Rng::with_seed(seed), create_store());
        for step in 1..30 {
            let timestamp = 1_000_000 * (step + rng.u64(..8)) + 10_000 * step;
            let (operation, id_count) = match rng.u8(..12) {
                0 => (Erase, 1),
                1 => (Put, 600),
                2..4 => (Delete, 1800),
                4..8 => (Add, 10),
                _ => (Put, 10),
            };
            let numbers = rng.choose_multiple(0..2000, id_count).into_iter();
            let to_id =
                |number: i32| if operation == Erase { String::new() } else { number.to_string() };
            append_at(&mut store, operation, &numbers.map(to_id).collect_vec(), timestamp);
            match rng.u8(..8) {
                0..4 => store.flush_oldest_memtable(),
                4 => merge_all_runs(&mut store),
                5 => cache.clear(),
                _ => {}
            }
            check_all_views(&store, &cache);
        }
    }
}
