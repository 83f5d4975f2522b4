//! Checks that the selected shards can be doubled, and writes their new replicas' directories.

use std::collections::BTreeSet;
use std::fs;

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use recallstore_client::api::{MembersResponse, ShardDescription, ShardPhase};
use recallstore_model::limits::{MAX_MEMBERS, check_assistant};
use recallstore_model::{Member, ShardId, ShardRange, merge_member_lists};
use recallstore_server::{ServerConfig, init_replica};

use super::GrowArguments;
use super::layout::{AddressOptions, Layout};
use super::plan_file::{GrowingShard, GrowthPlan};
use crate::cluster::LocalCluster;
use crate::cluster::input_files::read_hosts_file;
use crate::cluster::member_files::list_recorded_members;
use crate::output::join_values;
use crate::shard_selection::fetch_shard_map;

/// A shard that can be doubled.
struct SelectedShard<'a> {
    id: ShardId,
    /// The configuration of any member.
    template: &'a ServerConfig,
    members: MembersResponse,
    /// The members with which a new replica starts.
    configured_members: Vec<Member>,
}

/// Writes the directories and the plan, or nothing. It changes nothing in the running cluster.
pub(super) async fn prepare_growth(arguments: &GrowArguments) -> Result<GrowthPlan> {
    let root = arguments.client.directory();
    ensure!(
        arguments.selects_all || !arguments.shard_ids.is_empty(),
        "pass --all or --shard, because {} has no growth to resume",
        root.display()
    );
    let hosts = arguments.hosts_file.as_deref().map(read_hosts_file).transpose()?;
    GrowthPlan::discard_draft(root)?;
    let cluster = LocalCluster::load_existing(root)?;
    let all_shards = fetch_shard_map(&arguments.client).await?;
    let inspections = select_shards(arguments, &all_shards)?.into_iter().map(async |shard| {
        let selected = inspect_shard(arguments, &cluster, shard).await;
        selected.with_context(|| format!("cannot grow shard {}", shard.id))
    });
    let shards = try_join_all(inspections).await?;

    let layout = build_layout(arguments, &cluster, &all_shards, &shards)?;
    let has_same_ports = arguments.has_same_ports;
    let base_port =
        arguments.base_port.map_or_else(|| layout.choose_base_port(has_same_ports), Ok)?;
    let members = Vec::from_iter(shards.iter().map(|shard| (shard.id, &*shard.members.members)));
    let build_shard = |&(id, _): &_| GrowingShard { id, boundary: arguments.boundary.clone() };
    let plan = GrowthPlan {
        shards: members.iter().map(build_shard).collect(),
        replicas: layout
            .place_replicas(&members, &AddressOptions { hosts, base_port, has_same_ports })?,
        covers_all_shards: shards.len() == all_shards.len(),
        base_port,
        has_same_ports,
    };
    plan.create(root, || {
        plan.replicas.iter().try_for_each(|replica| {
            let shard = shards.iter().find(|shard| shard.id == replica.shard_id);
            let SelectedShard { template, configured_members, .. } =
                shard.expect("the replicas are those of `shards`");
            let (member, map) = (&replica.member, cluster.shard_map());
            init_replica(root, template, member, configured_members.clone(), map)
                .with_context(|| format!("cannot prepare {}", member.name))
        })
    })?;
    Ok(plan)
}

fn select_shards<'a>(
    arguments: &GrowArguments,
    all_shards: &'a [ShardDescription],
) -> Result<Vec<&'a ShardDescription>> {
    let known_ids = Vec::from_iter(all_shards.iter().map(|shard| shard.id));
    for id in &arguments.shard_ids {
        let known = join_values(&known_ids);
        ensure!(known_ids.contains(id), "--shard is {id}, but must be one of {known}");
    }
    let is_selected = |shard: &&ShardDescription| {
        arguments.selects_all || arguments.shard_ids.contains(&shard.id)
    };
    let shards = Vec::from_iter(all_shards.iter().filter(is_selected));
    ensure!(
        arguments.boundary.is_none() || shards.len() == 1,
        "--at needs a single shard, but {} are selected",
        shards.len()
    );
    Ok(shards)
}

async fn inspect_shard<'a>(
    arguments: &GrowArguments,
    cluster: &'a LocalCluster,
    shard: &ShardDescription,
) -> Result<SelectedShard<'a>> {
    let (id, root) = (shard.id, arguments.client.directory().display());
    let record = cluster.shard_map().find_by_id(id);
    let (record, replica) = record.zip(cluster.iter_replicas(id).next()).with_context(|| {
        let advice = id.parent().map(|parent| format!("; run `shard split {parent} --wait` first"));
        format!("{root} has no directory of one of its members{}", advice.unwrap_or_default())
    })?;
    ensure!(
        shard.members.iter().any(|member| cluster.has_url(&member.url)),
        "--url belongs to another cluster than the one in {root}"
    );
    let urls = record.members.iter().map(|member| member.url.clone());
    let client = arguments.client.create_client_for(urls.collect())?;
    let status = client.get_status().await?;
    ensure!(
        status.shard_id == id && status.shard_phase == ShardPhase::Complete,
        "{} has not finished a split; wait until `shard list` shows the phase complete",
        status.name
    );
    let members = client.list_members().await?;
    let member_count = members.members.len();
    ensure!(
        2 * member_count <= MAX_MEMBERS,
        "it has {member_count} members, and may not have more than {MAX_MEMBERS}; use `shard split`"
    );
    ensure!(id.children().is_some(), "its id has the greatest length");
    if let Some(boundary) = &arguments.boundary {
        check_boundary(boundary, &record.range)?;
    } else {
        let (start, end) = (&record.range.start, record.range.end.as_deref());
        ensure!(
            client.list_assistants_in_range(start, end, 2).await?.assistants.len() == 2,
            "it has fewer than two assistants, and so no default boundary; pass --shard {id} --at NAME"
        );
    }
    let recorded = list_recorded_members(cluster, record);
    let configured_members = merge_member_lists(members.members.clone(), &recorded);
    Ok(SelectedShard { id, template: &replica.config, members, configured_members })
}

fn check_boundary(boundary: &str, range: &ShardRange) -> Result<()> {
    check_assistant(boundary).context("--at is invalid")?;
    let limit = range.end.as_ref().map(|end| format!(" and before {end:?}")).unwrap_or_default();
    ensure!(
        boundary != range.start && range.contains(boundary),
        "--at is {boundary:?}, but must be after {:?}{limit}",
        range.start
    );
    Ok(())
}

fn build_layout(
    arguments: &GrowArguments,
    cluster: &LocalCluster,
    all_shards: &[ShardDescription],
    shards: &[SelectedShard<'_>],
) -> Result<Layout> {
    let mut members = cluster.members().to_vec();
    members.extend(shards.iter().flat_map(|shard| shard.configured_members.clone()));
    let mut names = BTreeSet::from_iter(members.iter().map(|member| member.name));
    names.extend(all_shards.iter().flat_map(|shard| &shard.members).map(|member| member.name));
    names.extend(shards.iter().flat_map(|shard| &shard.members.removed));
    names.extend(cluster.shard_map().records().iter().flat_map(|record| &record.removed));
    let mut used_names = BTreeSet::from_iter(names.iter().map(ToString::to_string));
    for entry in fs::read_dir(arguments.client.directory())? {
        used_names.extend(entry?.file_name().into_string());
    }
    Ok(Layout { used_names, members })
}
