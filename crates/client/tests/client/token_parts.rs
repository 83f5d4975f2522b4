//! Sessions whose token has more parts than fit in the headers of a request.

use recallstore_client::api::{AssistantSelection, ErrorDetail, SearchRequest};
use recallstore_client::{Client, ErrorCode, Session, SessionToken};
use recallstore_model::{StoreError, build_shards, compute_default_boundaries};
use serde_json::{Value, json};

use crate::mock::*;

/// Returns a session with a part of 150 characters for each of 300 shards, and those parts.
fn resume_wide_session(replicas: &[&MockReplica]) -> (Session, Vec<String>) {
    let shards = build_shards(&compute_default_boundaries(300).unwrap()).unwrap();
    let parts = Vec::from_iter(shards.iter().map(|shard| format!("{:A<140}.{}", "", shard.id)));
    let urls = replicas.iter().map(|replica| &replica.url);
    let client = Client::new(urls, "key", build_untimed_options()).unwrap();
    (client.resume_session(SessionToken::import(&parts.join(",")).unwrap()), parts)
}

fn list_sent_parts(request: &MockRequest) -> Vec<String> {
    let lines = request.head.headers.get_all("recall-token").iter();
    let lines = lines.map(|line| line.to_str().unwrap()).inspect(|line| assert!(line.len() < 4000));
    lines.flat_map(|line| line.split(',')).map(str::to_owned).collect()
}

fn get_shard_id(part: &str) -> &str {
    part.split_once('.').unwrap().1
}

fn require_parts(request: MockRequest, parts: &[String]) {
    let mut error = ErrorDetail::from(StoreError::new(ErrorCode::TokenPartRequired, "scripted"));
    error.shard_ids = parts.iter().map(|part| get_shard_id(part).parse().unwrap()).collect();
    request.send_response(409, json!({ "error": error }));
}

#[tokio::test]
async fn a_write_in_doubt_is_repeated_with_the_required_part_and_the_same_key() {
    let [mut first, mut second] = std::array::from_fn(|_| MockReplica::start(None));
    let (session, parts) = resume_wide_session(&[&first, &second]);
    let write = spawn_write(&session);
    let lost = first.receive_request().await;
    let (key, sent) = (lost.get_key(), list_sent_parts(&lost));
    let placeholder = format!(".{}", get_shard_id(&parts[200]));
    assert!(sent.len() == parts.len() && sent.contains(&placeholder));
    assert!(
        sent.iter().filter(|part| !part.starts_with('.')).map(String::len).sum::<usize>() <= 6000
    );
    drop(lost);
    require_parts(second.receive_request().await, &parts[200..=200]);

    let request = second.receive_request().await;
    let sent = list_sent_parts(&request);
    assert!(sent.contains(&parts[200]) && request.get_key() == key);
    let new_part = format!("{:B<140}{placeholder}", "");
    request.send_success(&sent.join(",").replace(&parts[200], &new_part));
    let mut expected = parts;
    expected[200] = new_part;
    expected.sort();
    for token in [write.await.unwrap().unwrap(), session.token().export()] {
        let mut actual = Vec::from_iter(token.split(','));
        actual.sort();
        assert_eq!(actual, expected);
    }
}

#[tokio::test]
async fn a_search_of_all_shards_sends_their_parts_in_its_body() {
    let mut replica = MockReplica::start(None);
    let (session, parts) = resume_wide_session(&[&replica]);
    let search = SearchRequest { assistants: Some(AssistantSelection::All), ..Default::default() };
    let (result, ()) = tokio::join!(session.search_across_assistants(&search), async {
        require_parts(replica.receive_request().await, &parts);
        let request = replica.receive_request().await;
        assert!(list_sent_parts(&request).is_empty());
        let body: Value = serde_json::from_slice(&request.body).unwrap();
        assert_eq!(body, json!({"assistants": "all", "token": parts.join(",")}));
        request.send_success(&parts.join(","));
    });
    result.unwrap();
}

#[tokio::test]
async fn a_replica_that_requires_a_sent_part_again_ends_the_call() {
    let mut replica = MockReplica::start(None);
    let (session, parts) = resume_wide_session(&[&replica]);
    let search = spawn_search(&session);
    for _ in 0..2 {
        require_parts(replica.receive_request().await, &parts[200..=200]);
    }
    let error = search.await.unwrap().unwrap_err();
    assert_eq!(error.refusal_code(), Some(ErrorCode::TokenPartRequired));
}
