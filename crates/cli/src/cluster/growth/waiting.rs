//! Tells the operator what a step without a timeout is waiting for.

use std::time::Duration;

use recallstore_client::Error;
use recallstore_model::SplitRequest;
use tokio::time::{Instant, sleep};

use crate::output::print_diagnostic;

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// A shorter wait is not reported.
const FIRST_REPORT_DELAY: Duration = Duration::from_secs(1);
const REPORT_INTERVAL: Duration = Duration::from_secs(10);

/// The pauses between the polls of one step.
pub(super) struct Wait {
    next_report_at: Instant,
}

impl Wait {
    pub fn start() -> Self {
        Self { next_report_at: Instant::now() + FIRST_REPORT_DELAY }
    }

    /// `condition` completes the sentence "waiting for".
    pub async fn pause_for(&mut self, condition: &str) {
        if Instant::now() >= self.next_report_at {
            print_diagnostic(&format!("waiting for {condition}"));
            self.next_report_at = Instant::now() + REPORT_INTERVAL;
        }
        sleep(POLL_INTERVAL).await;
    }

    /// Repeats a request, whose repeats must have no further effect, until its result is final.
    pub async fn retry_request<T>(
        &mut self,
        condition: &str,
        send_request: impl AsyncFn() -> Result<T, Error>,
    ) -> Result<T, Error> {
        loop {
            match send_request().await {
                Err(error) if is_temporary(&error) => {
                    self.pause_for(&format!("{condition}: {error}")).await;
                }
                result => return result,
            }
        }
    }
}

pub(super) fn is_temporary(error: &Error) -> bool {
    match error {
        Error::Unknown(_) => true,
        Error::Refused(detail) if detail.message.contains(SplitRequest::NOT_READY_MESSAGE) => true,
        error => error.is_retryable(),
    }
}
