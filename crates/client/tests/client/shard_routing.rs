//! Direct routing to shards, and what the client concludes from forwarded responses.

use recallstore_client::api::{ErrorDetail, SearchRequest};
use recallstore_client::{Client, ClientOptions, Error, ErrorCode, Session};
use recallstore_model::StoreError;
use serde_json::{Value, json};
use tokio::task::JoinHandle;

use crate::mock::*;

const SHARDS_PATH: &str = "/v1/shards";

fn describe_shard(id: &str, start: &str, end: Option<&str>, urls: &[&str]) -> Value {
    let describe_member = |url| json!({"name": "r1-1", "region": "r1", "url": url});
    let members = Vec::from_iter(urls.iter().map(describe_member));
    json!({"id": id, "start": start, "end": end, "members": members})
}

fn create_routing_session(seed: &MockReplica) -> Session {
    let options = ClientOptions { region: Some("r1".to_owned()), ..build_untimed_options() };
    Client::new([&seed.url], "key", options).unwrap().create_session()
}

fn spawn_search_of(session: &Session, assistant: &str) -> JoinHandle<Result<(), Error>> {
    let (session, assistant) = (session.clone(), assistant.to_owned());
    tokio::spawn(async move {
        session.search_memories(&assistant, &SearchRequest::default()).await.map(drop)
    })
}

fn is_direct(request: &MockRequest) -> bool {
    request.get_header("recall-direct").is_some()
}

fn send_redirect(request: MockRequest, owners: &[Value]) {
    assert!(is_direct(&request));
    let error = ErrorDetail::from(StoreError::new(ErrorCode::WrongShard, "scripted"));
    request.send_response(421, json!({"error": error, "shards": owners}));
}

/// Searches `assistant` until `owner` gets a direct request. Meanwhile `seed` answers the forwarded
/// searches, and the requests for the map with `shards`. Returns the number of the latter.
async fn wait_for_route(
    session: &Session,
    assistant: &str,
    [seed, owner]: [&mut MockReplica; 2],
    shards: &[Value],
) -> usize {
    let mut map_request_count = 0;
    let mut search = spawn_search_of(session, assistant);
    loop {
        tokio::select! {
            request = seed.receive_request() => {
                if request.head.uri.path() == SHARDS_PATH {
                    map_request_count += 1;
                    request.send_response(200, json!({"shard_id": "s", "shards": shards}));
                    continue;
                }
                assert!(!is_direct(&request));
                request.send_success("");
                search.await.unwrap().unwrap();
                search = spawn_search_of(session, assistant);
            }
            request = owner.receive_request() => {
                assert!(is_direct(&request));
                request.send_success("");
                search.await.unwrap().unwrap();
                return map_request_count;
            }
        }
    }
}

/// Returns the next request that is not for the map, and leaves those for the map unanswered.
async fn receive_data_request(
    seed: &mut MockReplica,
    ignored: &mut Vec<MockRequest>,
) -> MockRequest {
    loop {
        let request = seed.receive_request().await;
        if request.head.uri.path() != SHARDS_PATH {
            return request;
        }
        ignored.push(request);
    }
}

/// In UTF-16 order, the emoji would precede the boundary, which is an Arabic presentation form.
#[tokio::test]
async fn names_are_routed_in_the_order_of_their_utf_8_bytes() {
    let [mut seed, mut lower, mut upper] = std::array::from_fn(|_| MockReplica::start(None));
    let shards = [
        describe_shard("s0", "", Some("\u{fef5}"), &[&lower.url]),
        describe_shard("s1", "\u{fef5}", None, &[&upper.url]),
    ];
    let session = create_routing_session(&seed);
    wait_for_route(&session, "a", [&mut seed, &mut lower], &shards).await;
    for (assistant, is_upper) in
        [("مرحبا", false), ("\u{fef4}z", false), ("\u{fef5}", true), ("😀", true)]
    {
        let search = spawn_search_of(&session, assistant);
        let owner = if is_upper { &mut upper } else { &mut lower };
        owner.receive_request().await.send_success("");
        search.await.unwrap().unwrap();
    }
    assert_eq!(seed.count_requests(), 0);
}

