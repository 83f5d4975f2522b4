//! One replica: its directory and its `serve` process.

use std::fs;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::{Mutex, MutexGuard, OnceLock, PoisonError};

use anyhow::{Context, Result, anyhow, bail};
use rustix::process::{Pid, Signal};
use serde_json::Value;

use crate::cgroup::Cgroup;
use crate::{DEFAULT_TIMEOUT, Request, try_wait_until, wait_until};

/// Methods take `&self`, so that one thread can inject faults while others send requests.
pub struct ReplicaProcess {
    pub name: String,
    pub region: String,
    pub shard_id: String,
    pub url: String,
    pub address: SocketAddr,
    pub peer_address: SocketAddr,
    /// Holds `replica.toml`, `data/` and `serve.log`.
    pub directory: PathBuf,
    pub binary: PathBuf,
    pub(crate) admin_key: String,
    pub(crate) log_level: Option<String>,
    pub(crate) child: Mutex<Option<Child>>,
    pub(crate) memory_cgroup: Option<Cgroup>,
    pub(crate) disk_cgroup: OnceLock<Result<Cgroup>>,
}

impl ReplicaProcess {
    fn lock_child(&self) -> MutexGuard<'_, Option<Child>> {
        self.child.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Starts the process, without waiting until it is ready.
    pub fn start(&self) {
        self.try_start().unwrap();
    }

    pub(crate) fn try_start(&self) -> Result<()> {
        if self.get_process_id().is_some() {
            bail!("replica {} is already running", self.name);
        }
        let log_path = self.directory.join("serve.log");
        let log = fs::File::options().create(true).append(true).open(log_path)?;
        let mut command = Command::new(&self.binary);
        command.args(["serve", "--config"]).arg(self.directory.join("replica.toml"));
        command.args(self.log_level.iter().flat_map(|level| ["--log-level", level]));
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        let child = command.spawn().with_context(|| format!("{command:?} failed"))?;
        let process_id = self.lock_child().insert(child).id();
        self.memory_cgroup.iter().try_for_each(|cgroup| cgroup.add_process(process_id))
    }

    /// Limits the running process to `iops` disk reads and writes per second, or removes the limit.
    pub fn set_disk_limit(&self, iops: Option<u32>) -> Result<()> {
        let cgroup = self.disk_cgroup.get_or_init(Cgroup::create_for_disk_limit);
        let cgroup = cgroup.as_ref().map_err(|error| anyhow!("{error:#}"))?;
        cgroup.add_process(self.get_process_id().context("the replica is not running")?)?;
        cgroup.set_disk_limit(&self.directory, iops)
    }

    /// Includes the page cache. Returns `None` if the replica has no memory limit.
    pub fn read_peak_memory_bytes(&self) -> Option<u64> {
        self.memory_cgroup.as_ref()?.read_peak_memory_bytes()
    }

    /// Sends SIGKILL, if the process is running, and waits until it has exited.
    pub fn kill(&self) {
        if let Some(child) = self.lock_child().as_mut() {
            child.kill().and_then(|()| child.wait()).expect("cannot kill the child process");
        }
    }

    pub fn restart(&self) {
        self.kill();
        self.start();
    }

    /// Kills the process and deletes its data directory.
    pub fn wipe_data(&self) {
        self.kill();
        fs::remove_dir_all(self.directory.join("data")).expect("cannot delete the data directory");
    }

    /// Sends SIGTERM and waits until the process has exited.
    pub fn terminate(&self) -> ExitStatus {
        self.send_signal(Signal::TERM);
        self.wait_for_exit()
    }

    pub fn pause(&self) {
        self.send_signal(Signal::STOP);
    }

    pub fn resume(&self) {
        self.send_signal(Signal::CONT);
    }

    pub fn send_hangup(&self) {
        self.send_signal(Signal::HUP);
    }

    fn send_signal(&self, signal: Signal) {
        let id = self.get_process_id().and_then(|id| Pid::from_raw(id as i32));
        let id = id.unwrap_or_else(|| panic!("replica {} is not running", self.name));
        rustix::process::kill_process(id, signal).expect("cannot signal the child process");
    }

