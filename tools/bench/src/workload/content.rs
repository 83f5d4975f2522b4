//! The text and metadata of a memory.

use fastrand::Rng;

/// Equally frequent, so that a filter on one kind matches 10%.
pub const KINDS: [&str; 10] = [
    "fact",
    "preference",
    "event",
    "task",
    "goal",
    "habit",
    "contact",
    "decision",
    "summary",
    "note",
];
pub const TAGS: [&str; 16] = [
    "travel", "food", "work", "family", "health", "money", "music", "sport", "home", "study",
    "pets", "books", "films", "garden", "code", "cars",
];
pub const MAX_IMPORTANCE: u8 = 5;

const OPENINGS: [&str; 6] =
    ["The user prefers", "Asked about", "Plans to change", "Dislikes", "Mentioned", "Needs"];
#[rustfmt::skip]
const WORDS: [&str; 48] = [
    "a", "the", "with", "for", "before", "after", "near", "and", "every", "without", "morning",
    "weekend", "window", "seat", "flight", "hotel", "budget", "meeting", "report", "deadline",
    "doctor", "allergy", "recipe", "dinner", "coffee", "train", "ticket", "invoice", "project",
    "birthday", "gift", "school", "running", "garden", "laptop", "reminder", "quiet", "early",
    "vegetarian", "monthly", "short", "summary", "insurance", "repair", "café", "Zürich", "東京",
    "\"urgent\"",
];

/// The metadata in a form that filters can test without parsing.
#[derive(Clone, Copy, Debug)]
pub struct Attributes {
    /// An index into [`KINDS`].
    pub kind: u8,
    pub importance: u8,
    /// One bit for each of [`TAGS`].
    pub tag_mask: u16,
    /// Ascends with time, and makes each content of an assistant unique.
    pub turn: ContentIndex,
}

#[derive(Clone, Debug)]
pub struct Content {
    pub text: String,
    pub attributes: Attributes,
    pub metadata_json: String,
    /// Has unit length.
    pub embedding: Vec<f32>,
}

impl Content {
    pub(super) fn generate(rng: &mut Rng, turn: ContentIndex, embedding: Vec<f32>) -> Self {
        let kind = draw_kind(rng);
        let importance = rng.u8(1..=MAX_IMPORTANCE);
        let tag_mask = (0..rng.u8(1..=2)).fold(0, |mask, _| mask | 1 << rng.usize(..TAGS.len()));
        let tags = TAGS.iter().enumerate().filter(|(index, _)| tag_mask & 1 << index != 0);
        let tags = tags.map(|(_, tag)| *tag).collect::<Vec<_>>().join(r#"",""#);
        let metadata_json = format!(
            r#"{{"kind":"{}","importance":{importance},"tags":["{tags}"],"turn":{turn}}}"#,
            KINDS[usize::from(kind)]
        );
        let attributes = Attributes { kind, importance, tag_mask, turn };
        Self { text: generate_text(rng), attributes, metadata_json, embedding }
    }
}

pub fn draw_kind(rng: &mut Rng) -> u8 {
    rng.u8(..KINDS.len() as u8)
}

/// Most texts are one sentence, and 3% are a paragraph.
fn generate_text(rng: &mut Rng) -> String {
    let word_count = if rng.u8(..100) < 3 { rng.usize(30..100) } else { rng.usize(4..16) };
    let mut text = String::with_capacity(24 + 8 * word_count);
    text += OPENINGS[rng.usize(..OPENINGS.len())];
    for _ in 0..word_count {
        text.push(' ');
        text += WORDS[rng.usize(..WORDS.len())];
    }
    text + "."
}

/// Numbers the contents of one assistant. The loaded memories come first, and each add or update
/// draws the next number. A memory is identified by the number of its first content.
pub type ContentIndex = u32;
