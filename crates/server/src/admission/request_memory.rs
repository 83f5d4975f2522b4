//! The budget for the memory that requests hold (journal/request-memory.md).
//!
//! A request has one reservation, in one of three size classes. It waits only for a class above
//! the one that it holds, so requests that grow cannot deadlock.

use std::time::Duration;

use recallstore_model::{ErrorCode, StoreError};

use crate::admission::fair_semaphore::{FairLimits, FairPermit, FairSemaphore, Shares};
use crate::admission::tenant::Tenant;
use crate::http::ApiResult;

/// The size of a connection or stream includes this much for its request. So a usual search
/// or write touches no shared counter.
const PREPAID_BYTES: usize = 32 << 10;
const MAX_SMALL_BYTES: usize = 512 << 10;
const MIN_SMALL_CAPACITY_BYTES: usize = 16 << 20;
const MIN_LARGE_CAPACITY_BYTES: usize = 64 << 20;
/// A large request has at most this fraction of the capacity, so it fits beside two full shares.
const LARGE_REQUEST_DIVISOR: usize = 5;
/// The least number of oversized requests with which one tenant cannot exclude the others.
pub(crate) const OVERSIZED_REQUEST_COUNT: usize = 2;
const QUEUE_LENGTH: usize = 256;
/// Exceeds two `STALL_INTERVAL`s, within which a stalled transfer gives up its memory.
const WAIT_TIMEOUT: Duration = Duration::from_secs(5);

/// A transfer has stalled if its client sends or reads less than `MIN_TRANSFER_BYTES` in this time.
pub(crate) const STALL_INTERVAL: Duration = Duration::from_secs(2);
pub(crate) const MIN_TRANSFER_BYTES: usize = 32 << 10;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum SizeClass {
    /// Has a capacity of its own, so that it never waits behind large requests.
    Small,
    Large,
    /// Counted in requests instead of bytes, so that every valid request fits every budget.
    Oversized,
}

pub(crate) struct MemoryBudget {
    small: FairSemaphore,
    large: FairSemaphore,
    oversized: FairSemaphore,
}

impl MemoryBudget {
    /// `budget_bytes` is the memory budget of the whole replica.
    pub fn new(budget_bytes: usize) -> Self {
        let create_semaphore = |capacity| {
            FairSemaphore::new(FairLimits {
                resource_name: "memory",
                capacity,
                shares: Shares::HALF,
                queue_length: QUEUE_LENGTH,
                timeout: Some(WAIT_TIMEOUT),
            })
        };
        Self {
            small: create_semaphore((budget_bytes / 16).max(MIN_SMALL_CAPACITY_BYTES)),
            large: create_semaphore((budget_bytes / 4).max(MIN_LARGE_CAPACITY_BYTES)),
            oversized: create_semaphore(OVERSIZED_REQUEST_COUNT),
        }
    }

    fn classify_size(&self, byte_count: usize) -> SizeClass {
        if byte_count <= MAX_SMALL_BYTES {
            SizeClass::Small
        } else if byte_count <= self.large.capacity() / LARGE_REQUEST_DIVISOR {
            SizeClass::Large
        } else {
            SizeClass::Oversized
        }
    }

    /// Returns the semaphore of `class`, and the units that `byte_count` bytes take in it.
    fn select_semaphore(&self, class: SizeClass, byte_count: usize) -> (&FairSemaphore, usize) {
        match class {
            SizeClass::Small => (&self.small, byte_count),
            SizeClass::Large => (&self.large, byte_count),
            SizeClass::Oversized => (&self.oversized, 1),
        }
    }
}

/// The memory that one request may hold. Dropping it returns that memory to the budget.
pub(crate) struct Reservation {
    budget: &'static MemoryBudget,
    byte_count: usize,
    permit: Option<(SizeClass, FairPermit)>,
}

impl Reservation {
    pub fn new(budget: &'static MemoryBudget) -> Self {
        Self { budget, byte_count: 0, permit: None }
    }

    pub fn byte_count(&self) -> usize {
        self.byte_count
    }

    /// Moves the reservation out, and leaves an empty one.
    pub fn take(&mut self) -> Self {
        std::mem::replace(self, Self::new(self.budget))
    }

