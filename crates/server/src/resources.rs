//! A replica's share of the machine's memory, cores and file descriptors.

use std::num::NonZero;
use std::time::Duration;

use anyhow::Result;
use recallstore_replica::Settings;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::ServerConfig;
use crate::config::parse_member_url;

/// Used where the size of the memory cannot be read.
const ASSUMED_MEMORY_BYTES: u64 = 8 << 30;

/// Code, stacks, connection buffers and the allocator's free memory.
const FIXED_MEMORY_BYTES: u64 = 96 << 20;
const MIN_BUDGET_BYTES: u64 = 16 << 20;
/// Partly used huge pages cost about 40 MiB, which is too large a share of a smaller budget.
#[cfg(target_os = "linux")]
const MIN_HUGE_PAGE_BUDGET_BYTES: u64 = 256 << 20;

pub(crate) struct Resources {
    pub memory_budget_bytes: u64,
    pub core_count: usize,
    pub open_file_limit: u64,
}

impl Resources {
    /// Divides the machine among the members on this host, and raises the open-file limit.
    pub fn allocate(config: &ServerConfig) -> Result<Self> {
        let own_url = parse_member_url(config.get_own_member()?)?;
        let urls = config.members.iter().flat_map(parse_member_url);
        let local_member_count = urls.filter(|url| url.host() == own_url.host()).count();
        let memory_budget_bytes = match config.tuning.memory_budget_mb {
            Some(megabytes) => u64::from(megabytes.get()) << 20,
            None => compute_default_memory_budget(
                read_memory_limit().unwrap_or(ASSUMED_MEMORY_BYTES) / local_member_count as u64,
            ),
        };
        #[cfg(target_os = "linux")]
        if memory_budget_bytes < MIN_HUGE_PAGE_BUDGET_BYTES {
            // Some sandboxes refuse the call, and have no huge pages either.
            _ = rustix::thread::disable_transparent_huge_pages(true);
        }
        let core_count = match config.tuning.worker_threads {
            Some(thread_count) => thread_count.get().into(),
            None => std::thread::available_parallelism()?.get().div_ceil(local_member_count),
        };
        Ok(Self { memory_budget_bytes, core_count, open_file_limit: reserve_file_descriptors() })
    }

    pub fn build_settings(&self, config: &ServerConfig) -> Settings {
        let (tuning, base) =
            (&config.tuning, Settings::for_memory_budget(self.memory_budget_bytes));
        let tail_bytes = tuning.tail_bytes.map_or(base.tail_bytes, NonZero::get);
        Settings {
            segment_bytes: tuning.segment_bytes.map_or(base.segment_bytes, NonZero::get),
            garbage_percent: tuning
                .garbage_percent
                .map_or(base.garbage_percent, |percent| percent.get().into()),
            reserved_disk_bytes: tuning.reserved_disk_bytes.unwrap_or(base.reserved_disk_bytes),
            scrub_bytes_per_second: tuning
                .scrub_bytes_per_second
                .unwrap_or(base.scrub_bytes_per_second),
            history_retention: tuning
                .history_retention_seconds
                .map_or(base.history_retention, |seconds| Duration::from_secs(seconds.into())),
            erasure_deadline: tuning
                .erasure_deadline_seconds
                .map_or(base.erasure_deadline, |seconds| Duration::from_secs(seconds.get().into())),
            ..base.with_tail_bytes(tail_bytes)
        }
    }
}

/// The budget of a replica that may use `share_bytes` in all. About half is left to the page cache.
pub fn compute_default_memory_budget(share_bytes: u64) -> u64 {
    (share_bytes.saturating_sub(FIXED_MEMORY_BYTES) / 2).max(MIN_BUDGET_BYTES)
}

/// Raises the open-file limit, and returns it. It also enlarges the descriptor table, because each
/// later doubling would block an event loop for tens of milliseconds (journal/failover.md).
pub fn reserve_file_descriptors() -> u64 {
    const RESERVED_COUNT: u64 = 1 << 16;
    let limit = raise_open_file_limit();
    // It affects only latency, so a failure is not an error.
    _ = rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), limit.min(RESERVED_COUNT) as i32 - 1);
    limit
}

fn raise_open_file_limit() -> u64 {
    const PREFERRED_LIMIT: u64 = 1 << 20;
    /// macOS reports no hard limit, but may refuse anything above its `OPEN_MAX`.
    const FALLBACK_LIMIT: u64 = 10_240;
    let Rlimit { current, maximum } = getrlimit(Resource::Nofile);
    let current = current.unwrap_or(PREFERRED_LIMIT);
    let try_raise = |limit: &u64| {
        *limit > current
            && setrlimit(Resource::Nofile, Rlimit { current: Some(*limit), maximum }).is_ok()
    };
    [maximum.unwrap_or(PREFERRED_LIMIT), FALLBACK_LIMIT]
        .into_iter()
        .find(try_raise)
        .unwrap_or(current)
}

/// Returns the least of the physical memory and the limits of all enclosing cgroups.
#[cfg(target_os = "linux")]
fn read_memory_limit() -> Option<u64> {
    use std::fs::read_to_string;
    use std::path::Path;

    let memory_info = read_to_string("/proc/meminfo").ok()?;
    let total_kilobytes = memory_info.strip_prefix("MemTotal:")?.split_whitespace().next()?;
    let mut limit = total_kilobytes.parse::<u64>().ok()? << 10;
    for line in read_to_string("/proc/self/cgroup").unwrap_or_default().lines() {
        let (mount, file_name, group) = match line.splitn(3, ':').collect::<Vec<_>>()[..] {
            [_, "", group] => ("/sys/fs/cgroup", "memory.max", group),
            [_, "memory", group] => ("/sys/fs/cgroup/memory", "memory.limit_in_bytes", group),
            _ => continue,
        };
        for ancestor in Path::new(group.trim_start_matches('/')).ancestors() {
            let text = read_to_string(Path::new(mount).join(ancestor).join(file_name));
            limit = limit.min(text.unwrap_or_default().trim().parse().unwrap_or(u64::MAX));
        }
    }
    Some(limit)
}

#[cfg(not(target_os = "linux"))]
fn read_memory_limit() -> Option<u64> {
    None
}
