//! Resolves dotted paths.
//!
//! A path names every value whose keys, joined with dots, spell it. So `a.b` names both numbers
//! of `{"a": {"b": 1}, "a.b": 2}`.

use smallvec::SmallVec;

use super::json::{decode_string, iter_members};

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

/// Calls `visit` with the text of each value that `path` names in `json`. Of duplicate keys the
/// last one counts, as in most JSON parsers.
pub(super) fn visit_values<'a>(json: &'a [u8], path: &[u8], mut visit: impl FnMut(&'a [u8])) {
    let mut pending = SmallVec::<[_; 2]>::new();
    pending.push((Remainder::Nested(path), json));
    while let Some((remainder, json)) = pending.pop() {
        let Remainder::Nested(path) = remainder else {
            visit(json);
            continue;
        };
        let first_sibling = pending.len();
        for (key, value) in iter_members(json) {
            let Some(remainder) = strip_key(path, &decode_string(key)) else { continue };
            match pending[first_sibling..].iter_mut().find(|sibling| sibling.0 == remainder) {
                Some(duplicate) => duplicate.1 = value,
                None => pending.push((remainder, value)),
            }
        }
    }
}
