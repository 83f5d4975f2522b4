//! A put with an unknown outcome would override a later update of its id.

use recallstore_client::{ClientOptions, Durability, Error, ErrorCode, Session, WriteOptions};
use recallstore_model::UnresolvedPut;
use serde_json::value::RawValue;
use tokio::task::JoinHandle;

use crate::mock::*;

fn spawn_put(session: &Session) -> JoinHandle<Result<(), Error>> {
    let session = session.clone();
    tokio::spawn(async move {
        let options = WriteOptions { durability: Durability::Region, ..Default::default() };
        session.put_memory("assistant", "id", &Default::default(), options).await.map(drop)
    })
}

fn spawn_update(session: &Session, id: &'static str) -> JoinHandle<Result<(), Error>> {
    let session = session.clone();
    tokio::spawn(async move {
        let changes = RawValue::from_string(r#"{"n":1}"#.to_owned()).unwrap();
        session.patch_metadata("assistant", id, &changes, Default::default()).await.map(drop)
    })
}

async fn check_update_is_sent_first(
    replica: &mut MockReplica,
    session: &Session,
    id: &'static str,
) {
    let update = spawn_update(session, id);
    let request = replica.receive_request().await;
    assert_eq!(request.head.method, "PATCH");
    request.send_success("update");
    update.await.unwrap().unwrap();
}

#[tokio::test]
async fn update_follows_a_successful_repeat_of_a_cancelled_write() {
    let options = ClientOptions { max_round_count: 1, ..build_untimed_options() };
    let ([mut replica], session) = start_replicas(options);
    let write = spawn_put(&session);
    let cancelled = replica.receive_request().await;
    write.abort();
    write.await.unwrap_err();
    check_update_is_sent_first(&mut replica, &session, "other-id").await;

    let update = spawn_update(&session, "id");
    replica.receive_request().await.send_error(ErrorCode::ReplicationTimeout);
    assert!(matches!(update.await.unwrap(), Err(Error::Unavailable(_))));

    let update = spawn_update(&session, "id");
    let repeat = replica.receive_request().await;
    assert!(repeat.get_key() == cancelled.get_key() && !repeat.is_first_attempt());
    assert_eq!(repeat.get_header("recall-token"), None);
    assert_eq!(repeat.get_header("recall-durability"), None);
    repeat.send_success("repeat");
    let request = replica.receive_request().await;
    assert_eq!(request.get_header("recall-token").unwrap(), "update,repeat");
    request.send_success("update");
    update.await.unwrap().unwrap();
    check_update_is_sent_first(&mut replica, &session, "id").await;
}

#[tokio::test]
async fn exported_token_names_an_unknown_put_until_its_repeat_succeeds() {
    let options = ClientOptions { max_round_count: 1, ..build_untimed_options() };
    let ([mut replica], session) = start_replicas(options);
    let write = spawn_put(&session);
    replica.receive_request().await.send_error(ErrorCode::ReplicationTimeout);
    write.await.unwrap().unwrap_err();
    let put = UnresolvedPut::parse(&session.token().export()).unwrap();
    assert!(put.may_write("assistant", "id") && !put.may_write("assistant", "other-id"));

    let update = spawn_update(&session, "id");
    for token in ["repeat", "update"] {
        replica.receive_request().await.send_success(token);
    }
    update.await.unwrap().unwrap();
    assert_eq!(session.token().export(), "update");
}

#[tokio::test]
async fn refused_or_superseded_write_is_not_repeated() {
    let options = ClientOptions { max_round_count: 1, ..build_untimed_options() };
    let ([mut replica], session) = start_replicas(options);
    for error_code in [Some(ErrorCode::ReplicationTimeout), None, Some(ErrorCode::NoPeer)] {
        let write = spawn_put(&session);
        let request = replica.receive_request().await;
        match error_code {
            Some(code) => request.send_error(code),
            None => request.send_success("write"),
        }
        assert_eq!(write.await.unwrap().is_err(), error_code.is_some());
    }
    check_update_is_sent_first(&mut replica, &session, "id").await;
}

#[tokio::test]
async fn unknown_delete_is_not_repeated() {
    let options = ClientOptions { max_round_count: 1, ..build_untimed_options() };
    let ([mut replica], session) = start_replicas(options);
    let delete = spawn_write(&session);
    replica.receive_request().await.send_error(ErrorCode::ReplicationTimeout);
    assert!(matches!(delete.await.unwrap(), Err(Error::Unknown(_))));
    check_update_is_sent_first(&mut replica, &session, "id").await;
}

#[tokio::test]
async fn unknown_batch_with_a_delete_blocks_updates_of_its_puts() {
    let options = ClientOptions { max_round_count: 1, ..build_untimed_options() };
    let ([mut replica], session) = start_replicas(options);
    let batch = r#"{"operations": [
        {"op": "put", "id": "id", "text": ""}, {"op": "delete", "id": "other-id"}
    ]}"#;
    let batch = serde_json::from_str(batch).unwrap();
    let (result, ()) =
        tokio::join!(session.write_batch("assistant", &batch, Default::default()), async {
            replica.receive_request().await.send_error(ErrorCode::ReplicationTimeout);
        });
    assert!(matches!(result, Err(Error::Unknown(_))));
    check_update_is_sent_first(&mut replica, &session, "other-id").await;
    assert!(matches!(spawn_update(&session, "id").await.unwrap(), Err(Error::InvalidArgument(_))));

    let put = spawn_put(&session);
    replica.receive_request().await.send_success("put");
    put.await.unwrap().unwrap();
    check_update_is_sent_first(&mut replica, &session, "id").await;
}

#[tokio::test]
async fn unknown_put_is_not_repeated_after_a_delete_by_filter() {
    let options = ClientOptions { max_round_count: 1, ..build_untimed_options() };
    let ([mut replica], session) = start_replicas(options);
    let put = spawn_put(&session);
    replica.receive_request().await.send_error(ErrorCode::ReplicationTimeout);
    assert!(matches!(put.await.unwrap(), Err(Error::Unknown(_))));
    let selection = serde_json::from_str(r#"{"filter": {"n": 1}}"#).unwrap();
    let (result, ()) =
        tokio::join!(session.delete_matching("assistant", &selection, Default::default()), async {
            replica.receive_request().await.send_success("delete");
        });
    result.unwrap();
    check_update_is_sent_first(&mut replica, &session, "other-id").await;
    assert!(matches!(spawn_update(&session, "id").await.unwrap(), Err(Error::InvalidArgument(_))));
}
