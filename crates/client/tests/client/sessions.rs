use std::collections::BTreeSet;

use recallstore_client::{Client, Error, ErrorCode, SessionToken, WriteOptions};
use recallstore_model::{Incarnation, Sequence, Timestamp, Token, TokenKey};

use crate::mock::*;

#[tokio::test]
async fn concurrent_requests_lose_no_token() {
    let ([mut replica], session) = start_replicas(build_untimed_options());
    let writes = [spawn_write(&session), spawn_write(&session)];
    let requests = [replica.receive_request().await, replica.receive_request().await];
    let late_write = spawn_write(&session);
    let late_request = replica.receive_request().await;
    for (request, token) in requests.into_iter().zip(["a", "b"]) {
        request.send_success(token);
    }
    for write in writes {
        write.await.unwrap().unwrap();
    }

    let split_tokens = |text: &str| text.split(',').map(str::to_owned).collect::<BTreeSet<_>>();
    let search = spawn_search(&session);
    let request = replica.receive_request().await;
    assert_eq!(split_tokens(&request.get_header("recall-token").unwrap()), split_tokens("a,b"));
    late_request.send_success("c");
    late_write.await.unwrap().unwrap();
    request.send_success("ab");
    search.await.unwrap().unwrap();
    assert_eq!(split_tokens(&session.token().export()), split_tokens("ab,c"));
}

#[tokio::test]
async fn imported_token_is_sent_to_the_preferred_replica() {
    let (first, mut second) = (MockReplica::start(None), MockReplica::start(None));
    let client = Client::new([&first.url, &second.url], "key", build_untimed_options()).unwrap();
    let token = SessionToken::import("exported").unwrap();
    let _search = spawn_search(&client.with_preferred_replica(1).resume_session(token));
    assert_eq!(second.receive_request().await.get_header("recall-token").unwrap(), "exported");
    assert!(SessionToken::import("line\nbreak").is_err());
}

#[tokio::test]
async fn reserved_characters_are_sent_in_the_query_and_an_absent_memory_is_none() {
    let ([mut replica], session) = start_replicas(build_untimed_options());
    let get = tokio::spawn(async move { session.get_memory("a/b é", "../?").await });
    let request = replica.receive_request().await;
    assert_eq!(
        request.head.uri.path_and_query().unwrap().as_str(),
        "/v1/assistants/-/memories/-?assistant=a%2Fb%20%C3%A9&id=%2E%2E%2F%3F"
    );
    request.send_error(ErrorCode::NotFound);
    assert!(get.await.unwrap().unwrap().is_none());
}

#[tokio::test]
async fn delete_with_an_empty_id_is_not_sent() {
    let ([_replica], session) = start_replicas(build_untimed_options());
    let result = session.delete_memory("assistant", "", WriteOptions::default()).await;
    assert!(matches!(result, Err(Error::InvalidArgument(_))), "{result:?}");
}

#[tokio::test]
async fn a_missing_memory_advances_the_token() {
    let ([mut replica], session) = start_replicas(build_untimed_options());
    let body = serde_json::json!({
        "error": {"code": "not_found", "message": "", "outcome": "refused", "retryable": false},
        "replica": "r1-1", "token": "after-delete", "watermark": {},
    });
    let respond = async { replica.receive_request().await.send_response(404, body) };
    let (trace, ()) = tokio::join!(session.trace_memory("ada", "drink"), respond);
    assert!(trace.unwrap().is_none());
    assert_eq!(session.token().export(), "after-delete");
}

/// A replica reports the loss of a write only if the token has a range with its sequence.
#[tokio::test]
async fn each_of_seven_concurrent_writes_stays_in_the_token() {
    let ([mut replica], session) = start_replicas(build_untimed_options());
    let mut pending_writes = Vec::new();
    for sequence in [1, 3, 5, 7, 9, 11, 10] {
        let mut token = Token::default();
        token.timestamp = Timestamp(sequence);
        token.record_write(Incarnation(1), Sequence(sequence));
        let write = spawn_write(&session);
        pending_writes.push((
            write,
            replica.receive_request().await,
            token.encode(&TokenKey([7; 32])),
        ));
    }
    let mut tokens = Vec::new();
    for (write, request, token) in pending_writes {
        request.send_success(&token);
        tokens.push(write.await.unwrap().unwrap());
    }
    let merged = Token::decode(&session.token().export(), &TokenKey([7; 32])).unwrap();
    for token in tokens {
        let write = Token::decode_unverified(&token).unwrap();
        assert!(merged.includes_token(&write), "the session dropped the write of {token}");
    }
}

/// The session's next read would be told of the same loss again.
#[tokio::test]
async fn concurrent_write_does_not_restore_a_lost_write_in_the_token() {
    let (mut replica, key) = (MockReplica::start(None), TokenKey([7; 32]));
    let mut lost = Token::default();
    lost.record_write(Incarnation(1), Sequence(1));
    let client = Client::new([&replica.url], "key", build_untimed_options()).unwrap();
    let session = client.resume_session(SessionToken::import(&lost.encode(&key)).unwrap());
    let write = spawn_write(&session);
    let write_request = replica.receive_request().await;

    let mut rolled_back = lost.clone();
    rolled_back.roll_back_write(Incarnation(1), Sequence(0));
    let search = spawn_search(&session);
    let body = serde_json::json!({
        "error": {"code": "session_write_lost", "message": "", "outcome": "refused", "retryable": false},
        "replica": "r1-1", "token": rolled_back.encode(&key), "watermark": {},
    });
    replica.receive_request().await.send_response(410, body);
    search.await.unwrap().unwrap_err();
    let names_lost_write =
        || Token::decode(&session.token().export(), &key).unwrap().includes_token(&lost);
    assert!(!names_lost_write());

    let mut extended = lost.clone();
    extended.record_write(Incarnation(2), Sequence(1));
    write_request.send_success(&extended.encode(&key));
    write.await.unwrap().unwrap();
    assert!(!names_lost_write(), "the token names the lost write again");
}
