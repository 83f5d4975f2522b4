//! Every version of one assistant's memories, and the brute-force check of one answer.

pub mod accuracy;

use std::collections::{HashMap, HashSet};

use super::visibility::{Visibility, find_excluded_write, get_visibility};
use crate::driver::{Hit, hash_content, hash_id};
use crate::history::{History, SearchRecord, WriteRecord};
use crate::workload::{Attributes, ContentIndex, Workload, compute_dot_product};

/// Exceeds the rounding error of an f32 dot product of unit vectors with up to 4,096 values.
const F32_SCORE_ERROR: f64 = 1e-4;

/// What is wrong with an answer. A `rank` is an index into its hits.
#[derive(Debug, PartialEq)]
pub enum Violation {
    TooManyHits,
    /// The text or metadata was never written to this assistant, or its write was refused.
    UnknownContent {
        rank: usize,
    },
    WrongId {
        rank: usize,
    },
    WrongScore {
        rank: usize,
    },
    WrongOrder {
        rank: usize,
    },
    DuplicateMemory {
        rank: usize,
    },
    FilterMismatch {
        rank: usize,
    },
    /// The version was deleted, superseded, not yet written or above the watermark.
    InvisibleVersion {
        rank: usize,
    },
    MissingMemory {
        memory: ContentIndex,
    },
    /// The watermark excludes an earlier write of the session.
    StaleWatermark {
        memory: ContentIndex,
    },
}

struct Version {
    memory: ContentIndex,
    content: ContentIndex,
    attributes: Attributes,
    embedding: Vec<f32>,
}

impl Version {
    fn matches_filter(&self, search: &SearchRecord) -> bool {
        search.query.filter.is_none_or(|filter| filter.matches_attributes(self.attributes))
    }
}

pub struct AssistantModel<'a> {
    workload: &'a Workload,
    assistant_index: usize,
    history: &'a History,
    score_tolerance: f64,
    /// Ordered by `content`.
    versions: Vec<Version>,
    contents_by_hash: HashMap<u64, ContentIndex>,
    writes_by_memory: HashMap<ContentIndex, Vec<&'a WriteRecord>>,
}

impl<'a> AssistantModel<'a> {
    pub fn new(
        workload: &'a Workload,
        assistant_index: usize,
        history: &'a History,
        score_tolerance: f64,
    ) -> Self {
        let loaded = (0..workload.assistant_sizes[assistant_index]).map(|index| (index, index));
        let written =
            history.writes.iter().filter_map(|write| Some((write.memory, write.content?)));
        let (mut versions, mut contents_by_hash) = (Vec::new(), HashMap::new());
        for (memory, content) in loaded.chain(written) {
            let generated = workload.generate_content(assistant_index, content);
            contents_by_hash
                .insert(hash_content(&generated.text, &generated.metadata_json), content);
            let (attributes, embedding) = (generated.attributes, generated.embedding);
            versions.push(Version { memory, content, attributes, embedding });
        }
        versions.sort_by_key(|version| version.content);
        let mut writes_by_memory = HashMap::<_, Vec<_>>::new();
        for write in &history.writes {
            writes_by_memory.entry(write.memory).or_default().push(write);
        }
        Self {
            workload,
            assistant_index,
            history,
            score_tolerance,
            versions,
            contents_by_hash,
            writes_by_memory,
        }
    }

    /// Accepts an answer that is the exact top k for some allowed state of each memory.
    pub fn verify_search(&self, search: &SearchRecord) -> Result<(), Violation> {
        let hits = &search.answer.hits;
        require_condition(hits.len() <= search.query.k, Violation::TooManyHits)?;
        if let Some(write) = find_excluded_write(self.history, search) {
            return Err(Violation::StaleWatermark { memory: write.memory });
        }
        let vector = self.workload.generate_query_vector(self.assistant_index, &search.query);
        let mut returned_memories = HashSet::with_capacity(hits.len());
        let mut last_hit: Option<(&Version, f64)> = None;
        for (rank, hit) in hits.iter().enumerate() {
            let version = self.verify_hit(search, &vector, rank, hit)?;
            let is_new = returned_memories.insert(version.memory);
            require_condition(is_new, Violation::DuplicateMemory { rank })?;
            let is_ordered = last_hit.is_none_or(|(previous, score)| {
                score > hit.score || (score == hit.score && !self.has_lower_id(version, previous))
            });
            require_condition(is_ordered, Violation::WrongOrder { rank })?;
            last_hit = Some((version, hit.score));
        }
        let cutoff = last_hit.filter(|_| hits.len() == search.query.k);
        match self.find_missing_memory(search, &vector, cutoff, &returned_memories) {
            Some(memory) => Err(Violation::MissingMemory { memory }),
            None => Ok(()),
        }
    }

