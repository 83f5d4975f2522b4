//! Computes embeddings with an OpenAI-compatible endpoint, so that no replica depends on a model.

use std::fmt;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use recallstore_client::api::{Embedding, is_loopback_host, strip_brackets};
use reqwest::header::RETRY_AFTER;
use reqwest::{StatusCode, Url};
use serde::Deserialize;
use serde_json::json;
use tokio::time::{Instant, sleep};

/// Not an option, because other users of the machine can read a command line.
const API_KEY_VARIABLE: &str = "RECALLSTORE_EMBEDDING_API_KEY";
const INITIAL_BACKOFF: Duration = Duration::from_millis(100);
const MAX_BACKOFF: Duration = Duration::from_secs(5);
/// An endpoint that is down is reported within a second, while one that is busy gets the timeout.
const MAX_CONNECT_ATTEMPT_COUNT: u32 = 3;

#[derive(clap::Args)]
#[command(next_help_heading = "Embedding model")]
pub struct EmbeddingArguments {
    /// An OpenAI-compatible endpoint that embeds the texts, such as http://127.0.0.1:11434/v1. Its
    /// key, if any, is RECALLSTORE_EMBEDDING_API_KEY
    #[arg(long, value_name = "URL", env = "RECALLSTORE_EMBEDDING_URL")]
    #[arg(requires = "embedding_model")]
    embedding_url: Option<Url>,
    /// The name of the endpoint's model, which must have the cluster's dimension
    #[arg(long, value_name = "NAME", env = "RECALLSTORE_EMBEDDING_MODEL")]
    #[arg(requires = "embedding_url")]
    embedding_model: Option<String>,
}

impl EmbeddingArguments {
    /// Returns `None` without the options. `timeout` limits one request with all of its attempts.
    pub fn create_embedder(self, timeout: Duration) -> Result<Option<Embedder>> {
        let Some((mut url, model)) = self.embedding_url.zip(self.embedding_model) else {
            return Ok(None);
        };
        ensure!(
            matches!(url.scheme(), "http" | "https") && url.authority().find('@').is_none(),
            "--embedding-url must be http[s]://HOST[:PORT][/PATH], with any key in \
             {API_KEY_VARIABLE}"
        );
        let base_path = url.path().trim_end_matches('/').trim_end_matches("/embeddings");
        url.set_path(&format!("{base_path}/embeddings"));
        let api_key = std::env::var(API_KEY_VARIABLE).ok().filter(|key| !key.is_empty());
        let is_local = url.host_str().map(strip_brackets).is_some_and(is_loopback_host);
        let uses_tls = url.scheme() == "https";
        ensure!(
            uses_tls || is_local || api_key.is_none(),
            "--embedding-url would send {API_KEY_VARIABLE} unencrypted; use https"
        );
        #[allow(deprecated, reason = "ring lacks post-quantum key exchange, as the server does")]
        let _ = rustls::crypto::ring::default_provider().install_default();
        let mut builder = reqwest::Client::builder().redirect(reqwest::redirect::Policy::none());
        if !uses_tls {
            // Loading the system's certificates takes longer than a local request.
            builder = builder.tls_certs_only([]);
        }
        if is_local {
            builder = builder.no_proxy();
        }
        let client = builder.build().context("cannot create the client of --embedding-url")?;
        Ok(Some(Embedder { client, url, model, api_key, timeout }))
    }
}

/// Marks an error after which the same request can succeed later.
#[derive(Debug)]
pub struct EndpointUnavailable;

impl fmt::Display for EndpointUnavailable {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("the embedding endpoint is unavailable")
    }
}

/// Marks an error that one text can cause, for example by exceeding the model's context.
#[derive(Debug)]
pub struct InputRefused;

impl fmt::Display for InputRefused {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("the embedding endpoint refused the input")
    }
}

#[derive(Deserialize)]
struct EmbeddingList {
    data: Vec<IndexedEmbedding>,
}

