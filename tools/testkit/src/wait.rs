//! Waiting for a condition in another process.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

/// The time within which a healed cluster must converge.
pub const DEFAULT_TIMEOUT: Duration = Duration::from_secs(60);
pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Polls `condition` until it holds. Fails if it returns an error or `timeout` passes.
pub fn try_wait_until(
    description: &str,
    timeout: Duration,
    mut condition: impl FnMut() -> Result<bool>,
) -> Result<()> {
    let start = Instant::now();
    while !condition()? {
        ensure!(start.elapsed() < timeout, "timeout of {timeout:?} waiting until {description}");
        std::thread::sleep(POLL_INTERVAL);
    }
    Ok(())
}

/// Polls `condition` until it holds, and panics after [`DEFAULT_TIMEOUT`].
#[track_caller]
pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    try_wait_until(description, DEFAULT_TIMEOUT, || Ok(condition())).unwrap();
}
