//! Writes responses that hold memories directly from log entries.
//!
//! The output equals that of serializing [`Memory`](crate::Memory). Through serde, escaping the
//! field names and identifiers cost more than the search did (journal/main-job-cost.md).

use std::collections::BTreeMap;

use hex_simd::AsciiCase;
use recallstore_model::{EmbeddingKind, Entry, Origin};
use serde::Serialize;

use crate::ReadFields;
use crate::embedding::{Embedding, decode_f32_values};
use crate::serde_adapters::{MIN_DATE_TIME, Text};

/// The scores of one search result. See the fields of [`Memory`](crate::Memory).
#[derive(Clone, Copy, Debug, Default)]
pub struct Scores {
    pub score: f64,
    pub vector_score: Option<f64>,
    pub keyword_score: Option<f64>,
    pub bm25_score: Option<f64>,
}

pub struct MemoryRenderer {
    output: Vec<u8>,
    include_embedding: bool,
    include_client_embedding: bool,
    comparable_count: Option<usize>,
}

impl MemoryRenderer {
    pub fn new(capacity_bytes: usize, include_embedding: bool) -> Self {
        Self {
            output: Vec::with_capacity(capacity_bytes),
            include_embedding,
            include_client_embedding: false,
            comparable_count: None,
        }
    }

    pub fn with_client_embedding(self, include_client_embedding: bool) -> Self {
        Self { include_client_embedding, ..self }
    }

    pub fn with_comparable_count(self, comparable_count: Option<usize>) -> Self {
        Self { comparable_count, ..self }
    }