#[tokio::test]
async fn a_redirect_outlasts_an_older_map_and_concurrent_calls_share_one_request_for_it() {
    let [mut seed, mut parent, mut child] = std::array::from_fn(|_| MockReplica::start(None));
    let old_map = [describe_shard("s", "", None, &[&parent.url])];
    let session = create_routing_session(&seed);
    wait_for_route(&session, "z", [&mut seed, &mut parent], &old_map).await;

    let searches = Vec::from_iter((0..50).map(|_| spawn_search_of(&session, "z")));
    let mut refused = Vec::new();
    for _ in &searches {
        refused.push(parent.receive_request().await);
    }
    let owners = [describe_shard("s1", "m", None, &[&child.url])];
    refused.into_iter().for_each(|request| send_redirect(request, &owners));
    for _ in &searches {
        child.receive_request().await.send_success("");
    }
    for search in searches {
        search.await.unwrap().unwrap();
    }

    // The calls continue until the reload starts, and while it waits for its answer.
    let mut search_child = async || {
        let search = spawn_search_of(&session, "z");
        child.receive_request().await.send_success("");
        search.await.unwrap().unwrap();
    };
    while seed.count_requests() == 0 {
        search_child().await;
    }
    for _ in 0..50 {
        search_child().await;
    }
    let map_request = seed.receive_request().await;
    assert_eq!((map_request.head.uri.path(), seed.count_requests()), (SHARDS_PATH, 0));
    map_request.send_response(200, json!({"shard_id": "s", "shards": old_map}));
    for _ in 0..50 {
        search_child().await;
    }
    assert_eq!(parent.count_requests(), 0);
}

#[tokio::test]
async fn a_range_that_the_map_omits_is_forwarded_until_a_newer_map_has_it() {
    let [mut seed, mut lower, mut upper] = std::array::from_fn(|_| MockReplica::start(None));
    let shards = [
        describe_shard("s0", "", Some("m"), &[&lower.url]),
        describe_shard("s1", "m", None, &[&upper.url]),
    ];
    let session = create_routing_session(&seed);
    wait_for_route(&session, "a", [&mut seed, &mut lower], &shards[..1]).await;
    assert_eq!(wait_for_route(&session, "z", [&mut seed, &mut upper], &shards).await, 1);
    assert_eq!(lower.count_requests(), 0);
}

#[tokio::test]
async fn a_redirect_to_a_removed_member_ends_at_another_replica() {
    let [mut seed, mut parent] = std::array::from_fn(|_| MockReplica::start(None));
    let (_socket, removed_url) = reserve_port();
    let session = create_routing_session(&seed);
    let shards = [describe_shard("s", "", None, &[&parent.url])];
    wait_for_route(&session, "z", [&mut seed, &mut parent], &shards).await;

    let search = spawn_search_of(&session, "z");
    send_redirect(
        parent.receive_request().await,
        &[describe_shard("s1", "m", None, &[&removed_url])],
    );
    let request = receive_data_request(&mut seed, &mut Vec::new()).await;
    assert!(!is_direct(&request));
    request.send_success("");
    search.await.unwrap().unwrap();
}

#[tokio::test]
async fn a_write_in_doubt_keeps_its_key_through_redirects_that_form_a_loop() {
    let [mut seed, mut first, mut second] = std::array::from_fn(|_| MockReplica::start(None));
    let session = create_routing_session(&seed);
    let shards = [describe_shard("s", "", None, &[&second.url, &first.url])];
    // The hash of the assistant selects `first`.
    wait_for_route(&session, "assistant", [&mut seed, &mut first], &shards).await;

    let write = spawn_write(&session);
    let lost = first.receive_request().await;
    let key = lost.get_key();
    lost.send_error(ErrorCode::ReplicationTimeout);
    let child = [describe_shard("s0", "", Some("m"), &[&second.url])];
    for owners in [&child, &shards] {
        let request = second.receive_request().await;
        assert_eq!(request.get_key(), key);
        send_redirect(request, owners);
    }
    let request = receive_data_request(&mut seed, &mut Vec::new()).await;
    assert!(!is_direct(&request) && !request.is_first_attempt());
    assert_eq!(request.get_key(), key);
    request.send_success("receipt");
    assert_eq!(write.await.unwrap().unwrap(), "receipt");
}

#[tokio::test]
async fn a_forwarded_refusal_does_not_make_the_client_avoid_the_forwarder() {
    let ([mut first, mut second], session) = start_replicas(build_untimed_options());
    for is_forwarded in [true, false] {
        let search = spawn_search(&session);
        let mut request = first.receive_request().await;
        request.is_forwarded = is_forwarded;
        request.send_error(ErrorCode::NoPeer);
        second.receive_request().await.send_success("");
        search.await.unwrap().unwrap();
    }
    let search = spawn_search(&session);
    second.receive_request().await.send_success("");
    search.await.unwrap().unwrap();
    assert_eq!(first.count_requests(), 0);
}
