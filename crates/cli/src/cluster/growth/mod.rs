//! `cluster grow`: doubles the members of shards, and then splits each of those in two.
//!
//! `growth.json` records the plan, and every step can be repeated. So the command resumes after any
//! interruption.

mod arguments;
mod joining;
mod layout;
mod plan_file;
mod preparation;
mod waiting;

pub use arguments::GrowArguments;
use std::cell::RefCell;
use std::fs::{File, TryLockError};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures_util::future::join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use recallstore_client::ReplicaClient;
use recallstore_client::api::{SplitRequest, SplitResponse};
use recallstore_model::{ReplicaName, ShardId};
use serde::Serialize;
use serde_json::json;
use tokio::time::timeout;

pub(super) use self::plan_file::PreparedNames;
use self::plan_file::{GrowingShard, GrowthPlan};
use self::waiting::{Wait, is_temporary};
use super::directory::locate_config;
use super::{LocalCluster, quote_path};
use crate::commands::shard_split::split_shard;
use crate::connection::ClientArguments;
use crate::output::{print_diagnostic, print_json, print_line, print_table};

/// Bounds the copying and the cleanups that compete with the cluster's traffic.
const CONCURRENT_SHARD_COUNT: usize = 8;
const GOSSIP_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(Serialize)]
struct ReplicaReport<'a> {
    name: ReplicaName,
    region: &'a str,
    url: &'a str,
    shard_id: ShardId,
    config_path: PathBuf,
}

pub async fn run_grow(arguments: GrowArguments) -> Result<()> {
    let root = arguments.client.directory();
    // A command has a connection to each member of the shards that grow.
    recallstore_server::reserve_file_descriptors();
    LocalCluster::load_existing(root)?;
    let _lock = lock_directory(root)?;
    let plan = match GrowthPlan::load(root)? {
        Some(plan) => plan.check_against(&arguments).map(|()| plan)?,
        None => preparation::prepare_growth(&arguments).await?,
    };
    if arguments.only_prepares {
        return print_result(&arguments.client, &plan, &[]);
    }
    let (shards, plan) = (plan.shards.clone(), RefCell::new(plan));
    let splits = stream::iter(shards.into_iter().enumerate()).map(async |(index, shard)| {
        let split = grow_shard(&arguments.client, &plan, &shard).await;
        anyhow::Ok((index, split.with_context(|| format!("cannot grow shard {}", shard.id))?))
    });
    let mut splits: Vec<_> = splits.buffer_unordered(CONCURRENT_SHARD_COUNT).try_collect().await?;
    splits.sort_by_key(|(index, _)| *index);
    GrowthPlan::delete(root)?;
    let splits = Vec::from_iter(splits.into_iter().map(|(_, split)| split));
    wait_for_gossip(&arguments.client, &splits).await?;
    print_result(&arguments.client, &plan.into_inner(), &splits)
}

async fn grow_shard(
    arguments: &ClientArguments,
    plan: &RefCell<GrowthPlan>,
    shard: &GrowingShard,
) -> Result<SplitResponse> {
    joining::add_replicas(arguments, plan, shard.id).await?;
    let request = SplitRequest {
        id: shard.id,
        boundary: shard.boundary.clone(),
        // A child has as many members in each region as its parent had.
        allow_single_member_regions: true,
        ..SplitRequest::default()
    };
    print_diagnostic(&format!("splitting shard {}", shard.id));
    let mut wait = Wait::start();
    loop {
        match split_shard(arguments, &request, true).await {
            Err(error) if error.downcast_ref().is_some_and(is_temporary) => {
                wait.pause_for(&format!("the split of {}: {error}", shard.id)).await;
            }
            result => return result,
        }
    }
}

/// Lets the members of other shards learn of `splits`, so that the next command finds the children.
/// A member that is down or cut off learns of them when it returns.
async fn wait_for_gossip(arguments: &ClientArguments, splits: &[SplitResponse]) -> Result<()> {
    let is_split = |id| splits.iter().any(|split| split.parent_id == id);
    let wait_for_member = async |member: ReplicaClient| {
        let mut wait = Wait::start();
        while let Ok(response) = member.list_shards().await
            && response.shards.iter().any(|shard| is_split(shard.id))
        {
            wait.pause_for(&format!("{} to list the new shards", member.url())).await;
        }
    };
    let members = arguments.create_client()?.list_replicas();
    _ = timeout(GOSSIP_TIMEOUT, join_all(members.into_iter().map(wait_for_member))).await;
    Ok(())
}

/// Two commands would add two replicas of a region at once, and overwrite each other's edits.
fn lock_directory(root: &Path) -> Result<File> {
    // `replace_file` locks the directory itself.
    let path = root.join("ca.crt");
    let file = File::open(&path).with_context(|| format!("cannot open {}", path.display()))?;
    match file.try_lock() {
        Ok(()) => Ok(file),
        Err(TryLockError::WouldBlock) => {
            bail!("another `cluster grow` is running with --dir {}", root.display())
        }
        Err(error) => Err(error).with_context(|| format!("cannot lock {}", path.display())),
    }
}

fn print_result(
    arguments: &ClientArguments,
    plan: &GrowthPlan,
    splits: &[SplitResponse],
) -> Result<()> {
    let root = arguments.directory();
    let replicas = plan.replicas.iter().map(|replica| ReplicaReport {
        name: replica.member.name,
        region: &replica.member.region,
        url: &replica.member.url,
        shard_id: replica.shard_id,
        config_path: locate_config(root, replica.member.name),
    });
    if arguments.json {
        return print_json(&json!({"replicas": Vec::from_iter(replicas), "splits": splits}));
    }
    let rows = replicas.map(|ReplicaReport { name, region, url, shard_id, config_path }| {
        let path = config_path.display().to_string();
        [name.to_string(), region.to_owned(), url.to_owned(), shard_id.to_string(), path]
    });
    print_table(["NEW REPLICA", "REGION", "URL", "SHARD", "CONFIGURATION"], rows)?;
    if splits.is_empty() {
        return print_line(&format!(
            "Start each with `recallstore serve --config FILE`, unless `cluster up` is running.\n\
             Then continue with: recallstore cluster grow --dir {}",
            quote_path(root)
        ));
    }
    splits.iter().try_for_each(|SplitResponse { parent_id, boundary, child_ids, .. }| {
        let [lower_id, upper_id] = child_ids;
        print_line(&format!("Split {parent_id} into {lower_id} and {upper_id} at {boundary:?}."))
    })
}
