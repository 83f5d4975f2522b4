//! The shards that an operations command covers. Their routes concern only the shard of the replica
//! that answers, so a command sends them to members of each shard.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::future::join_all;
use recallstore_client::api::ShardDescription;
use recallstore_client::{Client, Error, ReplicaClient, ShardId};
use recallstore_model::{ReplicaName, ShardRange};
use tokio::time::{Instant, sleep};

use crate::cluster::is_removal_recorded;
use crate::connection::ClientArguments;
use crate::output::{join_values, print_diagnostic};

const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Args, Default)]
pub struct ShardArguments {
    /// Cover only the members of this shard; may be repeated
    #[arg(long = "shard", value_name = "ID")]
    pub shard_ids: Vec<ShardId>,
}

/// For the commands that query the selected replicas, and not always whole shards.
#[derive(clap::Args)]
pub struct ReplicaSelection {
    #[command(flatten)]
    pub shards: ShardArguments,
    /// Cover all members of all shards, whichever replicas are selected
    #[arg(long, conflicts_with = "shard_ids")]
    all_shards: bool,
}

/// One shard, and a client of its selected members.
pub struct ShardClient {
    pub id: ShardId,
    pub range: ShardRange,
    pub client: Client,
}

impl ShardClient {
    /// Names the shard in `error`, unless it is the only one.
    pub fn label_error(&self, error: impl Into<anyhow::Error>) -> anyhow::Error {
        if self.id.is_root() {
            error.into()
        } else {
            error.into().context(format!("shard {}", self.id))
        }
    }
}

impl ShardArguments {
    /// Returns a client for each shard, ordered by range. It has the shard's replicas among those
    /// that `arguments` selects, or else all of its members.
    pub async fn connect_to_shards(&self, arguments: &ClientArguments) -> Result<Vec<ShardClient>> {
        let client = arguments.create_client()?;
        // The URL of a cluster with one shard may be that of a tunnel, which the map does not list.
        if self.shard_ids.is_empty()
            && client.get_status().await?.shard_id.is_root()
            && !arguments.selects_balancer().await?
        {
            return Ok(vec![ShardClient {
                id: ShardId::ROOT,
                range: ShardRange::default(),
                client,
            }]);
        }
        let selected = client.list_replicas();
        let connect_to_shard = |shard: ShardDescription| {
            let members = list_urls(&shard);
            let urls = selected.iter().map(|replica| replica.url().to_owned());
            let urls = Vec::from_iter(urls.filter(|url| members.contains(url)));
            let urls = if urls.is_empty() { members } else { urls };
            let range = ShardRange { start: shard.start, end: shard.end };
            Ok(ShardClient { id: shard.id, range, client: arguments.create_client_for(urls)? })
        };
        self.fetch_shards(arguments).await?.into_iter().map(connect_to_shard).collect()
    }

    /// Returns the shards of `--shard`, or all.
    pub async fn fetch_shards(&self, arguments: &ClientArguments) -> Result<Vec<ShardDescription>> {
        // A command has a connection to each of up to thousands of members.
        recallstore_server::reserve_file_descriptors();
        let mut shards = fetch_shard_map(arguments).await?;
        let known_ids = Vec::from_iter(shards.iter().map(|shard| shard.id));
        for id in &self.shard_ids {
            ensure!(
                known_ids.contains(id),
                "--shard is {id}, but must be one of {}",
                join_values(&known_ids)
            );
        }
        shards.retain(|shard| self.shard_ids.is_empty() || self.shard_ids.contains(&shard.id));
        Ok(shards)
    }
}

impl ReplicaSelection {
    /// Returns the replicas that `arguments` selects, which are all if it selects a load balancer,
    /// unless an option names shards.
    pub async fn list_replicas(&self, arguments: &ClientArguments) -> Result<Vec<ReplicaClient>> {
        let client = arguments.create_client()?;
        if !self.all_shards
            && self.shards.shard_ids.is_empty()
            && !arguments.selects_balancer().await?
        {
            recallstore_server::reserve_file_descriptors();
            return Ok(client.list_replicas());
        }
        let urls = self.shards.fetch_shards(arguments).await?.iter().flat_map(list_urls).collect();
        Ok(arguments.create_client_for(urls)?.list_replicas())
    }

    /// Warns if `covered_ids`, the shards of the replicas that have answered, are not all.
    pub fn warn_about_uncovered_shards(
        &self,
        arguments: &ClientArguments,
        covered_ids: impl Iterator<Item = ShardId>,
    ) {
        let covered_ids = Vec::from_iter(covered_ids);
        if covered_ids.is_empty() || !self.shards.shard_ids.is_empty() {
            return;
        }
        let uncovered_ids = list_uncovered_ids(ShardId::ROOT, &covered_ids);
        if !uncovered_ids.is_empty() {
            let advice = if arguments.selects_replicas() && !self.all_shards {
                "; --all-shards selects all members"
            } else {
                ""
            };
            print_diagnostic(&format!(
                "warning: this covers no replica of the shards whose ids start with {}{advice}",
                join_values(&uncovered_ids)
            ));
        }
    }
}

/// Returns all shards. A removal reaches the map by gossip, so this waits for up to `--timeout`
/// until the map omits the members that the local cluster has removed. Their URLs must not get the
/// admin key, so a command could not connect to a shard that still lists one.
pub async fn fetch_shard_map(arguments: &ClientArguments) -> Result<Vec<ShardDescription>> {
    let client = arguments.create_client()?;
    let deadline = Instant::now() + arguments.timeout();
    loop {
        let shards = client.list_shards().await?.shards;
        if find_removed_member(arguments, &shards).is_none() || Instant::now() >= deadline {
            return Ok(shards);
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Returns a member of `shards` for which no client can be created, because the local cluster has
/// removed it.
pub fn find_removed_member(
    arguments: &ClientArguments,
    shards: &[ShardDescription],
) -> Option<ReplicaName> {
    let mut members = shards.iter().flat_map(|shard| &shard.members);
    let removed = members.find(|member| {
        is_removal_recorded(arguments.directory(), member.name)
            && arguments.create_client_for(vec![member.url.clone()]).is_err()
    });
    removed.map(|member| member.name)
}

/// Sends a request to all `shards` concurrently, and fails if any shard's does.
pub async fn query_shards<T>(
    shards: &[ShardClient],
    send_request: impl AsyncFn(&Client) -> Result<T, Error>,
) -> Result<Vec<T>> {
    let query_shard = async |shard: &ShardClient| {
        send_request(&shard.client).await.map_err(|error| shard.label_error(error))
    };
    join_all(shards.iter().map(query_shard)).await.into_iter().collect()
}

pub fn list_urls(shard: &ShardDescription) -> Vec<String> {
    shard.members.iter().map(|member| member.url.trim_end_matches('/').to_owned()).collect()
}

/// Returns the widest subtrees of `root` in which `covered_ids` has no shard.
fn list_uncovered_ids(root: ShardId, covered_ids: &[ShardId]) -> Vec<ShardId> {
    match root.children() {
        _ if covered_ids.contains(&root) => Vec::new(),
        Some(children) if covered_ids.iter().any(|id| root.is_ancestor_of(*id)) => {
            children.into_iter().flat_map(|child| list_uncovered_ids(child, covered_ids)).collect()
        }
        _ => vec![root],
    }
}
