//! `shard split`: divides a shard's range and members between two children.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::future::join_all;
use recallstore_client::api::{Member, ShardDescription, ShardPhase, SplitRequest, SplitResponse};
use recallstore_client::{Client, ReplicaClient, ShardId};
use recallstore_model::{ReplicaName, ShardRecord};
use tokio::time::{Instant, sleep};

use crate::cluster::{LocalCluster, record_split};
use crate::connection::ClientArguments;
use crate::output::{join_values, print_diagnostic, print_json, print_line};
use crate::shard_selection::{find_removed_member, list_urls};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// A shorter wait is not reported.
const REPORT_INTERVAL: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct SplitShardArguments {
    /// The shard to split, such as s or s01
    id: ShardId,
    /// The lowest assistant name of the upper child [default: divides the data evenly]
    #[arg(long = "at", value_name = "NAME", allow_hyphen_values = true)]
    boundary: Option<String>,
    /// The members of the upper child [default: every second one of each region]
    #[arg(long = "upper", value_name = "MEMBER,...", value_delimiter = ',')]
    upper_members: Option<Vec<ReplicaName>>,
    /// Accept a child with one member in a region, which takes no writes while it is cut off
    #[arg(long)]
    allow_single_member_regions: bool,
    /// Wait until all members have removed the other child's data, and update the files in --dir
    #[arg(long)]
    wait: bool,
    #[command(flatten)]
    client: ClientArguments,
}

pub async fn run_split_shard(arguments: SplitShardArguments) -> Result<()> {
    let SplitShardArguments {
        id,
        boundary,
        upper_members,
        allow_single_member_regions,
        wait,
        client,
    } = arguments;
    let request =
        SplitRequest { id, boundary, upper_members, allow_single_member_regions, dry_run: false };
    let response = split_shard(&client, &request, wait).await?;
    if client.json {
        return print_json(&response);
    }
    let SplitResponse { boundary, child_ids: [lower_id, upper_id], phase, .. } = response;
    let phase = format_phase(phase);
    print_line(&format!(
        "The split of {id} into {lower_id} and {upper_id} at {boundary:?} is {phase}."
    ))?;
    if !wait {
        print_diagnostic("Repeat the command with --wait, which also updates the files in --dir.");
    }
    Ok(())
}

/// Sends `request`. If it `waits`, it returns once all members have completed the split, and the
/// local cluster's files have the children. It has no timeout, and prints what it waits for.
pub async fn split_shard(
    arguments: &ClientArguments,
    request: &SplitRequest,
    waits: bool,
) -> Result<SplitResponse> {
    let client = arguments.create_client()?;
    let response = client.split_shard(request).await?;
    if !waits {
        return Ok(response);
    }
    let mut progress = SplitProgress { arguments, client, id: request.id, members: Vec::new() };
    let mut report_at = Instant::now() + REPORT_INTERVAL;
    let (response, records) = loop {
        match progress.poll_completion().await? {
            Ok(completed) => break completed,
            Err(obstacle) if Instant::now() >= report_at => {
                print_diagnostic(&format!("The split of {} waits for {obstacle}.", request.id));
                report_at = Instant::now() + REPORT_INTERVAL;
            }
            Err(_) => {}
        }
        sleep(POLL_INTERVAL).await;
    };
    // With `--url`, the local directory may belong to another cluster.
    let replicas = progress.client.list_replicas();
    let cluster = LocalCluster::load(arguments.directory()).ok().flatten();
    if let Some(cluster) =
        cluster.filter(|cluster| replicas.iter().all(|replica| cluster.has_url(replica.url())))
    {
        record_split(&cluster, request.id, &records)?;
    }
    ensure!(
        request.boundary.as_ref().is_none_or(|boundary| *boundary == response.boundary),
        "a concurrent request has split shard {} at {:?} instead",
        request.id,
        response.boundary
    );
    Ok(response)
}

/// Says what a split still waits for.
type Obstacle = String;

