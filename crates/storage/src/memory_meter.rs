//! Counts the log entries that a request holds, and stops it before it exceeds its allowance.
//!
//! The size of a result is unknown until it is read. So every read of the log charges the meter
//! of its thread before it allocates (journal/request-memory.md). A thread that runs no request
//! has no meter, and no limit.

use std::cell::RefCell;

use crate::{RetryCause, StorageError, StorageResult};

thread_local! {
    static METER: RefCell<Option<Meter>> = const { RefCell::new(None) };
}

/// Decides whether a metered call may hold the given number of bytes.
pub type MemoryAllowance = Box<dyn FnMut(usize) -> bool + Send>;

/// What a metered call held at its end, or what it asked for when it was stopped.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct MemoryUsage {
    pub byte_count: usize,
    /// If set, the caller must discard the result. It may repeat the call with more memory.
    pub is_exceeded: bool,
}

struct Meter {
    usage: MemoryUsage,
    allowance: MemoryAllowance,
}

/// Runs `call`, whose reads fail with `MemoryLimit` once `allowance` has returned false.
/// `byte_count` is what a resumed call holds already.
pub fn meter_memory<T>(
    byte_count: usize,
    allowance: MemoryAllowance,
    call: impl FnOnce() -> T,
) -> (T, MemoryUsage) {
    METER.set(Some(Meter { usage: MemoryUsage { byte_count, is_exceeded: false }, allowance }));
    let value = call();
    (value, METER.take().expect("metered calls are not nested").usage)
}

/// Records that the current call is about to hold `byte_count` more bytes.
pub fn charge_memory(byte_count: usize) -> StorageResult<()> {
    METER.with_borrow_mut(|meter| {
        let Some(Meter { usage, allowance }) = meter else { return Ok(()) };
        usage.byte_count += byte_count;
        usage.is_exceeded = usage.is_exceeded || !allowance(usage.byte_count);
        if usage.is_exceeded { Err(StorageError::Retry(RetryCause::MemoryLimit)) } else { Ok(()) }
    })
}

/// Returns the bytes that the current call is charged for, or 0 if it is not metered.
pub fn get_memory_charge() -> usize {
    METER.with_borrow(|meter| meter.as_ref().map_or(0, |meter| meter.usage.byte_count))
}

/// Records that the current call has dropped all but `retained_bytes` of what it has read.
/// A scan calls it between reads, so that the entries which it passes over do not add up.
pub fn reduce_memory_charge(retained_bytes: usize) {
    METER.with_borrow_mut(|meter| {
        if let Some(Meter { usage, .. }) = meter
            && !usage.is_exceeded
        {
            usage.byte_count = usage.byte_count.min(retained_bytes);
        }
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_retained_bytes_count_and_an_excess_is_final() {
        let (results, usage) = meter_memory(0, Box::new(|byte_count| byte_count <= 100), || {
            [80, 80, 91, 1].map(|byte_count| {
                reduce_memory_charge(10);
                charge_memory(byte_count).is_ok()
            })
        });
        assert_eq!(results, [true, true, false, false]);
        assert_eq!(usage, MemoryUsage { byte_count: 102, is_exceeded: true });
        assert!(charge_memory(1000).is_ok());
    }
}
