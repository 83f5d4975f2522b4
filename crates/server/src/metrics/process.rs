//! The resources that this process uses.

use rustix::param::{clock_ticks_per_second, page_size};

#[derive(Clone, Copy, Debug)]
pub(crate) struct ProcessUsage {
    pub cpu_seconds: f64,
    pub resident_bytes: u64,
}

impl ProcessUsage {
    /// Returns `None` on systems without procfs.
    pub fn read() -> Option<Self> {
        let stat = std::fs::read_to_string("/proc/self/stat").ok()?;
        // The command name is field 2 of proc_pid_stat(5), and may contain spaces.
        let fields: Vec<_> = stat.rsplit_once(')')?.1.split_whitespace().collect();
        let parse_field = |number: usize| fields.get(number - 3)?.parse::<u64>().ok();
        let [user_ticks, system_ticks, resident_pages] = [14, 15, 24].map(parse_field);
        Some(Self {
            cpu_seconds: (user_ticks? + system_ticks?) as f64 / clock_ticks_per_second() as f64,
            resident_bytes: resident_pages? * page_size() as u64,
        })
    }
}
