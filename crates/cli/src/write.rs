//! `add` and `delete`.

use std::io;

use anyhow::{Context, Result};
use clap::{ArgGroup, Args};
use recallstore_client::api::{DeleteMatchingRequest, Embedding, MemoryBody, Receipt};
use recallstore_client::{Durability, Session, WriteOptions};
use serde_json::value::RawValue;

use crate::connection::ClientArguments;
use crate::output::{print_fields, print_json};
use crate::values::{parse_embedding, parse_json};

#[derive(Args)]
struct WriteArguments {
    /// Repeating the command with the same key does not repeat the write
    #[arg(long, value_name = "KEY")]
    idempotency_key: Option<String>,
    /// Where the second copy must be: on any other replica, or in another region
    #[arg(long, default_value = "replica", value_parser = ["replica", "region"])]
    durability: String,
    #[command(flatten)]
    client: ClientArguments,
}

impl WriteArguments {
    fn to_options(&self) -> WriteOptions<'_> {
        let durability = match self.durability.as_str() {
            "region" => Durability::Region,
            _ => Durability::Replica,
        };
        WriteOptions { idempotency_key: self.idempotency_key.as_deref(), durability }
    }
}

#[derive(Args)]
pub struct AddArguments {
    /// Name of the assistant; it needs no creation
    assistant: String,
    /// Text of the memory, or - to read it from standard input
    text: String,
    /// Create or replace the memory with this id, instead of generating an id
    #[arg(long)]
    id: Option<String>,
    /// A JSON object that filters can test
    #[arg(long, value_name = "JSON", value_parser = parse_json)]
    metadata: Option<Box<RawValue>>,
    /// A JSON array or base64 of f32 values, instead of the built-in embedding of the text
    #[arg(long, value_parser = parse_embedding)]
    embedding: Option<Embedding>,
    /// Store no embedding: the memory is listed but never searched
    #[arg(long, conflicts_with = "embedding")]
    no_embedding: bool,
    #[command(flatten)]
    write: WriteArguments,
}

#[derive(Args)]
#[command(group = ArgGroup::new("selection").required(true))]
#[command(override_usage = "recallstore delete [OPTIONS] <ASSISTANT> <ID|--filter <JSON>|--all>")]
pub struct DeleteArguments {
    /// Name of the assistant
    assistant: String,
    /// Id of the memory
    #[arg(group = "selection")]
    id: Option<String>,
    /// Delete every memory that matches this filter
    #[arg(long, value_name = "JSON", value_parser = parse_json)]
    #[arg(group = "selection", conflicts_with = "idempotency_key")]
    filter: Option<Box<RawValue>>,
    /// Erase all of the assistant's memories
    #[arg(long, group = "selection")]
    all: bool,
    #[command(flatten)]
    write: WriteArguments,
}

pub async fn run_add(arguments: AddArguments) -> Result<()> {
    let AddArguments { assistant, mut text, id, metadata, embedding, no_embedding, write } =
        arguments;
    let session = write.client.create_session()?;
    if text == "-" {
        text = io::read_to_string(io::stdin()).context("cannot read standard input")?;
    }
    let embedding = if no_embedding { Some(None) } else { embedding.map(Some) };
    let memory = MemoryBody { text, metadata, embedding, ..MemoryBody::default() };
    let receipt = match id {
        Some(id) => session.put_memory(&assistant, &id, &memory, write.to_options()).await?,
        None => session.add_memory(&assistant, &memory, write.to_options()).await?,
    };
    print_receipt(&receipt, &write.client)
}

pub async fn run_delete(arguments: DeleteArguments) -> Result<()> {
    let DeleteArguments { assistant, id, filter, all, write } = arguments;
    let session = write.client.create_session()?;
    let receipt = match (id, filter, all) {
        (Some(id), ..) => session.delete_memory(&assistant, &id, write.to_options()).await?,
        (_, Some(filter), _) => return delete_matches(&session, &assistant, filter, &write).await,
        (.., true) => session.erase_assistant(&assistant, write.to_options()).await?,
        _ => unreachable!("the selection group is required"),
    };
    print_receipt(&receipt, &write.client)
}

/// Repeats the request, which deletes at most 10,000 memories, until no match is left.
async fn delete_matches(
    session: &Session,
    assistant: &str,
    filter: Box<RawValue>,
    write: &WriteArguments,
) -> Result<()> {
    let request = DeleteMatchingRequest { filter };
    let mut response = session.delete_matching(assistant, &request, write.to_options()).await?;
    while response.has_more {
        let deleted_count = response.deleted_count;
        let result = session.delete_matching(assistant, &request, write.to_options()).await;
        response = result.with_context(|| format!("failed after {deleted_count} deletes"))?;
        response.deleted_count += deleted_count;
    }
    if write.client.json {
        return print_json(&response);
    }
    print_fields([("deleted", response.deleted_count.to_string()), ("token", response.read.token)])
}

fn print_receipt(receipt: &Receipt<'_>, client: &ClientArguments) -> Result<()> {
    if client.json {
        return print_json(receipt);
    }
    let fields = [
        ("id", receipt.id.as_deref().map(str::to_owned)),
        ("origin", Some(receipt.origin.to_string())),
        ("sequence", Some(receipt.sequence.to_string())),
        ("token", Some(receipt.token.to_string())),
        ("replayed", receipt.replayed.then(|| "true".to_owned())),
    ];
    print_fields(fields.into_iter().filter_map(|(name, value)| Some((name, value?))))
}
