//! Why a call has stopped without a result, although nothing has failed.

/// Tells the caller what must change before it repeats a call. The call has written nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RetryCause {
    /// A non-blocking call needs bytes from the device. Repeat it after its `DeferredRead`s, or as
    /// a blocking call.
    DiskRead,
    /// The call would take too long for an event loop. Repeat it as a blocking call.
    LongWork,
    /// Another thread holds a lock for longer than an event loop may wait. Repeat it as a blocking
    /// call.
    Contention,
    /// Other requests have repeatedly advanced a cached view past the call's snapshot.
    StaleSnapshot,
    /// The call needs more memory than its meter allows. Repeat it with a larger allowance.
    MemoryLimit,
    /// The call's result has no receiver any more. Do not repeat it.
    Cancelled,
}

impl RetryCause {
    pub const ALL: [Self; 6] = [
        Self::DiskRead,
        Self::LongWork,
        Self::Contention,
        Self::StaleSnapshot,
        Self::MemoryLimit,
        Self::Cancelled,
    ];

    pub fn as_str(self) -> &'static str {
        match self {
            Self::DiskRead => "disk_read",
            Self::LongWork => "long_work",
            Self::Contention => "contention",
            Self::StaleSnapshot => "stale_snapshot",
            Self::MemoryLimit => "memory_limit",
            Self::Cancelled => "cancelled",
        }
    }
}
