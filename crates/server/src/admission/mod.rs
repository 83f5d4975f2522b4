//! Divides memory, threads and disk reads among requests and tenants.

pub(crate) mod congestion;
#[cfg_attr(not(target_os = "linux"), allow(dead_code))]
pub(crate) mod disk_admission;
pub(crate) mod fair_semaphore;
pub(crate) mod memory_limit;
pub(crate) mod pools;
pub(crate) mod request_memory;
pub(crate) mod resources;
pub(crate) mod tenant;
pub(crate) mod warmup;
