//! `compact`, which erases dead content and can confirm that on every member.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use recallstore_client::api::StatusResponse;
use recallstore_client::{Error, Origin, ReplicaClient, ReplicaName, Sequence};
use serde::Serialize;
use tokio::time::{Instant, sleep};

use crate::answers::{Answer, query_replicas};
use crate::connection::ClientArguments;
use crate::losses::warn_about_losses;
use crate::output::{format_progress, print_diagnostic, print_json, print_table};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct CompactArguments {
    /// Compact every member, and confirm that no file holds content that was deleted or
    /// overwritten before this command
    #[arg(long)]
    wait: bool,
    /// Time limit for --wait
    #[arg(
        long = "wait-timeout",
        value_name = "SECONDS",
        default_value_t = 3600,
        requires = "wait"
    )]
    wait_timeout_seconds: u32,
    #[command(flatten)]
    client: ClientArguments,
}

/// The last sequence of each origin that any member held at the start.
type Target = BTreeMap<Origin, Sequence>;

#[derive(Serialize)]
struct Outcome {
    /// The replica's name, or its URL without `--wait`.
    replica: String,
    result: &'static str,
    #[serde(skip_serializing_if = "Option::is_none")]
    error: Option<String>,
}

struct Member {
    name: ReplicaName,
    client: ReplicaClient,
    /// How long the replica may be unreachable, as during a restart.
    retry_timeout: Duration,
}

pub async fn run_compact(arguments: CompactArguments) -> Result<()> {
    let client = &arguments.client;
    let (results, [success, failure]) = if arguments.wait {
        let timeout = Duration::from_secs(arguments.wait_timeout_seconds.into());
        (erase_members(client, Instant::now() + timeout).await?, ["confirmed", "not confirmed"])
    } else {
        let replicas = client.create_client()?.list_replicas();
        let answers = query_replicas(replicas, async |replica| replica.start_compaction().await);
        let results = answers.await?.into_iter().map(|answer| (answer.url, answer.result));
        (results.collect(), ["started", "not started"])
    };
    let (mut outcomes, mut problems) = (Vec::new(), String::new());
    for (replica, result) in results {
        let error = result.err().map(|error| error.to_string());
        problems.extend(error.iter().map(|error| format!("\n{replica}: {error}")));
        outcomes.push(Outcome {
            replica,
            result: if error.is_none() { success } else { failure },
            error,
        });
    }
    if client.json {
        print_json(&outcomes)?;
    } else {
        let rows = outcomes.into_iter().map(|outcome| [outcome.replica, outcome.result.to_owned()]);
        print_table(["REPLICA", "COMPACTION"], rows)?;
    }
    ensure!(problems.is_empty(), "the compaction was {failure} on:{problems}");
    if arguments.wait {
        warn_about_losses(&client.create_client()?).await;
    }
    Ok(())
}

/// Returns each member's result by name.
async fn erase_members(
    arguments: &ClientArguments,
    deadline: Instant,
) -> Result<BTreeMap<String, Result<()>>> {
    let fetch_status = |member: Member| tokio::spawn(async { (member.get_status().await, member) });
    let fetches: Vec<_> = list_members(arguments).await?.into_iter().map(fetch_status).collect();
    let (mut results, mut reachable, mut target) = (BTreeMap::new(), Vec::new(), Target::new());
    for fetch in fetches {
        match fetch.await? {
            (Ok(status), member) => {
                for (origin, sequence) in status.watermark.0 {
                    let last = target.entry(origin).or_default();
                    *last = sequence.max(*last);
                }
                reachable.push(member);
            }
            (Err(error), member) => drop(results.insert(member.name.to_string(), Err(error))),
        }
    }
    let target = Arc::new(target);
    let spawn_erasure = |member: Member| {
        let target = target.clone();
        (member.name, tokio::spawn(async move { member.erase_content(&target, deadline).await }))
    };
    for (name, erasure) in reachable.into_iter().map(spawn_erasure).collect::<Vec<_>>() {
        results.insert(name.to_string(), erasure.await?);
    }
    Ok(results)
}

/// Fetches the peers of the selected replicas. A selected URL takes precedence over a configured one.
async fn list_members(arguments: &ClientArguments) -> Result<Vec<Member>> {
    let replicas = arguments.create_client()?.list_replicas();
    let answers = query_replicas(replicas, async |replica| replica.get_status().await).await?;
    let (mut urls, mut last_error) = (BTreeMap::new(), None);
    for Answer { url, result } in answers {
        match result {
            Ok(status) => {
                urls.insert(status.name, url);
                for peer in status.peers {
                    urls.entry(peer.name).or_insert(peer.url);
                }
            }
            Err(error) => last_error = Some(error),
        }
    }
    if let Some(error) = last_error.filter(|_| urls.is_empty()) {
        return Err(error);
    }
    let clients = arguments.create_client_for(urls.values().cloned().collect())?.list_replicas();
    let create_member =
        |(name, client)| Member { name, client, retry_timeout: arguments.timeout() };
    Ok(urls.into_keys().zip(clients).map(create_member).collect())
}

impl Member {
    /// A compaction erases only what its replica knows to be dead, and an entry that arrives later
    /// has its content. So the request must follow all of `target`, on one process.
    async fn erase_content(&self, target: &Target, deadline: Instant) -> Result<()> {
        let (mut requested_origin, mut next_report_at) = (None, Instant::now());
        let mut reported = String::new();
        loop {
            let status = self.get_status().await?;
            let held: Target = status.watermark.0.into_iter().collect();
            let count_missing = |(origin, last): (_, &Sequence)| {
                last.0.saturating_sub(held.get(origin).map_or(0, |sequence| sequence.0))
            };
            let state = match (target.iter().map(count_missing).sum(), status.compaction) {
                (0_u64, _) if requested_origin != Some(status.origin) => {
                    self.retry_request(|| self.client.start_compaction()).await?;
                    requested_origin = Some(status.origin);
                    continue;
                }
                (0, None) => return Ok(()),
                (0, Some(progress)) => format!("compacting, at {}", format_progress(progress)),
                (missing_count, _) => format!("waiting for {missing_count} entries from its peers"),
            };
            let now = Instant::now();
            if now >= deadline {
                bail!("--wait-timeout expired while it was {state}");
            }
            if state != reported && now >= next_report_at {
                print_diagnostic(&format!("{} is {state}", self.name));
                (reported, next_report_at) = (state, now + PROGRESS_INTERVAL);
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    async fn get_status(&self) -> Result<StatusResponse> {
        let status = self.retry_request(|| self.client.get_status()).await?;
        ensure!(status.name == self.name, "its URL {} leads to {}", self.client.url(), status.name);
        Ok(status)
    }

    async fn retry_request<T, F>(&self, send_request: impl Fn() -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let deadline = Instant::now() + self.retry_timeout;
        loop {
            match send_request().await {
                Err(Error::Unavailable(_)) if Instant::now() < deadline => {}
                result => return result,
            }
            sleep(POLL_INTERVAL).await;
        }
    }
}
