//! Splits a text into the terms that a keyword search compares.
//!
//! Case, accents and width are folded, English words are stemmed, and English stop words are
//! dropped. In Chinese, Japanese, Korean, Thai, Lao, Khmer and Burmese, each pair of adjacent
//! characters is a term, and so is each Han or Hangul character. An emoji is a term whatever its
//! skin tone, and a joined emoji has the terms of its parts.
//!
//! Index runs store the output. Any change to it, also by a new version of a library or of the
//! standard library's Unicode tables, therefore needs a new `INDEX_FORMAT_VERSION`.

use std::sync::LazyLock;

use caseless::Caseless;
use foldhash::fast::FixedState;
use hashbrown::HashSet;
use rust_stemmers::{Algorithm, Stemmer};
use unicode_normalization::UnicodeNormalization;
use unicode_properties::emoji::is_regional_indicator;
use unicode_properties::{GeneralCategoryGroup, UnicodeEmoji, UnicodeGeneralCategory};
use unicode_segmentation::UnicodeSegmentation;

/// No English word is longer, and the stemmer's cost can be quadratic in the length.
const MAX_STEMMED_BYTES: usize = 40;
/// The NLTK list has these as auxiliary verbs or parts of contractions. They are also names or
/// nouns, as in "Will", "Don" and "vitamin D", so they must stay searchable.
const SEARCHABLE_STOP_WORDS: [&str; 9] = ["will", "don", "won", "haven", "ma", "d", "m", "o", "y"];

static STOP_WORDS: LazyLock<HashSet<&str, FixedState>> = LazyLock::new(|| {
    let words = stop_words::get(stop_words::Language::English).iter().copied();
    words.filter(|word| !SEARCHABLE_STOP_WORDS.contains(word)).collect()
});

/// Returns the terms of `text` in their order, with repetitions.
pub fn tokenize_text(text: &str) -> Vec<String> {
    let mut terms = Vec::new();
    for token in split_tokens(text) {
        visit_terms(token, &mut |term| terms.push(term.to_owned()));
    }
    terms
}

/// Splits `text` at ASCII whitespace, and removes the ASCII punctuation around each token.
/// A token's terms do not depend on the other tokens, so they can be cached.
pub(super) fn split_tokens(text: &str) -> impl Iterator<Item = &str> {
    (text.split_ascii_whitespace())
        .map(|token| token.trim_matches(|character: char| character.is_ascii_punctuation()))
}

/// Calls `visit_term` with each term of `token`, which comes from [`split_tokens`].
pub(super) fn visit_terms(token: &str, visit_term: &mut dyn FnMut(&str)) {
    // Emoji are split off first, because normalization turns some of them, such as ™, into letters.
    let mut rest = token;
    while let Some((start, emoji)) = rest.char_indices().find(|(_, each)| is_emoji(*each)) {
        visit_text_terms(&rest[..start], visit_term);
        let mut end = start + emoji.len_utf8();
        // A flag is a pair of regional indicators. Other components, such as skin tones, are dropped.
        if is_regional_indicator(emoji) && rest[end..].starts_with(is_regional_indicator) {
            end += emoji.len_utf8();
        }
        if is_regional_indicator(emoji) || !emoji.is_emoji_component() {
            visit_term(&rest[start..end]);
        }
        rest = &rest[end..];
    }
    visit_text_terms(rest, visit_term);
}

/// Calls `visit_term` with each term of `text`, which has no emoji.
fn visit_text_terms(text: &str, visit_term: &mut dyn FnMut(&str)) {
    let text = normalize_text(text);
    let mut rest = text.as_str();
    while !rest.is_empty() {
        let (spaced, tail) = rest.split_at(rest.find(is_unspaced).unwrap_or(rest.len()));
        for word in spaced.split_word_bounds() {
            visit_word_terms(word, visit_term);
        }
        let end = tail.find(|character| !is_unspaced(character)).unwrap_or(tail.len());
        visit_ngrams(&tail[..end], visit_term);
        rest = &tail[end..];
    }
}

