//! `cluster members`, `cluster add` and `cluster remove`.

use std::fs;

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use recallstore_client::api::{
    MemberReceipt, MembersResponse, RemovalMode, ReplicaUrl, ShardPhase,
};
use recallstore_client::{Client, Error};
use recallstore_model::{Member, ReplicaName, ShardId, ShardMap, ShardRecord, merge_member_lists};
use recallstore_server::{build_member, init_replica};

use super::LocalCluster;
use super::directory::quote_path;
use super::member_files::{list_recorded_members, record_addition, record_removal};
use crate::connection::ClientArguments;
use crate::output::{join_values, print_diagnostic, print_json, print_line, print_table};
use crate::shard_selection::{ShardArguments, query_shards};

#[derive(clap::Args)]
pub struct AddMemberArguments {
    /// Name of the new replica, such as r1-3
    name: ReplicaName,
    /// Its region, which may be a new one
    #[arg(long)]
    region: String,
    /// The host at which clients and peers reach it [default: that of all members, if they share one]
    #[arg(long)]
    host: Option<String>,
    /// Its port for clients; peers use the next one [default: after the members' highest]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..65_535))]
    port: Option<u16>,
    /// The shard that it joins, which can be a child of an unfinished split. Required if there are several
    #[arg(long = "shard", value_name = "ID")]
    shard_id: Option<ShardId>,
    #[command(flatten)]
    client: ClientArguments,
}

#[derive(clap::Args)]
pub struct RemoveMemberArguments {
    /// Name of the replica. It can never be used again
    name: ReplicaName,
    /// drain: it is running. unreachable: it is dead, and all others are ready. force: others are
    /// dead too, and the writes that only they held are lost
    #[arg(long, default_value = "drain", value_parser = parse_mode)]
    mode: RemovalMode,
    /// The shard of the replica [default: the one that lists it]
    #[arg(long = "shard", value_name = "ID")]
    shard_id: Option<ShardId>,
    #[command(flatten)]
    client: ClientArguments,
}

fn parse_mode(text: &str) -> Result<RemovalMode, &'static str> {
    serde_json::from_value(text.into()).map_err(|_| "expected drain, unreachable or force")
}

#[derive(clap::Args)]
pub struct ListMembersArguments {
    #[command(flatten)]
    shards: ShardArguments,
    #[command(flatten)]
    client: ClientArguments,
}

pub async fn run_list_members(arguments: ListMembersArguments) -> Result<()> {
    let shards = arguments.shards.connect_to_shards(&arguments.client).await?;
    let mut response = MembersResponse { members: Vec::new(), removed: Vec::new() };
    for part in query_shards(&shards, Client::list_members).await? {
        response.members.extend(part.members);
        response.removed.extend(part.removed);
    }
    // The children of a split list the same members until they detach, and the same removals.
    let mut names = BTreeSet::new();
    response.members.retain(|member| names.insert(member.name));
    response.removed.retain(|name| names.insert(*name));
    if arguments.client.json {
        return print_json(&response);
    }
    let MembersResponse { members, removed } = response;
    let build_row =
        |member: Member| [member.name.to_string(), member.region, member.url, member.peer_address];
    print_table(["REPLICA", "REGION", "URL", "PEER ADDRESS"], members.into_iter().map(build_row))?;
    if !removed.is_empty() {
        print_line(&format!("Removed: {}", join_values(&removed)))?;
    }
    Ok(())
}

