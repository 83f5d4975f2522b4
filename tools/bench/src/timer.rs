//! A timer with microsecond resolution. tokio's own rounds up to a millisecond, which would be
//! counted as latency and would send arrivals in bursts.

use std::io;
use std::time::Instant;

#[cfg(target_os = "linux")]
pub struct PreciseTimer(tokio::io::unix::AsyncFd<std::os::fd::OwnedFd>);

#[cfg(target_os = "linux")]
impl PreciseTimer {
    pub fn new() -> io::Result<Self> {
        use rustix::time::{TimerfdClockId, TimerfdFlags, timerfd_create};

        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let descriptor = timerfd_create(TimerfdClockId::Monotonic, flags)?;
        // SAFETY: the `AsyncFd` owns the descriptor, and nothing closes or replaces it.
        Ok(Self(unsafe { tokio::io::unix::AsyncFd::register(descriptor) }?))
    }

    pub async fn sleep_until(&self, deadline: Instant) -> io::Result<()> {
        use rustix::time::{Itimerspec, TimerfdTimerFlags, Timespec, timerfd_settime};

        loop {
            let remaining = deadline.saturating_duration_since(Instant::now());
            if remaining.is_zero() {
                return Ok(());
            }
            let it_value = remaining.try_into().map_err(io::Error::other)?;
            let setting = Itimerspec { it_interval: Timespec::default(), it_value };
            // Setting the timer resets its expiration count, so the descriptor is never read.
            timerfd_settime(&self.0, TimerfdTimerFlags::empty(), &setting)?;
            self.0.readable().await?.clear_ready();
        }
    }
}

/// Falls back to tokio's timer. The report shows the resulting start delay.
#[cfg(not(target_os = "linux"))]
pub struct PreciseTimer;

#[cfg(not(target_os = "linux"))]
impl PreciseTimer {
    pub fn new() -> io::Result<Self> {
        Ok(Self)
    }

    pub async fn sleep_until(&self, deadline: Instant) -> io::Result<()> {
        tokio::time::sleep_until(deadline.into()).await;
        Ok(())
    }
}