/// Observes the split of shard `id` on all its members.
struct SplitProgress<'a> {
    arguments: &'a ClientArguments,
    client: Client,
    id: ShardId,
    /// The members of the latest map, in its order.
    members: Vec<(ReplicaName, ReplicaClient)>,
}

impl SplitProgress<'_> {
    /// Returns the plan and the records that have replaced the parent, once the split is complete.
    async fn poll_completion(
        &mut self,
    ) -> Result<Result<(SplitResponse, Vec<ShardRecord>), Obstacle>> {
        // A member of the shard is the first to know its children and their members.
        let member_clients = self.members.iter().map(|(_, replica)| replica.list_shards());
        let mut responses = Vec::from_iter(join_all(member_clients).await.into_iter().flatten());
        if responses.is_empty() {
            match self.client.list_shards().await {
                Ok(response) => responses.push(response),
                Err(error) if error.is_retryable() => return Ok(Err(format!("a map: {error}"))),
                Err(error) => return Err(error.into()),
            }
        }
        let maps = responses.into_iter().map(|response| response.shards);
        let shards = maps.map(|shards| select_related(shards, self.id)).max_by_key(Vec::len);
        let shards = shards.expect("there is a response");
        if let Some(name) = find_removed_member(self.arguments, &shards) {
            return Ok(Err(format!("{name} (removed, but still in the map)")));
        }
        self.connect_to_members(&shards)?;

        let results = join_all(self.members.iter().map(|(_, each)| each.get_split(self.id))).await;
        let (mut completed, mut obstacles) = (None, Vec::new());
        for ((name, _), result) in self.members.iter().zip(results) {
            match result {
                Ok(response) if response.phase == ShardPhase::Complete => {
                    completed = Some(response);
                }
                Ok(response) => {
                    obstacles.push(format!("{name} ({})", format_phase(response.phase)))
                }
                Err(error) => obstacles.push(format!("{name} ({error})")),
            }
        }
        let Some(response) = completed.filter(|_| obstacles.is_empty() && shards.len() > 1) else {
            return Ok(Err(join_values(&obstacles)));
        };
        Ok(self.fetch_records(shards).await.map(|records| (response, records)))
    }

    fn connect_to_members(&mut self, shards: &[ShardDescription]) -> Result<()> {
        let urls = Vec::from_iter(shards.iter().flat_map(list_urls));
        if !self.members.iter().map(|(_, replica)| replica.url()).eq(&urls) {
            let names = shards.iter().flat_map(|shard| &shard.members).map(|member| member.name);
            self.members =
                names.zip(self.arguments.create_client_for(urls)?.list_replicas()).collect();
        }
        Ok(())
    }

    /// Adds the peer addresses to `shards`. It fails while their members differ from the map's.
    async fn fetch_records(
        &self,
        shards: Vec<ShardDescription>,
    ) -> Result<Vec<ShardRecord>, Obstacle> {
        let mut records = Vec::new();
        for shard in shards.into_iter().map(ShardRecord::from) {
            let mut members = Vec::<Member>::new();
            let is_in_shard = |name| shard.members.iter().any(|member| member.name == name);
            for (name, replica) in self.members.iter().filter(|(name, _)| is_in_shard(*name)) {
                let listed = replica.list_members().await;
                let listed = listed.map_err(|error| format!("{name} ({error})"))?.members;
                let is_mapped =
                    |member: &Member| self.members.iter().any(|(name, _)| *name == member.name);
                if let Some(added) = listed.iter().find(|member| !is_mapped(member)) {
                    return Err(format!("{} (not in the map yet)", added.name));
                }
                // Only a member's own entry is certain not to name a proxy.
                members.extend(listed.into_iter().find(|member| member.name == *name));
            }
            records.push(ShardRecord::new(shard.to_shard(), members));
        }
        Ok(records)
    }
}

/// Returns the shard `id`, or its descendants.
fn select_related(mut shards: Vec<ShardDescription>, id: ShardId) -> Vec<ShardDescription> {
    shards.retain(|shard| shard.id.is_related_to(id));
    shards
}

pub fn format_phase(phase: ShardPhase) -> String {
    format!("{phase:?}").to_lowercase()
}
