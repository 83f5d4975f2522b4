//! PostgreSQL's `COPY` doubles each backslash of its output. The result is often still valid JSON,
//! in which a line break has become a backslash and an `n`.

use std::borrow::Cow;

use serde::de::IgnoredAny;

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Escapes {
    /// The file is plain JSON
    Json,
    /// PostgreSQL's COPY has written the file in its text format
    PostgresCopy,
}

/// What a line's backslashes show about its file.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Backslashes {
    Absent,
    /// `COPY` cannot have written the line.
    Json,
    /// The line is valid JSON if `COPY` has written it.
    Doubled,
}

pub fn classify_backslashes(line: &[u8]) -> Backslashes {
    if memchr::memchr(b'\\', line).is_none() {
        return Backslashes::Absent;
    }
    let is_valid = |json: Cow<'_, [u8]>| serde_json::from_slice::<IgnoredAny>(&json).is_ok();
    let runs_are_even = line.split(|byte| *byte != b'\\').all(|run| run.len().is_multiple_of(2));
    if runs_are_even && decode_copy_text(line).is_some_and(is_valid) {
        Backslashes::Doubled
    } else {
        Backslashes::Json
    }
}

/// Returns `None` if `line` has an escape that `COPY` does not write for JSON.
pub fn decode_copy_text(line: &[u8]) -> Option<Cow<'_, [u8]>> {
    if memchr::memchr(b'\\', line).is_none() {
        return Some(line.into());
    }
    let (mut decoded, mut bytes) = (Vec::with_capacity(line.len()), line.iter().copied());
    while let Some(byte) = bytes.next() {
        decoded.push(match (byte == b'\\').then(|| bytes.next()) {
            None => byte,
            Some(Some(b'\\')) => b'\\',
            // JSON has these characters only between its tokens.
            Some(Some(b'n' | b'r' | b't')) => b'\n',
            Some(_) => return None,
        });
    }
    Some(decoded.into())
}
