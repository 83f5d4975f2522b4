//! Finds the slots of one chunk that have the terms of a query.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering};

use recallstore_model::filter::Bitmap;
use recallstore_storage::StorageResult;
use recallstore_vector::prefetch_bytes;

use super::KeywordQuery;
use super::terms::{TermHash, TermLists};
use crate::budget::{Work, WorkBudget};

/// A scan of fewer terms takes about as long as the cache misses of a lookup.
const MIN_INVERTED_TERM_COUNT: usize = 1024;
/// Inverting a chunk costs about this many scans, so it is scanned that often first.
const SCANS_PER_INVERSION: usize = 4;
const POSTINGS_PER_BUCKET: usize = 8;
/// The CPU prefetches the rest of a longer bucket by itself.
const MAX_PREFETCHED_POSTING_COUNT: usize = 64;

/// One term of a query in one slot.
#[derive(Clone, Copy, Debug)]
pub(super) struct TermMatch {
    pub term_index: u16,
    pub slot_index: u16,
    pub frequency: u32,
    /// The number of all terms of the slot.
    pub text_length: u32,
}

/// The inverted index of one chunk, which is built once the chunk is searched often enough.
#[derive(Default)]
pub(crate) struct PostingsCache {
    scan_count: AtomicUsize,
    postings: OnceLock<Postings>,
}

impl PostingsCache {
    pub fn byte_count(&self) -> usize {
        self.postings.get().map_or(0, |postings| {
            size_of_val(&*postings.bucket_starts) + size_of_val(&*postings.postings)
        })
    }

    pub(super) fn prefetch_bucket_starts(&self, query: &KeywordQuery) {
        if let Some(postings) = self.postings.get() {
            query.terms.iter().for_each(|term| prefetch_bytes(postings.get_bucket_limits(term)));
        }
    }

    pub(super) fn prefetch_buckets(&self, query: &KeywordQuery) {
        if let Some(postings) = self.postings.get() {
            for bucket in query.terms.iter().map(|term| postings.get_bucket(term)) {
                prefetch_bytes(&bucket[..bucket.len().min(MAX_PREFETCHED_POSTING_COUNT)]);
            }
        }
    }

    /// Appends the matches in `slots` of the chunk with `terms`, ordered by term and then by slot.
    /// Returns whether the cache has grown.
    pub(super) fn append_matches(
        &self,
        terms: TermLists<'_>,
        query: &KeywordQuery,
        slots: Bitmap,
        budget: &mut WorkBudget,
        matches: &mut Vec<TermMatch>,
    ) -> StorageResult<bool> {
        let has_grown = self.postings.get().is_none() && self.prepare_search(terms, budget)?;
        let start = matches.len();
        // Consecutive occurrences of one term in one slot become one match.
        let add_occurrence = |(term_index, slot_index): (u16, u16)| match matches[start..]
            .last_mut()
        {
            Some(last) if (last.term_index, last.slot_index) == (term_index, slot_index) => {
                last.frequency += 1;
            }
            _ if slots.contains(slot_index.into()) => {
                matches.push(TermMatch { term_index, slot_index, frequency: 1, text_length: 0 });
            }
            _ => {}
        };
        match self.postings.get() {
            Some(postings) => postings.visit_occurrences(query, budget, add_occurrence)?,
            None => scan_occurrences(terms, query).into_iter().for_each(add_occurrence),
        }
        // In a loop without branches, the cache misses overlap.
        for term_match in &mut matches[start..] {
            term_match.text_length = terms.get_terms(term_match.slot_index.into()).len() as u32;
        }
        Ok(has_grown)
    }

