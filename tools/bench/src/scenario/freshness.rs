//! Measures the time from sending a write until a search finds it on every replica.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use recallstore_client::api::{MemoryBody, SearchRequest};
use recallstore_client::{Client, WriteOptions};
use tokio::task::JoinSet;

use crate::driver::{RecallstoreTarget, Target};
use crate::figures::Figures;
use crate::statistics::{Series, summarize_series};
use crate::threads::run_on_threads;

const PROBE_INTERVAL: Duration = Duration::from_millis(10);

pub fn measure_freshness(target: &RecallstoreTarget, duration: Duration) -> Result<Figures> {
    let series = run_on_threads(target, 1, |_, _| {
        // One client for each replica, so that no request fails over.
        let create_client =
            |index| Ok(target.select_replicas(index..index + 1).create_driver()?.client);
        let clients: Result<_> = (0..target.replica_count()).map(create_client).collect();
        async move { send_probes(clients?, duration).await }
    })?;
    let summary = summarize_series(&series);
    Ok(Figures::new("freshness")
        .with("probes", summary.success_count as f64)
        .with("p50_ms", summary.p50_ms)
        .with("p99_ms", summary.p99_ms)
        .with("max_ms", summary.max_ms))
}

async fn send_probes(mut clients: Vec<Client>, duration: Duration) -> Result<Series> {
    let (start, mut probes) = (Instant::now(), JoinSet::new());
    let mut interval = tokio::time::interval(PROBE_INTERVAL);
    while start.elapsed() < duration {
        interval.tick().await;
        clients.rotate_left(1);
        probes.spawn(time_probe(clients.clone()));
    }
    let mut series = Series::default();
    for latency in probes.join_all().await {
        series.record_result(0, Ok(latency?));
    }
    Ok(series)
}

/// Writes through the first client. The token makes each replica wait for that write.
async fn time_probe(clients: Vec<Client>) -> Result<Duration> {
    let (start, assistant) = (Instant::now(), format!("probe-{:x}", fastrand::u64(..)));
    let writer = clients[0].create_session();
    let body = MemoryBody { text: "probe".to_owned(), ..MemoryBody::default() };
    writer.add_memory(&assistant, &body, WriteOptions::default()).await?;
    let create_search = |client: &Client| {
        let (reader, assistant) =
            (client.resume_session(writer.token().clone()), assistant.clone());
        let request = SearchRequest { text: Some(body.text.clone()), ..SearchRequest::default() };
        async move { reader.search_memories(&assistant, &request).await }
    };
    for response in clients.iter().map(create_search).collect::<JoinSet<_>>().join_all().await {
        ensure!(!response?.results.is_empty(), "a search missed the write to {assistant}");
    }
    Ok(start.elapsed())
}
