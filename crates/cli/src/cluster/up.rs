//! `cluster up`: runs one `serve` process for each replica of a directory.

use std::io::{self, IsTerminal};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use recallstore_client::api::{PeerState, ReplicaState, StatusResponse};
use recallstore_client::{Client, ClientOptions};
use recallstore_server::init_cluster;
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::time::{Instant, sleep};

use super::directory::quote_path;
use super::process::ReplicaProcess;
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
    let mut processes = Vec::new();
    let result = tokio::select! {
        biased;
        _ = interrupt.recv() => Ok(()),
        _ = terminate.recv() => Ok(()),
        () = wait_for_closed_terminal(hangup), if has_terminal => Ok(()),
        result = supervise_replicas(&cluster, &mut processes) => result,
    };
    processes.iter().for_each(ReplicaProcess::request_stop);
    let deadline = Instant::now() + STOP_TIMEOUT;
    for process in &mut processes {
        process.wait_for_exit(deadline).await;
    }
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

/// Returns only if a replica fails to start or all have exited.
async fn supervise_replicas(
    cluster: &LocalCluster,
    processes: &mut Vec<ReplicaProcess>,
) -> Result<()> {
    for replica in &cluster.replicas {
        let process = ReplicaProcess::spawn(replica);
        let name = replica.config.name;
        processes.push(process.with_context(|| format!("replica {name} failed to start"))?);
    }
    wait_until_ready(cluster, processes).await?;
    print_summary(cluster, processes)?;
    while !processes.is_empty() {
        sleep(POLL_INTERVAL).await;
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
    bail!("all replicas have exited")
}

/// Has no timeout, because recovery and catch-up take longer with more data.
async fn wait_until_ready(cluster: &LocalCluster, processes: &mut [ReplicaProcess]) -> Result<()> {
    let options = ClientOptions {
        ca_certificates_pem: Some(read_file(cluster.ca_certificate_file())?.into()),
        timeout: STATUS_TIMEOUT,
        ..ClientOptions::default()
    };
    let urls = processes.iter().map(|process| &process.member.url);
    let client = Client::new(urls, &cluster.read_admin_key()?, options)?;
    let mut last_report = Instant::now();
    for replica in client.list_replicas() {
        loop {
            processes.iter_mut().try_for_each(check_running)?;
            let cause = match replica.get_status().await {
                Ok(status) if is_fully_connected(&status, cluster) => break,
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
fn is_fully_connected(status: &StatusResponse, cluster: &LocalCluster) -> bool {
    let is_local = |name| cluster.replicas.iter().any(|replica| replica.config.name == name);
    status.state == ReplicaState::Ready
        && status.peers.iter().all(|peer| peer.state == PeerState::Ready || !is_local(peer.name))
}

fn check_running(process: &mut ReplicaProcess) -> Result<()> {
    let Some(status) = process.poll_exit_status() else { return Ok(()) };
    let output = process.read_last_log_lines().unwrap_or_default();
    bail!("replica {} failed to start ({status}):\n{output}", process.member.name)
}

fn print_summary(cluster: &LocalCluster, processes: &[ReplicaProcess]) -> Result<()> {
    let rows = processes.iter().zip(&cluster.replicas).map(|(process, replica)| {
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
