//! Decides which requests may read the disk, and how many at once (journal/feedback-loops.md).
//!
//! A request holds one permit through all its rounds of reads. Others then wait here, where a
//! refusal wastes nothing, and not in the device's queue, where they would delay commits.

use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use recallstore_model::{ErrorCode, StoreError};

use crate::admission::congestion::CongestionMeter;
use crate::admission::fair_semaphore::{FairLimits, FairPermit, FairSemaphore, Shares};
use crate::admission::tenant::Tenant;
use crate::http::ApiResult;
use crate::runtime::queue_delay::check_delay_before_disk_read;

const INITIAL_LIMIT: usize = 48;
const LIMIT_RANGE: RangeInclusive<usize> = 12..=192;
/// A round of reads that takes longer has queued in the device.
const TARGET_LATENCY: Duration = Duration::from_millis(5);
/// The number of rounds after which the limit is adjusted.
const SAMPLE_COUNT: u32 = 64;
const QUEUE_LENGTH: usize = 1024;
/// A longer wait means that clients must send less (journal/overload.md).
const WAIT_TIMEOUT: Duration = Duration::from_millis(100);

pub(crate) struct DiskAdmission {
    congestion: &'static CongestionMeter,
    permits: FairSemaphore,
    state: Mutex<AdmissionState>,
}

struct AdmissionState {
    limit: ConcurrencyLimit,
    /// Exceeds the limit after a decrease, until enough requests have finished.
    permit_count: usize,
    last_long_wait_at: Option<Instant>,
}

impl DiskAdmission {
    pub fn new(congestion: &'static CongestionMeter) -> Self {
        Self {
            congestion,
            permits: FairSemaphore::new(FairLimits {
                resource_name: "the disk",
                capacity: INITIAL_LIMIT,
                shares: Shares::WHOLE,
                queue_length: QUEUE_LENGTH,
                timeout: Some(WAIT_TIMEOUT),
            }),
            state: Mutex::new(AdmissionState {
                limit: ConcurrencyLimit::new(INITIAL_LIMIT),
                permit_count: INITIAL_LIMIT,
                last_long_wait_at: None,
            }),
        }
    }

    /// `is_displaced` means that the client prefers another replica. Under overload, such a request
    /// must not take the disk and the cache from this replica's own assistants.
    pub async fn acquire_permit(
        &'static self,
        tenant: Tenant,
        is_displaced: bool,
    ) -> ApiResult<DiskPermit> {
        check_delay_before_disk_read(tenant)?;
        if is_displaced && self.congestion.is_overloaded() {
            let message = "this replica is overloaded, and the request was meant for another one";
            return Err(StoreError::new(ErrorCode::Overloaded, message));
        }
        let permit = match self.permits.try_acquire(tenant, 1) {
            Some(permit) => permit,
            None => self.wait_for_permit(tenant).await?,
        };
        Ok(DiskPermit { admission: self, permit: Some(permit) })
    }

    /// Performs one round of reads, and adapts the number of permits to its latency.
    #[cfg(target_os = "linux")]
    pub async fn perform_reads(
        &'static self,
        reads: Vec<recallstore_replica::DeferredRead>,
    ) -> Option<Vec<recallstore_replica::DeferredRead>> {
        let started_at = Instant::now();
        let reads = crate::runtime::disk_ring::perform_reads(reads).await?;
        // The submission, the completion and this task have each waited for the event loop.
        let loop_delay = 3 * crate::runtime::queue_delay::get_queue_delay();
        self.record_latency(started_at.elapsed().saturating_sub(loop_delay));
        Some(reads)
    }

    fn record_latency(&'static self, latency: Duration) {
        self.congestion.record_wait(latency);
        let mut state = self.state.lock();
        state.limit.record_latency(latency);
        let added_count = state.limit.value.saturating_sub(state.permit_count);
        state.permit_count += added_count;
        drop(state);
        if added_count > 0 {
            self.permits.add_units(added_count);
        }
    }