    /// Returns `None` unless the process is running or paused.
    pub fn get_process_id(&self) -> Option<u32> {
        let mut child = self.lock_child();
        let child = child.as_mut()?;
        matches!(child.try_wait(), Ok(None)).then(|| child.id())
    }

    pub fn wait_for_exit(&self) -> ExitStatus {
        wait_until(&format!("{} exits", self.name), || self.get_process_id().is_none());
        let status = self.lock_child().as_mut().map(Child::wait);
        status.expect("the replica was never started").expect("cannot get the exit status")
    }

    pub fn is_ready(&self) -> bool {
        let response = self.build_request("GET", "/readyz").try_send();
        response.is_ok_and(|response| response.status == 200)
    }

    #[track_caller]
    pub fn wait_until_ready(&self) {
        self.try_wait_until_ready().unwrap();
    }

    pub(crate) fn try_wait_until_ready(&self) -> Result<()> {
        try_wait_until(&format!("{} is ready", self.name), DEFAULT_TIMEOUT, || {
            if self.get_process_id().is_none() {
                bail!("replica {} is not running:\n{}", self.name, self.read_output());
            }
            Ok(self.is_ready())
        })
    }

    /// Builds a request that carries the admin key.
    pub fn build_request(&self, method: &str, path: &str) -> Request {
        Request::new(self.address, method, path)
            .with_header("authorization", &format!("Bearer {}", self.admin_key))
    }

    #[track_caller]
    pub fn get_status(&self) -> Value {
        self.build_request("GET", "/v1/status").send().expect_ok()
    }

    /// Returns the standard output and standard error of all runs of this replica.
    pub fn read_output(&self) -> String {
        fs::read_to_string(self.directory.join("serve.log")).unwrap_or_default()
    }

    pub fn read_config(&self) -> toml::Table {
        let text = fs::read_to_string(self.directory.join("replica.toml"));
        text.expect("cannot read replica.toml").parse().expect("replica.toml is invalid")
    }

    /// Rewrites `replica.toml`. The change takes effect at the next start.
    pub fn edit_config(&self, edit: impl FnOnce(&mut toml::Table)) {
        let path = self.directory.join("replica.toml");
        let mut config = self.read_config();
        edit(&mut config);
        fs::write(path, config.to_string()).expect("cannot write replica.toml");
    }

    /// Sets `key` in the `[tuning]` table, or removes it if `value` is `None`.
    pub fn set_tuning(&self, key: &str, value: Option<u64>) {
        self.edit_config(|config| {
            let tuning = config.entry("tuning").or_insert(toml::Table::new().into());
            let tuning = tuning.as_table_mut().expect("tuning is not a table");
            match value {
                Some(value) => tuning.insert(key.to_owned(), (value as i64).into()),
                None => tuning.remove(key),
            };
        });
    }

    /// Makes this replica reach the member `name`, of any shard, at `address`.
    pub fn set_peer_address(&self, name: &str, address: SocketAddr) {
        self.edit_config(|config| {
            let table = config.entry("peer_addresses").or_insert(toml::Table::new().into());
            let table = table.as_table_mut().expect("peer_addresses is not a table");
            table.insert(name.to_owned(), address.to_string().into());
        });
    }

    /// Sets a field of the `[[members]]` table with index `member_index`.
    pub fn set_member_field(&self, member_index: usize, key: &str, value: impl ToString) {
        self.edit_config(|config| config["members"][member_index][key] = value.to_string().into());
    }
}

impl Drop for ReplicaProcess {
    fn drop(&mut self) {
        self.kill();
        if std::thread::panicking() {
            let output = self.read_output();
            let lines: Vec<&str> = output.lines().collect();
            let last_lines = lines[lines.len().saturating_sub(20)..].join("\n");
            eprintln!("--- last output of {} ---\n{last_lines}", self.name);
        }
    }
}