/// Applies compatibility normalization and case folding, and removes accents.
fn normalize_text(text: &str) -> String {
    if text.is_ascii() {
        return text.to_ascii_lowercase();
    }
    (text.nfkd().default_case_fold().nfkd())
        .filter(|character| !is_ignored(*character))
        .map(fold_character)
        .nfc()
        .collect()
}

/// Folds the lowercase letters and the punctuation that have no Unicode decomposition.
fn fold_character(character: char) -> char {
    match character {
        // The Arabic decimal and thousands separators are part of a number.
        '\0'..='\u{7f}' | '\u{66b}' | '\u{66c}' => character,
        '\u{2018}' | '\u{2019}' | '\u{2bc}' => '\'',
        'đ' => 'd',
        'ħ' => 'h',
        'ı' => 'i',
        'ł' => 'l',
        'ø' => 'o',
        _ if character.general_category_group() == GeneralCategoryGroup::Punctuation => ' ',
        _ => character,
    }
}

/// Writers omit these characters freely, or cannot see them.
fn is_ignored(character: char) -> bool {
    matches!(character,
        '\u{300}'..='\u{36f}' // Combining accents
        | '\u{5b0}'..='\u{5bd}' | '\u{640}' | '\u{64b}'..='\u{652}' // Hebrew and Arabic vowel marks
        | '\u{ad}' | '\u{200c}'..='\u{200f}' | '\u{202a}'..='\u{202e}' // Hyphenation and direction
        | '\u{20e3}' // Keycaps
        | '\u{2060}'..='\u{2069}' | '\u{fe00}'..='\u{fe0f}' | '\u{feff}' // Joiners and variants
    )
}

/// Whether `character` is of a script in which no space separates a word from the next word or,
/// as in Korean, from its particles.
fn is_unspaced(character: char) -> bool {
    is_word_by_itself(character)
        || matches!(character,
            '\u{3041}'..='\u{309f}' | '\u{30a1}'..='\u{30fa}' | '\u{30fc}'..='\u{30ff}' // Kana
            | '\u{e01}'..='\u{e3a}' | '\u{e40}'..='\u{e4e}' | '\u{e81}'..='\u{ece}' // Thai, Lao
            | '\u{1000}'..='\u{103f}' | '\u{1780}'..='\u{17d3}' // Myanmar, Khmer
        )
}

/// Whether `character` is Han or Hangul, in which one character is often a word.
fn is_word_by_itself(character: char) -> bool {
    matches!(character,
        '\u{3005}'..='\u{3007}' | '\u{3400}'..='\u{9fff}' | '\u{f900}'..='\u{faff}'
        | '\u{20000}'..='\u{3ffff}' | '\u{ac00}'..='\u{d7a3}'
    )
}

/// Unicode also gives the digits, `#` and `*` the emoji property, because they start keycaps.
fn is_emoji(character: char) -> bool {
    !character.is_ascii() && character.is_emoji_char()
}

/// Yields each pair of adjacent graphemes, and the single graphemes that can be words. This needs
/// no dictionary, so it also finds unknown names.
fn visit_ngrams(text: &str, visit_term: &mut dyn FnMut(&str)) {
    let mut previous_start = None;
    for (start, grapheme) in text.grapheme_indices(true) {
        if let Some(previous_start) = previous_start.replace(start) {
            visit_term(&text[previous_start..start + grapheme.len()]);
        }
        if grapheme.len() == text.len() || grapheme.starts_with(is_word_by_itself) {
            visit_term(grapheme);
        }
    }
}

/// Unicode's word boundaries keep `user_id`, `example.com` and `l'hotel` whole. Their parts must
/// be searchable, so this splits `word` at all punctuation except that within a number.
fn visit_word_terms(word: &str, visit_term: &mut dyn FnMut(&str)) {
    if STOP_WORDS.contains(word) {
        return;
    }
    let (bytes, mut start) = (word.as_bytes(), 0);
    for end in 0..=bytes.len() {
        if bytes
            .get(end)
            .is_none_or(|byte| byte.is_ascii_punctuation() && !is_in_number(bytes, end))
        {
            visit_stem(&word[start..end], visit_term);
            start = end + 1;
        }
    }
}

