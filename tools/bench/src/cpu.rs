//! CPU time of processes, with all their threads and descendants.

#[cfg(target_os = "linux")]
mod linux;

#[cfg(target_os = "linux")]
use self::linux::read_cpu_seconds;

/// Measures the user and system time that a set of processes uses from its creation on.
pub struct CpuMeter {
    process_ids: Vec<u32>,
    initial_seconds: Option<f64>,
}

impl CpuMeter {
    pub fn new(process_ids: Vec<u32>) -> Self {
        Self { initial_seconds: sum_cpu_seconds(&process_ids), process_ids }
    }

    /// Returns `None` if the set is empty, a process is gone, or the system is not Linux.
    pub fn read_seconds(&self) -> Option<f64> {
        let seconds = sum_cpu_seconds(&self.process_ids)? - self.initial_seconds?;
        (!self.process_ids.is_empty()).then_some(seconds)
    }
}

fn sum_cpu_seconds(process_ids: &[u32]) -> Option<f64> {
    process_ids.iter().copied().map(read_cpu_seconds).sum()
}

#[cfg(not(target_os = "linux"))]
fn read_cpu_seconds(_process_id: u32) -> Option<f64> {
    None
}

/// Returns the time for which this machine's virtual CPUs have waited for their host, or `None` if
/// the system is not Linux.
pub fn read_steal_seconds() -> Option<f64> {
    let stat = std::fs::read_to_string("/proc/stat").ok()?;
    let tick_count: f64 = stat.split_whitespace().nth(8)?.parse().ok()?;
    Some(tick_count / rustix::param::clock_ticks_per_second() as f64)
}
