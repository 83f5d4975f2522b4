//! The Rust client against real shards.

use recallstore_client::api::{AssistantSelection, MemoryBody, SearchRequest};
use recallstore_client::{Client, ClientOptions, ErrorCode, Session, SessionToken, WriteOptions};
use recallstore_testkit::{Cluster, DEFAULT_TIMEOUT};
use tokio::time::timeout;

use crate::support::*;

/// One name in each shard. In UTF-16 order, the emoji would precede the second boundary.
const ASSISTANTS: [&str; 3] = ["ada", "مرحبا", "😀"];

fn start_shards() -> Cluster {
    configure_cluster(1, 3).with_shard_boundaries(&["m", "\u{fef5}"]).start().unwrap()
}

fn create_client(cluster: &Cluster, region: Option<&str>) -> Client {
    let region = region.map(str::to_owned);
    let options = ClientOptions { region, timeout: DEFAULT_TIMEOUT, ..ClientOptions::default() };
    Client::new([&cluster["r1-1"].url], cluster.admin_key(), options).unwrap()
}

/// Puts `text` into each shard and reads it back. Returns the token of the last response.
async fn write_and_read(session: &Session, text: &str) -> String {
    let mut token = String::new();
    for assistant in ASSISTANTS {
        let memory = MemoryBody { text: text.to_owned(), ..MemoryBody::default() };
        session.put_memory(assistant, "m", &memory, WriteOptions::default()).await.unwrap();
        let response = session.get_memory(assistant, "m").await.unwrap().unwrap();
        assert_eq!(response.memory.text, text);
        token = response.read.token;
    }
    token
}

/// `session` must have used all shards.
async fn wait_for_direct_routing(session: &Session) {
    // A direct request has only the latest part beside its own, and no forwarder returns others.
    let is_direct = async || {
        let search = SearchRequest { text: Some("tea".to_owned()), ..SearchRequest::default() };
        let json = session.search_memories_as_json(ASSISTANTS[2], &search).await.unwrap();
        !str::from_utf8(&json).unwrap().contains(".s01")
    };
    timeout(DEFAULT_TIMEOUT, async { while !is_direct().await {} }).await.unwrap();
}

#[tokio::test]
async fn a_routing_client_needs_its_own_url_only_for_the_map() {
    let cluster = start_shards();
    let session = create_client(&cluster, Some("r1")).create_session();
    write_and_read(&session, "tea").await;
    wait_for_direct_routing(&session).await;
    cluster["r1-1"].kill();
    for assistant in ASSISTANTS {
        let response = session.get_memory(assistant, "m").await.unwrap().unwrap();
        assert_eq!(response.memory.text, "tea");
    }
}

#[tokio::test]
async fn the_token_of_any_response_continues_the_session_in_all_shards() {
    let cluster = start_shards();
    for region in [None, Some("r1")] {
        let (client, text) = (create_client(&cluster, region), format!("tea {region:?}"));
        let token = write_and_read(&client.create_session(), &text).await;
        assert_eq!(token.split(',').count(), ASSISTANTS.len(), "{token}");

        let session = client.resume_session(SessionToken::import(&token).unwrap());
        let search = SearchRequest {
            text: Some("tea".to_owned()),
            assistants: Some(AssistantSelection::All),
            ..SearchRequest::default()
        };
        let results = session.search_across_assistants(&search).await.unwrap().results;
        assert_eq!(Vec::from_iter(results.iter().map(|memory| &*memory.text)), [&*text; 3]);
    }
}

/// Each part has a wrong signature, as after a new token key.
#[tokio::test]
async fn an_invalid_token_is_reported_once_for_all_shards() {
    let cluster = start_shards();
    let client = create_client(&cluster, Some("r1"));
    let session = client.create_session();
    write_and_read(&session, "tea").await;
    wait_for_direct_routing(&session).await;
    let corrupt_part = |part: &str| {
        let (payload, shard_id) = part.split_once('.').unwrap();
        format!("{}AAAAAAAA.{shard_id}", &payload[..payload.len() - 8])
    };
    let parts = Vec::from_iter(session.token().export().split(',').map(corrupt_part));
    let session = client.resume_session(SessionToken::import(&parts.join(",")).unwrap());
    let error = session.get_memory(ASSISTANTS[0], "m").await.unwrap_err();
    assert_eq!(error.refusal_code(), Some(ErrorCode::InvalidToken));
    write_and_read(&session, "coffee").await;
}
