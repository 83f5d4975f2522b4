//! Which idempotency key each attempt of a write has.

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
