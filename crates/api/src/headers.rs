//! The headers that requests and responses can have, in a form that every transport shares.

use std::borrow::Cow;

use bytes::Bytes;
use http::{HeaderMap, HeaderName, HeaderValue};

macro_rules! define_headers {
    ($($(#[$documentation:meta])* $variant:ident = $id:literal, $name:literal;)+) => {
        /// The discriminant is the header's id in the framed protocol, so it must never change.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Header {
            $($(#[$documentation])* $variant = $id,)+
        }

        impl Header {
            pub fn to_http_name(self) -> HeaderName {
                match self {
                    $(Self::$variant => const { HeaderName::from_static($name) },)+
                }
            }

            fn from_name(name: &str) -> Option<Self> {
                match name {
                    $($name => Some(Self::$variant),)+
                    _ => None,
                }
            }

            fn from_id(id: u8) -> Option<Self> {
                match id {
                    $($id => Some(Self::$variant),)+
                    _ => None,
                }
            }
        }
    };
}

define_headers! {
    Authorization = 0, "authorization";
    /// Request: the session's last token. Several, separated by commas, are merged.
    Token = 1, "recall-token";
    /// Request: identifies the attempts of one write.
    IdempotencyKey = 2, "idempotency-key";
    /// Request: `true` if the timestamped key has never been sent before.
    FirstAttempt = 3, "recall-first-attempt";
    /// Request: the time at which all attempts with an opaque key take effect.
    KeyTime = 4, "recall-key-time";
    /// Request: `true` if a read must also reflect all that its session has read.
    ReadForUpdate = 5, "recall-read-for-update";
    /// Request: `replica` or `region`.
    Durability = 6, "recall-durability";
    /// Request: `true` if the client prefers another replica, which is slow or overloaded. An
    /// overloaded replica refuses these requests first.
    Displaced = 7, "recall-displaced";
    /// Request: `true` if the replica must answer `wrong_shard` instead of forwarding to another shard.
    Direct = 8, "recall-direct";
    IfMatch = 9, "if-match";
    IfNoneMatch = 10, "if-none-match";
    /// Request: only clients of 0.1.0 send it, and a write with it is refused.
    NotAfter = 11, "recall-not-after";
    Accept = 12, "accept";
    /// Request and response: identifies the request in the replica's log.
    RequestId = 13, "x-request-id";
    ContentType = 14, "content-type";
    ContentLength = 15, "content-length";
    /// Response: the replica's time, from which clients derive the time in their keys.
    Time = 16, "recall-time";
    /// Response: the percentage of its assistants that the replica asks for while it warms its cache.
    Warmup = 17, "recall-warmup";
    /// Response: the id of the shard that answered. It is absent if several did.
    Shard = 18, "recall-shard";
    /// Response: `true` if it concerns other replicas than the one that received the request.
    Forwarded = 19, "recall-forwarded";
    EntityTag = 20, "etag";
    RetryAfter = 21, "retry-after";
    WwwAuthenticate = 22, "www-authenticate";
    Allow = 23, "allow";
    CacheControl = 24, "cache-control";
    ContentSecurityPolicy = 25, "content-security-policy";
    ContentTypeOptions = 26, "x-content-type-options";
    ReferrerPolicy = 27, "referrer-policy";
}

impl Header {
    fn to_bit(self) -> u64 {
        1 << self as u8
    }
}

/// A field starts with its header's id, and the length of its value as a little-endian `u32`.
const FIELD_PREFIX_BYTES: usize = 5;

/// At most one value for each header. Each value is valid in HTTP.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Headers {
    /// The fields as the framed protocol sends them.
    encoded: Vec<u8>,
    present_bits: u64,
}

impl Headers {
    pub fn with_capacity(byte_count: usize) -> Self {
        Self { encoded: Vec::with_capacity(byte_count), present_bits: 0 }
    }

    /// Keeps the known headers of `map`. The lines of a list are joined, and of any other repeated
    /// header the first one counts. Whitespace around a value is removed, which hyper does only for
    /// HTTP/1.1.
    pub fn from_http(map: &HeaderMap) -> Self {
        let mut headers = Self::with_capacity(384);
        let mut current = None;
        // The values of one name are adjacent, so a list always continues the last field.
        for (name, value) in map {
            let Some(header) = Header::from_name(name.as_str()) else { continue };
            let value = value.as_bytes().trim_ascii();
            match current {
                Some((previous, start)) if previous == header => {
                    if matches!(header, Header::Token | Header::IfMatch) {
                        headers.encoded.push(b',');
                        headers.encoded.extend_from_slice(value);
                        headers.finish_field(start);
                    }
                }
                _ => {
                    current = Some((header, headers.encoded.len()));
                    headers.insert(header, value);
                }
            }
        }
        headers
    }

    /// Leaves room for `spare_count` further headers.
    pub fn into_http(self, spare_count: usize) -> HeaderMap {
        let count = self.present_bits.count_ones() as usize;
        let mut map = HeaderMap::with_capacity(count + spare_count);
        let encoded = Bytes::from(self.encoded);
        for (header, value) in iter_fields(&encoded) {
            let mut value = HeaderValue::from_maybe_shared(encoded.slice_ref(value))
                .expect("each value is valid in HTTP");
            // This keeps a secret, or a value that never repeats, out of HTTP/2's header table. The
            // encoder would compare each with all earlier ones (journal/request-cpu.md).
            value.set_sensitive(matches!(
                header,
                Header::Authorization | Header::Time | Header::RequestId
            ));
            map.insert(header.to_http_name(), value);
        }
        map
    }

    /// Reads the result of `as_encoded`, and skips the headers of later releases. Returns `None` for
    /// a truncated field, a repeated header, or a value with a control character. Whitespace around a
    /// value is removed, as in HTTP.
    pub fn decode(mut encoded: &[u8]) -> Option<Self> {
        let mut headers = Self::with_capacity(encoded.len());
        while !encoded.is_empty() {
            let (id, value);
            (id, value, encoded) = split_field(encoded)?;
            let Some(header) = Header::from_id(id) else { continue };
            if headers.contains(header) || !is_valid_value(value) {
                return None;
            }
            headers.insert(header, value.trim_ascii());
        }
        Some(headers)
    }

    pub fn as_encoded(&self) -> &[u8] {
        &self.encoded
    }

    #[inline]
    pub fn contains(&self, header: Header) -> bool {
        self.present_bits & header.to_bit() != 0
    }

    #[inline]
    pub fn get(&self, header: Header) -> Option<&[u8]> {
        if self.contains(header) { self.find_value(header) } else { None }
    }

    /// Replaces invalid UTF-8.
    #[inline]
    pub fn get_text(&self, header: Header) -> Option<Cow<'_, str>> {
        // The lossy conversion is several times slower than the validation.
        let decode = |value| {
            str::from_utf8(value).map_or_else(|_| String::from_utf8_lossy(value), Cow::Borrowed)
        };
        self.get(header).map(decode)
    }

    pub fn get_integer(&self, header: Header) -> Option<u64> {
        str::from_utf8(self.get(header)?).ok()?.parse().ok()
    }

    pub fn is_true(&self, header: Header) -> bool {
        self.get(header) == Some(b"true")
    }

    /// Replaces any previous value. `value` must satisfy `is_valid_value`.
    pub fn insert(&mut self, header: Header, value: impl AsRef<[u8]>) {
        debug_assert!(is_valid_value(value.as_ref()), "{header:?} has a control character");
        self.remove(header);
        let start = self.encoded.len();
        self.encoded.extend_from_slice(&[header as u8, 0, 0, 0, 0]);
        self.encoded.extend_from_slice(value.as_ref());
        self.finish_field(start);
        self.present_bits |= header.to_bit();
    }

    pub fn insert_integer(&mut self, header: Header, value: u64) {
        self.insert(header, itoa::Buffer::new().format(value));
    }

    #[inline]
    pub fn remove(&mut self, header: Header) {
        if self.contains(header) {
            *self = self.select_headers(|other| other != header);
        }
    }

    /// Returns a copy with the headers for which `is_selected` holds, and room for a few more.
    pub fn select_headers(&self, is_selected: impl Fn(Header) -> bool) -> Self {
        let mut selected = Self::with_capacity(self.encoded.len() + 64);
        for (header, value) in iter_fields(&self.encoded).filter(|field| is_selected(field.0)) {
            selected.encoded.push(header as u8);
            selected.encoded.extend_from_slice(&(value.len() as u32).to_le_bytes());
            selected.encoded.extend_from_slice(value);
            selected.present_bits |= header.to_bit();
        }
        selected
    }

    fn find_value(&self, header: Header) -> Option<&[u8]> {
        iter_fields(&self.encoded).find(|field| field.0 == header).map(|field| field.1)
    }

    /// Writes the length of the last field, which begins at `start`.
    fn finish_field(&mut self, start: usize) {
        let byte_count = (self.encoded.len() - start - FIELD_PREFIX_BYTES) as u32;
        self.encoded[start + 1..][..4].copy_from_slice(&byte_count.to_le_bytes());
    }
}

/// Shows no values, because they include the API key.
impl std::fmt::Debug for Headers {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_list().entries(iter_fields(&self.encoded).map(|field| field.0)).finish()
    }
}

