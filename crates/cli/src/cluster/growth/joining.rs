//! Adds a shard's prepared replicas to its members.
//!
//! A region adds one at a time. If it is cut off and restarts, one member with an empty disk does
//! not keep it from taking writes, but two do (R4).

use std::cell::RefCell;

use anyhow::{Result, ensure};
use futures_util::future::{join_all, try_join_all};
use recallstore_client::api::{ReplicaState, StatusResponse};
use recallstore_client::{Client, ClientOptions};
use recallstore_model::{Member, ReplicaName, ShardId};

use super::plan_file::{GrowthPlan, NewReplica};
use super::waiting::{Wait, is_temporary};
use crate::cluster::directory::locate_config;
use crate::cluster::member_files::record_addition;
use crate::cluster::{LocalCluster, quote_path, read_file};
use crate::connection::ClientArguments;
use crate::output::{join_values, print_diagnostic};

/// Returns once each new replica of shard `shard_id` has caught up or has been removed.
pub(super) async fn add_replicas(
    arguments: &ClientArguments,
    plan: &RefCell<GrowthPlan>,
    shard_id: ShardId,
) -> Result<()> {
    let mut replicas = plan.borrow().replicas.clone();
    replicas.retain(|replica| replica.shard_id == shard_id);
    let joiner = Joiner::new(arguments, plan, shard_id, &replicas)?;
    let regions = replicas.chunk_by(|left, right| left.member.region == right.member.region);
    try_join_all(regions.map(|replicas| joiner.add_region(replicas))).await.map(drop)
}

struct Joiner<'a> {
    arguments: &'a ClientArguments,
    plan: &'a RefCell<GrowthPlan>,
    shard_id: ShardId,
    /// A client of the members that the shard had before the growth.
    client: Client,
    /// The options of a client without the admin key.
    probe_options: ClientOptions,
}

impl<'a> Joiner<'a> {
    fn new(
        arguments: &'a ClientArguments,
        plan: &'a RefCell<GrowthPlan>,
        shard_id: ShardId,
        replicas: &[NewReplica],
    ) -> Result<Self> {
        let cluster = LocalCluster::load_existing(arguments.directory())?;
        let records = cluster.shard_map().records().iter();
        let members = records
            .filter(|record| record.id.is_related_to(shard_id))
            .flat_map(|record| &record.members)
            .filter(|member| replicas.iter().all(|new| new.member.name != member.name));
        let client = arguments.create_client_for(members.map(|it| it.url.clone()).collect())?;
        let ca_file = arguments.ca_certificate_file().unwrap_or(cluster.ca_certificate_file());
        let probe_options = ClientOptions {
            ca_certificates_pem: Some(read_file(ca_file)?.into()),
            balancer_url: arguments.get_balancer_url().cloned(),
            timeout: arguments.timeout(),
            ..ClientOptions::default()
        };
        Ok(Self { arguments, plan, shard_id, client, probe_options })
    }

    async fn add_region(&self, replicas: &[NewReplica]) -> Result<()> {
        let mut remaining = Vec::new();
        for NewReplica { member, is_added, .. } in replicas {
            if *is_added {
                self.wait_until_caught_up(member).await?;
            } else {
                remaining.push(member);
            }
        }
        while let Some(member) = self.take_next_member(&mut remaining).await? {
            self.add_member(member).await?;
            self.wait_until_caught_up(member).await?;
        }
        Ok(())
    }

