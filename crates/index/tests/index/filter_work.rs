//! The log entries that filters read, for each size and shape of metadata.

use recallstore_index::ListOrder;
use recallstore_model::filter::{Filter, MAX_SUMMARY_BYTES};
use recallstore_model::{Content, EntryDraft, OperationKind};
use recallstore_storage::{ExecutionMode, Run};

use crate::model::Checker;
use crate::scenarios::{KIND, append_draft, create_store, generate_embedding};
use crate::store::Store;

const MEMORY_COUNT: usize = 300;

/// Returns a flushed store whose memories have `members` and a `group` that three of them share.
fn create_grouped_store(members: &str) -> Store {
    let (mut store, _) = create_store();
    for number in 0..MEMORY_COUNT {
        let metadata = &format!(r#"{{{members},"group":{}}}"#, 1000 + number / 3);
        let (id, embedding) = (&number.to_string(), generate_embedding(number));
        let embedding_bytes = bytemuck::cast_slice(&embedding);
        let content =
            Content { metadata, embedding_kind: KIND, embedding_bytes, ..Content::default() };
        let operation = OperationKind::Put;
        let draft = EntryDraft { operation, assistant: "a", id, content, ancestor: None };
        append_draft(&mut store, draft);
    }
    store.flush_oldest_memtable();
    store
}

/// Checks a view that is not cached, because cached entries would need no read.
fn check_uncached_view(store: &Store) -> Checker<'_> {
    let view = store.as_snapshot().build_view("a").unwrap();
    let mut checker = Checker::new(store, vec![("a", vec![view])]);
    checker.mode = ExecutionMode::Blocking;
    checker
}

fn join_members(count: usize, format_member: impl Fn(usize) -> String) -> String {
    Vec::from_iter((0..count).map(format_member)).join(",")
}

#[test]
fn a_filter_on_a_short_field_reads_only_its_matches() {
    let digests = join_members(300, |index| format!(r#""{index:016}":"{index:016}""#));
    for members in [
        format!(r#""page":"{}""#, "x".repeat(520)),
        format!(r#""page":"{}""#, "x".repeat(60_000)),
        format!(r#""vector":[{}0]"#, "0.125,".repeat(1535)),
        format!(r#""digests":{{{digests}}}"#),
        join_members(100, |index| format!(r#""field{index}":"{index:0200}""#)),
    ] {
        let store = create_grouped_store(&members);
        let mut checker = check_uncached_view(&store);
        checker.filter = Filter::parse(r#"{"group": 1007}"#).ok();
        assert!(checker.check_search(&generate_embedding(1), KIND, 10, None) == 3);
        assert!(checker.check_listing(ListOrder::Id, 10) == 3);
        let index_bytes = store.runs[0].file().byte_count() as usize;
        assert!(index_bytes < MEMORY_COUNT * (MAX_SUMMARY_BYTES + 300), "{index_bytes}");
    }
}

#[test]
fn a_field_that_no_summary_holds_is_read_once_into_its_column() {
    let store = create_grouped_store(&join_members(500, |index| format!(r#""{index}":0"#)));
    let mut checker = check_uncached_view(&store);
    let query = generate_embedding(1);
    checker.filter = Filter::parse(r#"{"group": {"$gte": 0}}"#).ok();
    for _ in 0..3 {
        assert!(checker.check_search(&query, KIND, 10, None) < 30);
    }
    checker.filter = Filter::parse(r#"{"group": 1007}"#).ok();
    let read_counts = [(); 3].map(|()| checker.check_search(&query, KIND, 10, None));
    assert_eq!(read_counts, [MEMORY_COUNT, MEMORY_COUNT + 3, 3]);
    checker.filter = Filter::parse(r#"{"group": {"$lt": 1002}}"#).ok();
    assert_eq!(checker.check_listing(ListOrder::Newest, 10), 6);
}
