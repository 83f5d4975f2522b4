//! Linux control groups (v1 and v2) that limit a replica's memory or disk from outside.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

const MOUNT_DIRECTORY: &str = "/sys/fs/cgroup";
/// In v2 a group with controllers for its children may hold no process, so this one moves here.
const SUPERVISOR_GROUP: &str = "recallstore-supervisor";

/// A child of this process's own group, so that the enclosing limits still apply.
pub(crate) struct Cgroup {
    directory: PathBuf,
    is_v2: bool,
}

impl Cgroup {
    /// The limit includes the page cache.
    pub fn create_with_memory_limit(limit_bytes: u64) -> Result<Self> {
        let group = Self::create("memory", "memory")?;
        let path = group.select_file("memory.limit_in_bytes", "memory.max");
        write_value(&path, limit_bytes)?;
        let swap_path = group.select_file("memory.swappiness", "memory.swap.max");
        if swap_path.exists() {
            write_value(&swap_path, 0)?;
        }
        Ok(group)
    }

    pub fn create_for_disk_limit() -> Result<Self> {
        Self::create("blkio", "io")
    }

    fn create(v1_controller: &str, v2_controller: &str) -> Result<Self> {
        let memberships = fs::read_to_string("/proc/self/cgroup").context("cgroups need Linux")?;
        let find_directory = |controller: &str| {
            let separator = format!(":{controller}:/");
            let (_, path) = memberships.lines().find_map(|line| line.split_once(&separator))?;
            let path = path.trim_end_matches(SUPERVISOR_GROUP);
            Some(Path::new(MOUNT_DIRECTORY).join(controller).join(path))
        };
        let (parent, is_v2) = match find_directory(v1_controller) {
            Some(parent) => (parent, false),
            None => (find_directory("").context("no cgroup hierarchy is mounted")?, true),
        };
        if is_v2 {
            enable_v2_controller(&parent, v2_controller).context(
                "cgroup v2 needs a delegated group, as from `systemd-run --scope -p Delegate=yes`",
            )?;
        }
        let directory = parent.join(format!("recallstore-{:016x}", fastrand::u64(..)));
        fs::create_dir(&directory).with_context(|| format!("cannot create {directory:?}"))?;
        Ok(Self { directory, is_v2 })
    }

    pub fn add_process(&self, process_id: u32) -> Result<()> {
        // Even a repeated move takes a lock that blocks the creation of threads in all processes.
        let members = fs::read_to_string(self.directory.join("cgroup.procs"))?;
        if members.lines().any(|member| member.parse() == Ok(process_id)) {
            return Ok(());
        }
        write_value(&self.directory.join("cgroup.procs"), process_id)
    }

    pub fn read_peak_memory_bytes(&self) -> Option<u64> {
        let path = self.select_file("memory.max_usage_in_bytes", "memory.peak");
        fs::read_to_string(path).ok()?.trim().parse().ok()
    }

    /// Limits the reads and the writes per second on the disk that holds `path`.
    pub fn set_disk_limit(&self, path: &Path, iops: Option<u32>) -> Result<()> {
        let mut device = find_block_device(path)?;
        // The kernel throttles only whole disks.
        if device.join("partition").exists() {
            device.pop();
        }
        let number = fs::read_to_string(device.join("dev"))?.trim().to_owned();
        if self.is_v2 {
            let iops = iops.map_or("max".to_owned(), |iops| iops.to_string());
            let rule = format!("{number} riops={iops} wiops={iops}");
            return write_value(&self.directory.join("io.max"), rule);
        }
        ["read", "write"].into_iter().try_for_each(|direction| {
            let path = self.directory.join(format!("blkio.throttle.{direction}_iops_device"));
            write_value(&path, format!("{number} {}", iops.unwrap_or(0)))
        })
    }

    fn select_file(&self, v1_name: &str, v2_name: &str) -> PathBuf {
        self.directory.join(if self.is_v2 { v2_name } else { v1_name })
    }
}

impl Drop for Cgroup {
    fn drop(&mut self) {
        if let Err(error) = fs::remove_dir(&self.directory) {
            eprintln!("warning: cannot remove {:?}: {error}", self.directory);
        }
    }
}

/// Returns the sysfs directory of the disk or partition that holds `path`.
pub fn find_block_device(path: &Path) -> Result<PathBuf> {
    let device = fs::metadata(path)?.dev() as rustix::fs::Dev;
    let (major, minor) = (rustix::fs::major(device), rustix::fs::minor(device));
    fs::canonicalize(format!("/sys/dev/block/{major}:{minor}"))
        .with_context(|| format!("{path:?} is not on a block device"))
}

fn enable_v2_controller(parent: &Path, controller: &str) -> Result<()> {
    let supervisor = parent.join(SUPERVISOR_GROUP);
    fs::create_dir_all(&supervisor)?;
    write_value(&supervisor.join("cgroup.procs"), std::process::id())?;
    write_value(&parent.join("cgroup.subtree_control"), format!("+{controller}"))
}

fn write_value(path: &Path, value: impl ToString) -> Result<()> {
    let text = value.to_string();
    fs::write(path, &text).with_context(|| format!("cannot write {text:?} to {path:?}"))
}
