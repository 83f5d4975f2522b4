//! The filters of searches. They are evaluated here without the store's code, so that the
//! verifier is independent of it.

use fastrand::Rng;

use super::content::{KINDS, MAX_IMPORTANCE, TAGS, draw_kind};
use super::{Attributes, ContentIndex};

#[derive(Clone, Copy, Debug)]
pub enum Filter {
    /// Matches 10%.
    Kind(u8),
    /// Matches 9%.
    Tag(u8),
    /// Matches 20% to 80%.
    MinImportance(u8),
    /// Matches 4% or less.
    ImportantKinds([u8; 2]),
    /// Matches the contents from this one on.
    MinTurn(ContentIndex),
}

impl Filter {
    pub fn generate_kind(rng: &mut Rng) -> Self {
        Self::Kind(draw_kind(rng))
    }

    pub(super) fn generate(rng: &mut Rng, assistant_size: u32) -> Self {
        match rng.u8(..10) {
            0..4 => Self::generate_kind(rng),
            4..6 => Self::Tag(rng.u8(..TAGS.len() as u8)),
            6..8 => Self::MinImportance(rng.u8(2..=MAX_IMPORTANCE)),
            8 => Self::ImportantKinds([draw_kind(rng), draw_kind(rng)]),
            _ => Self::MinTurn(rng.u32(..=assistant_size)),
        }
    }

    pub fn matches_attributes(self, attributes: Attributes) -> bool {
        match self {
            Self::Kind(kind) => attributes.kind == kind,
            Self::Tag(tag) => attributes.tag_mask & 1 << tag != 0,
            Self::MinImportance(minimum) => attributes.importance >= minimum,
            Self::ImportantKinds(kinds) => {
                kinds.contains(&attributes.kind) && attributes.importance == MAX_IMPORTANCE
            }
            Self::MinTurn(minimum) => attributes.turn >= minimum,
        }
    }

    pub fn to_json(self) -> String {
        match self {
            Self::Kind(kind) => format!(r#"{{"kind":"{}"}}"#, KINDS[usize::from(kind)]),
            Self::Tag(tag) => format!(r#"{{"tags":{{"$contains":"{}"}}}}"#, TAGS[usize::from(tag)]),
            Self::MinImportance(minimum) => format!(r#"{{"importance":{{"$gte":{minimum}}}}}"#),
            Self::ImportantKinds(kinds) => {
                let kinds = kinds.map(|kind| KINDS[usize::from(kind)]);
                format!(r#"{{"kind":{{"$in":{kinds:?}}},"importance":{MAX_IMPORTANCE}}}"#)
            }
            Self::MinTurn(minimum) => format!(r#"{{"turn":{{"$gte":{minimum}}}}}"#),
        }
    }
}