#[derive(Deserialize)]
struct IndexedEmbedding {
    /// Some endpoints omit a zero.
    #[serde(default)]
    index: usize,
    embedding: Embedding,
}

pub struct Embedder {
    client: reqwest::Client,
    url: Url,
    model: String,
    api_key: Option<String>,
    timeout: Duration,
}

impl Embedder {
    /// Returns `None` for a blank `text`, which endpoints refuse.
    pub async fn embed_text(&self, text: &str) -> Result<Option<Embedding>> {
        if text.trim().is_empty() {
            return Ok(None);
        }
        Ok(self.embed_texts(&[text]).await?.pop())
    }

    /// Returns one embedding for each of `texts`, in their order.
    pub async fn embed_texts(&self, texts: &[&str]) -> Result<Vec<Embedding>> {
        let body = self.fetch_response(&json!({"model": self.model, "input": texts})).await?;
        let EmbeddingList { mut data } = serde_json::from_slice(&body)
            .with_context(|| format!("{} returned no list of embeddings", self.describe_url()))?;
        data.sort_by_key(|item| item.index);
        ensure!(
            data.iter().map(|item| item.index).eq(0..texts.len()),
            "{} returned {} embeddings for {} texts, but must return one with each text's index",
            self.describe_url(),
            data.len(),
            texts.len()
        );
        Ok(data.into_iter().map(|item| item.embedding).collect())
    }

    async fn fetch_response(&self, body: &serde_json::Value) -> Result<bytes::Bytes> {
        let deadline = Instant::now() + self.timeout;
        let (mut backoff, mut connect_failure_count) = (INITIAL_BACKOFF, 0);
        loop {
            let (error, min_delay) = match self.send_attempt(body, deadline).await {
                Ok((status, _, content)) if status.is_success() => return Ok(content),
                Ok((status, retry_after, content)) => {
                    let (url, text) = (self.describe_url(), String::from_utf8_lossy(&content));
                    let error = anyhow!("{url} answered {status}: {:.300}", text.trim());
                    match status.as_u16() {
                        408 | 429 | 500.. => (error, retry_after),
                        400 | 413 | 422 => return Err(error.context(InputRefused)),
                        401 | 403 => bail!("{error}; check {API_KEY_VARIABLE}"),
                        _ => bail!("{error}; check --embedding-url and --embedding-model"),
                    }
                }
                Err(error) => {
                    connect_failure_count += u32::from(error.is_connect());
                    (anyhow!(error.without_url()).context(self.describe_url()), Duration::ZERO)
                }
            };
            let delay = backoff.max(min_delay);
            if connect_failure_count == MAX_CONNECT_ATTEMPT_COUNT
                || delay >= deadline.saturating_duration_since(Instant::now())
            {
                return Err(error.context(EndpointUnavailable));
            }
            sleep(delay).await;
            backoff = MAX_BACKOFF.min(2 * backoff);
        }
    }

    /// Returns the response's status, `Retry-After` and body.
    async fn send_attempt(
        &self,
        body: &serde_json::Value,
        deadline: Instant,
    ) -> reqwest::Result<(StatusCode, Duration, bytes::Bytes)> {
        let mut request = self.client.post(self.url.clone()).json(body);
        if let Some(api_key) = &self.api_key {
            request = request.bearer_auth(api_key.trim());
        }
        let response =
            request.timeout(deadline.saturating_duration_since(Instant::now())).send().await?;
        let retry_after = (response.headers().get(RETRY_AFTER))
            .and_then(|value| value.to_str().ok()?.parse().ok())
            .map_or(Duration::ZERO, Duration::from_secs);
        Ok((response.status(), retry_after, response.bytes().await?))
    }

    /// Omits the query, which can hold a key.
    fn describe_url(&self) -> String {
        self.url.origin().ascii_serialization() + self.url.path()
    }
}
