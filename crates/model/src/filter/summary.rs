//! The summary of a metadata object: the part that an index keeps for filters, of bounded size.
//!
//! A summary is the object's JSON text, in which placeholders replace what does not fit. Each
//! placeholder starts with a byte that UTF-8 never uses, so stored metadata cannot imitate one.
//! A row whose result depends on a placeholder is undecided (journal/metadata-summaries.md).

use std::borrow::Cow;
use std::collections::BTreeMap;

use memchr::{memchr, memchr2};
use xxhash_rust::xxh3::xxh3_64;

use super::json::{decode_string, iter_members};
use super::path::{Remainder, strip_key};
use super::value::Value;
use crate::limits::MAX_METADATA_DEPTH;

/// The limit of a summary's size, and thereby of the metadata that an index holds for one memory.
pub const MAX_SUMMARY_BYTES: usize = 2048;
/// Metadata up to this size is its own summary, so a usual write parses nothing.
pub const MAX_VERBATIM_METADATA_BYTES: usize = 512;
/// A summary replaces a longer string by its hash, even if the string would fit.
const MAX_SHORT_STRING_BYTES: usize = 256;

/// Stands for a value that exists and is otherwise unknown.
const OMITTED_VALUE: u8 = 0xff;
/// Stands for a long string that is no timestamp. Eight hexadecimal digits of its hash follow.
const HASHED_STRING: u8 = 0xfe;
/// The key of the first member of an object that lacks members. None of their keys has a dot.
pub(super) const OMITTED_PLAIN_KEYS: &[u8] = b"\"\xff\"";
/// Like `OMITTED_PLAIN_KEYS`, but a missing key can have dots, and so can start any dotted path.
pub(super) const OMITTED_DOTTED_KEYS: &[u8] = b"\"\xff.\"";
/// The size of an object that has only the member `OMITTED_DOTTED_KEYS`.
const MIN_OBJECT_BYTES: usize = OMITTED_DOTTED_KEYS.len() + b"{:0,}".len();

/// What a summary has in place of a value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Placeholder {
    HashedString(u32),
    /// The value is omitted, or is an object that contains a placeholder.
    Opaque,
}

impl Placeholder {
    /// Returns `None` if `json`, which is a value of a summary, is complete.
    #[inline]
    pub fn parse(json: &[u8]) -> Option<Self> {
        match json {
            [HASHED_STRING, digits @ ..] => {
                let hash = u32::from_str_radix(str::from_utf8(digits).unwrap_or_default(), 16);
                Some(hash.map_or(Self::Opaque, Self::HashedString))
            }
            [OMITTED_VALUE] => Some(Self::Opaque),
            [b'{', ..] => memchr2(OMITTED_VALUE, HASHED_STRING, json).map(|_| Self::Opaque),
            _ => None,
        }
    }
}

/// Returns the hash that a summary holds in place of `value`, or `None` if it is no long string.
pub(super) fn hash_long_string(value: &Value<'_>) -> Option<u32> {
    match value {
        Value::String(text) if text.len() > MAX_SHORT_STRING_BYTES => Some(xxh3_64(text) as u32),
        _ => None,
    }
}

/// Returns the summary of `metadata`. It keeps the shortest values, at any depth.
pub fn summarize_metadata(metadata: &str) -> Cow<'_, [u8]> {
    if metadata.len() <= MAX_VERBATIM_METADATA_BYTES {
        return metadata.as_bytes().into();
    }
    summarize_object(metadata.as_bytes(), None, MAX_SUMMARY_BYTES, 0).into()
}

/// Returns a summary of only those members of `metadata` that lead to the values of `path`.
pub fn summarize_path(metadata: &str, path: &str) -> Vec<u8> {
    summarize_object(metadata.as_bytes(), Some(path.as_bytes()), MAX_SUMMARY_BYTES, 0)
}

struct Member<'a> {
    quoted_key: &'a [u8],
    /// The text of the value, or the placeholder of a long string.
    value: Cow<'a, [u8]>,
    /// The path whose values the summary of `value` must keep. `None` selects all values.
    path: Option<&'a [u8]>,
}

