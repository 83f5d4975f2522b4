//! `shard list`: the shard map, with the state of each member.

use anyhow::Result;
use futures_util::future::{join_all, try_join_all};
use recallstore_client::api::{
    PeerState, ReplicaState, ShardDescription, ShardMember, ShardPhase, StatusResponse,
};
use recallstore_client::{Error, ReplicaClient, ShardId};
use serde::Serialize;
use serde_json::json;

use super::shard_split::format_phase;
use crate::connection::ClientArguments;
use crate::output::{join_values, print_diagnostic, print_json, print_table};
use crate::shard_selection::{ShardArguments, list_urls};

#[derive(clap::Args)]
pub struct ListShardsArguments {
    #[command(flatten)]
    shards: ShardArguments,
    #[command(flatten)]
    client: ClientArguments,
}

#[derive(Serialize)]
struct ShardReport {
    id: ShardId,
    start: String,
    end: Option<String>,
    members: Vec<MemberReport>,
    /// The greatest of the members. Like `phase`, it is `None` if no member answers.
    log_bytes: Option<u64>,
    /// The earliest of the members.
    phase: Option<ShardPhase>,
}

#[derive(Serialize)]
struct MemberReport {
    #[serde(flatten)]
    member: ShardMember,
    state: PeerState,
}

pub async fn run_list_shards(arguments: ListShardsArguments) -> Result<()> {
    let ListShardsArguments { shards, client } = arguments;
    let shards = shards.fetch_shards(&client).await?;
    let reports =
        try_join_all(shards.into_iter().map(|shard| inspect_shard(&client, shard))).await?;
    if client.json {
        return print_json(&json!({ "shards": reports }));
    }
    let header = ["SHARD", "START", "END", "READY", "LOG MIB", "PHASE", "MEMBERS"];
    print_table(header, reports.iter().map(format_report))
}

async fn inspect_shard(
    arguments: &ClientArguments,
    shard: ShardDescription,
) -> Result<ShardReport> {
    let replicas = arguments.create_client_for(list_urls(&shard))?.list_replicas();
    let results = join_all(replicas.iter().map(ReplicaClient::get_status)).await;
    let (mut members, mut statuses) = (Vec::new(), Vec::new());
    for (member, result) in shard.members.into_iter().zip(results) {
        let status = accept_status(&member, result);
        let state = match status.as_ref().map(|status| status.state) {
            Some(ReplicaState::Ready) => PeerState::Ready,
            Some(ReplicaState::CatchingUp) => PeerState::CatchingUp,
            None => PeerState::Unreachable,
        };
        members.push(MemberReport { member, state });
        statuses.extend(status);
    }
    Ok(ShardReport {
        id: shard.id,
        start: shard.start,
        end: shard.end,
        members,
        log_bytes: statuses.iter().map(|status| status.counters.log_bytes).max(),
        phase: statuses.iter().map(|status| status.shard_phase).min(),
    })
}

/// Returns the status if `member` itself gave it, and warns of any answer that is not that.
fn accept_status(
    member: &ShardMember,
    result: Result<StatusResponse, Error>,
) -> Option<StatusResponse> {
    let ShardMember { name, url, .. } = member;
    match result {
        Ok(status) if status.name == *name => return Some(status),
        Ok(status) => {
            print_diagnostic(&format!("warning: {url} of {name} leads to {}", status.name))
        }
        Err(error @ Error::Refused(_)) => print_diagnostic(&format!("warning: {name} {error}")),
        Err(_) => {}
    }
    None
}

fn format_report(report: &ShardReport) -> [String; 7] {
    let format_member = |MemberReport { member, state }: &MemberReport| match state {
        PeerState::Ready => member.name.to_string(),
        PeerState::CatchingUp => format!("{} (catching up)", member.name),
        PeerState::Unreachable => format!("{} (unreachable)", member.name),
    };
    let ready_count = report.members.iter().filter(|each| each.state == PeerState::Ready).count();
    let format_optional = |cell: Option<String>| cell.unwrap_or_else(|| "-".to_owned());
    [
        report.id.to_string(),
        format!("{:?}", report.start),
        format_optional(report.end.as_ref().map(|end| format!("{end:?}"))),
        format!("{ready_count}/{}", report.members.len()),
        format_optional(report.log_bytes.map(|bytes| format!("{:.1}", bytes as f64 / 1_048_576.0))),
        format_optional(report.phase.map(format_phase)),
        join_values(&Vec::from_iter(report.members.iter().map(format_member))),
    ]
}
