//! The monotonic clock of the process.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

/// Unlike `Instant`, it advances while the machine is suspended, so that counts as a pause.
pub(crate) fn read_uptime() -> Duration {
    #[cfg(target_os = "linux")]
    const CLOCK: ClockId = ClockId::Boottime;
    #[cfg(not(target_os = "linux"))]
    const CLOCK: ClockId = ClockId::Monotonic;
    clock_gettime(CLOCK).try_into().expect("the uptime is not negative")
}