    /// Reserves the work of a scan, or inverts `terms` and returns true.
    fn prepare_search(&self, terms: TermLists<'_>, budget: &mut WorkBudget) -> StorageResult<bool> {
        let term_count = terms.count_terms();
        let should_invert = term_count >= MIN_INVERTED_TERM_COUNT
            && self.scan_count.fetch_add(1, Ordering::Relaxed) >= SCANS_PER_INVERSION;
        let scan_count = if should_invert { SCANS_PER_INVERSION } else { 1 };
        budget.reserve_work(Work::ScanTerms(scan_count * term_count))?;
        if should_invert {
            self.postings.get_or_init(|| Postings::new(terms));
        }
        Ok(should_invert)
    }
}

/// Returns the term index and the slot index of each occurrence, in ascending order.
fn scan_occurrences(terms: TermLists<'_>, query: &KeywordQuery) -> Vec<(u16, u16)> {
    let (mut occurrences, mut slot_index) = (Vec::new(), 0);
    // One loop over all slots avoids a mispredicted branch at the end of each text.
    for (index, term) in (0..).zip(&terms.terms[..terms.count_terms()]) {
        if let Some(term_index) = query.find_term(term) {
            slot_index += terms.ends[slot_index..].iter().take_while(|end| **end <= index).count();
            occurrences.push((term_index, slot_index as u16));
        }
    }
    occurrences
        .sort_unstable_by_key(|&(term, slot)| u32::from(term) << u16::BITS | u32::from(slot));
    occurrences
}

#[derive(Clone, Copy, Default)]
#[repr(C, align(8))]
struct Posting {
    term: TermHash,
    slot_index: u16,
}

/// A hash table with one posting for each occurrence. Each bucket is ordered by slot.
struct Postings {
    /// Has one element more than there are buckets.
    bucket_starts: Box<[u32]>,
    postings: Box<[Posting]>,
}

impl Postings {
    /// Performs one counting sort.
    fn new(terms: TermLists<'_>) -> Self {
        let term_count = terms.count_terms();
        let bucket_count = term_count.div_ceil(POSTINGS_PER_BUCKET);
        let mut bucket_starts = vec![0_u32; bucket_count + 1].into_boxed_slice();
        for term in &terms.terms[..term_count] {
            bucket_starts[get_bucket_index(term, bucket_count)] += 1;
        }
        for index in 1..bucket_starts.len() {
            bucket_starts[index] += bucket_starts[index - 1];
        }
        // Each bucket is filled from its end, which leaves its start in `bucket_starts`.
        let mut postings = vec![Posting::default(); term_count].into_boxed_slice();
        for slot_index in (0..terms.ends.len()).rev() {
            for term in terms.get_terms(slot_index) {
                let start = &mut bucket_starts[get_bucket_index(term, bucket_count)];
                *start -= 1;
                postings[*start as usize] = Posting { term: *term, slot_index: slot_index as u16 };
            }
        }
        Self { bucket_starts, postings }
    }

    /// Visits what `scan_occurrences` returns.
    fn visit_occurrences(
        &self,
        query: &KeywordQuery,
        budget: &mut WorkBudget,
        mut visit: impl FnMut((u16, u16)),
    ) -> StorageResult<()> {
        for (term_index, term) in (0..).zip(&query.terms) {
            let bucket = self.get_bucket(term);
            budget.record_work(Work::ScanTerms(bucket.len()))?;
            for posting in bucket.iter().filter(|posting| posting.term == *term) {
                visit((term_index, posting.slot_index));
            }
        }
        Ok(())
    }

    /// Returns the start and the end of the bucket of `term`.
    #[inline]
    fn get_bucket_limits(&self, term: &TermHash) -> &[u32] {
        &self.bucket_starts[get_bucket_index(term, self.bucket_starts.len() - 1)..][..2]
    }

    #[inline]
    fn get_bucket(&self, term: &TermHash) -> &[Posting] {
        let limits = self.get_bucket_limits(term);
        &self.postings[limits[0] as usize..limits[1] as usize]
    }
}

#[inline]
fn get_bucket_index(term: &TermHash, bucket_count: usize) -> usize {
    let hash = u32::from_le_bytes([term[0], term[1], term[2], term[3]]);
    ((u64::from(hash) * bucket_count as u64) >> u32::BITS) as usize
}
