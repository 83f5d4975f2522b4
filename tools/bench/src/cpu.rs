//! CPU time of processes.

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

#[cfg(target_os = "linux")]
fn read_cpu_seconds(process_id: u32) -> Option<f64> {
    let stat = std::fs::read_to_string(format!("/proc/{process_id}/stat")).ok()?;
    // utime and stime are fields 14 and 15. Field 2, the name, may contain spaces.
    let fields = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
    let tick_count = fields.map(|field| field.parse::<f64>().ok()).sum::<Option<f64>>()?;
    Some(tick_count / rustix::param::clock_ticks_per_second() as f64)
}

#[cfg(not(target_os = "linux"))]
fn read_cpu_seconds(_process_id: u32) -> Option<f64> {
    None
}
