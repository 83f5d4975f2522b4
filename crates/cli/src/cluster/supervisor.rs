//! The `serve` processes of `cluster up`, including those that `cluster grow` prepares meanwhile.

use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::{Context, Result, bail};
use recallstore_model::ReplicaName;
use recallstore_server::ServerConfig;
use tokio::time::Instant;

use super::directory::{LocalReplica, locate_config, quote_path};
use super::growth::PreparedNames;
use super::process::ReplicaProcess;
use crate::output::print_diagnostic;

pub(super) struct Supervisor {
    root: PathBuf,
    /// The replicas that must start, in the order of `start_members`.
    members: Vec<ReplicaProcess>,
    /// The replicas of `growth.json`. They cannot become ready until they are added.
    prepared: Vec<ReplicaProcess>,
    /// The replicas of `growth.json` whose start was attempted.
    attempted_names: BTreeSet<ReplicaName>,
}

impl Supervisor {
    pub fn new(root: PathBuf) -> Self {
        Self { root, members: Vec::new(), prepared: Vec::new(), attempted_names: BTreeSet::new() }
    }

    pub fn members(&self) -> &[ReplicaProcess] {
        &self.members
    }

    pub fn is_empty(&self) -> bool {
        self.members.is_empty() && self.prepared.is_empty()
    }

    pub fn start_members(&mut self, replicas: &[&LocalReplica]) -> Result<()> {
        for replica in replicas {
            let (name, process) = (replica.config.name, ReplicaProcess::spawn(replica));
            self.members.push(process.with_context(|| format!("replica {name} failed to start"))?);
        }
        Ok(())
    }

    /// Starts each new replica of `growth.json` once. Its failure must not stop a serving cluster.
    pub fn start_prepared(&mut self) {
        // `cluster grow` reports an invalid file.
        let Ok(PreparedNames { planned, .. }) = PreparedNames::load(&self.root) else { return };
        self.attempted_names.retain(|name| planned.contains(name));
        for name in planned {
            let config_path = locate_config(&self.root, name);
            // `cluster remove` renames the file.
            if !self.attempted_names.insert(name) || !config_path.exists() {
                continue;
            }
            let process = ServerConfig::load(&config_path)
                .and_then(|config| ReplicaProcess::spawn(&LocalReplica { config_path, config }));
            match process {
                Ok(process) => {
                    print_diagnostic(&format!(
                        "started the new replica {name} at {}, with PID {}",
                        process.member.url,
                        process.process_id().unwrap_or_default()
                    ));
                    self.prepared.push(process);
                }
                Err(error) => {
                    print_diagnostic(&format!("replica {name} failed to start: {error:#}"))
                }
            }
        }
    }

    /// Fails if one of `members` has exited.
    pub fn check_members(&mut self) -> Result<()> {
        for process in &mut self.members {
            if let Some(status) = process.poll_exit_status() {
                let output = process.read_last_log_lines().unwrap_or_default();
                bail!("replica {} failed to start ({status}):\n{output}", process.member.name)
            }
        }
        Ok(())
    }

    /// Reports the processes that have exited, and forgets them.
    pub fn report_exits(&mut self) {
        for processes in [&mut self.members, &mut self.prepared] {
            processes.retain_mut(|process| {
                let Some(status) = process.poll_exit_status() else { return true };
                print_diagnostic(&format!(
                    "replica {} exited ({status}); its output is in {}\n\
                     To restart it: recallstore serve --config {}",
                    process.member.name,
                    process.log_path.display(),
                    quote_path(&process.config_path)
                ));
                false
            });
        }
    }

    /// Kills the processes that have not exited by `deadline`.
    pub async fn stop_processes(mut self, deadline: Instant) {
        self.members.append(&mut self.prepared);
        self.members.iter().for_each(ReplicaProcess::request_stop);
        for process in &mut self.members {
            process.wait_for_exit(deadline).await;
        }
    }
}
