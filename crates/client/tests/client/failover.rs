use std::collections::BTreeMap;
use std::time::Duration;

use recallstore_client::{Client, ClientOptions, Error, ErrorCode, Failure};

use crate::mock::*;

#[tokio::test]
async fn refused_write_fails_over_and_only_writes_avoid_the_replica() {
    let ([mut first, mut second], session) = start_replicas(build_untimed_options());
    let write = spawn_write(&session);
    first.receive_request().await.send_error(ErrorCode::NoPeer);
    let retry = second.receive_request().await;
    assert!(retry.is_first_attempt());
    retry.send_success("a");
    assert_eq!(write.await.unwrap().unwrap(), "a");

    let _requests = (spawn_write(&session), spawn_search(&session));
    let (search, write) = (first.receive_request().await, second.receive_request().await);
    assert_eq!(search.head.uri.path(), "/v1/assistants/assistant/search");
    assert_eq!(write.head.uri.path(), "/v1/assistants/assistant/batch");
}

#[tokio::test]
async fn write_is_refused_only_if_every_attempt_was_refused() {
    type Answer = fn(MockRequest);
    let cases: [(Answer, bool); 4] = [
        (|request| request.send_error(ErrorCode::Overloaded), true),
        (|request| request.send_error(ErrorCode::ReplicationTimeout), false),
        (|request| request.send_response(502, "from a proxy".into()), false),
        (drop, false),
    ];
    for (answer_first, is_refused) in cases {
        for last_code in [ErrorCode::NoPeer, ErrorCode::PreconditionFailed] {
            let options = ClientOptions { max_round_count: 1, ..build_untimed_options() };
            let ([mut first, mut second], session) = start_replicas(options);
            let write = spawn_write(&session);
            answer_first(first.receive_request().await);
            second.receive_request().await.send_error(last_code);
            match write.await.unwrap() {
                Err(Error::Refused(_)) if is_refused => {}
                Err(Error::Unknown(_)) if !is_refused => {}
                result => panic!("{result:?}, but is_refused is {is_refused}"),
            }
        }
    }
}

#[tokio::test]
async fn invalid_request_is_not_retried() {
    let ([mut first, second], session) = start_replicas(build_untimed_options());
    let write = spawn_write(&session);
    first.receive_request().await.send_error(ErrorCode::InvalidRequest);
    assert_eq!(write.await.unwrap().unwrap_err().refusal_code(), Some(ErrorCode::InvalidRequest));
    assert_eq!(second.count_requests(), 0);
}

#[tokio::test]
async fn only_replica_is_retried_until_it_answers() {
    let ([mut replica], session) = start_replicas(build_untimed_options());
    let search = spawn_search(&session);
    replica.receive_request().await.send_error(ErrorCode::CatchingUp);
    replica.receive_request().await.send_error(ErrorCode::BehindToken);
    replica.receive_request().await.send_success("a");
    search.await.unwrap().unwrap();
}

#[tokio::test]
async fn refused_connection_does_not_put_a_write_in_doubt() {
    let (mut replica, (_socket, closed_url)) = (MockReplica::start(None), reserve_port());
    let options = ClientOptions { max_round_count: 1, ..build_untimed_options() };
    let client = Client::new([&replica.url, &closed_url], "key", options.clone()).unwrap();
    let write = spawn_write(&client.create_session());
    replica.receive_request().await.send_error(ErrorCode::NoPeer);
    assert_eq!(write.await.unwrap().unwrap_err().refusal_code(), Some(ErrorCode::NoPeer));

    let session = Client::new([&closed_url], "key", options).unwrap().create_session();
    let result = spawn_write(&session).await.unwrap();
    assert!(matches!(result, Err(Error::Unavailable(Failure::Connect { .. }))), "{result:?}");
}

#[tokio::test]
async fn unanswered_read_ends_at_the_timeout() {
    let options = ClientOptions { timeout: Duration::from_millis(50), ..build_untimed_options() };
    let ([_replica], session) = start_replicas(options);
    let result = spawn_search(&session).await.unwrap();
    assert!(matches!(result, Err(Error::Unavailable(Failure::Timeout(_)))), "{result:?}");
}

#[tokio::test]
async fn rate_limited_request_is_repeated_on_the_same_replica() {
    let ([mut first, second], session) = start_replicas(build_untimed_options());
    let search = spawn_search(&session);
    first.receive_request().await.send_error(ErrorCode::RateLimited);
    first.receive_request().await.send_success("a");
    assert_eq!(search.await.unwrap().unwrap(), "a");
    assert_eq!(second.count_requests(), 0);
}

