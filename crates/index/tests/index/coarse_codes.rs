//! Searches of an assistant that is large enough for coarse codes.

use recallstore_model::OperationKind;
use recallstore_model::filter::Filter;

use crate::scenarios::{
    KIND, append_tombstone, check_view, create_store, generate_embedding, get_view, put_memories,
    put_memory,
};

const MEMORY_COUNT: usize = 16_000;

#[test]
fn searches_with_coarse_codes_match_the_model_and_read_few_entries() {
    let (mut store, cache) = create_store();
    put_memories(&mut store, 0..MEMORY_COUNT);
    // Tombstones separate the indexes of slots from those of codes, and the copies tie.
    (0..3000)
        .step_by(7)
        .for_each(|id| append_tombstone(&mut store, OperationKind::Delete, &id.to_string()));
    (5000..9000).step_by(9).for_each(|number| put_memory(&mut store, number, 50_000));
    store.flush_oldest_memtable();
    get_view(&store, &cache, "a");
    (9000..12_000).step_by(11).for_each(|number| put_memory(&mut store, number, number + 60_000));
    let view = get_view(&store, &cache, "a");
    let (mut checker, initial_bytes) = (check_view(&store, &cache), view.byte_count());
    for seed in 0..20 {
        checker.check_search(&generate_embedding(seed), KIND, 1, None);
    }
    if cfg!(target_arch = "x86_64") {
        assert!(view.byte_count() > initial_bytes + 64 * MEMORY_COUNT / 2);
    }
    // The copies take the whole first round, so the second must find each hit.
    let copies = Vec::from_iter((5000..9000).step_by(9));
    checker.filter = Filter::parse(&format!(r#"{{"number": {{"$nin": {copies:?}}}}}"#)).ok();
    for min_score in [Some(0.3), Some(0.27), None] {
        checker.check_search(&generate_embedding(50_000), KIND, 10, min_score);
    }
    checker.filter = None;
    for seed in [1, 50_000, 69_000].into_iter().chain(70_000..70_010) {
        let read_count = checker.check_search(&generate_embedding(seed), KIND, 10, None);
        assert!(read_count < 50, "{read_count} reads for seed {seed}");
        checker.check_search(&generate_embedding(seed), KIND, 3, Some(0.3));
    }
    for filter in [r#"{"number": {"$gte": 900}}"#, r#"{"$or": [{"$text": "x"}, {"number": 77}]}"#] {
        checker.filter = Filter::parse(filter).ok();
        checker.check_search(&generate_embedding(5), KIND, 5, None);
    }
}

#[test]
fn a_cache_without_spare_memory_gets_no_coarse_codes() {
    let (mut store, cache) = create_store();
    put_memories(&mut store, 0..MEMORY_COUNT);
    let view = get_view(&store, &cache, "a");
    let (checker, initial_bytes) = (check_view(&store, &cache), view.byte_count());
    cache.set_capacity(cache.byte_count() * 5 / 4);
    for seed in 0..20 {
        checker.check_search(&generate_embedding(seed), KIND, 1, None);
    }
    assert_eq!(view.byte_count(), initial_bytes);
}
