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
