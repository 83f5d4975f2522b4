use std::time::Duration;

use recallstore_client::{AttemptKind, Client, ClientOptions, Error, ErrorCode};

use crate::mock::*;

fn build_hedging_options() -> ClientOptions {
    ClientOptions { hedge_delay: Duration::from_millis(200), ..build_untimed_options() }
}

#[tokio::test]
async fn a_hedge_moves_only_its_own_request() {
    for spawn_request in [spawn_search, spawn_write] {
        let ([mut stalled, mut second], session) = start_replicas(build_hedging_options());
        let request = spawn_request(&session);
        let _unanswered = stalled.receive_request().await;
        let hedge = second.receive_request().await;
        assert!(hedge.get_header("recall-displaced").is_some());
        hedge.send_success("hedge");
        assert_eq!(request.await.unwrap().unwrap(), "hedge");

        let _request = spawn_request(&session);
        assert!(stalled.receive_request().await.get_header("recall-displaced").is_none());
    }
}

/// The call once ended with `invalid_timestamp`, which tells its caller not to repeat it.
#[tokio::test]
async fn a_write_that_an_overload_has_outdated_fails_as_overloaded() {
    let options = ClientOptions { overload_retry_count: 0, ..build_hedging_options() };
    let [mut first, mut second, mut third] = std::array::from_fn(|_| MockReplica::start(None));
    let client = Client::new([&first.url, &second.url, &third.url], "key", options).unwrap();
    let write = spawn_write(&client.create_session());
    let (delayed, hedge) = (first.receive_request().await, second.receive_request().await);
    delayed.send_error(ErrorCode::InvalidTimestamp);
    let last = third.receive_request().await;
    [hedge, last].into_iter().for_each(|request| request.send_error(ErrorCode::Overloaded));
    assert_eq!(write.await.unwrap().unwrap_err().refusal_code(), Some(ErrorCode::Overloaded));
}

#[tokio::test]
async fn attempts_are_counted_by_their_cause() {
    let [mut first, mut second, mut third] = std::array::from_fn(|_| MockReplica::start(None));
    let urls = [&first.url, &second.url, &third.url];
    let client = Client::new(urls, "key", build_hedging_options()).unwrap();
    let search = spawn_search(&client.create_session());
    first.receive_request().await.send_error(ErrorCode::CatchingUp);
    let _unanswered = second.receive_request().await;
    third.receive_request().await.send_success("hedge");
    search.await.unwrap().unwrap();
    // Each URL of this client is a region of its own.
    let counts = AttemptKind::ALL.map(|kind| client.get_attempt_counts(kind));
    let counts = counts.map(|each| [each.started_count, each.remote_count, each.succeeded_count]);
    assert_eq!(counts, [[1, 0, 0], [1, 1, 0], [1, 1, 1]]);
}

#[tokio::test]
async fn a_long_silence_moves_requests_without_budget_until_a_late_answer() {
    check_return_after_late_answer(|request| request.send_success("late")).await;
    check_return_after_late_answer(|request| request.send_error(ErrorCode::BehindToken)).await;
}

async fn check_return_after_late_answer(send_answer: fn(MockRequest)) {
    let hedge_delay = Duration::from_millis(10);
    let options = ClientOptions { hedge_delay, hedge_burst_count: 0, ..build_untimed_options() };
    let ([mut paused, mut second], session) = start_replicas(options);
    let first_search = spawn_search(&session);
    let unanswered = paused.receive_request().await;
    second.receive_request().await.send_success("moved");
    first_search.await.unwrap().unwrap();
    let mut run_search = async || {
        let search = spawn_search(&session);
        tokio::select! {
            request = paused.receive_request() => request.send_success("returned"),
            request = second.receive_request() => request.send_success("moved"),
        }
        search.await.unwrap().unwrap()
    };
    assert_eq!(run_search().await, "moved");

    // No probe is ever due, so only the late answer can end the avoidance.
    send_answer(unanswered);
    let wait_for_return = async { while run_search().await == "moved" {} };
    tokio::time::timeout(Duration::from_secs(60), wait_for_return).await.unwrap();
}

#[tokio::test]
async fn receipt_is_final_while_a_hedge_with_the_same_key_is_pending() {
    let ([mut first, mut paused], session) = start_replicas(build_hedging_options());
    let write = spawn_write(&session);
    let (original, hedge) = (first.receive_request().await, paused.receive_request().await);
    assert!(original.is_first_attempt() && !hedge.is_first_attempt());
    assert_eq!(hedge.get_key(), original.get_key());
    original.send_success("original");
    assert_eq!(write.await.unwrap().unwrap(), "original");
}

#[tokio::test]
async fn write_finishes_when_both_replicas_are_far_slower_than_the_hedge_delay() {
    let (replicas, session) = start_replicas::<2>(ClientOptions::default());
    for mut replica in replicas {
        tokio::spawn(async move {
            loop {
                let request = replica.receive_request().await;
                tokio::time::sleep(Duration::from_secs(1)).await;
                request.send_success("slow");
            }
        });
    }
    assert_eq!(spawn_write(&session).await.unwrap().unwrap(), "slow");
}

#[tokio::test]
async fn refused_hedge_does_not_end_a_pending_attempt() {
    for code in [ErrorCode::CatchingUp, ErrorCode::PreconditionFailed] {
        let options = ClientOptions { max_round_count: 1, ..build_hedging_options() };
        let ([mut first, mut second], session) = start_replicas(options);
        let write = spawn_write(&session);
        let original = first.receive_request().await;
        second.receive_request().await.send_error(code);
        original.send_success("original");
        assert_eq!(write.await.unwrap().unwrap(), "original");
    }
}

#[tokio::test]
async fn budget_limits_hedges_when_every_replica_is_slow() {
    let timeout = Duration::from_secs(1);
    let options = ClientOptions { hedge_burst_count: 3, timeout, ..build_hedging_options() };
    let (replicas, session) = start_replicas::<3>(options);
    let searches: Vec<_> = (0..19).map(|_| spawn_search(&session)).collect();
    for search in searches {
        assert!(matches!(search.await.unwrap(), Err(Error::Unavailable(_))));
    }
    assert!(replicas.iter().map(MockReplica::count_requests).sum::<usize>() <= 19 + 3);
}
