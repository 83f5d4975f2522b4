//! `cluster members`, `cluster add` and `cluster remove`.

use std::fs;

use anyhow::{Context, Result, ensure};
use recallstore_client::Error;
use recallstore_client::api::{MemberReceipt, MembersResponse, RemovalMode, ReplicaUrl};
use recallstore_model::{Member, ReplicaName, merge_member_lists};
use recallstore_server::{build_member, init_replica};

use super::LocalCluster;
use super::directory::quote_path;
use super::member_files::{list_recorded_members, record_addition, record_removal};
use crate::connection::ClientArguments;
use crate::output::{join_values, print_diagnostic, print_json, print_line, print_table};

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
    #[command(flatten)]
    client: ClientArguments,
}

fn parse_mode(text: &str) -> Result<RemovalMode, &'static str> {
    serde_json::from_value(text.into()).map_err(|_| "expected drain, unreachable or force")
}

pub async fn run_list_members(arguments: ClientArguments) -> Result<()> {
    let response = arguments.create_client()?.list_members().await?;
    if arguments.json {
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
    let cluster = LocalCluster::load(root)?.with_context(|| {
        format!("there is no cluster in {}; pass the --dir of `cluster init`", root.display())
    })?;
    let client = arguments.client.create_client()?;
    let MembersResponse { members, removed } = client.list_members().await?;
    ensure!(
        members.iter().any(|member| cluster.has_url(&member.url)),
        "--url belongs to another cluster than the one in {}",
        root.display()
    );
    ensure!(!removed.contains(&name), "{name} was removed, and names are never reused");
    let mut others = merge_member_lists(members, &list_recorded_members(&cluster));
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
    let existing = existing.map(|replica| replica.config.get_own_member()).transpose()?;
    let member = choose_address(&arguments, existing, &others)?;
    let directory = root.join(name.as_str());
    match existing {
        Some(existing) => ensure!(
            *existing == member,
            "{} already exists, with region {:?} and url {:?}",
            directory.display(),
            existing.region,
            existing.url
        ),
        // The files come first, so that no member is added that cannot be started.
        None => init_replica(root, &cluster.replicas[0].config, &member, others)?,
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
    record_addition(&cluster, &member)?;
    let summary = format!("Added {name} at {}.\nStart it: {start_command}", member.url);
    print_receipt(&arguments.client, &receipt, &summary)
}

pub async fn run_remove_member(arguments: RemoveMemberArguments) -> Result<()> {
    let RemoveMemberArguments { name, mode, client: arguments } = arguments;
    let client = arguments.create_client()?;
    let receipt = client.remove_member(name, mode).await?;
    // With `--url`, the local directory may belong to another cluster.
    if let Ok(Some(cluster)) = LocalCluster::load(arguments.directory())
        && client.list_replicas().iter().all(|replica| cluster.has_url(replica.url()))
    {
        record_removal(&cluster, name)?;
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

fn choose_address(
    arguments: &AddMemberArguments,
    existing: Option<&Member>,
    others: &[Member],
) -> Result<Member> {
    let parse_url = |member: &Member| ReplicaUrl::parse(&member.url);
    let (urls, existing_url) =
        (Vec::from_iter(others.iter().filter_map(parse_url)), existing.and_then(parse_url));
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
