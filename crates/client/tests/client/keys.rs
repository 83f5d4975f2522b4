//! Which idempotency key each attempt of a write has.

use std::sync::atomic::Ordering;
use std::time::Duration;

use recallstore_client::api::DeleteMatchingRequest;
use recallstore_client::{Client, ClientOptions, Error, ErrorCode, SessionToken, WriteOptions};
use recallstore_model::{Timestamp, TimestampedKey, Token, TokenKey};

use crate::mock::*;

#[tokio::test]
async fn key_of_an_attempt_in_doubt_is_kept_and_reported() {
    let options = ClientOptions { max_round_count: 1, ..build_untimed_options() };
    let ([mut first, mut second, mut third], session) = start_replicas(options);
    let write = spawn_write(&session);
    let lost = first.receive_request().await;
    let key = lost.get_key();
    assert!((SERVER_TIME..2 * SERVER_TIME).contains(&lost.get_key_time()));
    drop(lost);
    for replica in [&mut second, &mut third] {
        let retry = replica.receive_request().await;
        assert!(retry.get_key() == key && !retry.is_first_attempt());
        retry.send_invalid_timestamp(7);
    }
    let Err(Error::Unknown(unknown)) = write.await.unwrap() else { panic!("the outcome is known") };
    assert_eq!(unknown.idempotency_key, key);

    let _next_write = spawn_write(&session);
    assert_ne!(second.receive_request().await.get_key(), key);
}

#[tokio::test]
async fn refused_key_is_replaced() {
    let ([mut first, mut second], session) = start_replicas(build_untimed_options());
    let _write = spawn_write(&session);
    first.receive_request().await.send_invalid_timestamp(3 * SERVER_TIME);
    let retry = first.receive_request().await;
    assert!(retry.get_key_time() == 3 * SERVER_TIME && !retry.is_first_attempt());
    retry.send_error(ErrorCode::NoPeer);
    let retry = second.receive_request().await;
    assert!(retry.get_key_time() < 2 * SERVER_TIME && retry.is_first_attempt());
}

#[tokio::test]
async fn key_of_the_caller_is_never_replaced() {
    let ([mut first, second], session) = start_replicas(build_untimed_options());
    let key = session.generate_idempotency_key().await.unwrap();
    let options = WriteOptions { idempotency_key: Some(&key), ..Default::default() };
    let (result, ()) = tokio::join!(session.delete_memory("a", "m", options), async {
        let request = first.receive_request().await;
        assert!(request.get_key() == key && !request.is_first_attempt());
        request.send_invalid_timestamp(7);
    });
    assert_eq!(result.unwrap_err().refusal_code(), Some(ErrorCode::InvalidTimestamp));
    assert_eq!(second.count_requests(), 0);
}

#[tokio::test]
async fn key_is_later_than_every_part_of_the_token() {
    let (replica, token_time) = (MockReplica::start(None), 3 * SERVER_TIME);
    let parts = [token_time, 1].map(|time| {
        let mut token = Token::default();
        token.timestamp = Timestamp(time);
        token.encode(&TokenKey([7; 32]))
    });
    let client = Client::new([&replica.url], "key", build_untimed_options()).unwrap();
    let session = client.resume_session(SessionToken::import(&parts.join(",")).unwrap());
    let key = session.generate_idempotency_key().await.unwrap();
    assert!(TimestampedKey::parse(key.as_bytes()).unwrap() > Some(Timestamp(token_time)));
}

#[tokio::test]
async fn opaque_key_keeps_its_time_while_an_attempt_is_in_doubt() {
    let ([mut first, mut second], session) = start_replicas(build_untimed_options());
    let options = WriteOptions { idempotency_key: Some("opaque"), ..Default::default() };
    let (result, ()) = tokio::join!(session.delete_memory("a", "m", options), async {
        let refused = first.receive_request().await;
        assert!(refused.get_header("recall-key-time").is_some() && refused.is_first_attempt());
        refused.send_invalid_timestamp(3 * SERVER_TIME);
        let check_attempt = |request: &MockRequest| {
            assert!(request.get_key() == "opaque" && !request.is_first_attempt());
            assert_eq!(request.get_header("recall-key-time"), Some((3 * SERVER_TIME).to_string()));
        };
        let lost = first.receive_request().await;
        check_attempt(&lost);
        drop(lost);
        let retry = second.receive_request().await;
        check_attempt(&retry);
        retry.send_success("a");
    });
    result.unwrap();
}

#[tokio::test]
async fn erase_delete_by_filter_and_new_key_fetch_the_time() {
    let ([mut replica], session) = start_replicas(build_untimed_options());
    session.generate_idempotency_key().await.unwrap();
    session.generate_idempotency_key().await.unwrap();
    let selection =
        DeleteMatchingRequest { filter: serde_json::from_str("{}").unwrap(), dry_run: false };
    let send_writes = async {
        session.erase_assistant("a", Default::default()).await.unwrap_err();
        session.delete_matching("a", &selection, Default::default()).await.unwrap_err();
    };
    tokio::join!(send_writes, async {
        for _ in 0..2 {
            replica.receive_request().await.send_error(ErrorCode::InvalidRequest);
        }
    });
    assert_eq!(replica.status_request_count.load(Ordering::Relaxed), 4);
}

#[tokio::test]
async fn slow_response_does_not_backdate_the_next_key() {
    const DELAY: Duration = Duration::from_millis(300);
    let ([mut replica], session) = start_replicas(build_untimed_options());
    let search = spawn_search(&session);
    let request = replica.receive_request().await;
    tokio::time::sleep(DELAY).await;
    request.send_success("a");
    search.await.unwrap().unwrap();
    let _write = spawn_write(&session);
    let _request = replica.receive_request().await;
    assert_eq!(replica.status_request_count.load(Ordering::Relaxed), 1);
}

#[tokio::test]
async fn key_covers_the_round_trip_of_a_fast_response() {
    const DELAY: Duration = Duration::from_millis(10);
    let ([mut replica], session) = start_replicas(build_untimed_options());
    let search = spawn_search(&session);
    let request = replica.receive_request().await;
    tokio::time::sleep(DELAY).await;
    request.send_success("a");
    search.await.unwrap().unwrap();
    let _write = spawn_write(&session);
    let key_time = Timestamp(replica.receive_request().await.get_key_time());
    // On a loaded machine the response is slow, and the client fetches the time instead.
    let has_new_sample = replica.status_request_count.load(Ordering::Relaxed) > 0;
    assert!(has_new_sample || key_time >= Timestamp(SERVER_TIME) + DELAY);
}

#[tokio::test]
async fn key_is_later_than_that_of_a_cancelled_write() {
    let ([mut replica], session) = start_replicas(build_untimed_options());
    let write = spawn_write(&session);
    replica.receive_request().await.send_invalid_timestamp(SERVER_TIME + 400_000_000);
    let cancelled = replica.receive_request().await;
    write.abort();
    write.await.unwrap_err();
    let _write = spawn_write(&session);
    assert!(replica.receive_request().await.get_key_time() > cancelled.get_key_time());
}