#[tokio::test]
async fn overload_moves_only_the_refused_request_and_further_rounds_need_budget() {
    let options = ClientOptions { overload_retry_count: 1, ..build_untimed_options() };
    let ([mut first, mut second], session) = start_replicas(options);
    for has_second_round in [false, false, true] {
        let search = spawn_search(&session);
        first.receive_request().await.send_error(ErrorCode::Overloaded);
        if has_second_round {
            second.receive_request().await.send_error(ErrorCode::Overloaded);
        }
        let answering = if has_second_round { &mut first } else { &mut second };
        answering.receive_request().await.send_success("a");
        search.await.unwrap().unwrap();
    }
    // A replica that has just refused a search would get no displaced one, so these need a new client.
    let options = ClientOptions { overload_retry_count: 0, ..build_untimed_options() };
    let ([mut first, mut second], session) = start_replicas(options);
    for spawn_request in [spawn_search, spawn_write] {
        let request = spawn_request(&session);
        first.receive_request().await.send_error(ErrorCode::Overloaded);
        second.receive_request().await.send_error(ErrorCode::Overloaded);
        assert!(matches!(request.await.unwrap(), Err(Error::Refused(_))));
    }

    let write_in_doubt = spawn_write(&session);
    drop(first.receive_request().await);
    second.receive_request().await.send_error(ErrorCode::Overloaded);
    second.receive_request().await.send_success("b");
    assert_eq!(write_in_doubt.await.unwrap().unwrap(), "b");
}

/// A budget of 10% once failed the requests of a slow replica while its neighbor was mostly idle.
#[tokio::test]
async fn a_replica_that_refuses_nothing_takes_all_that_another_refuses() {
    let options = ClientOptions { overload_retry_count: 0, ..build_untimed_options() };
    let ([mut first, mut second], session) = start_replicas(options);
    for _ in 0..700 {
        let search = spawn_search(&session);
        first.receive_request().await.send_error(ErrorCode::Overloaded);
        second.receive_request().await.send_success("a");
        search.await.unwrap().unwrap();
    }
}

#[tokio::test]
async fn without_budget_a_request_behind_its_token_tries_each_region_once() {
    let mut replicas = [(); 4].map(|()| MockReplica::start(None));
    let regions = replicas.chunks(2).map(|region| region.iter().map(|each| &each.url));
    let options = ClientOptions { overload_retry_count: 0, ..build_untimed_options() };
    let client = Client::from_regions(regions, "key", options).unwrap();
    let search = spawn_search(&client.with_preferred_replica(0).create_session());
    replicas[0].receive_request().await.send_error(ErrorCode::BehindToken);
    let [_, unused, third, fourth] = &mut replicas;
    tokio::select! {
        request = third.receive_request() => request.send_error(ErrorCode::BehindToken),
        request = fourth.receive_request() => request.send_error(ErrorCode::BehindToken),
    }
    assert_eq!(search.await.unwrap().unwrap_err().refusal_code(), Some(ErrorCode::BehindToken));
    assert_eq!(unused.count_requests(), 0);
}

#[tokio::test]
async fn a_warming_replica_gets_the_share_of_assistants_that_it_asks_for() {
    let ([mut warming, mut second], session) = start_replicas(build_untimed_options());
    for (warmup_percent, expected_counts) in
        [(Some(25), 35..75), (Some(75), 125..165), (None, 195..201)]
    {
        let mut count = 0;
        for number in 0..200 {
            let assistant = format!("assistant-{number}");
            let write = session.delete_memory(&assistant, "id", Default::default());
            let answer_request = async {
                tokio::select! {
                    mut request = warming.receive_request() => {
                        (request.warmup_percent, count) = (warmup_percent, count + 1);
                        request.send_success("a");
                    }
                    request = second.receive_request() => request.send_success("a"),
                }
            };
            tokio::join!(write, answer_request).0.unwrap();
        }
        assert!(expected_counts.contains(&count), "{count} for {warmup_percent:?}");
    }
}

#[tokio::test]
async fn a_warming_replica_gets_no_assistants_of_a_failed_one() {
    let ([mut failed, mut warming, mut third], session) = start_replicas(build_untimed_options());
    let search = spawn_search(&session);
    failed.receive_request().await.send_error(ErrorCode::CatchingUp);
    let mut request = warming.receive_request().await;
    request.warmup_percent = Some(99);
    request.send_success("a");
    search.await.unwrap().unwrap();

    let _search = spawn_search(&session);
    third.receive_request().await;
    assert_eq!(warming.count_requests(), 0);
}

/// The Python client's tests expect the same orders.
#[tokio::test]
async fn an_assistant_determines_the_order_within_each_region() {
    let orders: BTreeMap<String, [usize; 8]> =
        serde_json::from_str(include_str!("failover-orders.json")).unwrap();
    let mut replicas = [(); 8].map(|()| MockReplica::start(None));
    let regions = [0..4, 4..7, 7..8].map(|range| replicas[range].iter().map(|each| &each.url));
    let options = ClientOptions { max_round_count: 1, ..build_untimed_options() };
    let client = Client::from_regions(regions, "key", options).unwrap();
    for (assistant, order) in orders {
        let session = client.create_session();
        let write = tokio::spawn(async move {
            session.delete_memory(&assistant, "id", Default::default()).await
        });
        for index in order {
            replicas[index].receive_request().await.send_error(ErrorCode::BehindToken);
        }
        assert!(matches!(write.await.unwrap(), Err(Error::Refused(_))));
    }
}
