//! Resolves dotted paths.
//!
//! A path names every value whose keys, joined with dots, spell it. So `a.b` names both numbers
//! of `{"a": {"b": 1}, "a.b": 2}`.

use smallvec::SmallVec;

use super::json::{decode_string, iter_members};
use super::summary::{OMITTED_DOTTED_KEYS, OMITTED_PLAIN_KEYS, Placeholder};

/// What remains of a path after one key.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Remainder<'a> {
    /// The path names the key's value.
    End,
    /// This path continues inside the key's value.
    Nested(&'a [u8]),
}

/// Returns `None` unless `path` is `key`, or starts with `key` and a dot.
#[inline]
pub(super) fn strip_key<'a>(path: &'a [u8], key: &[u8]) -> Option<Remainder<'a>> {
    // Testing the separator first avoids most comparisons of the key.
    let remainder = match path.get(key.len()..)? {
        [] => Remainder::End,
        [b'.', nested @ ..] => Remainder::Nested(nested),
        _ => return None,
    };
    path.starts_with(key).then_some(remainder)
}

/// Calls `visit` with the text of each value that `path` names in the summary `json`. Of duplicate
/// keys the last one counts, as in most JSON parsers. Returns false if `path` may also name a value
/// that the summary has omitted.
pub(super) fn visit_values<'a>(
    json: &'a [u8],
    path: &[u8],
    mut visit: impl FnMut(&'a [u8]),
) -> bool {
    let mut is_complete = true;
    let mut pending = SmallVec::<[_; 2]>::new();
    pending.push((Remainder::Nested(path), json));
    while let Some((remainder, json)) = pending.pop() {
        let Remainder::Nested(path) = remainder else {
            visit(json);
            continue;
        };
        if !json.starts_with(b"{") {
            is_complete &= Placeholder::parse(json) != Some(Placeholder::Opaque);
        }
        let first_sibling = pending.len();
        let mut lacks_plain_keys = false;
        for (key, value) in iter_members(json) {
            if key == OMITTED_PLAIN_KEYS || key == OMITTED_DOTTED_KEYS {
                lacks_plain_keys = true;
                is_complete &= key == OMITTED_PLAIN_KEYS || !path.contains(&b'.');
                continue;
            }
            let Some(remainder) = strip_key(path, &decode_string(key)) else { continue };
            match pending[first_sibling..].iter_mut().find(|sibling| sibling.0 == remainder) {
                Some(duplicate) => duplicate.1 = value,
                None => pending.push((remainder, value)),
            }
        }
        if lacks_plain_keys {
            // Only one key without a dot can start the path, so none is missing if that one is kept.
            let plain_key = path.split(|byte| *byte == b'.').next().unwrap_or(path);
            let remainder = strip_key(path, plain_key);
            is_complete &= pending[first_sibling..].iter().any(|other| Some(other.0) == remainder);
        }
    }
    is_complete
}
