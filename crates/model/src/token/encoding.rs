//! The signed binary form of a [`Token`].

use base64_simd::{Out, URL_SAFE_NO_PAD};
use serde::Serialize;
use smallvec::SmallVec;

use super::write_summary::SessionWrites;
use super::{Token, TokenPart};
use crate::{DateTime, ShardId, StoreError, Timestamp};

const SIGNATURE_BYTES: usize = 16;

/// The bytes of one part. Those of a usual part need no allocation.
#[derive(Default)]
pub(super) struct Payload(SmallVec<[u8; 320]>);

impl Payload {
    pub fn append_value(&mut self, value: &impl Serialize) {
        postcard::serialize_with_flavor(value, self).expect("integers always serialize")
    }
}

/// postcard's own flavor for a growing buffer extends it through an iterator, also for one byte.
impl postcard::ser_flavors::Flavor for &mut Payload {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

/// The cluster-wide secret that signs tokens.
#[derive(Clone)]
pub struct TokenKey(pub [u8; 32]);

impl TokenKey {
    /// The signature of another shard than `s` is a second hash, keyed by the first. If the id were
    /// appended to `payload` instead, that concatenation would be a valid part of `s`.
    fn sign_payload(&self, payload: &[u8], shard_id: ShardId) -> [u8; SIGNATURE_BYTES] {
        let mut hash = blake3::keyed_hash(&self.0, payload);
        if !shard_id.is_root() {
            hash = blake3::keyed_hash(hash.as_bytes(), &shard_id.to_bytes());
        }
        *hash.as_bytes().first_chunk().expect("a BLAKE3 hash has 32 bytes")
    }
}

impl Token {
    /// Returns this token as the part of shard `s`.
    pub fn encode(&self, key: &TokenKey) -> String {
        self.encode_part(ShardId::ROOT, key)
    }

    pub fn encode_part(&self, shard_id: ShardId, key: &TokenKey) -> String {
        let content = (
            self.timestamp,
            self.writes.as_slice(),
            &self.omitted,
            &self.reads,
            self.known_member_count,
            &self.observations,
            self.date_offset_seconds,
        );
        let mut payload = Payload::default();
        payload.append_value(&content);
        self.summary.append_to(&mut payload, &self.writes);
        if self.omitted_reads_time != Timestamp(0) || !self.recent_embeddings.is_empty() {
            payload.append_value(&(self.omitted_reads_time, &self.recent_embeddings));
        }
        let bytes = &mut payload.0;
        bytes.extend_from_slice(&key.sign_payload(bytes, shard_id));
        let suffix_bytes = ".s".len() + shard_id.depth();
        let mut text =
            String::with_capacity(URL_SAFE_NO_PAD.encoded_length(bytes.len()) + suffix_bytes);
        URL_SAFE_NO_PAD.encode_append(bytes, &mut text);
        if !shard_id.is_root() {
            TokenPart::append_suffix(&mut text, shard_id);
        }
        text
    }

    /// Verifies and merges all parts of `text`, whatever their shards are.
    pub fn decode(text: &str, key: &TokenKey) -> Result<Self, StoreError> {
        let mut merged = Self::default();
        let parts = TokenPart::split_token(text);
        for part in parts.clone().filter(|part| part.parse_write_range().is_none()) {
            merged.merge_token(&part.decode_token(key)?);
        }
        merged.add_range_parts(parts);
        Ok(merged)
    }

    /// Decodes one part without checking its signature. It is for clients, which have no key.
    pub fn decode_unverified(text: &str) -> Option<Self> {
        let bytes = TokenPart::parse(text).decode_bytes()?;
        Self::decode_payload(bytes.split_last_chunk::<SIGNATURE_BYTES>()?.0)
    }

    fn decode_payload(payload: &[u8]) -> Option<Self> {
        let (token, remainder) = Self::decode_prefix(payload)?;
        let (summary, remainder) = SessionWrites::decode(remainder, &token.writes)?;
        // `encode_part` omits these fields while they are empty.
        let (omitted_reads_time, recent_embeddings) =
            postcard::from_bytes(remainder).unwrap_or_default();
        Some(Self { summary, omitted_reads_time, recent_embeddings, ..token })
    }

    /// Decodes the fields before `summary`, and returns the rest of `payload` too.
    fn decode_prefix(payload: &[u8]) -> Option<(Self, &[u8])> {
        let (fields, remainder) = postcard::take_from_bytes(payload).ok()?;
        let (timestamp, writes, omitted, reads, known_member_count, observations, offset) = fields;
        let token = Self {
            timestamp,
            date_offset_seconds: offset,
            known_member_count,
            writes,
            omitted,
            reads,
            observations,
            ..Self::default()
        };
        Some((token, remainder))
    }
}

impl TokenPart<'_> {
    /// Fails with `invalid_token` unless `key` has signed this payload for this shard.
    pub fn decode_token(self, key: &TokenKey) -> Result<Token, StoreError> {
        let decode_verified = || {
            let bytes = self.decode_bytes()?;
            let (payload, signature) = bytes.split_last_chunk()?;
            let expected = key.sign_payload(payload, self.shard_id);
            constant_time_eq::constant_time_eq_16(&expected, signature).then_some(())?;
            Token::decode_payload(payload)
        };
        decode_verified().ok_or_else(|| self.build_invalid_error())
    }

    /// Returns the part's timestamp from its first characters, without checking its signature.
    pub fn decode_unverified_timestamp(self) -> Option<Timestamp> {
        // A varint of 64 bits has at most 10 bytes, and every part has more than these 12.
        let mut bytes = [0; 12];
        let prefix = self.payload.as_bytes().first_chunk::<16>()?;
        let bytes = URL_SAFE_NO_PAD.decode(prefix, Out::from_slice(&mut bytes)).ok()?;
        postcard::from_bytes(bytes).ok()
    }

    /// Returns the part's date without checking its signature. Unlike `Token::decode_unverified`,
    /// it takes linear time for any text.
    pub(super) fn decode_unverified_date(self) -> Option<DateTime> {
        let bytes = self.decode_bytes()?;
        let (token, _) = Token::decode_prefix(bytes.split_last_chunk::<SIGNATURE_BYTES>()?.0)?;
        Some(token.compute_date())
    }

    fn decode_bytes(self) -> Option<Vec<u8>> {
        URL_SAFE_NO_PAD.decode_to_vec(self.payload).ok()
    }
}
