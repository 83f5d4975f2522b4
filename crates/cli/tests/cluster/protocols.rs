//! The Rust client gets the same answers by every protocol, directly and through a forwarder.

use recallstore_client::api::{
    BatchOperation, BatchRequest, Embedding, ListRequest, MemoryBody, SearchRequest,
};
use recallstore_client::{Client, ClientOptions, Session, WriteOptions};
use recallstore_testkit::{Cluster, DEFAULT_TIMEOUT};
use serde_json::value::to_raw_value;
use serde_json::{json, to_value};

use crate::support::*;

/// One name in each shard.
const ASSISTANTS: [&str; 2] = ["ada", "zoë/\"1\""];

/// Returns a session for the framed protocol, one for HTTP/2 and one for HTTP/1.1.
fn create_sessions(cluster: &Cluster) -> [Session; 3] {
    [(true, true), (false, true), (true, false)].map(
        |(is_framed_protocol_enabled, is_http2_enabled)| {
            let options = ClientOptions {
                is_framed_protocol_enabled,
                is_http2_enabled,
                timeout: DEFAULT_TIMEOUT,
                ..ClientOptions::default()
            };
            Client::new([&cluster["r1-1"].url], cluster.admin_key(), options)
                .unwrap()
                .create_session()
        },
    )
}

#[tokio::test]
async fn searches_and_lists_are_equal_by_every_protocol() {
    let cluster = configure_cluster(1, 2).with_shard_boundaries(&["m"]).start().unwrap();
    let (sessions, options) = (create_sessions(&cluster), WriteOptions::default());
    let build_vector =
        |index: usize| Embedding((0..384).map(|i| (i * index % 7 + 1) as f32).collect());
    for assistant in ASSISTANTS {
        let build_add = |index: usize| BatchOperation {
            text: Some(format!("note {index} \"é\"\n\0 {}", "tea ".repeat(index % 3 * 4000))),
            metadata: (index > 0).then(|| to_raw_value(&json!({"index": [index, null]})).unwrap()),
            embedding: [None, Some(None), Some(Some(build_vector(index)))][index % 3].clone(),
            ..BatchOperation::default()
        };
        let batch = BatchRequest { operations: (0..200).map(build_add).collect() };
        sessions[0].write_batch(assistant, &batch, options).await.unwrap();
        // A body of this size shares a connection, but is deferred.
        let memory = MemoryBody { text: "note ".repeat(10_000), ..MemoryBody::default() };
        for session in &sessions {
            session.add_memory(assistant, &memory, options).await.unwrap();
        }

        let keywords = Some("note tea".to_owned());
        let by_vector = SearchRequest { embedding: Some(build_vector(3)), ..Default::default() };
        for search in [
            SearchRequest { text: Some("note".into()), ..Default::default() },
            SearchRequest { min_score: Some(1.0), ..by_vector.clone() },
            // This response exceeds the window of a stream.
            SearchRequest { keywords, k: Some(1000), include_embedding: true, ..by_vector },
        ] {
            let mut answers = Vec::new();
            for session in &sessions {
                let response = session.search_memories(assistant, &search).await.unwrap();
                let count = response.skipped_count;
                assert!(response.read.watermark.0.iter().any(|(_, sequence)| sequence.0 > 0));
                answers.push((to_value(response.results).unwrap(), count));
            }
            assert!(answers[0] == answers[1] && answers[0] == answers[2], "{search:?}");
        }
        let listing = ListRequest { limit: Some(1000), ..ListRequest::default() };
        for session in &sessions {
            assert_eq!(
                session.list_memories(assistant, &listing).await.unwrap().memories.len(),
                203
            );
        }
    }
}

#[tokio::test]
async fn whitespace_around_a_key_is_ignored_by_every_protocol() {
    let cluster = configure_cluster(1, 2).start().unwrap();
    let sessions = create_sessions(&cluster);
    let key = sessions[0].generate_idempotency_key().await.unwrap();
    let memory = MemoryBody { text: "note".into(), ..MemoryBody::default() };
    let mut ids = Vec::new();
    for session in &sessions {
        for key in [key.clone(), format!("{key} "), format!("\t {key}")] {
            let options = WriteOptions { idempotency_key: Some(&key), ..WriteOptions::default() };
            ids.push(session.add_memory("ada", &memory, options).await.unwrap().id);
        }
    }
    assert!(ids.iter().all(|id| *id == ids[0]), "{ids:?}");
}
