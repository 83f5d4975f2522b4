//! Plants each kind of wrong answer, and checks that the allowed races are accepted.

use super::model::accuracy::Accuracy;
use super::model::{AssistantModel, Violation, compute_cosine};
use super::verify_histories;
use crate::driver::{Answer, Hit, Position};
use crate::history::{History, SearchRecord, WriteOutcome, WriteRecord};
use crate::workload::{ContentIndex, Filter, Query, Vectors, Workload};

const LOADED_COUNT: ContentIndex = 300;
const NEW_CONTENT: ContentIndex = LOADED_COUNT;
const OWN_SESSION: usize = 0;
const OTHER_SESSION: usize = 1;
const WRITE_POSITION: Position = Position { origin: 1, sequence: 5 };
const EARLIER_POSITION: Position = Position { origin: 1, sequence: 4 };
const SCORE_TOLERANCE: f64 = 1e-12;

struct Fixture {
    workload: Workload,
    history: History,
}

impl Fixture {
    fn new() -> Self {
        Self::with_vectors(Vectors::generate_synthetic(1, 40, 0.2))
    }

    fn with_vectors(vectors: Vectors) -> Self {
        let mut history = History::default();
        history.added_ids.insert(NEW_CONTENT, "added".to_owned());
        Self { workload: Workload::new(1, vec![LOADED_COUNT], vectors), history }
    }

    fn record_write(
        &mut self,
        session_index: usize,
        memory: ContentIndex,
        content: Option<ContentIndex>,
    ) {
        let [started_at, finished_at] = [(); 2].map(|()| self.history.draw_event_number());
        let outcome = WriteOutcome::Acknowledged { finished_at, position: Some(WRITE_POSITION) };
        self.history.writes.push(WriteRecord {
            session_index,
            memory,
            content,
            started_at,
            outcome,
        });
    }

    /// Searches close to `similar_content` on a replica that applied `applied_count` writes.
    fn run_search(&mut self, similar_content: ContentIndex, applied_count: usize) -> SearchRecord {
        let similar_content = Some(similar_content);
        let query = Query { k: 10, filter: None, vector_seed: 2, similar_content };
        let vector = self.workload.generate_query_vector(0, &query);
        let mut live: Vec<_> = (0..LOADED_COUNT).map(|index| (index, index)).collect();
        for write in &self.history.writes[..applied_count] {
            live.retain(|(memory, _)| *memory != write.memory);
            live.extend(write.content.map(|content| (write.memory, content)));
        }
        let build_hit = |(memory, content)| {
            let id = self.history.find_id(&self.workload, 0, memory).unwrap();
            let content = self.workload.generate_content(0, content);
            let score = compute_cosine(&vector, &content.embedding);
            (Hit::new(&id, &content.text, &content.metadata_json, score), id)
        };
        let mut hits: Vec<_> = live.into_iter().map(build_hit).collect();
        hits.sort_by(|left, right| {
            right.0.score.total_cmp(&left.0.score).then(left.1.cmp(&right.1))
        });
        let hits = hits.into_iter().take(query.k).map(|(hit, _)| hit).collect();
        let answer = Answer { hits, watermark: Vec::new() };
        let [started_at, finished_at] = [(); 2].map(|()| self.history.draw_event_number());
        SearchRecord { session_index: OWN_SESSION, query, started_at, finished_at, answer }
    }

    fn verify_search(&self, search: &SearchRecord) -> Result<(), Violation> {
        AssistantModel::new(&self.workload, 0, &self.history, SCORE_TOLERANCE).verify_search(search)
    }
}

/// Removes a hit and lowers `k`, so that the answer is still full.
fn remove_hit(search: &mut SearchRecord, rank: usize) {
    search.answer.hits.remove(rank);
    search.query.k -= 1;
}

#[test]
fn each_corruption_of_a_correct_answer_is_detected() {
    type Corruption = fn(&mut SearchRecord);
    let cases: [(Corruption, Violation); 10] = [
        (|search| search.query.k = 9, Violation::TooManyHits),
        (|search| search.answer.hits[1].content_hash ^= 1, Violation::UnknownContent { rank: 1 }),
        (|search| search.answer.hits[2].id_hash ^= 1, Violation::WrongId { rank: 2 }),
        (|search| search.answer.hits[3].score += 1e-9, Violation::WrongScore { rank: 3 }),
        (|search| search.answer.hits[3].score = f64::NAN, Violation::WrongScore { rank: 3 }),
        (|search| search.answer.hits.swap(4, 5), Violation::WrongOrder { rank: 5 }),
        (|search| search.answer.hits.copy_within(5..6, 6), Violation::DuplicateMemory { rank: 6 }),
        (
            |search| search.query.filter = Some(Filter::MinTurn(8)),
            Violation::FilterMismatch { rank: 0 },
        ),
        (
            |search| search.answer.hits[8].is_above_watermark = true,
            Violation::InvisibleVersion { rank: 8 },
        ),
        (|search| remove_hit(search, 0), Violation::MissingMemory { memory: 7 }),
    ];
    let mut fixture = Fixture::new();
    let correct = fixture.run_search(7, 0);
    for (corrupt_search, expected) in cases {
        let mut search = correct.clone();
        corrupt_search(&mut search);
        assert_eq!(fixture.verify_search(&search), Err(expected));
        fixture.history.searches.push(search);
    }
    fixture.history.searches.push(correct);
    let verification =
        verify_histories(&fixture.workload, &[&fixture.history], SCORE_TOLERANCE, true);
    assert_eq!((verification.verified_count, verification.wrong_count), (11, 10));
}

