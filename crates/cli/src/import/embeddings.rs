//! Gives the lines without an `embedding` that of an embedding endpoint.

use anyhow::{Context, Result, anyhow};
use futures_util::future::try_join_all;
use recallstore_client::api::Embedding;
use recallstore_model::limits::check_embedding;
use tokio::sync::Semaphore;

use super::parser::Line;
use super::reader::RecordUnit;
use crate::embedding::{Embedder, InputRefused};

/// The default limit of Text Embeddings Inference, and below those of other endpoints.
const MAX_BATCH_TEXT_COUNT: usize = 32;
const MAX_REQUEST_COUNT: usize = 8;
/// The relative distance up to which two embeddings of one text count as those of one model, whose
/// output varies with the other texts of a request and with the hardware.
const MAX_EMBEDDING_NOISE: f32 = 0.03;

pub struct LineEmbedder {
    embedder: Embedder,
    dimension: usize,
    unit: RecordUnit,
    requests: Semaphore,
}

impl LineEmbedder {
    /// Embeds one text first, so that a wrong endpoint or model is not blamed on a line.
    pub async fn connect(embedder: Embedder, dimension: usize, unit: RecordUnit) -> Result<Self> {
        let sample = embedder.embed_texts(&["text"]).await?;
        check_embedding(&sample[0].0, dimension).context("--embedding-model does not fit")?;
        Ok(Self { embedder, dimension, unit, requests: Semaphore::new(MAX_REQUEST_COUNT) })
    }

    /// Replaces each line whose text the endpoint refuses with an error.
    pub async fn embed_lines(&self, lines: &mut [Result<Line>]) -> Result<()> {
        let mut pending = Vec::new();
        for result in lines {
            match result {
                Ok(Line { record, .. }) if record.embedding.is_some() => {}
                Ok(Line { record, .. }) if record.text.trim().is_empty() => {
                    record.embedding = Some(None);
                }
                Ok(_) => pending.push(result),
                Err(_) => {}
            }
        }
        let batches = pending.chunks_mut(MAX_BATCH_TEXT_COUNT);
        try_join_all(batches.map(|batch| self.embed_batch(batch))).await.map(drop)
    }

    async fn embed_batch(&self, batch: &mut [&mut Result<Line>]) -> Result<()> {
        let _permit = self.requests.acquire().await?;
        let texts = Vec::from_iter(batch.iter().flat_map(|line| &**line).map(get_text));
        let embeddings = match self.embedder.embed_texts(&texts).await {
            Err(error) if error.is::<InputRefused>() => self.embed_separately(&texts).await?,
            result => result?.into_iter().map(Ok).collect(),
        };
        for (result, embedding) in batch.iter_mut().zip(embeddings) {
            let Ok(line) = result else { continue };
            let check_values = |embedding: Embedding| {
                Ok(check_embedding(&embedding.0, self.dimension).map(|()| embedding)?)
            };
            match embedding.and_then(check_values) {
                Ok(embedding) => line.record.embedding = Some(Some(embedding)),
                Err(error) => **result = Err(anyhow!("{} {}: {error:#}", self.unit, line.number)),
            }
        }
        Ok(())
    }

    async fn embed_separately(&self, texts: &[&str]) -> Result<Vec<Result<Embedding>>> {
        let mut results = Vec::new();
        for text in texts {
            results.push(match self.embedder.embed_texts(&[text]).await {
                Err(error) if error.is::<InputRefused>() => Err(error),
                result => Ok(result?.remove(0)),
            });
        }
        Ok(results)
    }
}

fn get_text(line: &Line) -> &str {
    &line.record.text
}

pub fn differ_only_by_noise(first: &[f32], second: &[f32]) -> bool {
    let squared_distance: f32 = first.iter().zip(second).map(|(a, b)| (a - b).powi(2)).sum();
    let squared_norm: f32 = first.iter().map(|value| value.powi(2)).sum();
    squared_distance <= MAX_EMBEDDING_NOISE.powi(2) * squared_norm
}