/// Whether `word[index]` is a decimal point or a thousands separator.
fn is_in_number(word: &[u8], index: usize) -> bool {
    let digit_count = word[index + 1..].iter().take_while(|byte| byte.is_ascii_digit()).count();
    word[..index].last().is_some_and(u8::is_ascii_digit)
        && matches!((word[index], digit_count), (b'.', 1..) | (b',', 3))
}

fn visit_stem(word: &str, visit_term: &mut dyn FnMut(&str)) {
    if STOP_WORDS.contains(word) || !word.contains(char::is_alphanumeric) {
        return;
    }
    if word.len() <= MAX_STEMMED_BYTES && word.bytes().all(|byte| byte.is_ascii_alphabetic()) {
        visit_term(&Stemmer::create(Algorithm::English).stem(word));
    } else if word.contains(',') {
        visit_term(&word.replace(',', ""));
    } else {
        visit_term(word);
    }
}

#[cfg(test)]
mod tests {
    use recallstore_model::INDEX_FORMAT_VERSION;
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;

    #[test]
    fn texts_give_the_documented_terms() {
        for (text, expected_terms) in [
            ("She was running to the meetings.", "run meet"),
            ("Caroline’s CAFÉ, Straße, ＡＢＣ", "carolin cafe strass abc"),
            ("Will doesn't take vitamin D; Don won't.", "will take vitamin d don"),
            ("O'Brien: l'hôtel user_id a.b@example.com", "o brien l hotel user id b exampl com"),
            ("$1,250.50 v1.2.3 1,2 #4711-X 10.0.0.1.", "1250.50 v1.2.3 1 2 4711 x 10.0.0.1"),
            ("東京で猫、iPhone15を", "東 東京 京 京で で猫 猫 iphone15 を"),
            ("ｺｰﾋｰ 집에", "コー ーヒ ヒー 집 집에 에"),
            ("แมวน้ำ", "แม มว วน้ํ น้ํา"),
            ("Москва ΟΔΌΣ हिन्दी مُحَمَّد", "москва οδοσ हिन्दी محمد"),
            ("pizza🍕❤️ co\u{ad}op\u{a0}x", "pizza 🍕 ❤ coop x"),
            ("⭐5 ⏰at ⬆️ 🆗 Acme™ #1 1️⃣", "⭐ 5 ⏰ ⬆ 🆗 acm ™ 1 1"),
            ("🇩🇪🇸🇪 🇩x🇪 👍🏽👎🏽 👩\u{200d}💻", "🇩🇪 🇸🇪 🇩 x 🇪 👍 👎 👩 💻"),
            ("Caroline‘s Carolineʼs tea·milk 1،2 ٣٫٥", "carolin carolin tea milk 1 2 ٣٫٥"),
            ("Łódź Tromsø Đặng Diyarbakır", "lodz tromso dang diyarbakir"),
            ("… — ?! the \t\n", ""),
        ] {
            assert_eq!(tokenize_text(text).join(" "), expected_terms, "{text}");
        }
    }

    /// If this fails after an update of a library or of Rust, raise `INDEX_FORMAT_VERSION`.
    #[test]
    fn the_output_is_that_of_the_index_format() {
        let characters = ('\0'..='\u{33ff}').chain('\u{a000}'..='\u{1ffff}');
        let mut text = String::from_iter(characters.flat_map(|each| ['x', each, ' ', each, ' ']));
        for word in stop_words::get(stop_words::Language::English) {
            text.extend(["", "s", "ing", "edly", "ization"].map(|end| format!("{word}{end} ")));
        }
        let fingerprint = xxh3_64(tokenize_text(&text).join(" ").as_bytes());
        assert_eq!((INDEX_FORMAT_VERSION, fingerprint), (3, 3264474865912673397));
    }
}