    /// Changes the size without waiting. Lowering it always succeeds.
    pub fn try_resize(&mut self, tenant: Tenant, byte_count: usize) -> bool {
        if byte_count <= PREPAID_BYTES {
            self.permit = None;
        } else {
            let lowest = self.budget.classify_size(byte_count);
            let highest = lowest.max(SizeClass::Large).max(self.get_class());
            let is_resized = [SizeClass::Small, SizeClass::Large, SizeClass::Oversized]
                .into_iter()
                .filter(|class| (lowest..=highest).contains(class))
                .any(|class| self.try_resize_in_class(tenant, class, byte_count));
            if !is_resized {
                return false;
            }
        }
        self.byte_count = byte_count;
        true
    }

    /// Like `try_resize`, but fails with `overloaded`.
    pub fn resize_or_refuse(&mut self, tenant: Tenant, byte_count: usize) -> ApiResult<()> {
        if self.try_resize(tenant, byte_count) {
            return Ok(());
        }
        let message = format!("the request needs {byte_count} bytes of memory that others hold");
        Err(StoreError::new(ErrorCode::Overloaded, message))
    }

    /// Changes the size, and waits for other requests if necessary.
    pub async fn resize(&mut self, tenant: Tenant, byte_count: usize) -> ApiResult<()> {
        if !self.try_resize(tenant, byte_count) {
            let lowest = if self.is_large() { SizeClass::Oversized } else { SizeClass::Large };
            let class = self.budget.classify_size(byte_count).max(lowest);
            let (semaphore, unit_count) = self.budget.select_semaphore(class, byte_count);
            // Boxed, so that the futures of requests which do not wait stay small.
            self.permit = Some((class, Box::pin(semaphore.acquire(tenant, unit_count)).await?));
            self.byte_count = byte_count;
        }
        Ok(())
    }

    /// Whether it holds memory of a class for which other requests can wait.
    pub fn is_large(&self) -> bool {
        self.get_class() >= SizeClass::Large
    }

    /// Whether a stalled transfer must give this reservation up.
    pub fn is_contended(&self) -> bool {
        self.permit.as_ref().is_some_and(|(_, permit)| permit.is_contended())
    }

    fn get_class(&self) -> SizeClass {
        self.permit.as_ref().map_or(SizeClass::Small, |(class, _)| *class)
    }

    fn try_resize_in_class(&mut self, tenant: Tenant, class: SizeClass, byte_count: usize) -> bool {
        let (semaphore, unit_count) = self.budget.select_semaphore(class, byte_count);
        if let Some((held_class, permit)) = &mut self.permit
            && *held_class == class
        {
            return permit.try_resize(unit_count);
        }
        let Some(permit) = semaphore.try_acquire(tenant, unit_count) else { return false };
        self.permit = Some((class, permit));
        true
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    const MIB: usize = 1 << 20;
    const TENANTS: [Tenant; 3] =
        [Tenant::from_bucket(2), Tenant::from_bucket(3), Tenant::from_bucket(4)];

    fn reserve_all(
        budget: &'static MemoryBudget,
        tenant: Tenant,
        byte_count: usize,
    ) -> Vec<Reservation> {
        let try_reserve = || {
            let mut reservation = Reservation::new(budget);
            reservation.try_resize(tenant, byte_count).then_some(reservation)
        };
        std::iter::from_fn(try_reserve).collect()
    }

    #[test]
    fn every_size_fits_once_and_no_class_excludes_another() {
        let budget: &_ = Box::leak(MemoryBudget::new(16 * MIB).into());
        let oversized = TENANTS.map(|tenant| reserve_all(budget, tenant, 1000 * MIB));
        assert_eq!(oversized.each_ref().map(Vec::len), [1, 1, 0]);
        let others = [MIB, MIB / 4].map(|byte_count| reserve_all(budget, TENANTS[0], byte_count));
        assert_eq!(others.each_ref().map(Vec::len), [32, 32]);
    }

    #[tokio::test]
    async fn requests_that_fill_a_share_and_then_grow_do_not_deadlock() {
        let budget: &_ = Box::leak(MemoryBudget::new(16 * MIB).into());
        for mut reservation in reserve_all(budget, TENANTS[0], 8 * MIB) {
            reservation.resize(TENANTS[0], 12 * MIB).now_or_never().unwrap().unwrap();
        }
    }
}