/// Whether HTTP allows `value` in a header.
pub fn is_valid_value(value: &[u8]) -> bool {
    // No short circuit, so that the loop vectorizes.
    let is_control = |byte: u8| (byte < b' ') & (byte != b'\t') | (byte == 0x7f);
    !value.iter().fold(false, |found, byte| found | is_control(*byte))
}

/// Returns the id and the value of the first field, and the bytes after it.
fn split_field(encoded: &[u8]) -> Option<(u8, &[u8], &[u8])> {
    let ([id, length @ ..], rest) = encoded.split_first_chunk::<FIELD_PREFIX_BYTES>()?;
    let (value, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
    Some((*id, value, rest))
}

fn iter_fields(mut encoded: &[u8]) -> impl Iterator<Item = (Header, &[u8])> {
    std::iter::from_fn(move || {
        let (id, value);
        (id, value, encoded) = split_field(encoded)?;
        Some((Header::from_id(id)?, value))
    })
}

/// Whether a replica accepts `id` from a client, which it does if that is safe to write to a log.
pub fn is_valid_request_id(id: &[u8]) -> bool {
    (1..=128).contains(&id.len())
        && id.iter().all(|byte| byte.is_ascii_alphanumeric() || b"-_.:".contains(byte))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lists_are_joined_and_unknown_headers_are_dropped() {
        let mut map = HeaderMap::new();
        for (name, value) in [
            ("recall-token", "a"),
            ("idempotency-key", "first"),
            ("user-agent", "test"),
            ("idempotency-key", "second"),
            ("recall-token", "b"),
            ("recall-token", "c"),
        ] {
            map.append(name, HeaderValue::from_static(value));
        }
        let converted = Headers::from_http(&map).into_http(0);
        assert_eq!(converted.len(), 2);
        assert_eq!(converted["recall-token"], "a,b,c");
        assert_eq!(converted["idempotency-key"], "first");
    }

    #[test]
    fn every_header_survives_both_encodings_and_a_replacement() {
        let mut headers = Headers::default();
        for header in (0..=u8::MAX).filter_map(Header::from_id) {
            headers.insert(header, "outdated");
            headers.insert_integer(header, header as u64);
        }
        let decoded = Headers::decode(headers.as_encoded()).unwrap();
        let converted = Headers::from_http(&decoded.into_http(0));
        for header in (0..=u8::MAX).filter_map(Header::from_id) {
            assert_eq!(converted.get_integer(header), Some(header as u64));
        }
    }

    #[test]
    fn decoding_refuses_malformed_fields_and_skips_unknown_ids() {
        let field = |id: u8, value: &[u8]| [&[id, value.len() as u8, 0, 0, 0], value].concat();
        let with_unknown = Headers::decode(&[field(200, b"\n"), field(1, b"a")].concat()).unwrap();
        assert_eq!(with_unknown.as_encoded(), field(1, b"a"));
        for malformed in [&field(1, b"a")[..5], &[1], &field(1, b"\n"), &field(1, b"a").repeat(2)] {
            assert_eq!(Headers::decode(malformed), None);
        }
    }
}
