//! An embedding in a request.

use std::fmt;

use base64_simd::{Out, STANDARD};
use recallstore_model::limits::MAX_DIMENSION;
use serde::de::{Error, SeqAccess, Unexpected, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use utoipa::ToSchema;

/// A JSON array, or base64 of little-endian f32 values: finite, and not all zero. It is serialized
/// as base64, which is shorter and much faster to parse.
#[derive(Clone, Debug, Default, PartialEq, ToSchema)]
pub struct Embedding(pub Vec<f32>);

pub(crate) fn decode_f32_values(bytes: &[u8]) -> Vec<f32> {
    bytes.as_chunks().0.iter().map(|chunk| f32::from_le_bytes(*chunk)).collect()
}

impl Serialize for Embedding {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&STANDARD.encode_to_string(bytemuck::cast_slice(&self.0)))
    }
}

impl<'de> Deserialize<'de> for Embedding {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(EmbeddingVisitor)
    }
}

struct EmbeddingVisitor;

impl<'de> Visitor<'de> for EmbeddingVisitor {
    type Value = Embedding;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an array of numbers, or base64 of little-endian f32 values")
    }

    fn visit_str<E: Error>(self, text: &str) -> Result<Embedding, E> {
        let decode_values = || {
            let byte_count = STANDARD.decoded_length(text.as_bytes()).ok()?;
            let mut values = vec![0.0; byte_count.is_multiple_of(4).then_some(byte_count / 4)?];
            let output = Out::from_slice(bytemuck::cast_slice_mut(&mut values));
            STANDARD.decode(text.as_bytes(), output).ok()?;
            Some(Embedding(values))
        };
        decode_values().ok_or_else(|| E::invalid_value(Unexpected::Str(text), &self))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut sequence: A) -> Result<Embedding, A::Error> {
        let mut values = Vec::with_capacity(MAX_DIMENSION / 8);
        // Parsing as f32 rounds once. Going through f64 rounds twice and changes some values.
        while let Some(value) = sequence.next_element::<f32>()? {
            values.push(value);
        }
        Ok(Embedding(values))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_forms_preserve_every_bit() {
        // 7.038531e-26 changes if it is parsed as f64 first.
        let values = [7.038531e-26, -0.0, f32::MAX, f32::from_bits(1), 0.1];
        let array = serde_json::to_string(&values).unwrap();
        let base64 = serde_json::to_string(&Embedding(values.to_vec())).unwrap();
        for json in [array, base64] {
            let parsed: Embedding = serde_json::from_str(&json).unwrap();
            assert_eq!(bytemuck::cast_slice::<f32, u32>(&parsed.0), values.map(f32::to_bits));
        }
    }
}
