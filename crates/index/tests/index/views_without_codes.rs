//! An assistant that fits in the cache only without its codes.

use recallstore_index::{AssistantCache, CacheMiss, CacheSettings, CodeUse, ListOrder};
use recallstore_model::OperationKind;
use recallstore_model::filter::Filter;
use recallstore_storage::{Directory, ExecutionMode};

use crate::model::Checker;
use crate::scenarios::{
    KIND, append_tombstone, create_store, generate_embedding, put_memories, put_memory,
};
use crate::store::Store;

const MEMORY_COUNT: usize = 20_000;
const MODE: ExecutionMode = ExecutionMode::Blocking;

/// Returns a flushed store, and a cache with `capacity_percent` of the size of its whole view.
fn create_large_store(capacity_percent: u64) -> (Store, AssistantCache) {
    let (mut store, _) = create_store();
    put_memories(&mut store, 0..MEMORY_COUNT);
    store.flush_oldest_memtable();
    let view_bytes = store.as_snapshot().build_view("a").unwrap().byte_count() as u64;
    let settings = CacheSettings { view_part_bytes: 64 << 10 };
    (store, AssistantCache::new(view_bytes * capacity_percent / 100, settings, 0))
}

#[test]
fn selective_reads_of_a_view_without_codes_read_no_block() {
    let (mut store, cache) = create_large_store(90);
    let selective = Filter::parse(r#"{"number": {"$lt": 100}}"#).unwrap();
    let broad = Filter::parse(r#"{"number": {"$gt": 100}}"#).unwrap();
    let get_view = |store: &Store, code_use: CodeUse<'_>| {
        cache.get_view_for(&store.as_snapshot(), "a", code_use, MODE).unwrap()
    };
    get_view(&store, CodeUse::None).unwrap();
    let name = &store.volume.disk.list_files(Directory::Index).unwrap()[0];
    store.volume.disk.open_file(Directory::Index, name).unwrap().set_length(0).unwrap();
    for code_use in [CodeUse::All, CodeUse::Matches(&broad)] {
        assert_eq!(get_view(&store, code_use).err(), Some(CacheMiss::TooLarge));
    }

    (0..50).for_each(|number| put_memory(&mut store, number, 50_000 + number));
    append_tombstone(&mut store, OperationKind::Delete, "70");
    let view = get_view(&store, CodeUse::Matches(&selective)).unwrap();
    let mut checker = Checker::new(&store, vec![("a", vec![view])]);
    (checker.filter, checker.mode) = (Some(selective), MODE);
    for seed in [7, 70, 50_007] {
        assert!(checker.check_search(&generate_embedding(seed), KIND, 10, None) <= 99);
    }
    checker.check_listing(ListOrder::Newest, 30);
    assert!(cache.byte_count() <= cache.capacity_bytes());
}

#[test]
fn a_view_gets_its_codes_when_they_fit_and_is_refused_when_the_rest_does_not() {
    let (store, cache) = create_large_store(40);
    let get_view =
        |code_use| cache.get_view_for(&store.as_snapshot(), "a", code_use, MODE).unwrap();
    assert_eq!((get_view(CodeUse::None).err(), cache.byte_count()), (Some(CacheMiss::TooLarge), 0));
    cache.set_capacity(2 * cache.capacity_bytes());
    let small_bytes = get_view(CodeUse::None).unwrap().byte_count();
    cache.set_capacity(2 * cache.capacity_bytes());
    let view = get_view(CodeUse::All).unwrap();
    assert!(view.byte_count() > 2 * small_bytes);
    Checker::new(&store, vec![("a", vec![view])]).check_search(
        &generate_embedding(1),
        KIND,
        10,
        None,
    );
}