    /// Whether a request has waited longer than `TARGET_LATENCY` for a permit since `time`.
    pub fn was_saturated_since(&self, time: Instant) -> bool {
        self.state.lock().last_long_wait_at > Some(time)
    }

    async fn wait_for_permit(&'static self, tenant: Tenant) -> ApiResult<FairPermit> {
        let started_at = Instant::now();
        self.state.lock().limit.was_reached = true;
        let result = self.permits.acquire(tenant, 1).await;
        let (mut state, now) = (self.state.lock(), Instant::now());
        self.congestion.record_wait(now - started_at);
        if now - started_at > TARGET_LATENCY {
            state.last_long_wait_at = Some(now);
        }
        result.inspect_err(|_| self.congestion.record_refusal())
    }
}

pub(crate) struct DiskPermit {
    admission: &'static DiskAdmission,
    /// It is `None` only during the drop.
    permit: Option<FairPermit>,
}

impl Drop for DiskPermit {
    fn drop(&mut self) {
        let mut state = self.admission.state.lock();
        if let Some(permit) = self.permit.take_if(|_| state.permit_count > state.limit.value) {
            state.permit_count -= 1;
            permit.remove_units();
        }
    }
}

/// Rises while requests wait for a device that answers quickly, and falls while the device queues.
struct ConcurrencyLimit {
    value: usize,
    /// These describe the rounds since the last adjustment.
    was_reached: bool,
    sample_count: u32,
    fast_sample_count: u32,
}

impl ConcurrencyLimit {
    fn new(value: usize) -> Self {
        Self { value, was_reached: false, sample_count: 0, fast_sample_count: 0 }
    }

    fn record_latency(&mut self, latency: Duration) {
        self.sample_count += 1;
        self.fast_sample_count += u32::from(latency <= TARGET_LATENCY);
        if self.sample_count < SAMPLE_COUNT {
            return;
        }
        // A stall or a large read delays some rounds, but only a queue delays nearly all of them.
        let value = if self.fast_sample_count < SAMPLE_COUNT / 4 {
            self.value - self.value / 8
        } else if self.was_reached {
            self.value + self.value / 8
        } else {
            self.value
        };
        *self = Self::new(value.clamp(*LIMIT_RANGE.start(), *LIMIT_RANGE.end()));
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    fn create_admission() -> &'static DiskAdmission {
        Box::leak(DiskAdmission::new(Box::leak(CongestionMeter::new().into())).into())
    }

    fn acquire_all(admission: &'static DiskAdmission) -> Vec<DiskPermit> {
        let try_acquire = || admission.acquire_permit(Tenant::ANONYMOUS, false).now_or_never();
        std::iter::from_fn(|| try_acquire()?.ok()).collect()
    }

    #[tokio::test]
    async fn concurrency_follows_the_latency_of_the_device() {
        let admission = create_admission();
        // The latency of this device is its queue length times `service_time_us`.
        for (service_time_us, expected_counts) in
            [(1, 192..193), (50, 85..115), (200, 21..30), (5000, 12..13), (50, 85..115)]
        {
            let mut count = 0;
            for _ in 0..30 {
                let permits = acquire_all(admission);
                count = permits.len();
                let latency = Duration::from_micros(service_time_us * count as u64);
                (0..SAMPLE_COUNT).for_each(|_| admission.record_latency(latency));
            }
            assert!(expected_counts.contains(&count), "{count} at {service_time_us} µs");
        }
    }

    #[tokio::test]
    async fn after_a_refusal_only_requests_that_are_not_displaced_wait() {
        let admission = create_admission();
        let (_permits, start) = (acquire_all(admission), Instant::now());
        let acquire_permit =
            |is_displaced| admission.acquire_permit(Tenant::ANONYMOUS, is_displaced);
        assert!(acquire_permit(true).now_or_never().is_none());
        assert!(!admission.was_saturated_since(start));

        assert!(acquire_permit(false).await.is_err());
        assert!(acquire_permit(true).now_or_never().unwrap().is_err());
        assert!(acquire_permit(false).now_or_never().is_none());
        assert!(admission.was_saturated_since(start));
    }
}