impl Member<'_> {
    fn is_object(&self) -> bool {
        self.value.starts_with(b"{")
    }

    /// Returns the size of the member with an omitted value, a colon and a comma.
    fn count_min_bytes(&self) -> usize {
        self.quoted_key.len() + 3
    }
}

/// Returns the members of `json` that `path` enters, shortest first. Of duplicate keys it keeps
/// the last, as filters do.
fn select_members<'a>(json: &'a [u8], path: Option<&'a [u8]>) -> Vec<Member<'a>> {
    let mut members = BTreeMap::new();
    for (quoted_key, value) in iter_members(json) {
        let key = decode_string(quoted_key);
        let path = match path.map(|path| strip_key(path, &key)) {
            None | Some(Some(Remainder::End)) => None,
            Some(Some(Remainder::Nested(path))) => Some(path),
            Some(None) => continue,
        };
        let may_be_long_string = value.len() > MAX_SHORT_STRING_BYTES && value.starts_with(b"\"");
        let hash = may_be_long_string.then(|| hash_long_string(&Value::decode(value))).flatten();
        let value = hash.map_or(value.into(), |hash| {
            [&[HASHED_STRING], format!("{hash:08x}").as_bytes()].concat().into()
        });
        members.insert(key, Member { quoted_key, value, path });
    }
    let mut members = Vec::from_iter(members.into_values());
    members.sort_by_key(|member| member.quoted_key.len() + member.value.len());
    members
}

/// Returns a summary of at most `max_bytes`, which must be at least `MIN_OBJECT_BYTES`.
fn summarize_object(json: &[u8], path: Option<&[u8]>, max_bytes: usize, depth: usize) -> Vec<u8> {
    let members = select_members(json, path);
    // If all keys fit, each keeps room for a placeholder, so that a missing key is known to be
    // missing. Otherwise the room goes to complete members, and a marker stands for the others.
    let key_bytes = members.iter().map(Member::count_min_bytes).sum::<usize>() + b"{}".len();
    let has_all_keys = key_bytes <= max_bytes;
    let mut spare_bytes = max_bytes - if has_all_keys { key_bytes } else { MIN_OBJECT_BYTES };
    let mut object_count = members.iter().filter(|member| member.is_object()).count();
    let (mut kept_members, mut marker) = (Vec::new(), OMITTED_PLAIN_KEYS);
    for member in &members {
        let unreserved_bytes = if has_all_keys { 0 } else { member.count_min_bytes() };
        let mut value = Cow::Borrowed(&*member.value);
        if member.is_object() {
            // The objects share the room equally, and what one does not need goes to the larger.
            let share_bytes = spare_bytes.saturating_sub(unreserved_bytes) / object_count;
            object_count -= 1;
            if value.len() > share_bytes.min(MAX_SHORT_STRING_BYTES)
                && share_bytes >= MIN_OBJECT_BYTES
                && depth < MAX_METADATA_DEPTH
            {
                value = summarize_object(&value, member.path, share_bytes, depth + 1).into();
            }
        }
        // The minimum size already counts one byte of the value.
        if let Some(remaining_bytes) = spare_bytes.checked_sub(unreserved_bytes + value.len() - 1) {
            spare_bytes = remaining_bytes;
            kept_members.push((member.quoted_key, value));
        } else if has_all_keys {
            kept_members.push((member.quoted_key, Cow::Borrowed(&[OMITTED_VALUE])));
        } else if memchr(b'.', &decode_string(member.quoted_key)).is_some() {
            marker = OMITTED_DOTTED_KEYS;
        }
    }
    let marker_member = (!has_all_keys).then_some((marker, Cow::Borrowed(&b"0"[..])));
    let mut summary = vec![b'{'];
    for (quoted_key, value) in marker_member.into_iter().chain(kept_members) {
        let separator: &[u8] = if summary.len() > 1 { b"," } else { b"" };
        [separator, quoted_key, b":", &value].iter().for_each(|part| summary.extend(*part));
    }
    summary.push(b'}');
    summary
}
