//! `losses list` and `losses accept`, and the reports of lost entries in other commands.

use anyhow::{Context, Result, ensure};
use recallstore_client::Client;
use recallstore_model::OperationKind;
use serde_json::json;

use crate::connection::ClientArguments;
use crate::output::{print_diagnostic, print_json, print_line, print_table};

#[derive(clap::Subcommand)]
pub enum LossesCommand {
    /// List the first 1,000 losses that are not accepted
    List(ClientArguments),
    /// Stop reporting losses in the status, the audit and the metrics. It changes no memory
    Accept(AcceptArguments),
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
    client: ClientArguments,
}

pub async fn run_losses(command: LossesCommand) -> Result<()> {
    match command {
        LossesCommand::List(arguments) => list_losses(&arguments).await,
        LossesCommand::Accept(arguments) => accept_losses(arguments).await,
    }
}

/// Prints each loss that still affects reads as a warning, and returns their number.
pub async fn warn_about_losses(client: &Client) -> usize {
    let mut losses =
        client.list_losses().await.map(|response| response.losses).unwrap_or_else(|error| {
            print_diagnostic(&format!("warning: cannot list the lost entries: {error}"));
            Vec::new()
        });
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

async fn list_losses(arguments: &ClientArguments) -> Result<()> {
    let response = arguments.create_client()?.list_losses().await?;
    if arguments.json {
        return print_json(&response);
    }
    let format_flag = |flag: bool| if flag { "yes" } else { "no" }.to_owned();
    let rows = response.losses.into_iter().map(|loss| {
        let operation = loss.op.map(|kind| format!("{kind:?}").to_lowercase());
        let [operation, assistant, memory_id] = [operation, loss.assistant, loss.memory_id]
            .map(|cell| cell.unwrap_or_else(|| "-".to_owned()));
        let (verified, superseded) = (format_flag(loss.verified), format_flag(loss.superseded));
        [loss.id, superseded, verified, operation, assistant, memory_id]
    });
    print_table(["ID", "SUPERSEDED", "VERIFIED", "OPERATION", "ASSISTANT", "MEMORY"], rows)
}

async fn accept_losses(arguments: AcceptArguments) -> Result<()> {
    let client = arguments.client.create_client()?;
    let mut accepted = Vec::new();
    if !arguments.all {
        client.accept_losses(arguments.ids.clone()).await?;
        accepted = arguments.ids;
    }
    while arguments.all
        && let losses = client.list_losses().await?.losses
        && !losses.is_empty()
    {
        let ids = Vec::from_iter(losses.into_iter().map(|loss| loss.id));
        client.accept_losses(ids.clone()).await?;
        accepted.extend(ids);
    }
    if arguments.client.json {
        return print_json(&json!({"ids": accepted}));
    }
    print_line(&format!("Accepted {} losses.", accepted.len()))
}
