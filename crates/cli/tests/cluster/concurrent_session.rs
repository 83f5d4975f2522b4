//! One session of the Rust client with many requests in flight.

use futures_util::future::try_join_all;
use recallstore_client::api::MemoryBody;
use recallstore_client::{Client, ClientOptions, SessionToken, WriteOptions};
use recallstore_testkit::DEFAULT_TIMEOUT;

use crate::support::*;

/// The replica gives these writes consecutive sequences, and each response names only its own.
#[tokio::test]
async fn a_burst_of_writes_leaves_a_short_token_that_another_replica_accepts() {
    let cluster = start_pair();
    let create_client = |name: &str| {
        let options = ClientOptions { timeout: DEFAULT_TIMEOUT, ..ClientOptions::default() };
        Client::new([&cluster[name].url], cluster.admin_key(), options).unwrap()
    };
    let session = create_client("r1-1").create_session();
    let ids = Vec::from_iter((0..500).map(|number| format!("m{number}")));
    let memory = MemoryBody { text: "tea".to_owned(), ..MemoryBody::default() };
    let puts = ids.iter().map(|id| session.put_memory("ada", id, &memory, WriteOptions::default()));
    try_join_all(puts).await.unwrap();

    let token = session.token().export();
    assert!(token.split(',').count() <= 5, "the token has {} bytes", token.len());
    let reader = create_client("r1-2").resume_session(SessionToken::import(&token).unwrap());
    assert!(reader.get_memory("ada", &ids[499]).await.unwrap().is_some());
    assert!(!reader.token().export().contains(','));
}