pub async fn run_add_member(arguments: AddMemberArguments) -> Result<()> {
    let (name, root) = (arguments.name, arguments.client.directory());
    let cluster = LocalCluster::load_existing(root)?;
    let map = cluster.shard_map();
    let shard = match find_splitting_parent(&arguments, map).await? {
        Some(parent) => parent,
        None => select_shard(map, arguments.shard_id)?,
    };
    let template = cluster.iter_replicas(shard.id).next().with_context(|| {
        format!("{} has no directory of a member of shard {}", root.display(), shard.id)
    })?;
    let client = create_shard_client(&arguments.client, map, shard)?;
    let MembersResponse { members, removed } = client.list_members().await?;
    ensure!(
        members.iter().any(|member| cluster.has_url(&member.url)),
        "--url belongs to another cluster than the one in {}",
        root.display()
    );
    ensure!(!removed.contains(&name), "{name} was removed, and names are never reused");
    let mut others = merge_member_lists(members, &list_recorded_members(&cluster, shard));
    others.retain(|member| member.name != name);
    for Member { name, .. } in others.iter().filter(|member| removed.contains(&member.name)) {
        print_diagnostic(&format!(
            "The removal of {name} is not recorded in {}, so it stays in [[members]] and keeps \
             its address. To confirm it: recallstore cluster remove {name}",
            root.display()
        ));
    }
    // A repeat of the command finds the files of its first run.
    let existing = cluster.replicas.iter().find(|replica| replica.config.name == name);
    let directory = root.join(name.as_str());
    if let Some(id) = existing.map(|replica| replica.config.get_shard().id) {
        ensure!(
            id.is_related_to(shard.id),
            "{} already exists, in shard {id}",
            directory.display()
        );
    }
    let existing = existing.map(|replica| replica.config.get_own_member()).transpose()?;
    let other_shards = map.records().iter().filter(|record| record.id != shard.id);
    // A replica that `cluster grow` has prepared is no member yet, but has its address.
    let local = cluster.replicas.iter().filter(|replica| replica.config.name != name);
    let local = local.filter_map(|replica| replica.config.get_own_member().ok());
    let all_others = other_shards.flat_map(|record| &record.members).chain(&others).chain(local);
    let initial_shard_id =
        existing.map_or(arguments.shard_id.unwrap_or_default(), |member| member.initial_shard_id);
    let member = Member { initial_shard_id, ..choose_address(&arguments, existing, all_others)? };
    match existing {
        Some(existing) => ensure!(
            *existing == member,
            "{} already exists, with region {:?} and url {:?}",
            directory.display(),
            existing.region,
            existing.url
        ),
        // The files come first, so that no member is added that cannot be started.
        None => init_replica(root, &template.config, &member, others, map)?,
    }
    let start_command =
        format!("recallstore serve --config {}", quote_path(&directory.join("replica.toml")));
    let receipt = match client.add_member(&member).await {
        Ok(receipt) => receipt,
        Err(error @ Error::Unknown(_)) => {
            return Err(error).context(format!("run `{start_command}`, then repeat this command"));
        }
        Err(error) => {
            if existing.is_none() {
                fs::remove_dir_all(&directory)?;
            }
            return Err(error.into());
        }
    };
    record_addition(&cluster, shard.id, &member)?;
    let summary = format!("Added {name} at {}.\nStart it: {start_command}", member.url);
    print_receipt(&arguments.client, &receipt, &summary)
}

pub async fn run_remove_member(arguments: RemoveMemberArguments) -> Result<()> {
    let RemoveMemberArguments { name, mode, shard_id, client: arguments } = arguments;
    let mut client = arguments.create_client()?;
    let local = LocalCluster::load(arguments.directory()).ok().flatten();
    // With `--url`, the local directory may belong to another cluster.
    let find_cluster = |client: &Client| {
        let replicas = client.list_replicas();
        local.as_ref().filter(|local| replicas.iter().all(|replica| local.has_url(replica.url())))
    };
    if let Some(cluster) = find_cluster(&client) {
        let map = cluster.shard_map();
        let lists_name = |record: &&ShardRecord| {
            record.removed.contains(&name)
                || record.members.iter().any(|member| member.name == name)
        };
        let listed_id = map.records().iter().find(lists_name).map(|record| record.id);
        let shard = select_shard(map, shard_id.or(listed_id))
            .with_context(|| format!("cannot find the shard of {name}"))?;
        client = create_shard_client(&arguments, map, shard)?;
    } else if shard_id.is_some() || arguments.selects_balancer().await? {
        client = connect_to_member_shard(&arguments, name, shard_id).await?;
    }
    let receipt = client.remove_member(name, mode).await?;
    if let Some(cluster) = find_cluster(&client) {
        record_removal(cluster, name)?;
    }
    let summary = if mode == RemovalMode::Force {
        format!(
            "Removed {name}. The cluster lacks the acknowledged writes and deletes that only removed \
             replicas hold.\nIf its disk survives, keep it: once {name} reaches a member, it reports \
             them, and `backup create --allow-stale` saves them."
        )
    } else {
        format!("Removed {name}. Stop its process, and delete its directory.")
    };
    print_receipt(&arguments, &receipt, &summary)
}

