//! Recall and stale reads, for stores that promise neither exact answers nor read-your-writes.

use std::collections::HashSet;
use std::ops::AddAssign;

use serde::Serialize;

use super::{AssistantModel, Version, Violation, compute_cosine, require_condition};
use crate::history::{SearchRecord, WriteOutcome, WriteRecord};
use crate::workload::{ContentIndex, compute_dot_product};

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Accuracy {
    /// Hits in the exact answers.
    pub expected_count: u64,
    pub missed_count: u64,
    /// Answers that hold a version that the session has replaced, or clearly lack its last write.
    pub stale_count: u64,
}

impl AddAssign for Accuracy {
    fn add_assign(&mut self, other: Self) {
        self.expected_count += other.expected_count;
        self.missed_count += other.missed_count;
        self.stale_count += other.stale_count;
    }
}

impl AssistantModel<'_> {
    /// Fails only for what neither approximation nor replication lag explains.
    pub fn measure_accuracy(&self, search: &SearchRecord) -> Result<Accuracy, Violation> {
        require_condition(search.answer.hits.len() <= search.query.k, Violation::TooManyHits)?;
        let vector = self.workload.generate_query_vector(self.assistant_index, &search.query);
        let (mut returned_memories, mut versions, mut is_stale) = (HashSet::new(), vec![], false);
        for (rank, hit) in search.answer.hits.iter().enumerate() {
            match self.verify_hit(search, &vector, rank, hit) {
                Ok(version) => {
                    let is_new = returned_memories.insert(version.memory);
                    require_condition(is_new, Violation::DuplicateMemory { rank })?;
                    versions.push(version);
                }
                Err(Violation::InvisibleVersion { .. }) => is_stale = true,
                Err(violation) => return Err(violation),
            }
        }
        let is_missed = |version: &&Version| !returned_memories.contains(&version.memory);
        let expected = self.complete_answer(search, &vector, versions, is_missed);
        let last_content = self.find_last_written_content(search);
        let cutoff = search.answer.hits.get(search.query.k - 1).map_or(f64::MIN, |hit| hit.score);
        let missed = || expected.iter().copied().filter(is_missed);
        is_stale |= missed().any(|version| {
            Some(version.content) == last_content
                && compute_cosine(&vector, &version.embedding) > cutoff + self.score_tolerance
        });
        Ok(Accuracy {
            expected_count: expected.len() as u64,
            missed_count: missed().count() as u64,
            stale_count: is_stale.into(),
        })
    }

    /// Returns the top k of `returned` and of the other matches whose state is certain.
    fn complete_answer<'a>(
        &'a self,
        search: &SearchRecord,
        vector: &[f32],
        returned: Vec<&'a Version>,
        is_missed: impl Fn(&&Version) -> bool,
    ) -> Vec<&'a Version> {
        let add_score =
            |version: &'a Version| (compute_dot_product(vector, &version.embedding), version);
        let mut ranking: Vec<_> = returned.into_iter().map(add_score).collect();
        let lowest_score = ranking.iter().map(|(score, _)| *score).reduce(f32::min);
        let cutoff = lowest_score.filter(|_| ranking.len() == search.query.k);
        let matches = self.versions.iter().filter(|version| version.matches_filter(search));
        ranking.extend(matches.map(add_score).filter(|(score, version)| {
            Some(*score) > cutoff
                && is_missed(version)
                && self.list_allowed_states(version.memory, search) == [Some(version.content)]
        }));
        // The sort is stable, so returned versions win ties.
        ranking.sort_by(|left, right| right.0.total_cmp(&left.0));
        ranking.into_iter().take(search.query.k).map(|(_, version)| version).collect()
    }

    fn find_last_written_content(&self, search: &SearchRecord) -> Option<ContentIndex> {
        let precedes_search = |write: &&WriteRecord| {
            write.session_index == search.session_index
                && matches!(write.outcome, WriteOutcome::Acknowledged { finished_at, .. }
                    if finished_at < search.started_at)
        };
        self.history.writes.iter().rfind(precedes_search)?.content
    }
}
