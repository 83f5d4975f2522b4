//! A `serve` process that `cluster up` started.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::net::TcpListener;
use std::path::PathBuf;
use std::process::{ExitStatus, Stdio};

use anyhow::{Context, Result};
use recallstore_client::api::ReplicaUrl;
use recallstore_model::Member;
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::{Child, ChildStdin, Command};
use tokio::time::{Instant, timeout_at};

use super::directory::LocalReplica;

const REPORTED_LOG_LINES: usize = 5;

pub struct ReplicaProcess {
    pub member: Member,
    pub config_path: PathBuf,
    pub log_path: PathBuf,
    /// Where this run's output starts in the log file.
    log_offset: u64,
    child: Child,
    /// The child exits when this closes. `Child::wait` would close it early.
    _stdin: Option<ChildStdin>,
}

impl ReplicaProcess {
    pub fn spawn(replica: &LocalReplica) -> Result<Self> {
        let member = replica.config.get_own_member()?.clone();
        // The replica would report this too, but by then the readiness check could have sent the
        // admin key to the program that holds the port.
        if let (None, Some(url)) = (&replica.config.listen_address, ReplicaUrl::parse(&member.url))
        {
            TcpListener::bind((url.host(), url.port()))
                .with_context(|| format!("cannot listen on {}", member.url))?;
        }
        let log_path = replica.config_path.with_file_name("serve.log");
        let log_file = File::options().create(true).append(true).open(&log_path);
        let log_file = log_file.with_context(|| format!("cannot open {}", log_path.display()))?;
        let log_offset = log_file.metadata()?.len();
        let mut child = Command::new(std::env::current_exe()?)
            .args(["serve", "--config"])
            .arg(&replica.config_path)
            .arg("--exit-on-stdin-close")
            .stdin(Stdio::piped())
            .stdout(log_file.try_clone()?)
            .stderr(log_file)
            // Ctrl-C must reach only the parent, or it would report these exits as failures.
            .process_group(0)
            .spawn()?;
        let config_path = replica.config_path.clone();
        Ok(Self { member, config_path, log_path, log_offset, _stdin: child.stdin.take(), child })
    }

    /// `None` once the exit status has been collected, after which the id may be reused.
    pub fn process_id(&self) -> Option<u32> {
        self.child.id()
    }

    pub fn poll_exit_status(&mut self) -> Option<ExitStatus> {
        self.child.try_wait().ok().flatten()
    }

    pub fn read_last_log_lines(&self) -> io::Result<String> {
        let mut log_file = File::open(&self.log_path)?;
        log_file.seek(SeekFrom::Start(self.log_offset))?;
        let mut bytes = Vec::new();
        log_file.read_to_end(&mut bytes)?;
        let text = String::from_utf8_lossy(&bytes);
        let lines: Vec<&str> = text.lines().collect();
        Ok(lines[lines.len().saturating_sub(REPORTED_LOG_LINES)..].join("\n"))
    }

    pub fn request_stop(&self) {
        if let Some(id) = self.process_id().and_then(|id| Pid::from_raw(id.cast_signed())) {
            // A paused process handles SIGTERM only after SIGCONT.
            let _ = kill_process(id, Signal::TERM).and_then(|()| kill_process(id, Signal::CONT));
        }
    }

    /// Waits until the process has exited, and kills it at `deadline`.
    pub async fn wait_for_exit(&mut self, deadline: Instant) {
        if timeout_at(deadline, self.child.wait()).await.is_err() {
            let _ = self.child.kill().await;
        }
    }
}
