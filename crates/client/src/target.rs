//! Builds request targets that arrive unchanged through proxies that normalize paths.

use std::fmt::Write;

use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};

/// The path and the query of a request.
pub(crate) struct Target {
    path: String,
    /// Empty, or starting with `?`.
    query: String,
}

impl Target {
    pub fn new(path: &str) -> Self {
        // The capacity is enough for a usual name and id.
        Self { path: String::with_capacity(128), query: String::new() }.with_path(path)
    }

    /// Appends fixed segments, which start with a slash.
    pub fn with_path(mut self, segments: &str) -> Self {
        self.path.push_str(segments);
        self
    }

    /// Appends a segment of arbitrary text. A proxy may decode it and then resolve its dots and
    /// slashes, so such a `value` is sent as the query parameter `name`, with the segment `-`.
    pub fn with_segment(self, name: &str, value: &str) -> Self {
        let is_unreserved = |byte: u8| byte.is_ascii_alphanumeric() || b"._~-".contains(&byte);
        if value.bytes().all(is_unreserved) && !matches!(value, "." | "..") {
            self.with_path("/").with_path(value)
        } else {
            self.with_path("/-").with_parameter(name, value)
        }
    }

    pub fn with_parameter(mut self, name: &str, value: &str) -> Self {
        const RESERVED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_');
        let separator = if self.query.is_empty() { '?' } else { '&' };
        write!(self.query, "{separator}{name}={}", utf8_percent_encode(value, RESERVED))
            .expect("a String accepts every write");
        self
    }
}

impl From<Target> for String {
    fn from(target: Target) -> Self {
        target.path + &target.query
    }
}