#[test]
fn short_answer_is_wrong() {
    let mut fixture = Fixture::new();
    let mut search = fixture.run_search(7, 0);
    for hit_count in [9, 0] {
        search.answer.hits.truncate(hit_count);
        assert!(matches!(fixture.verify_search(&search), Err(Violation::MissingMemory { .. })));
    }
}

#[test]
fn ties_must_be_ordered_and_cut_by_id() {
    let mut fixture = Fixture::with_vectors(Vectors::Rows(vec![vec![0.6, 0.8], vec![1.0, 0.0]]));
    let mut search = fixture.run_search(7, 0);
    assert_eq!(fixture.verify_search(&search), Ok(()));
    remove_hit(&mut search, 8);
    assert!(matches!(fixture.verify_search(&search), Err(Violation::MissingMemory { .. })));
    search.answer.hits.swap(0, 1);
    assert_eq!(fixture.verify_search(&search), Err(Violation::WrongOrder { rank: 1 }));
}

/// An add, an update and a delete, each with the violation of an answer that lacks it.
const WRITES: [(ContentIndex, Option<ContentIndex>, Violation); 3] = [
    (NEW_CONTENT, Some(NEW_CONTENT), Violation::MissingMemory { memory: NEW_CONTENT }),
    (7, Some(NEW_CONTENT), Violation::InvisibleVersion { rank: 0 }),
    (7, None, Violation::InvisibleVersion { rank: 0 }),
];

#[test]
fn session_must_see_its_own_write() {
    for (memory, content, expected) in WRITES {
        let mut fixture = Fixture::new();
        fixture.record_write(OWN_SESSION, memory, content);
        let (stale, mut fresh) = (fixture.run_search(memory, 0), fixture.run_search(memory, 1));
        assert_eq!(fixture.verify_search(&stale), Err(expected));
        assert_eq!(fixture.verify_search(&fresh), Ok(()));
        fresh.answer.watermark = vec![EARLIER_POSITION];
        assert_eq!(fixture.verify_search(&fresh), Err(Violation::StaleWatermark { memory }));
    }
}

#[test]
fn write_of_another_session_is_required_only_by_the_watermark_or_after_convergence() {
    for (memory, content, expected) in WRITES {
        let mut fixture = Fixture::new();
        fixture.record_write(OTHER_SESSION, memory, content);
        let (mut stale, fresh) = (fixture.run_search(memory, 0), fixture.run_search(memory, 1));
        assert_eq!(fixture.verify_search(&fresh), Ok(()));
        stale.answer.watermark = vec![EARLIER_POSITION];
        assert_eq!(fixture.verify_search(&stale), Ok(()));
        stale.answer.watermark = vec![WRITE_POSITION];
        assert_eq!(fixture.verify_search(&stale).as_ref(), Err(&expected));
        stale.answer.watermark.clear();
        fixture.history.converged_at = stale.started_at;
        assert_eq!(fixture.verify_search(&stale), Err(expected));
    }
}

#[test]
fn concurrent_or_unknown_write_may_or_may_not_be_seen() {
    let concurrent = WriteOutcome::Acknowledged { finished_at: u64::MAX, position: None };
    for outcome in [concurrent, WriteOutcome::Unknown] {
        for (memory, content, _) in WRITES {
            let mut fixture = Fixture::new();
            fixture.record_write(OWN_SESSION, memory, content);
            fixture.history.writes[0].outcome = outcome;
            for applied_count in [0, 1] {
                let search = fixture.run_search(memory, applied_count);
                assert_eq!(fixture.verify_search(&search), Ok(()));
            }
        }
    }
}

#[test]
fn later_or_refused_write_must_not_be_seen() {
    let mut fixture = Fixture::new();
    fixture.record_write(OTHER_SESSION, NEW_CONTENT, Some(NEW_CONTENT));
    let search = fixture.run_search(NEW_CONTENT, 1);
    fixture.history.writes[0].started_at = search.finished_at + 1;
    assert_eq!(fixture.verify_search(&search), Err(Violation::InvisibleVersion { rank: 0 }));
    fixture.history.writes.clear();
    assert_eq!(fixture.verify_search(&search), Err(Violation::UnknownContent { rank: 0 }));
}

#[test]
fn accuracy_counts_misses_and_stale_reads_but_rejects_corrupt_hits() {
    let mut fixture = Fixture::new();
    let exact = fixture.run_search(5, 0);
    let (mut approximate, mut corrupt) = (exact.clone(), exact.clone());
    remove_hit(&mut approximate, 3);
    corrupt.answer.hits[1].content_hash ^= 1;
    fixture.record_write(OWN_SESSION, 5, None);
    let with_deleted_memory = fixture.run_search(5, 0);
    fixture.record_write(OWN_SESSION, NEW_CONTENT, Some(NEW_CONTENT));
    let without_own_write = fixture.run_search(NEW_CONTENT, 1);
    let other_session = SearchRecord { session_index: OTHER_SESSION, ..without_own_write.clone() };

    let model = AssistantModel::new(&fixture.workload, 0, &fixture.history, SCORE_TOLERANCE);
    for (search, expected_count, missed_count, stale_count) in [
        (exact, 10, 0, 0),
        (approximate, 9, 1, 0),
        (with_deleted_memory, 10, 1, 1),
        (without_own_write, 10, 1, 1),
        (other_session, 10, 0, 0),
    ] {
        let expected = Accuracy { expected_count, missed_count, stale_count };
        assert_eq!(model.measure_accuracy(&search), Ok(expected));
    }
    assert_eq!(model.measure_accuracy(&corrupt), Err(Violation::UnknownContent { rank: 1 }));
}
