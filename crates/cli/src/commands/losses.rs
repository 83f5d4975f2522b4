//! `losses list` and `losses accept`, and the reports of lost entries in other commands.

use anyhow::{Context, Result, ensure};
use futures_util::future::join_all;
use recallstore_client::api::LossDescription;
use recallstore_client::{Client, Error, ErrorCode, ShardId};
use recallstore_model::OperationKind;
use serde::Serialize;
use serde_json::json;

use crate::connection::ClientArguments;
use crate::output::{print_diagnostic, print_json, print_line, print_table};
use crate::shard_selection::{ShardArguments, ShardClient, query_shards};

#[derive(clap::Subcommand)]
pub enum LossesCommand {
    /// List each shard's first 1,000 losses that are not accepted
    #[command(after_long_help = crate::operator_help::LOSSES_LIST)]
    List(ListLossesArguments),
    /// Stop reporting losses in the status, the audit and the metrics. It changes no memory
    Accept(AcceptArguments),
}

#[derive(clap::Args)]
pub struct ListLossesArguments {
    #[command(flatten)]
    shards: ShardArguments,
    #[command(flatten)]
    client: ClientArguments,
}

#[derive(Serialize)]
struct ShardLoss {
    shard_id: ShardId,
    #[serde(flatten)]
    loss: LossDescription,
}

#[derive(clap::Args)]
pub struct AcceptArguments {
    /// Ids from `losses list`
    #[arg(required_unless_present = "all")]
    ids: Vec<String>,
    /// Accept every loss
    #[arg(long, conflicts_with = "ids")]
    all: bool,
    #[command(flatten)]
    shards: ShardArguments,
    #[command(flatten)]
    client: ClientArguments,
}

pub async fn run_losses(command: LossesCommand) -> Result<()> {
    match command {
        LossesCommand::List(arguments) => list_losses(&arguments).await,
        LossesCommand::Accept(arguments) => accept_losses(arguments).await,
    }
}

/// Prints each loss that still affects reads as a warning, and returns their number.
pub async fn warn_about_losses(shards: &[ShardClient]) -> usize {
    let results = join_all(shards.iter().map(|shard| shard.client.list_losses())).await;
    let mut losses = Vec::new();
    for (shard, result) in shards.iter().zip(results) {
        match result.map_err(|error| shard.label_error(error)) {
            Ok(response) => losses.extend(response.losses),
            Err(error) => {
                print_diagnostic(&format!("warning: cannot list the lost entries: {error:#}"))
            }
        }
    }
    losses.retain(|loss| !loss.superseded);
    losses.iter().for_each(|loss| print_diagnostic(&format!("warning: {}", loss.message)));
    losses.len()
}

/// Fails while a lost write may have left the content that it deleted or overwrote.
pub async fn check_lost_overwrites(client: &Client) -> Result<()> {
    let losses = client.list_losses().await.context("cannot list the lost entries")?.losses;
    for loss in losses.iter().filter(|loss| !loss.superseded) {
        let may_keep_content = match (loss.op, &loss.assistant, &loss.memory_id) {
            // Each of the three fields can be corrupt.
            _ if !loss.verified => true,
            (Some(OperationKind::Add), ..) | (Some(_), None, _) => false,
            (Some(OperationKind::Put | OperationKind::Update), Some(assistant), Some(id)) => {
                let memory = client.create_session().get_memory(assistant, id).await;
                // The memory has its previous version, unless it is absent.
                !matches!(memory, Ok(None))
            }
            _ => true,
        };
        ensure!(
            !may_keep_content,
            "loss {} may have left deleted or overwritten content; repeat that write and run \
             `recallstore losses accept`: {}",
            loss.id,
            loss.message
        );
    }
    Ok(())
}

async fn fetch_losses(shards: &[ShardClient]) -> Result<Vec<ShardLoss>> {
    let mut losses = Vec::new();
    for (shard, response) in shards.iter().zip(query_shards(shards, Client::list_losses).await?) {
        losses
            .extend(response.losses.into_iter().map(|loss| ShardLoss { shard_id: shard.id, loss }));
    }
    Ok(losses)
}

async fn list_losses(ListLossesArguments { shards, client }: &ListLossesArguments) -> Result<()> {
    let losses = fetch_losses(&shards.connect_to_shards(client).await?).await?;
    if client.json {
        return print_json(&json!({ "losses": losses }));
    }
    let format_flag = |flag: bool| if flag { "yes" } else { "no" }.to_owned();
    let rows = losses.into_iter().map(|ShardLoss { shard_id, loss }| {
        let operation = loss.op.map(|kind| format!("{kind:?}").to_lowercase());
        let [operation, assistant, memory_id] = [operation, loss.assistant, loss.memory_id]
            .map(|cell| cell.unwrap_or_else(|| "-".to_owned()));
        let (verified, superseded) = (format_flag(loss.verified), format_flag(loss.superseded));
        [loss.id, superseded, verified, operation, assistant, memory_id, shard_id.to_string()]
    });
    print_table(["ID", "SUPERSEDED", "VERIFIED", "OPERATION", "ASSISTANT", "MEMORY", "SHARD"], rows)
}

async fn accept_losses(arguments: AcceptArguments) -> Result<()> {
    let shards = arguments.shards.connect_to_shards(&arguments.client).await?;
    let accepted = if arguments.all {
        query_shards(&shards, accept_all_losses).await?.concat()
    } else {
        accept_named_losses(&shards, &arguments.ids).await?;
        arguments.ids
    };
    if arguments.client.json {
        return print_json(&json!({"ids": accepted}));
    }
    print_line(&format!("Accepted {} losses.", accepted.len()))
}

/// Returns the ids of the losses of one shard that it has accepted.
async fn accept_all_losses(client: &Client) -> Result<Vec<String>, Error> {
    let mut accepted = Vec::new();
    loop {
        let ids =
            Vec::from_iter(client.list_losses().await?.losses.into_iter().map(|loss| loss.id));
        if ids.is_empty() {
            return Ok(accepted);
        }
        client.accept_losses(ids.clone()).await?;
        accepted.extend(ids);
    }
}

/// Accepts each of `ids` in every shard that knows it. Both children of a split can know one.
async fn accept_named_losses(shards: &[ShardClient], ids: &[String]) -> Result<()> {
    if let [shard] = shards {
        return Ok(shard.client.accept_losses(ids.to_vec()).await?);
    }
    let mut listed = fetch_losses(shards).await?;
    listed.retain(|each| ids.contains(&each.loss.id));
    // An id that no list has is mistyped, already accepted, or beyond the end of a list.
    for id in ids.iter().filter(|id| listed.iter().all(|each| each.loss.id != **id)) {
        let try_accept = async |client: &Client| match client.accept_losses(vec![id.clone()]).await
        {
            Err(error) if error.refusal_code() == Some(ErrorCode::NotFound) => Ok(false),
            result => result.map(|()| true),
        };
        ensure!(
            query_shards(shards, try_accept).await?.contains(&true),
            "loss {id:?} is not known"
        );
    }
    for shard in shards {
        let losses = listed.iter().filter(|each| each.shard_id == shard.id);
        let ids = Vec::from_iter(losses.map(|each| each.loss.id.clone()));
        if !ids.is_empty() {
            shard.client.accept_losses(ids).await.map_err(|error| shard.label_error(error))?;
        }
    }
    Ok(())
}
