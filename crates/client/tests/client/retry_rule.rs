use proptest::prelude::*;
use proptest::sample::{Index, select};
use recallstore_client::retry::{Attempt, AttemptOutcome, WriteAttempts};
use recallstore_model::{ErrorCode, Timestamp};

#[derive(Clone, Debug)]
enum Event {
    /// The time estimate may jump in either direction.
    Start(Timestamp),
    Acknowledge(Index),
    Refuse(Index, AttemptOutcome<Attempt>),
    Lose(Index, AttemptOutcome<Attempt>),
}

fn generate_event() -> impl Strategy<Value = Event> {
    use AttemptOutcome::{Failed, Lost, NotSent};
    let refusals = vec![NotSent, Failed(ErrorCode::NoPeer), Failed(ErrorCode::NotAfterExceeded)];
    let losses = vec![Lost, Failed(ErrorCode::ReplicationTimeout)];
    prop_oneof![
        3 => (0..2_000_000_000u64).prop_map(|time| Event::Start(Timestamp(time))),
        1 => any::<Index>().prop_map(Event::Acknowledge),
        1 => (any::<Index>(), select(refusals)).prop_map(|pair| Event::Refuse(pair.0, pair.1)),
        1 => (any::<Index>(), select(losses)).prop_map(|pair| Event::Lose(pair.0, pair.1)),
    ]
}

proptest! {
    #[test]
    fn acknowledged_attempt_is_later_than_every_other_that_can_commit(
        events in prop::collection::vec(generate_event(), 1..30),
    ) {
        let mut attempts = WriteAttempts::default();
        let (mut pending, mut not_refused) = (Vec::<Attempt>::new(), Vec::<Attempt>::new());
        for event in events {
            match event {
                Event::Start(time) => {
                    let attempt = attempts.start_attempt(time);
                    prop_assert!(Some(attempt.not_after) > attempt.after.max(Some(time)));
                    // A replica may replay only the latest attempt that can commit.
                    for older in not_refused.iter().rev().skip(1) {
                        prop_assert!(Some(older.not_after) <= attempt.replay_after);
                    }
                    pending.push(attempt);
                    not_refused.push(attempt);
                }
                _ if pending.is_empty() => {}
                Event::Acknowledge(index) => {
                    let attempt = pending.remove(index.index(pending.len()));
                    attempts.record_outcome(attempt.id, AttemptOutcome::Acknowledged(attempt));
                }
                Event::Refuse(index, outcome) => {
                    let attempt = pending.remove(index.index(pending.len()));
                    not_refused.retain(|other| *other != attempt);
                    attempts.record_outcome(attempt.id, outcome);
                }
                Event::Lose(index, outcome) => {
                    attempts.record_outcome(pending.remove(index.index(pending.len())).id, outcome);
                }
            }
            prop_assert_eq!(attempts.is_in_doubt(), !not_refused.is_empty());
            if let Some(acknowledged) = attempts.take_final_receipt() {
                for other in not_refused.iter().filter(|other| **other != acknowledged) {
                    prop_assert!(Some(other.not_after) <= acknowledged.after);
                }
                break;
            }
        }
    }
}

/// Under overload, hedges after doubled windows once moved a cluster's clock 10 s ahead.
#[test]
fn an_attempt_waits_until_its_lower_bound_is_within_the_initial_window() {
    let mut attempts = WriteAttempts::<()>::default();
    let expired = attempts.start_attempt(Timestamp(0));
    assert!(attempts.compute_start_delay(Timestamp(0)).is_zero());
    attempts.record_outcome(expired.id, AttemptOutcome::Failed(ErrorCode::NotAfterExceeded));
    attempts.start_attempt(Timestamp(0));
    assert_eq!(attempts.compute_start_delay(Timestamp(100_000_000)).as_millis(), 150);
}
