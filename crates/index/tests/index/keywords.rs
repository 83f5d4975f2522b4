//! The costs of keyword data: who reads it, what caches it, and how many entries a search reads.

use std::sync::Arc;

use recallstore_index::{AssistantCache, AssistantIndex, CacheMiss, CacheSettings};
use recallstore_model::filter::Filter;
use recallstore_model::{Content, EmbeddingKind, EntryDraft, OperationKind};
use recallstore_storage::{ExecutionMode, Run};

use crate::model::Checker;
use crate::scenarios::{KIND, append_draft, create_store, generate_embedding};
use crate::store::Store;

/// Puts `count` memories, and flushes all but the last tenth.
fn fill_store(count: usize, build_text: impl Fn(usize) -> String) -> Store {
    let (mut store, _) = create_store();
    for number in 0..count {
        let (id, text, embedding) =
            (&number.to_string(), &build_text(number), generate_embedding(number));
        let embedding_bytes = bytemuck::cast_slice(&embedding);
        let content = Content { text, embedding_kind: KIND, embedding_bytes, ..Content::default() };
        let operation = OperationKind::Put;
        append_draft(
            &mut store,
            EntryDraft { operation, assistant: "a", id, content, ancestor: None },
        );
        if number + 1 == count - count / 10 {
            store.flush_oldest_memtable();
        }
    }
    store
}

fn build_long_text(number: usize) -> String {
    String::from_iter((0..50).map(|index| format!("{} ", number * index % 997)))
}

fn get_view(
    store: &Store,
    cache: &AssistantCache,
    needs_terms: bool,
) -> Result<Arc<AssistantIndex>, CacheMiss> {
    cache
        .get_view(&store.as_snapshot().with_terms(needs_terms), "a", ExecutionMode::Blocking)
        .unwrap()
}

#[test]
fn only_keyword_searches_load_terms_and_the_cache_counts_them() {
    let [(_, plain_cache), (_, cache)] = [(); 2].map(|()| create_store());
    get_view(&fill_store(2000, |_| String::new()), &plain_cache, false).unwrap();
    let store = fill_store(2000, build_long_text);
    get_view(&store, &cache, false).unwrap();
    let vector_bytes = cache.byte_count();
    assert_eq!(vector_bytes, plain_cache.byte_count());

    let checker = Checker::new(&store, vec![("a", vec![get_view(&store, &cache, true).unwrap()])]);
    // A term takes 6 bytes in its list, and 8 more once repeated searches have inverted the lists.
    assert_eq!((cache.byte_count() - vector_bytes) / (2000 * 50), 6);
    for _ in 0..6 {
        checker.check_keyword_search("5 77", None, 10, None);
    }
    assert_eq!((cache.byte_count() - vector_bytes) / (2000 * 50), 14);
}

#[test]
fn a_view_that_fits_only_without_its_terms_stays_cached() {
    let store = fill_store(2000, build_long_text);
    let cache = AssistantCache::new(800_000, CacheSettings { view_part_bytes: 1 << 10 }, 0);
    let view = get_view(&store, &cache, false).unwrap();
    assert_eq!(get_view(&store, &cache, true).unwrap_err(), CacheMiss::TooLarge);
    assert!(Arc::ptr_eq(&view, &get_view(&store, &cache, false).unwrap()));
}

