//! The retry rule for writes. It does no I/O and reads no clock, so a simulator can drive it.
//!
//! An attempt is *in doubt* from when it is sent until it is refused: it may commit at any later
//! time. The attempts in doubt get disjoint, ascending timestamp windows, and only the receipt of
//! the last one is reported. The acknowledged attempt therefore has the greatest timestamp of all
//! that can ever commit, and an abandoned attempt cannot undo what is written afterwards.
//!
//! Call [`WriteAttempts::start_attempt`] just before sending, [`WriteAttempts::record_outcome`]
//! when an attempt ends, and then [`WriteAttempts::take_final_receipt`]. Attempts may overlap, and
//! all send the same `Idempotency-Key`. When and where to send them is the caller's choice.

use std::time::Duration;

use smallvec::SmallVec;

use crate::{ErrorCode, Timestamp};

const INITIAL_WINDOW: Duration = Duration::from_millis(250);
const MAX_WINDOW: Duration = Duration::from_secs(4);
const MIN_WINDOW: Duration = Duration::from_millis(1);

fn add_duration(timestamp: Timestamp, duration: Duration) -> Timestamp {
    Timestamp(timestamp.0.saturating_add(duration.as_nanos() as u64))
}

/// The last `Recall-Time` header. The client's wall clock is never used, since it may be wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TimeSample {
    pub server_time: Timestamp,
    /// The caller's monotonic time when the header arrived.
    pub received_at: Duration,
}

impl TimeSample {
    pub fn estimate_server_time(&self, monotonic_time: Duration) -> Timestamp {
        add_duration(self.server_time, monotonic_time.saturating_sub(self.received_at))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct AttemptId(u32);

/// The timestamp headers of one attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Attempt {
    pub id: AttemptId,
    /// `Recall-After`
    pub after: Option<Timestamp>,
    /// `Recall-Not-After`
    pub not_after: Timestamp,
    /// `Recall-Replay-After`
    pub replay_after: Option<Timestamp>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum AttemptOutcome<Receipt> {
    Acknowledged(Receipt),
    /// The replica answered with an error, which is a refusal unless the code says otherwise.
    Failed(ErrorCode),
    /// No byte of the request left the client.
    NotSent,
    /// No valid answer arrived. Equivalent to recording nothing.
    Lost,
}

/// The attempts of one write.
#[derive(Clone, Debug)]
pub struct WriteAttempts<Receipt> {
    /// In the order of sending, each with its receipt if one has arrived.
    in_doubt: SmallVec<[(Attempt, Option<Receipt>); 1]>,
    attempt_count: u32,
    window: Duration,
}

impl<Receipt> Default for WriteAttempts<Receipt> {
    fn default() -> Self {
        Self { in_doubt: SmallVec::new(), attempt_count: 0, window: INITIAL_WINDOW }
    }
}

impl<Receipt> WriteAttempts<Receipt> {
    /// How long to wait before the next attempt. Its `Recall-After` moves the replica's clock, and
    /// a move of more than the initial window would raise other clients' bounds, and so on.
    pub fn compute_start_delay(&self, server_time: Timestamp) -> Duration {
        let after = self.in_doubt.last().map_or(0, |(attempt, _)| attempt.not_after.0);
        let delay = after.saturating_sub(add_duration(server_time, INITIAL_WINDOW).0);
        Duration::from_nanos(delay).min(MAX_WINDOW)
    }

    /// Registers an attempt. `server_time` comes from [`TimeSample::estimate_server_time`].
    pub fn start_attempt(&mut self, server_time: Timestamp) -> Attempt {
        let previous = self.in_doubt.last().map(|(attempt, _)| *attempt);
        let after = previous.map(|attempt| attempt.not_after);
        let earliest_end = add_duration(after.unwrap_or_default(), MIN_WINDOW);
        let attempt = Attempt {
            id: AttemptId(self.attempt_count),
            after,
            not_after: add_duration(server_time, self.window).max(earliest_end),
            // Replaying an attempt older than `previous` would acknowledge a timestamp that
            // `previous` can still exceed on another replica.
            replay_after: previous
                .filter(|_| self.in_doubt.len() >= 2)
                .and_then(|attempt| attempt.after),
        };
        self.attempt_count += 1;
        self.in_doubt.push((attempt, None));
        attempt
    }

    pub fn record_outcome(&mut self, id: AttemptId, outcome: AttemptOutcome<Receipt>) {
        let Some(index) = self.in_doubt.iter().position(|(attempt, _)| attempt.id == id) else {
            return;
        };
        if matches!(outcome, AttemptOutcome::Failed(ErrorCode::NotAfterExceeded)) {
            self.window = (self.window * 2).min(MAX_WINDOW);
        }
        match outcome {
            AttemptOutcome::Acknowledged(receipt) => self.in_doubt[index].1 = Some(receipt),
            AttemptOutcome::Lost => {}
            AttemptOutcome::Failed(code) if !code.is_refusal() => {}
            AttemptOutcome::Failed(_) | AttemptOutcome::NotSent => {
                self.in_doubt.remove(index);
            }
        }
    }

    /// Returns the receipt that ends the write: one after which every attempt was refused.
    pub fn take_final_receipt(&mut self) -> Option<Receipt> {
        self.in_doubt.last_mut()?.1.take()
    }

    /// Whether a write that ends now without a final receipt is `unknown` rather than `refused`.
    pub fn is_in_doubt(&self) -> bool {
        !self.in_doubt.is_empty()
    }
}
