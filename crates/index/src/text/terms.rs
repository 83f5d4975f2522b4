//! The terms of a text in the form that the index stores: a list of hashes, with repetitions.

use std::hash::BuildHasher;

use crossbeam_utils::atomic::AtomicCell;
use foldhash::fast::FixedState;
use xxhash_rust::xxh3::xxh3_64;

use super::tokenizer::{split_tokens, visit_terms};

/// The low 48 bits of a term's hash. With a million distinct terms in one assistant, one queried
/// term in 280 million collides with another.
pub(crate) type TermHash = [u8; 6];

const CACHE_SLOT_COUNT: usize = 1 << 15;
const MAX_CACHED_TOKEN_BYTES: usize = 18;
const MAX_CACHED_TERM_COUNT: usize = 2;

/// A direct-mapped cache of the tokenizer's output, which takes 1 MiB. A hit saves
/// stemming the token, and every replica tokenizes every write (journal/keyword-search.md).
static TOKEN_CACHE: [AtomicCell<CachedToken>; CACHE_SLOT_COUNT] =
    [const { AtomicCell::new(CachedToken::EMPTY) }; CACHE_SLOT_COUNT];

#[derive(Clone, Copy)]
#[repr(align(32))]
struct CachedToken {
    token: [u8; MAX_CACHED_TOKEN_BYTES],
    token_bytes: u8,
    term_count: u8,
    terms: [TermHash; MAX_CACHED_TERM_COUNT],
}

impl CachedToken {
    /// The empty token, which has no terms.
    const EMPTY: Self = Self {
        token: [0; MAX_CACHED_TOKEN_BYTES],
        token_bytes: 0,
        term_count: 0,
        terms: [[0; _]; MAX_CACHED_TERM_COUNT],
    };

    /// Returns `None` if `token` or `terms` is too long for a slot.
    fn new(token: &str, terms: &[TermHash]) -> Option<Self> {
        let (token_bytes, term_count) = (token.len() as u8, terms.len() as u8);
        let mut cached = Self { token_bytes, term_count, ..Self::EMPTY };
        cached.token.get_mut(..token.len())?.copy_from_slice(token.as_bytes());
        cached.terms.get_mut(..terms.len())?.copy_from_slice(terms);
        Some(cached)
    }
}

pub(super) fn hash_term(term: &str) -> TermHash {
    *xxh3_64(term.as_bytes()).to_le_bytes().first_chunk().expect("a hash has 8 bytes")
}

/// Appends the hash of each term of `text` to `terms`.
fn append_terms(text: &str, terms: &mut Vec<TermHash>) {
    for token in split_tokens(text) {
        let slot = &TOKEN_CACHE[FixedState::default().hash_one(token) as usize % CACHE_SLOT_COUNT];
        let cached = slot.load();
        if &cached.token[..cached.token_bytes.into()] == token.as_bytes() {
            terms.extend(cached.terms.iter().take(cached.term_count.into()));
            continue;
        }
        let start = terms.len();
        visit_terms(token, &mut |term| terms.push(hash_term(term)));
        if let Some(cached) = CachedToken::new(token, &terms[start..]) {
            slot.store(cached);
        }
    }
}

/// The terms of one record.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Terms<'a> {
    Hashes(&'a [TermHash]),
    /// The UTF-8 text of a record that is in no chunk yet. A flush or a keyword search tokenizes it.
    Text(&'a [u8]),
}

impl<'a> Terms<'a> {
    pub const EMPTY: Self = Self::Hashes(&[]);

    #[inline]
    pub fn append_to(self, terms: &mut Vec<TermHash>) {
        match self {
            Self::Hashes(hashes) => terms.extend_from_slice(hashes),
            Self::Text(text) => {
                append_terms(str::from_utf8(text).expect("it is from a str"), terms)
            }
        }
    }

    pub fn to_vec(self) -> Vec<TermHash> {
        let mut terms = Vec::new();
        self.append_to(&mut terms);
        terms
    }

    /// Returns the stored form, whichever it is.
    #[inline]
    pub fn as_bytes(self) -> &'a [u8] {
        match self {
            Self::Hashes(hashes) => hashes.as_flattened(),
            Self::Text(text) => text,
        }
    }
}

/// The terms of each slot of one chunk. In a block they precede the other sections, as one `u32`
/// for each slot followed by the terms. They are omitted if no slot has a term.
#[derive(Clone, Copy, Default)]
pub(crate) struct TermLists<'a> {
    /// For each slot, the index in `terms` after its last term. It can be empty if `terms` is.
    pub ends: &'a [u32],
    pub terms: &'a [TermHash],
}

impl<'a> TermLists<'a> {
    /// `section` must be aligned. It can end with padding.
    #[inline]
    pub fn from_section(section: &'a [u8], slot_count: usize) -> Self {
        match section.split_at_checked(slot_count * size_of::<u32>()) {
            Some((ends, terms)) => {
                Self { ends: bytemuck::cast_slice(ends), terms: terms.as_chunks().0 }
            }
            None => Self::default(),
        }
    }

    /// Returns the consecutive parts of the section, without padding.
    pub fn get_section_parts(self) -> [&'a [u8]; 2] {
        match self.count_terms() {
            0 => [&[], &[]],
            count => [bytemuck::cast_slice(self.ends), self.terms[..count].as_flattened()],
        }
    }

    pub fn count_terms(self) -> usize {
        self.ends.last().map_or(0, |end| *end as usize)
    }

    #[inline]
    pub fn get_terms(self, slot_index: usize) -> &'a [TermHash] {
        let Some(&end) = self.ends.get(slot_index) else { return &[] };
        let start = slot_index.checked_sub(1).map_or(0, |previous| self.ends[previous]);
        &self.terms[start as usize..end as usize]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tokenize_text;

    #[test]
    fn the_cache_does_not_change_the_terms() {
        let alphabet = Vec::from_iter("aAeisT1,.'-  \0é’東で🍕".chars());
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..20_000 {
            let length = random.usize(..40);
            let characters = (0..length).map(|_| alphabet[random.usize(..alphabet.len())]);
            let text = String::from_iter(characters);
            let expected = Vec::from_iter(tokenize_text(&text).iter().map(|term| hash_term(term)));
            for _ in 0..2 {
                let mut terms = Vec::new();
                append_terms(&text, &mut terms);
                assert_eq!(terms, expected, "{text:?}");
            }
        }
    }
}
