//! `cluster up`: runs one `serve` process for each replica of a directory.

use std::io::{self, IsTerminal};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use recallstore_client::api::{PeerState, ReplicaState, StatusResponse};
use recallstore_client::{Client, ClientOptions};
use recallstore_server::init_cluster;
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::time::{Instant, sleep};

use super::directory::{LocalReplica, quote_path};
use super::growth::PreparedNames;
use super::process::ReplicaProcess;
use super::supervisor::Supervisor;
use super::{ClusterArguments, LocalCluster, read_file};
use crate::output::{print_diagnostic, print_line, print_table};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);
const STOP_TIMEOUT: Duration = Duration::from_secs(10);

pub async fn run_up(arguments: &ClusterArguments) -> Result<()> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    let (hangup, has_terminal) = (signal(SignalKind::hangup())?, is_attached_to_terminal());
    let cluster = load_or_create_cluster(arguments)?;
    let prepared = PreparedNames::load(&arguments.directory)?;
    let mut supervisor = Supervisor::new(arguments.directory.clone());
    let result = tokio::select! {
        biased;
        _ = interrupt.recv() => Ok(()),
        _ = terminate.recv() => Ok(()),
        () = wait_for_closed_terminal(hangup), if has_terminal => Ok(()),
        result = supervise_replicas(&cluster, &prepared, &mut supervisor) => result,
    };
    supervisor.stop_processes(Instant::now() + STOP_TIMEOUT).await;
    result
}

fn is_attached_to_terminal() -> bool {
    io::stdin().is_terminal() || io::stdout().is_terminal() || io::stderr().is_terminal()
}

/// SIGHUP alone is no reason to stop, because hooks send it to every process of a program.
async fn wait_for_closed_terminal(mut hangup: Signal) {
    hangup.recv().await;
    // The signal can precede the close, after which the descriptors are no terminals any more.
    while is_attached_to_terminal() {
        sleep(POLL_INTERVAL).await;
    }
}

fn load_or_create_cluster(arguments: &ClusterArguments) -> Result<LocalCluster> {
    if let Some(cluster) = LocalCluster::load(&arguments.directory)? {
        arguments.check_against(&cluster)?;
        return Ok(cluster);
    }
    init_cluster(&arguments.to_options()?)?;
    LocalCluster::load(&arguments.directory)?.context("the new cluster directory is empty")
}

/// Returns only if a member fails to start or all replicas have exited.
async fn supervise_replicas(
    cluster: &LocalCluster,
    prepared: &PreparedNames,
    supervisor: &mut Supervisor,
) -> Result<()> {
    let mut replicas = Vec::from_iter(&cluster.replicas);
    replicas.retain(|replica| !prepared.contains(replica.config.name));
    supervisor.start_members(&replicas)?;
    supervisor.start_prepared();
    if !replicas.is_empty() {
        wait_until_ready(cluster, supervisor).await?;
        print_summary(cluster, &replicas, supervisor.members())?;
    }
    while !supervisor.is_empty() {
        sleep(POLL_INTERVAL).await;
        supervisor.report_exits();
        supervisor.start_prepared();
    }
    bail!("all replicas have exited")
}

/// Has no timeout, because recovery and catch-up take longer with more data.
async fn wait_until_ready(cluster: &LocalCluster, supervisor: &mut Supervisor) -> Result<()> {
    let options = ClientOptions {
        ca_certificates_pem: Some(read_file(cluster.ca_certificate_file())?.into()),
        timeout: STATUS_TIMEOUT,
        ..ClientOptions::default()
    };
    let urls = supervisor.members().iter().map(|process| &process.member.url);
    let client = Client::new(urls, &cluster.read_admin_key()?, options)?;
    let mut last_report = Instant::now();
    for replica in client.list_replicas() {
        loop {
            supervisor.check_members()?;
            supervisor.start_prepared();
            let cause = match replica.get_status().await {
                Ok(status) if is_fully_connected(&status, supervisor.members()) => break,
                Ok(status) => status.refusal_cause.unwrap_or("a peer is not ready".to_owned()),
                Err(error) => error.to_string(),
            };
            if last_report.elapsed() >= PROGRESS_INTERVAL {
                print_diagnostic(&format!("waiting for {}: {cause}", replica.url()));
                last_report = Instant::now();
            }
            sleep(POLL_INTERVAL).await;
        }
    }
    Ok(())
}

/// A ready replica still refuses writes until it knows that a peer is ready.
fn is_fully_connected(status: &StatusResponse, processes: &[ReplicaProcess]) -> bool {
    let is_local = |name| processes.iter().any(|process| process.member.name == name);
    status.state == ReplicaState::Ready
        && status.peers.iter().all(|peer| peer.state == PeerState::Ready || !is_local(peer.name))
}

fn print_summary(
    cluster: &LocalCluster,
    replicas: &[&LocalReplica],
    processes: &[ReplicaProcess],
) -> Result<()> {
    let rows = processes.iter().zip(replicas).map(|(process, replica)| {
        [
            process.member.name.to_string(),
            process.member.url.clone(),
            process.process_id().unwrap_or_default().to_string(),
            process.log_path.display().to_string(),
            replica.config.get_shard().id.to_string(),
        ]
    });
    if cluster.shard_map().shard_count() > 1 {
        print_table(["REPLICA", "URL", "PID", "OUTPUT", "SHARD"], rows)?;
    } else {
        let rows = rows.map(|[name, url, id, output, _]| [name, url, id, output]);
        print_table(["REPLICA", "URL", "PID", "OUTPUT"], rows)?;
    }
    let url = &processes[0].member.url;
    let ca_option = if url.starts_with("https") {
        format!(" --cacert {}", quote_path(cluster.ca_certificate_file()))
    } else {
        String::new()
    };
    print_line(&format!(
        r#"
A first request:

  curl{ca_option} {url}/v1/assistants/example/memories \
    -H "Authorization: Bearer $(cat {key_path})" \
    -H 'Content-Type: application/json' -d '{{"text": "Prefers a window seat"}}'

The console is at {url}/ui and takes the same key.
The cluster is ready. Ctrl-C stops it."#,
        key_path = quote_path(&cluster.admin_key_path),
    ))
}
