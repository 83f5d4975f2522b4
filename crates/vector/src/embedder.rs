//! The built-in embedder: signed feature hashing of words and character n-grams.
//!
//! Stored vectors are never recomputed, so a change to the output would make old memories
//! incomparable with new queries. Golden vectors in the tests freeze it.

use std::sync::LazyLock;

use xxhash_rust::xxh3::xxh3_64;

const WORD_WEIGHT: f32 = 2.0;
const NGRAM_WEIGHT: f32 = 1.0;
const WORD_BOUNDARY: char = ' ';

/// Caches [`fold_case`], which takes three table searches, by code point for common alphabets.
static FOLDED_LETTERS: LazyLock<Vec<Option<char>>> = LazyLock::new(|| {
    let fold_letter = |character: char| {
        let mut folded = fold_case(character);
        folded.next().filter(|_| character.is_alphanumeric() && folded.next().is_none())
    };
    ('\0'..'\u{2000}').map(fold_letter).collect()
});

/// Returns a unit vector that is close to those of texts that share words with `text`.
/// Case and punctuation are ignored. Panics if `dimension` is 0.
pub fn embed_text(text: &str, dimension: usize) -> Vec<f32> {
    let mut embedding = vec![0.0; dimension];
    let mut word = String::with_capacity(64);
    let mut previous = WORD_BOUNDARY;
    for character in text.chars() {
        if let Some(&Some(folded)) = FOLDED_LETTERS.get(character as usize) {
            word.push(folded);
        } else if character.is_ascii() {
            flush_word(&mut embedding, &mut word);
        } else if is_single_character_word(character) {
            flush_word(&mut embedding, &mut word);
            add_feature(&mut embedding, hash_ngram([character]), NGRAM_WEIGHT);
            if is_single_character_word(previous) {
                add_feature(&mut embedding, hash_ngram([previous, character]), NGRAM_WEIGHT);
            }
        } else if character.is_alphanumeric() {
            word.extend(fold_case(character));
        } else if !is_combining_diacritic(character) {
            flush_word(&mut embedding, &mut word);
        }
        previous = character;
    }
    flush_word(&mut embedding, &mut word);
    normalize_embedding(&mut embedding);
    embedding
}

/// In Han, kana, Hangul and emoji, one or two characters carry a meaning, and no space separates
/// it from the next. Alphabets without spaces, such as Thai, match through their trigrams.
fn is_single_character_word(character: char) -> bool {
    matches!(character,
        '\u{2600}'..='\u{27bf}' | '\u{1f300}'..='\u{1faff}' // Emoji
        | '\u{3041}'..='\u{30fa}' | '\u{30fc}'..='\u{30ff}' // Kana
        | '\u{ac00}'..='\u{d7a3}' // Hangul
        | '\u{3400}'..='\u{9fff}' | '\u{f900}'..='\u{faff}' | '\u{20000}'..='\u{3ffff}' // Han
    )
}

/// Case mapping can produce these (İ, ΐ), so they must neither end a word nor be part of it.
fn is_combining_diacritic(character: char) -> bool {
    matches!(character, '\u{300}'..='\u{36f}')
}

/// Lowercasing alone would keep ς apart from σ, and ß and ẞ apart from ss.
fn fold_case(character: char) -> impl Iterator<Item = char> {
    let uppercase = character.to_lowercase().flat_map(char::to_uppercase);
    uppercase.flat_map(char::to_lowercase).filter(|&folded| !is_combining_diacritic(folded))
}

/// Adds `word` and its trigrams, which match inflected forms, and clears it.
fn flush_word(embedding: &mut [f32], word: &mut String) {
    let mut characters = word.chars();
    let Some(first) = characters.next() else { return };
    add_feature(embedding, xxh3_64(word.as_bytes()), WORD_WEIGHT);
    let mut trigram = [WORD_BOUNDARY, WORD_BOUNDARY, first];
    for character in characters.chain([WORD_BOUNDARY]) {
        trigram = [trigram[1], trigram[2], character];
        add_feature(embedding, hash_ngram(trigram), NGRAM_WEIGHT);
    }
    word.clear();
}

fn hash_ngram<const N: usize>(ngram: [char; N]) -> u64 {
    // A code point has 21 bits, so three fit in a u64.
    let packed = ngram.iter().fold(0, |packed, &character| (packed << 21) | u64::from(character));
    xxh3_64(&packed.to_le_bytes())
}

/// The sign is pseudorandom, so that collisions cancel on average.
fn add_feature(embedding: &mut [f32], hash: u64, weight: f32) {
    let index = ((hash >> 32) * embedding.len() as u64) >> 32;
    embedding[index as usize] += [weight, -weight][(hash & 1) as usize];
}

fn normalize_embedding(embedding: &mut [f32]) {
    let norm =
        embedding.iter().map(|&value| f64::from(value) * f64::from(value)).sum::<f64>().sqrt();
    if norm == 0.0 {
        // The text has no words, or its features cancelled. A zero vector has no cosine.
        embedding[0] = 1.0;
    } else {
        embedding.iter_mut().for_each(|value| *value /= norm as f32);
    }
}
