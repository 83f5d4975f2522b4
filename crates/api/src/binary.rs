//! The binary form of a [`SearchResponse`], which copies the stored fields instead of formatting
//! them (journal/framed-protocol.md).
//!
//! It is `MARKER`, and then the postcard encodings of one `Envelope` and of each `Hit`. Any change of
//! those needs a new `MEDIA_TYPE`.

use std::borrow::Cow;

use recallstore_model::{
    DateTime, EntityTag, Entry, Incarnation, Origin, ReplicaName, Sequence, VectorId,
};
use serde::{Deserialize, Serialize, Serializer};
use smallvec::SmallVec;

use crate::embedding::decode_f32_values;
use crate::serde_adapters::MIN_DATE_TIME;
use crate::{Memory, ReadFields, Scores, SearchResponse, Watermark};

/// A search of one assistant gets the binary form if its `Accept` header is exactly this.
pub const MEDIA_TYPE: &str = "application/vnd.recallstore.1";
/// No JSON starts with this byte.
const MARKER: u8 = 1;

#[derive(Serialize, Deserialize)]
struct Envelope<'a> {
    hit_count: usize,
    skipped_count: usize,
    replica: &'a str,
    token: &'a str,
    read_at: i64,
    #[serde(borrow)]
    watermark: SmallVec<[Position<'a>; 12]>,
    unreached_replicas: Vec<ReplicaName>,
}

#[derive(Serialize, Deserialize)]
struct Position<'a> {
    replica: &'a str,
    #[serde(with = "postcard::fixint::le")]
    incarnation: u64,
    sequence: u64,
}

impl<'a> Position<'a> {
    fn new(origin: &'a Origin, sequence: Sequence) -> Self {
        let (replica, incarnation) = (origin.replica.as_str(), origin.incarnation.0);
        Self { replica, incarnation, sequence: sequence.0 }
    }

    fn parse(&self) -> Option<(Origin, Sequence)> {
        let (incarnation, replica) = (Incarnation(self.incarnation), self.replica.parse().ok()?);
        Some((Origin { incarnation, replica }, Sequence(self.sequence)))
    }
}

#[derive(Serialize, Deserialize)]
struct Hit<'a> {
    assistant: &'a str,
    id: &'a str,
    text: &'a str,
    metadata: &'a str,
    position: Position<'a>,
    score: f64,
    /// `vector_score`, `keyword_score` and `bm25_score`.
    component_scores: [Option<f64>; 3],
    /// `created_at`, `updated_at`, `vector_id` and `etag`, as `FixedFields`.
    fixed_fields: Blob<'a>,
    expires_at: Option<i64>,
    /// Absent unless requested, and empty if the memory has no embedding.
    embedding: Option<Blob<'a>>,
}

/// Integers are little-endian.
#[derive(Clone, Copy, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C)]
struct FixedFields {
    created_at: DateTime,
    updated_at: DateTime,
    vector_id: VectorId,
    entity_tag: [u8; 16],
}

/// serde would write a plain slice one byte at a time.
#[derive(Deserialize)]
struct Blob<'a>(&'a [u8]);

impl Serialize for Blob<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.0)
    }
}

/// Encodes the response of one shard, so `read` has no `shard_watermarks`.
pub fn encode_search<'a>(
    hits: impl ExactSizeIterator<Item = (Entry<'a>, Scores)>,
    skipped_count: usize,
    read: &ReadFields,
    include_embedding: bool,
    capacity_bytes: usize,
) -> Vec<u8> {
    let mut output = Vec::with_capacity(capacity_bytes);
    output.push(MARKER);
    let watermark = read.watermark.0.iter();
    let envelope = Envelope {
        hit_count: hits.len(),
        skipped_count,
        replica: read.replica.as_str(),
        token: &read.token,
        read_at: read.read_at.0,
        watermark: watermark.map(|(origin, sequence)| Position::new(origin, *sequence)).collect(),
        unreached_replicas: read.unreached_replicas.clone(),
    };
    postcard::to_io(&envelope, &mut output).expect("these values always serialize");
    for (entry, scores) in hits {
        let (origin, vector_id) = (entry.origin(), entry.vector_id());
        let fixed_fields = FixedFields {
            // Entries of format 1 can have a time in year 0, which the JSON form raises too.
            created_at: entry.created_at().max(MIN_DATE_TIME),
            updated_at: entry.updated_at().max(MIN_DATE_TIME),
            vector_id,
            entity_tag: entry.compute_entity_tag(vector_id).0.to_le_bytes(),
        };
        let hit = Hit {
            assistant: entry.assistant(),
            id: entry.id(),
            text: entry.text(),
            metadata: entry.metadata(),
            position: Position::new(&origin, entry.sequence()),
            score: scores.score,
            component_scores: [scores.vector_score, scores.keyword_score, scores.bm25_score],
            fixed_fields: Blob(bytemuck::bytes_of(&fixed_fields)),
            expires_at: entry.expires_at().map(|date| date.0),
            embedding: include_embedding.then(|| Blob(entry.embedding_bytes())),
        };
        postcard::to_io(&hit, &mut output).expect("these values always serialize");
    }
    output
}

pub fn is_binary(body: &[u8]) -> bool {
    body.first() == Some(&MARKER)
}

/// Returns `None` if `body` is malformed.
pub fn decode_search(body: &[u8]) -> Option<SearchResponse<'static>> {
    let (envelope, mut rest) =
        postcard::take_from_bytes::<Envelope<'_>>(body.strip_prefix(&[MARKER])?).ok()?;
    let mut results =
        Vec::with_capacity(envelope.hit_count.min(rest.len() / size_of::<FixedFields>()));
    for _ in 0..envelope.hit_count {
        let hit;
        (hit, rest) = postcard::take_from_bytes(rest).ok()?;
        results.push(decode_hit(&hit)?);
    }
    let read = ReadFields {
        replica: envelope.replica.parse().ok()?,
        token: envelope.token.to_owned(),
        watermark: Watermark(
            envelope.watermark.iter().map(Position::parse).collect::<Option<_>>()?,
        ),
        read_at: DateTime(envelope.read_at),
        shard_watermarks: Default::default(),
        shard_read_at: Default::default(),
        unreached_replicas: envelope.unreached_replicas,
    };
    let skipped_count = envelope.skipped_count;
    rest.is_empty().then_some(SearchResponse {
        results,
        skipped_count,
        comparable_count: None,
        read,
    })
}

fn decode_hit(hit: &Hit<'_>) -> Option<Memory<'static>> {
    let fixed_fields: FixedFields = bytemuck::try_pod_read_unaligned(hit.fixed_fields.0).ok()?;
    let (origin, sequence) = hit.position.parse()?;
    let [vector_score, keyword_score, bm25_score] = hit.component_scores;
    let decode_embedding =
        |blob: &Blob<'_>| (!blob.0.is_empty()).then(|| decode_f32_values(blob.0));
    Some(Memory {
        assistant: hit.assistant.to_owned().into(),
        id: hit.id.to_owned().into(),
        score: Some(hit.score),
        vector_score,
        keyword_score,
        bm25_score,
        text: hit.text.to_owned().into(),
        metadata: Cow::Owned(serde_json::from_str(hit.metadata).ok()?),
        created_at: fixed_fields.created_at,
        updated_at: fixed_fields.updated_at,
        expires_at: hit.expires_at.map(DateTime),
        origin,
        sequence,
        vector_id: fixed_fields.vector_id,
        etag: EntityTag(u128::from_le_bytes(fixed_fields.entity_tag)),
        embedding: hit.embedding.as_ref().map(decode_embedding),
        client_embedding: None,
    })
}