    fn verify_hit(
        &self,
        search: &SearchRecord,
        vector: &[f32],
        rank: usize,
        hit: &Hit,
    ) -> Result<&Version, Violation> {
        let content = self.contents_by_hash.get(&hit.content_hash);
        let version = self.get_version(*content.ok_or(Violation::UnknownContent { rank })?);
        let has_id = self.find_id(version).is_none_or(|id| hash_id(&id) == hit.id_hash);
        require_condition(has_id, Violation::WrongId { rank })?;
        require_condition(version.matches_filter(search), Violation::FilterMismatch { rank })?;
        let is_visible = !hit.is_above_watermark
            && self.list_allowed_states(version.memory, search).contains(&Some(version.content));
        require_condition(is_visible, Violation::InvisibleVersion { rank })?;
        let score_error = (hit.score - compute_cosine(vector, &version.embedding)).abs();
        require_condition(score_error <= self.score_tolerance, Violation::WrongScore { rank })?;
        Ok(version)
    }

    /// Finds a memory that was not returned although each of its allowed states outranks
    /// `cutoff`, the last hit of a full answer.
    fn find_missing_memory(
        &self,
        search: &SearchRecord,
        vector: &[f32],
        cutoff: Option<(&Version, f64)>,
        returned_memories: &HashSet<ContentIndex>,
    ) -> Option<ContentIndex> {
        let outranks_hit = |version: &Version, last: &Version, score: f64| {
            if f64::from(compute_dot_product(vector, &version.embedding)) < score - F32_SCORE_ERROR
            {
                false
            } else if version.embedding == last.embedding {
                self.has_lower_id(version, last)
            } else {
                compute_cosine(vector, &version.embedding) > score + self.score_tolerance
            }
        };
        let belongs_in_answer = |version: &Version| {
            version.matches_filter(search)
                && cutoff.is_none_or(|(last, score)| outranks_hit(version, last, score))
        };
        let candidates = self.versions.iter().filter(|version| belongs_in_answer(version));
        candidates.map(|version| version.memory).find(|memory| {
            !returned_memories.contains(memory)
                && self.list_allowed_states(*memory, search).into_iter().all(|state| {
                    state.is_some_and(|content| belongs_in_answer(self.get_version(content)))
                })
        })
    }

    /// Lists the contents that `search` may see for `memory`. `None` stands for its absence.
    fn list_allowed_states(
        &self,
        memory: ContentIndex,
        search: &SearchRecord,
    ) -> Vec<Option<ContentIndex>> {
        let mut states = Vec::new();
        for write in self.writes_by_memory.get(&memory).into_iter().flatten().rev() {
            let visibility = get_visibility(self.history, write, search);
            if visibility != Visibility::Forbidden {
                states.push(write.content);
            }
            if visibility == Visibility::Required {
                return states;
            }
        }
        let was_loaded = memory < self.workload.assistant_sizes[self.assistant_index];
        states.push(was_loaded.then_some(memory));
        states
    }

    fn get_version(&self, content: ContentIndex) -> &Version {
        &self.versions[self.versions.partition_point(|version| version.content < content)]
    }

    fn find_id(&self, version: &Version) -> Option<String> {
        self.history.find_id(self.workload, self.assistant_index, version.memory)
    }

    /// Returns false if either id is unknown.
    fn has_lower_id(&self, version: &Version, other: &Version) -> bool {
        self.find_id(version).zip(self.find_id(other)).is_some_and(|(id, other_id)| id < other_id)
    }
}

fn require_condition(condition: bool, violation: Violation) -> Result<(), Violation> {
    if condition { Ok(()) } else { Err(violation) }
}

pub fn compute_cosine(left: &[f32], right: &[f32]) -> f64 {
    let (mut product, mut left_square, mut right_square) = (0.0, 0.0, 0.0);
    for (&left, &right) in left.iter().zip(right) {
        let (left, right) = (f64::from(left), f64::from(right));
        product += left * right;
        left_square += left * left;
        right_square += right * right;
    }
    product / (left_square * right_square).sqrt()
}