#[test]
fn searches_and_counts_read_few_entries_beyond_their_results() {
    let store = fill_store(6000, |number| format!("5 {}", 1000 + number));
    let view = store.as_snapshot().with_terms(true).build_view("a").unwrap();
    let mut checker = Checker::new(&store, vec![("a", vec![view])]);
    checker.mode = ExecutionMode::Blocking;
    let embedding = generate_embedding(7);
    // All memories tie for the term 5, and their ids decide without a read.
    for vector in [None, Some((&embedding[..], 0.0)), Some((&embedding, 0.3))] {
        let read_count = checker.check_keyword_search("5 1234", vector, 10, None);
        assert!(read_count <= 30, "{read_count}");
    }
    assert_eq!(checker.check_keyword_search("1234", None, 10, None), 1);
    assert_eq!(checker.check_count(), 0);
    checker.filter = Some(Filter::parse(r#"{"$id": {"$gt": "3"}}"#).unwrap());
    assert_eq!(checker.check_count(), 0);
}

#[test]
fn long_texts_end_a_block_early() {
    let store = fill_store(60, |number| format!("{number} ").repeat(10_000 + number));
    let blocks = Vec::from_iter((0..).map_while(|index| store.runs[0].get_block(index)));
    assert!(blocks.len() > 3 && blocks.iter().all(|block| block.byte_count < 1 << 20));
    for part_bytes in [1, usize::MAX] {
        let parts = store.as_snapshot().with_terms(true).iter_view_parts("a", part_bytes).unwrap();
        let checker = Checker::new(&store, vec![("a", parts.map(Result::unwrap).collect())]);
        checker.check_keyword_search("3 30 59", None, 10, None);
    }
}

#[test]
fn long_texts_outside_the_runs_are_loaded_in_small_parts() {
    // Each text has 30 KB, and its terms take 90 KB.
    let mut store = fill_store(100, |number| format!("{} ", number % 10).repeat(15_000));
    store.runs.clear();
    let snapshot = store.as_snapshot().with_terms(true);
    let parts = Vec::from_iter(snapshot.iter_view_parts("a", 1).unwrap().map(Result::unwrap));
    let max_part_bytes = parts.iter().map(|part| part.byte_count()).max().unwrap();
    assert!(max_part_bytes < 2 << 20, "{max_part_bytes} bytes");
    Checker::new(&store, vec![("a", parts)]).check_keyword_search("3 7", None, 30, None);

    // This part size exceeds the texts, but not their terms.
    let part_bytes = 4 << 20;
    for part in snapshot.iter_view_parts("a", part_bytes).unwrap() {
        assert!(part.unwrap().byte_count() < part_bytes + (2 << 20));
    }
}

/// Returns whether a top-3 search of `store` in parts reads all entries again.
fn needs_second_pass(mut store: Store, keywords: &str, vector: Option<(&[f32], f64)>) -> bool {
    // Without its run, each pass over the assistant reads the log, where reads are counted.
    store.runs.clear();
    let parts = store.as_snapshot().with_terms(true).iter_view_parts("a", 1).unwrap();
    let mut checker = Checker::new(&store, vec![("a", parts.map(Result::unwrap).collect())]);
    checker.mode = ExecutionMode::Blocking;
    checker.check_keyword_search(keywords, vector, 3, None) > store.log.len()
}

#[test]
fn a_search_in_parts_reads_the_assistant_again_only_if_it_must() {
    let embedding = generate_embedding(7);
    let build_text = |number: usize| match number {
        1500 | 3500 | 5500 => "1 2".to_owned(),
        _ => format!("{} 9 9 9", number % 7),
    };
    let store = fill_store(6000, build_text);
    for vector in [None, Some((&embedding[..], 0.3))] {
        assert!(!needs_second_pass(store.clone(), "1 2", vector));
    }
    // The term 1 is rare in the first ids and frequent in the others. So the first part prefers its
    // memories with that term, but those with the term 2 are the best in the end.
    let store = fill_store(6000, |number| match number {
        1000..1020 => "1 9".to_owned(),
        1020..1100 => "2 9".to_owned(),
        3000.. => "1 9".to_owned(),
        _ => "9 9".to_owned(),
    });
    assert!(needs_second_pass(store, "1 2", None));
}

#[test]
fn hybrid_searches_with_coarse_codes_match_the_model_and_read_one_copy_of_a_tie() {
    let (mut store, cache) = create_store();
    for number in 0..16_000 {
        let (id, text) = (&number.to_string(), &format!("{} {}", number % 3, number % 1000));
        // Every fifth embedding is a copy, and some memories have no comparable one.
        let embedding = generate_embedding(if number % 5 == 0 { 0 } else { number });
        let (embedding_kind, embedding) = match number % 17 {
            0 => (EmbeddingKind::None, &[][..]),
            1 => (EmbeddingKind::BuiltIn, &embedding[..]),
            _ => (KIND, &embedding[..]),
        };
        let embedding_bytes = bytemuck::cast_slice(embedding);
        let content = Content { text, embedding_kind, embedding_bytes, ..Content::default() };
        let operation = OperationKind::Put;
        append_draft(
            &mut store,
            EntryDraft { operation, assistant: "a", id, content, ancestor: None },
        );
    }
    let view = get_view(&store, &cache, true).unwrap();
    let mut checker = Checker::new(&store, vec![("a", vec![view.clone()])]);
    checker.mode = ExecutionMode::Blocking;
    (0..6).for_each(|_| _ = checker.check_keyword_search("1", None, 1, None));
    let initial_bytes = view.byte_count();
    for seed in (1..24).chain([0]) {
        let (embedding, weight) = (generate_embedding(seed), [0.3, 0.8, 1.0][seed % 3]);
        let keywords = ["2", "1 34", "777 778"][seed / 2 % 3];
        let read_count =
            checker.check_keyword_search(keywords, Some((&embedding, weight)), 10, None);
        assert!(read_count < 120, "{read_count} reads for seed {seed}");
    }
    if cfg!(target_arch = "x86_64") {
        assert!(view.byte_count() > initial_bytes + 64 * 16_000 / 2);
    }
}