/// Returns a client of the shard `shard_id`, or else of the one that has or had the member `name`.
async fn connect_to_member_shard(
    arguments: &ClientArguments,
    name: ReplicaName,
    shard_id: Option<ShardId>,
) -> Result<Client> {
    let selection = ShardArguments { shard_ids: Vec::from_iter(shard_id) };
    let mut shards = selection.connect_to_shards(arguments).await?;
    if shards.len() == 1 {
        return Ok(shards.remove(0).client);
    }
    let memberships = query_shards(&shards, Client::list_members)
        .await
        .with_context(|| format!("cannot find the shard of {name}; pass --shard"))?;
    let index = memberships.iter().position(|MembersResponse { members, removed }| {
        removed.contains(&name) || members.iter().any(|member| member.name == name)
    });
    Ok(shards.remove(index.with_context(|| format!("there is no member {name}"))?).client)
}

/// Returns the parent of `--shard`, if that has a split which `map` lacks.
async fn find_splitting_parent<'a>(
    arguments: &AddMemberArguments,
    map: &'a ShardMap,
) -> Result<Option<&'a ShardRecord>> {
    let parent_id = arguments.shard_id.and_then(ShardId::parent);
    let Some(parent) = parent_id.and_then(|id| map.find_by_id(id)) else { return Ok(None) };
    let status = create_shard_client(&arguments.client, map, parent)?.get_status().await?;
    Ok((status.shard_id != parent.id || status.shard_phase == ShardPhase::Proposed)
        .then_some(parent))
}

/// Returns the shard `id`, or the only one if `id` is `None`.
fn select_shard(map: &ShardMap, id: Option<ShardId>) -> Result<&ShardRecord> {
    map.find_by_id(id.unwrap_or(ShardId::ROOT)).with_context(|| {
        let ids: Vec<_> = map.records().iter().map(|record| record.id).collect();
        let given = id.map_or("missing".to_owned(), |id| id.to_string());
        format!("--shard is {given}, but must be one of {}", join_values(&ids))
    })
}

/// Returns a client of those URLs of `arguments` that belong to `shard`, because a replica changes
/// only the membership of its own shard.
fn create_shard_client(
    arguments: &ClientArguments,
    map: &ShardMap,
    shard: &ShardRecord,
) -> Result<Client> {
    let client = arguments.create_client()?;
    if map.shard_count() == 1 {
        return Ok(client);
    }
    let is_in_shard = |url: &String| {
        let url = url.trim_end_matches('/');
        shard.members.iter().any(|member| member.url.trim_end_matches('/') == url)
    };
    let replicas = client.list_replicas();
    let urls = replicas.iter().map(|replica| replica.url().to_owned()).filter(is_in_shard);
    let mut urls: Vec<String> = urls.collect();
    if urls.is_empty() && arguments.get_balancer_url().is_some() {
        urls = shard.members.iter().map(|member| member.url.clone()).collect();
    }
    ensure!(!urls.is_empty(), "--url or --replica must name a member of shard {}", shard.id);
    arguments.create_client_for(urls)
}

fn choose_address<'a>(
    arguments: &AddMemberArguments,
    existing: Option<&Member>,
    others: impl Iterator<Item = &'a Member>,
) -> Result<Member> {
    let parse_url = |member: &Member| ReplicaUrl::parse(&member.url);
    let (urls, existing_url) =
        (Vec::from_iter(others.filter_map(parse_url)), existing.and_then(parse_url));
    let mut hosts: Vec<_> = urls.iter().map(ReplicaUrl::host).collect();
    hosts.dedup();
    let (existing_host, existing_port) =
        existing_url.as_ref().map(|url| (url.host(), url.port())).unzip();
    let shared_host = hosts.first().copied().filter(|_| hosts.len() == 1);
    let next_port = urls
        .iter()
        .filter_map(|url| url.authority.port_u16())
        .max()
        .and_then(|port| port.checked_add(2));
    let host = arguments.host.as_deref().or(existing_host).or(shared_host);
    let host = host.context("pass --host, because the members are on several hosts")?;
    let port = arguments.port.or(existing_port).or(next_port).context("pass --port")?;
    Ok(build_member(arguments.name, &arguments.region, host, port.into()))
}

fn print_receipt(
    arguments: &ClientArguments,
    receipt: &MemberReceipt,
    summary: &str,
) -> Result<()> {
    if arguments.json {
        return print_json(receipt);
    }
    if !receipt.pending_replicas.is_empty() {
        let names = join_values(&receipt.pending_replicas);
        print_diagnostic(&format!(
            "The change has not reached {names} yet. It will when they are in contact."
        ));
    }
    print_line(summary)
}
