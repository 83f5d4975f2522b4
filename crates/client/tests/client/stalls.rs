//! Replicas at their peak stall often, and a request costs several times as much on a replica that
//! has not cached its assistant. A client that moved all requests at each stall kept them overloaded.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use recallstore_client::ClientOptions;
use tokio::time::{Instant, interval, sleep};

use crate::mock::*;

const STALL_DURATIONS_MS: [u64; 6] = [20, 200, 40, 120, 60, 160];
const TIME_BETWEEN_STALLS: Duration = Duration::from_millis(150);
const REQUEST_COUNT: usize = 1500;
const HEDGE_BURST_COUNT: usize = 100;
/// The mocks share the test's thread, so a run in which that was suspended had longer stalls.
const MAX_TIMER_DELAY: Duration = Duration::from_millis(300);

/// Answers every request, stalls for each of `durations_ms` in turn, and counts the requests.
fn spawn_responder(mut replica: MockReplica, durations_ms: &'static [u64]) -> Arc<AtomicUsize> {
    let request_count = Arc::new(AtomicUsize::new(0));
    let counter = request_count.clone();
    tokio::spawn(async move {
        let (mut durations_ms, mut resumed_at) = (durations_ms.iter().cycle(), Instant::now());
        loop {
            let request = replica.receive_request().await;
            if resumed_at.elapsed() >= TIME_BETWEEN_STALLS
                && let Some(duration_ms) = durations_ms.next()
            {
                sleep(Duration::from_millis(*duration_ms)).await;
                resumed_at = Instant::now();
            }
            counter.fetch_add(1, Relaxed);
            request.send_success("token");
        }
    });
    request_count
}

/// Returns the counts of cold requests and of connections, and the greatest delay of a timer.
async fn run_searches_with_stalls() -> ([usize; 2], Duration) {
    // The delay is twice the default, so that a busy machine cannot turn a stall into a long silence.
    let options = ClientOptions {
        hedge_delay: Duration::from_millis(40),
        hedge_burst_count: HEDGE_BURST_COUNT as u32,
        ..ClientOptions::default()
    };
    let ([warm, cold], session) = start_replicas(options);
    let connection_count = warm.connection_count.clone();
    spawn_responder(warm, &STALL_DURATIONS_MS);
    let cold_request_count = spawn_responder(cold, &[]);

    let (mut arrivals, mut searches) = (interval(Duration::from_millis(1)), Vec::new());
    let mut timer_delay = Duration::ZERO;
    for _ in 0..REQUEST_COUNT {
        timer_delay = timer_delay.max(arrivals.tick().await.elapsed());
        searches.push(spawn_search(&session));
    }
    for search in searches {
        while !search.is_finished() {
            timer_delay = timer_delay.max(arrivals.tick().await.elapsed());
        }
        search.await.unwrap().unwrap();
    }
    ([cold_request_count, connection_count].map(|count| count.load(Relaxed)), timer_delay)
}

#[tokio::test]
async fn recurring_stalls_move_few_requests_and_open_few_connections() {
    let deadline = Instant::now() + Duration::from_secs(30);
    let counts = loop {
        let (counts, timer_delay) = run_searches_with_stalls().await;
        if timer_delay <= MAX_TIMER_DELAY || Instant::now() > deadline {
            break counts;
        }
    };
    let max_cold_count = HEDGE_BURST_COUNT + REQUEST_COUNT / 10;
    assert!(
        (1..=max_cold_count).contains(&counts[0]) && counts[1] <= REQUEST_COUNT / 100,
        "cold requests and connections: {counts:?}"
    );
}