    /// Waits for one of `remaining` that runs. One whose addition has started precedes the others.
    async fn take_next_member<'m>(
        &self,
        remaining: &mut Vec<&'m Member>,
    ) -> Result<Option<&'m Member>> {
        let mut wait = Wait::start();
        while !remaining.is_empty() {
            let condition = format!("the members of shard {}", self.shard_id);
            let listed = wait.retry_request(&condition, async || self.client.list_members().await);
            let listed = listed.await?;
            remaining.retain(|member| !listed.removed.contains(&member.name));
            let is_listed = |new: &&Member| listed.members.iter().any(|it| it.name == new.name);
            if let Some(index) = remaining.iter().position(is_listed) {
                return Ok(Some(remaining.remove(index)));
            }
            let probes = join_all(remaining.iter().map(|member| self.is_running(member))).await;
            if let Some(index) = probes.iter().position(|is_running| *is_running) {
                return Ok(Some(remaining.remove(index)));
            }
            let Some(first) = remaining.first() else { break };
            let names = join_values(&Vec::from_iter(remaining.iter().map(|member| member.name)));
            let path = quote_path(&locate_config(self.arguments.directory(), first.name));
            wait.pause_for(&format!(
                "{names} to start, as with: recallstore serve --config {path}"
            ))
            .await;
        }
        Ok(None)
    }

    /// Another program can hold the port until the replica starts, so it gets no key.
    async fn is_running(&self, member: &Member) -> bool {
        match Client::new([&member.url], "", self.probe_options.clone()) {
            Ok(client) => client.list_replicas()[0].check_health().await.is_ok(),
            Err(_) => false,
        }
    }

    async fn add_member(&self, member: &Member) -> Result<()> {
        let (name, root) = (member.name, self.arguments.directory());
        let (mut wait, condition) = (Wait::start(), format!("the addition of {name}"));
        let status =
            wait.retry_request(&condition, async || self.client.get_status().await).await?;
        ensure!(
            status.shard_id == self.shard_id,
            "it was split before {name} was added. Delete growth.json and the directories of the \
             replicas that are no members, and use `cluster add`"
        );
        wait.retry_request(&condition, async || self.client.add_member(member).await).await?;
        record_addition(&LocalCluster::load_existing(root)?, self.shard_id, member)?;
        let mut plan = self.plan.borrow_mut();
        for replica in plan.replicas.iter_mut().filter(|replica| replica.member.name == name) {
            replica.is_added = true;
        }
        plan.save(root)?;
        print_diagnostic(&format!("added {name} to shard {}", self.shard_id));
        Ok(())
    }

    /// Also returns if the operator has removed `member`, for example because its host has failed.
    async fn wait_until_caught_up(&self, member: &Member) -> Result<()> {
        let name = member.name;
        if self.is_removed(name).await {
            return Ok(());
        }
        let client = self.arguments.create_client_for(vec![member.url.clone()])?;
        let (replica, mut wait, mut previous) = (&client.list_replicas()[0], Wait::start(), None);
        loop {
            let (cause, status) = match replica.get_status().await {
                Ok(status) if has_caught_up(previous.as_ref(), &status) => break,
                Ok(status) => (describe_progress(&status), Some(status)),
                Err(error) if is_temporary(&error) => (error.to_string(), None),
                Err(error) => return Err(anyhow::Error::new(error).context(member.url.clone())),
            };
            if self.is_removed(name).await {
                return Ok(());
            }
            previous = status;
            wait.pause_for(&format!("{name} to catch up: {cause}")).await;
        }
        print_diagnostic(&format!("{name} has caught up"));
        Ok(())
    }

    async fn is_removed(&self, name: ReplicaName) -> bool {
        self.client.list_members().await.is_ok_and(|listed| listed.removed.contains(&name))
    }
}

/// While writes arrive, some are always in transit. The replica has then caught up if it has since
/// received as many entries as it lacked at the `previous` poll.
fn has_caught_up(previous: Option<&StatusResponse>, status: &StatusResponse) -> bool {
    let has_received_lag = |previous: &StatusResponse| {
        let increases = status.durable.0.iter().filter_map(|(origin, sequence)| {
            sequence.0.checked_sub(previous.durable.get(*origin)?.0)
        });
        previous.state == ReplicaState::Ready
            && increases.sum::<u64>() >= previous.lag.max(status.lag)
    };
    status.state == ReplicaState::Ready
        && (status.lag == 0 || previous.is_some_and(has_received_lag))
}

fn describe_progress(status: &StatusResponse) -> String {
    match &status.refusal_cause {
        Some(cause) if status.lag == 0 => cause.clone(),
        _ => format!("it lacks {} entries", status.lag),
    }
}