    /// Returns a [`SearchResponse`](crate::SearchResponse).
    pub fn render_search<'a>(
        mut self,
        hits: impl Iterator<Item = (Entry<'a>, Scores)>,
        skipped_count: usize,
        read: &ReadFields,
    ) -> Vec<u8> {
        self.write_raw(r#"{"results":"#);
        self.write_memories(hits.map(|(entry, scores)| (entry, Some(scores))));
        self.write_value(r#","skipped_count":"#, &skipped_count);
        if let Some(count) = self.comparable_count {
            self.write_value(r#","comparable_count":"#, &count);
        }
        self.finish_response(read)
    }

    /// Returns a [`ListResponse`](crate::ListResponse).
    pub fn render_list<'a>(
        mut self,
        entries: impl Iterator<Item = Entry<'a>>,
        next_cursor: Option<&str>,
        read: &ReadFields,
    ) -> Vec<u8> {
        self.write_raw(r#"{"memories":"#);
        self.write_memories(entries.map(|entry| (entry, None)));
        self.write_value(r#","next_cursor":"#, &next_cursor);
        self.finish_response(read)
    }

    /// Returns a [`GetResponse`](crate::GetResponse).
    pub fn render_get(mut self, entry: Entry<'_>, read: &ReadFields) -> Vec<u8> {
        self.write_open_memory(entry, None);
        self.finish_response(read)
    }

    /// Returns one line for each memory.
    pub fn render_lines<'a>(mut self, entries: impl Iterator<Item = Entry<'a>>) -> Vec<u8> {
        for entry in entries {
            let start = self.output.len();
            self.write_open_memory(entry, None);
            // Metadata is stored as it was written, and can have line breaks between its tokens.
            for byte in &mut self.output[start..] {
                *byte = if matches!(*byte, b'\n' | b'\r') { b' ' } else { *byte };
            }
            // Some readers also end a line at these, which JSON allows only inside strings.
            for separator in ['\u{85}', '\u{2028}', '\u{2029}'] {
                if let Ok(line) = str::from_utf8(&self.output[start..])
                    && line.contains(separator)
                {
                    let line = line.replace(separator, &format!("\\u{:04x}", separator as u32));
                    self.output.truncate(start);
                    self.write_raw(&line);
                }
            }
            self.write_raw("}\n");
        }
        self.output
    }

    fn write_memories<'a>(&mut self, memories: impl Iterator<Item = (Entry<'a>, Option<Scores>)>) {
        self.write_raw("[");
        for (entry, scores) in memories {
            self.write_open_memory(entry, scores);
            self.write_raw("},");
        }
        self.close_container("]");
    }

    /// Writes an object without its closing brace.
    fn write_open_memory(&mut self, entry: Entry<'_>, scores: Option<Scores>) {
        self.write_string(r#"{"assistant":"#, entry.assistant());
        self.write_string(r#","id":"#, entry.id());
        if let Some(Scores { score, vector_score, keyword_score, bm25_score }) = scores {
            self.write_value(r#","score":"#, &score);
            for (prefix, component) in [
                (r#","vector_score":"#, vector_score),
                (r#","keyword_score":"#, keyword_score),
                (r#","bm25_score":"#, bm25_score),
            ] {
                component.inspect(|score| self.write_value(prefix, score));
            }
        }
        self.write_string(r#","text":"#, entry.text());
        self.write_raw(r#","metadata":"#);
        // The origin validated it, and the entry's checksum covers it.
        self.write_raw(entry.metadata());
        // Entries of format 1 can have a time in year 0, which clients cannot decode.
        self.write_raw(r#","created_at":""#);
        let start = self.output.len();
        entry.created_at().max(MIN_DATE_TIME).append_text(&mut self.output);
        let created_range = start..self.output.len();
        self.write_raw(r#"","updated_at":""#);
        if entry.updated_at() == entry.created_at() {
            self.output.extend_from_within(created_range);
        } else {
            entry.updated_at().max(MIN_DATE_TIME).append_text(&mut self.output);
        }
        if let Some(expires_at) = entry.expires_at() {
            self.write_raw(r#"","expires_at":""#);
            expires_at.append_text(&mut self.output);
        }
        self.write_origin(r#"","origin":""#, entry.origin());
        self.write_value(r#"","sequence":"#, &entry.sequence());
        let vector_id = entry.vector_id();
        self.write_hex(r#","vector_id":""#, &vector_id.0);
        self.write_hex(r#"","etag":""#, &entry.compute_entity_tag(vector_id).0.to_be_bytes());
        self.write_raw("\"");
        let bytes = Some(entry.embedding_bytes()).filter(|bytes| !bytes.is_empty());
        if self.include_embedding {
            self.write_value(r#","embedding":"#, &bytes.map(decode_f32_values));
        }
        if self.include_client_embedding && entry.embedding_kind() != EmbeddingKind::BuiltIn {
            self.write_value(
                r#","client_embedding":"#,
                &bytes.map(decode_f32_values).map(Embedding),
            );
        }
    }

    fn finish_response(mut self, read: &ReadFields) -> Vec<u8> {
        let ReadFields {
            replica,
            token,
            read_at,
            watermark,
            shard_watermarks,
            shard_read_at,
            unreached_replicas,
        } = read;
        self.write_string(r#","replica":"#, replica.as_str());
        self.write_string(r#","token":"#, token);
        self.write_raw(r#","read_at":""#);
        read_at.append_text(&mut self.output);
        self.write_raw(r#"","watermark":{"#);
        for (origin, sequence) in &watermark.0 {
            self.write_origin("\"", *origin);
            self.write_value("\":", sequence);
            self.write_raw(",");
        }
        self.close_container("}");
        if !shard_watermarks.is_empty() {
            self.write_value(r#","shard_watermarks":"#, shard_watermarks);
        }
        if !shard_read_at.is_empty() {
            let dates =
                BTreeMap::from_iter(shard_read_at.iter().map(|(id, date)| (id, Text(*date))));
            self.write_value(r#","shard_read_at":"#, &dates);
        }
        if !unreached_replicas.is_empty() {
            self.write_value(r#","unreached_replicas":"#, unreached_replicas);
        }
        self.write_raw("}");
        self.output
    }

    fn close_container(&mut self, bracket: &str) {
        self.output.pop_if(|last| *last == b',');
        self.write_raw(bracket);
    }

    #[inline]
    fn write_raw(&mut self, json: &str) {
        self.output.extend_from_slice(json.as_bytes());
    }

    #[inline]
    fn write_value(&mut self, prefix: &str, value: &(impl Serialize + ?Sized)) {
        self.write_raw(prefix);
        serde_json::to_writer(&mut self.output, value).expect("these values always serialize");
    }

    #[inline]
    fn write_string(&mut self, prefix: &str, text: &str) {
        // No short circuit, so that the loop vectorizes.
        let is_special = |byte: u8| (byte < b' ') | (byte == b'"') | (byte == b'\\');
        if text.bytes().fold(false, |found, byte| found | is_special(byte)) {
            return self.write_value(prefix, text);
        }
        for part in [prefix, "\"", text, "\""] {
            self.write_raw(part);
        }
    }

    fn write_origin(&mut self, prefix: &str, origin: Origin) {
        self.write_raw(prefix);
        self.write_raw(origin.replica.as_str());
        self.write_hex(".", &origin.incarnation.0.to_be_bytes());
    }

    #[inline]
    fn write_hex(&mut self, prefix: &str, bytes: &[u8]) {
        self.write_raw(prefix);
        hex_simd::encode_append(bytes, &mut self.output, AsciiCase::Lower);
    }
}

#[cfg(test)]
mod tests {
    use recallstore_model::{
        Content, DateTime, EmbeddingKind, EntryDraft, FrameBuilder, OperationKind, Sequence, Stamp,
        Timestamp,
    };

    use super::*;
    use crate::{GetResponse, ListResponse, SearchResponse, binary};

    fn parse_canonical<T: Serialize + serde::de::DeserializeOwned>(json: Vec<u8>) -> T {
        let value = serde_json::from_slice(&json).unwrap();
        assert_eq!(serde_json::to_string(&value).unwrap(), String::from_utf8(json).unwrap());
        value
    }

    #[test]
    fn the_output_equals_that_of_serde_and_the_binary_form() {
        let origin: Origin = "r1-1.0a".parse().unwrap();
        let mut builder = FrameBuilder::new(origin, None);
        for character in ('\0'..='\u{80}').chain(['東']) {
            let (text, created_at) = (
                format!("a{character}"),
                Some(DateTime(MIN_DATE_TIME.0 + 1000 * (character as i64 - 9))),
            );
            let (embedding_kind, embedding_bytes) = (EmbeddingKind::Client, &0.1_f32.to_le_bytes());
            let content = match character {
                ',' => Content::default(),
                _ => Content {
                    text: &text,
                    metadata: r#"{"a": [1]}"#,
                    embedding_kind,
                    embedding_bytes,
                    created_at,
                    updated_at: None,
                    expires_at: character.is_alphabetic().then_some(DateTime(character as i64)),
                },
            };
            let (operation, ancestor) = (OperationKind::Put, None);
            builder.push_entry(EntryDraft {
                operation,
                assistant: &text,
                id: &text,
                content,
                ancestor,
            });
        }
        let (cluster_id, timestamp) = (Default::default(), Timestamp(1_800_000_000_123_456_000));
        let frame =
            builder.finish_frame(Stamp { cluster_id, first_sequence: Sequence(1), timestamp });
        for count in [0, 2, 1000] {
            let read = ReadFields {
                replica: origin.replica,
                token: "token".to_owned(),
                read_at: timestamp.into(),
                shard_read_at: (count > 2).then(Default::default).into_iter().collect(),
                watermark: std::iter::repeat_n((origin, Sequence(7)), count.min(2)).collect(),
                shard_watermarks: (count > 2).then(Default::default).into_iter().collect(),
                unreached_replicas: vec![origin.replica; count.min(2)],
            };
            let (renderer, entries) = (
                || MemoryRenderer::new(0, count > 2).with_client_embedding(count > 2),
                || frame.iter().take(count),
            );
            let [vector_score, keyword_score, bm25_score] =
                [-0.5, 1.0, 7.5].map(|score| (count > 2).then_some(score));
            let scores = Scores { score: 0.25, vector_score, keyword_score, bm25_score };
            let hits = entries().map(|entry| (entry, scores));
            let search: SearchResponse = parse_canonical(renderer().render_search(hits, 3, &read));
            let hits = Vec::from_iter(entries().map(|entry| (entry, scores))).into_iter();
            let one_shard = ReadFields {
                shard_watermarks: Default::default(),
                shard_read_at: Default::default(),
                ..read.clone()
            };
            let encoded = binary::encode_search(hits.clone(), 3, &one_shard, count > 2, 0);
            assert_eq!(
                serde_json::to_vec(&binary::decode_search(&encoded).unwrap()).unwrap(),
                MemoryRenderer::new(0, count > 2).render_search(hits, 3, &one_shard)
            );
            let mut prefixes = (0..encoded.len().min(1000)).map(|length| &encoded[..length]);
            assert!(prefixes.all(|prefix| binary::decode_search(prefix).is_none()));
            let list: ListResponse =
                parse_canonical(renderer().render_list(entries(), None, &read));
            assert_eq!(
                (search.results.len(), list.memories.len()),
                (entries().count(), entries().count())
            );
            for entry in entries() {
                let GetResponse { memory, read: parsed } =
                    parse_canonical(renderer().render_get(entry, &read));
                assert_eq!(parsed, read);
                assert_eq!(memory.expires_at, entry.expires_at());
                assert_eq!((&*memory.id, &*memory.text), (entry.id(), entry.text()));
                assert_eq!(
                    (memory.created_at, memory.updated_at),
                    (entry.created_at().max(MIN_DATE_TIME), entry.updated_at())
                );
                assert_eq!(
                    (memory.vector_id, memory.etag),
                    (entry.vector_id(), entry.entity_tag())
                );
            }
        }
    }
}
