//! Reads of a large assistant that visit only a few of its chunks.

use recallstore_index::{ListOrder, Listing};
use recallstore_model::OperationKind;
use recallstore_storage::ExecutionMode;

use crate::scenarios::{append_tombstone, create_store, get_view, put_memories, put_memory};

#[test]
fn the_newest_memories_of_a_large_assistant_fit_a_non_blocking_call() {
    let (mut store, cache) = create_store();
    put_memories(&mut store, 0..60_000);
    store.flush_oldest_memtable();
    [123, 45_678].into_iter().for_each(|number| put_memory(&mut store, number, 0));
    append_tombstone(&mut store, OperationKind::Delete, "59999");
    let view = get_view(&store, &cache, "a");
    // A non-blocking call may visit 50,000 slots. The first call computes the chunks' statistics.
    for mode in [ExecutionMode::Blocking, ExecutionMode::NonBlocking] {
        let mut listing = Listing::new(ListOrder::Newest, None, 3, None, &store, mode);
        listing.scan_view(&view).unwrap();
        let entries = listing.finish().unwrap().entries;
        let ids = Vec::from_iter(entries.iter().map(|entry| entry.as_entry().id()));
        assert_eq!(ids, ["45678", "123", "59998"]);
    }
}

#[test]
fn a_late_page_of_the_newest_memories_skips_the_chunks_before_its_cursor() {
    let (mut store, cache) = create_store();
    // The numbers have equal lengths, so their ids ascend with their dates.
    put_memories(&mut store, 100_000..160_000);
    store.flush_oldest_memtable();
    let view = get_view(&store, &cache, "a");
    let list_page = |order, cursor, limit, mode| {
        let mut listing = Listing::new(order, cursor, limit, None, &store, mode);
        listing.scan_view(&view).unwrap();
        listing.finish().unwrap()
    };
    let cursor = list_page(ListOrder::Id, None, 5001, ExecutionMode::Blocking).next_cursor;
    // This computes the chunks' statistics.
    list_page(ListOrder::Newest, None, 1, ExecutionMode::Blocking);
    // A non-blocking call may visit 50,000 slots, and 55,000 precede the cursor.
    let entries =
        list_page(ListOrder::Newest, cursor.as_ref(), 3, ExecutionMode::NonBlocking).entries;
    let ids = Vec::from_iter(entries.iter().map(|entry| entry.as_entry().id()));
    assert_eq!(ids, ["104999", "104998", "104997"]);
}

#[test]
fn the_last_entries_of_a_view_take_one_step_for_each_chunk() {
    let (mut store, cache) = create_store();
    put_memories(&mut store, 0..5000);
    store.flush_oldest_memtable();
    let view = get_view(&store, &cache, "a");
    assert_eq!(view.iter_entry_ids().count(), 5);
    drop(view);
    // The last entry of the run is superseded, so its chunk must be visited.
    put_memory(&mut store, 4999, 0);
    let mut entry_ids = Vec::from_iter(get_view(&store, &cache, "a").iter_entry_ids());
    entry_ids.sort();
    let sequences = entry_ids.iter().rev().map(|(_, sequence)| sequence.0);
    assert_eq!(Vec::from_iter(sequences.take(2)), [5001, 4999]);
    assert!(entry_ids.len() < 1100, "{}", entry_ids.len());
}
