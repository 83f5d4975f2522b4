//! `add`, `put`, `update`, `delete` and `idempotency-key`.

use std::io;

use anyhow::{Context, Result};
use clap::{ArgGroup, Args};
use recallstore_client::api::{
    BatchOperation, BatchOperationKind, BatchRequest, DeleteMatchingRequest, Embedding, MemoryBody,
    Receipt,
};
use recallstore_client::{Durability, Error, SessionToken, WriteOptions};
use recallstore_model::TimestampedKey;
use serde_json::json;
use serde_json::value::RawValue;

use super::read::warn_about_unreached;
use crate::connection::ClientArguments;
use crate::embedding::EmbeddingArguments;
use crate::output::{join_values, print_diagnostic, print_fields, print_json, print_line};
use crate::partial_write::PartialWrite;
use crate::values::{Expiry, parse_embedding, parse_expiry, parse_json};

#[derive(Args)]
struct WriteArguments {
    /// The key that an unknown outcome or `recallstore idempotency-key` printed. All commands with
    /// that key are one write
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
    /// Create or replace the memory with this id, instead of generating an id
    #[arg(long)]
    id: Option<String>,
    #[command(flatten)]
    content: ContentArguments,
}

#[derive(Args)]
pub struct PutArguments {
    /// Name of the assistant; it needs no creation
    assistant: String,
    /// Id of the memory
    id: String,
    #[command(flatten)]
    content: ContentArguments,
}

#[derive(Args)]
struct ContentArguments {
    /// Text of the memory, or - to read it from standard input
    text: String,
    /// A JSON object that filters can test
    #[arg(long, value_name = "JSON", value_parser = parse_json)]
    metadata: Option<Box<RawValue>>,
    /// A JSON array or base64 of f32 values, instead of an embedding of the text
    #[arg(long, value_parser = parse_embedding)]
    embedding: Option<Embedding>,
    /// Store no embedding: the memory is found only by keywords
    #[arg(long, conflicts_with = "embedding")]
    no_embedding: bool,
    /// An RFC 3339 time from which reads omit the memory [default: never]
    #[arg(long, value_name = "TIME", value_parser = parse_expiry)]
    expires_at: Option<Expiry>,
    #[command(flatten)]
    write: WriteArguments,
    #[command(flatten)]
    model: EmbeddingArguments,
}

#[derive(Args)]
#[command(group = ArgGroup::new("changes").required(true).multiple(true))]
pub struct UpdateArguments {
    /// Name of the assistant
    assistant: String,
    /// Id of the memory, which must exist
    id: String,
    /// The new text
    #[arg(long, group = "changes")]
    text: Option<String>,
    /// A JSON object of the metadata keys to set. A null value removes its key
    #[arg(long, value_name = "JSON", value_parser = parse_json, group = "changes")]
    metadata_patch: Option<Box<RawValue>>,
    /// A JSON object that replaces all metadata
    #[arg(long, value_name = "JSON", value_parser = parse_json, group = "changes")]
    #[arg(conflicts_with = "metadata_patch")]
    metadata: Option<Box<RawValue>>,
    /// A JSON array or base64 of f32 values
    #[arg(long, value_parser = parse_embedding, group = "changes")]
    embedding: Option<Embedding>,
    /// An RFC 3339 time from which reads omit the memory, or `never`
    #[arg(long, value_name = "TIME", value_parser = parse_expiry, group = "changes")]
    expires_at: Option<Expiry>,
    /// Update only if the memory still has this etag
    #[arg(long, value_name = "ETAG")]
    if_match: Option<String>,
    #[command(flatten)]
    write: WriteArguments,
    #[command(flatten)]
    model: EmbeddingArguments,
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
    #[arg(group = "selection")]
    filter: Option<Box<RawValue>>,
    /// Print how many memories --filter would delete, and delete none
    #[arg(long, conflicts_with_all = ["id", "all"])]
    dry_run: bool,
    /// Erase all of the assistant's memories
    #[arg(long, group = "selection")]
    all: bool,
    #[command(flatten)]
    write: WriteArguments,
}

pub async fn run_put(PutArguments { assistant, id, content }: PutArguments) -> Result<()> {
    run_add(AddArguments { assistant, id: Some(id), content }).await
}

pub async fn run_add(AddArguments { assistant, id, content }: AddArguments) -> Result<()> {
    let ContentArguments { mut text, metadata, embedding, no_embedding, expires_at, write, model } =
        content;
    let session = write.client.create_session()?;
    if text == "-" {
        text = io::read_to_string(io::stdin()).context("cannot read standard input")?;
    }
    let embedding = match (embedding, model.create_embedder(write.client.timeout())?) {
        _ if no_embedding => Some(None),
        (None, Some(embedder)) => Some(embedder.embed_text(&text).await?),
        (embedding, _) => embedding.map(Some),
    };
    let expires_at = expires_at.and_then(|expiry| expiry.0);
    let memory = MemoryBody { text, metadata, embedding, expires_at, ..MemoryBody::default() };
    let result = match &id {
        Some(id) => session.put_memory(&assistant, id, &memory, write.to_options()).await,
        None => session.add_memory(&assistant, &memory, write.to_options()).await,
    };
    print_receipt(result, &write.client, id.map(|_| session.token().export()))
}

pub async fn run_update(arguments: UpdateArguments) -> Result<()> {
    let UpdateArguments {
        assistant,
        id,
        text,
        metadata_patch,
        metadata,
        embedding,
        expires_at,
        if_match,
        write,
        model,
    } = arguments;
    let embedding = match (embedding, &text, model.create_embedder(write.client.timeout())?) {
        (None, Some(text), Some(embedder)) => Some(embedder.embed_text(text).await?),
        (embedding, ..) => embedding.map(Some),
    };
    let operation = BatchOperation {
        op: BatchOperationKind::Update,
        id: Some(id),
        if_match,
        text,
        metadata,
        metadata_patch,
        embedding,
        expires_at: expires_at.map(|expiry| expiry.0),
        ..BatchOperation::default()
    };
    let (session, batch) =
        (write.client.create_session()?, BatchRequest { operations: vec![operation] });
    let result = session.write_batch(&assistant, &batch, write.to_options()).await;
    print_receipt(result.map(|mut response| response.receipts.remove(0)), &write.client, None)
}

pub async fn run_delete(arguments: DeleteArguments) -> Result<()> {
    let DeleteArguments { assistant, id, filter, dry_run, all, write } = arguments;
    let session = write.client.create_session()?;
    let result = match (id, filter, all) {
        (Some(id), ..) => session.delete_memory(&assistant, &id, write.to_options()).await,
        (_, Some(filter), _) if dry_run => {
            let request = DeleteMatchingRequest { filter, dry_run };
            let response =
                session.delete_matching(&assistant, &request, write.to_options()).await?;
            if write.client.json {
                return print_json(&response);
            }
            warn_about_unreached(response.read.replica, &response.read.unreached_replicas);
            return print_line(&format!("Would delete {} memories", response.deleted_count));
        }
        (_, Some(filter), _) => {
            return delete_matches(&session.token().export(), &assistant, filter, &write).await;
        }
        (.., true) => session.erase_assistant(&assistant, write.to_options()).await,
        _ => unreachable!("the selection group is required"),
    };
    print_receipt(result, &write.client, None)
}

pub async fn print_idempotency_key(client: ClientArguments) -> Result<()> {
    let key = client.create_session()?.generate_idempotency_key().await?;
    if client.json { print_json(&json!({"idempotency_key": key})) } else { print_line(&key) }
}

/// Repeats the request, which deletes at most 10,000 memories, until no match is left.
async fn delete_matches(
    original_token: &str,
    assistant: &str,
    filter: Box<RawValue>,
    write: &WriteArguments,
) -> Result<()> {
    let request = DeleteMatchingRequest { filter, dry_run: false };
    let (mut key, mut deleted_count) = (write.idempotency_key.clone(), 0);
    let client = write.client.create_client()?;
    let resume_session =
        |text: &str| SessionToken::import(text).map(|token| client.resume_session(token));
    let mut token = original_token.to_owned();
    let mut response = loop {
        let options = WriteOptions { idempotency_key: key.as_deref(), ..write.to_options() };
        // A replica refuses a key whose timestamp the token of an earlier round covers.
        let sent_token = if key.is_some() { original_token } else { token.as_str() };
        let send_round = async {
            let session = resume_session(sent_token)?;
            let mut response = session.delete_matching(assistant, &request, options).await?;
            deleted_count += response.deleted_count;
            if sent_token != token {
                // Only a replica can merge tokens, and every API key may make this request.
                let session = resume_session(&format!("{token},{}", response.read.token))?;
                response.read.token = session.list_assistants(assistant, None).await?.read.token;
            }
            Ok::<_, Error>(response)
        };
        let result = send_round.await;
        let response = result
            .inspect_err(|error| print_unknown_outcome(error, &write.client, None))
            .map_err(anyhow::Error::from)
            .map_err(|error| match deleted_count {
                0 => error.context("failed after 0 deletes"),
                _ => error.context(PartialWrite(format!("failed after {deleted_count} deletes"))),
            })?;
        if !response.has_more || key.is_some() && response.deleted_count == 0 {
            break response;
        }
        token = response.read.token;
        // A suffix keeps the key's timestamp, so no round deletes what was written since then.
        key = write.idempotency_key.as_ref().map(|key| format!("{key}.{deleted_count}"));
    };
    response.deleted_count = deleted_count;
    if response.has_more {
        print_diagnostic(
            "warning: matches that were updated after the time of --idempotency-key remain",
        );
    }
    if !response.read.unreached_replicas.is_empty() {
        print_diagnostic(&format!(
            "warning: the delete does not cover {}, which {} cannot reach. Matches that were \
             written there remain; run the command again once it has caught up with them",
            join_values(&response.read.unreached_replicas),
            response.read.replica
        ));
    }
    if write.client.json {
        return print_json(&response);
    }
    print_fields([("deleted", deleted_count.to_string()), ("token", response.read.token)])
}

/// Prints the key with which the write can be repeated, if `error` leaves its outcome unknown.
pub fn print_unknown_outcome(error: &Error, client: &ClientArguments, put_token: Option<String>) {
    let Error::Unknown(unknown) = error else { return };
    let key = &unknown.idempotency_key;
    print_diagnostic(&if matches!(
        TimestampedKey::parse(key.trim_matches('"').as_bytes()),
        Ok(Some(_))
    ) {
        format!("To repeat this write safely, use: --idempotency-key {key}")
    } else {
        format!(
            "A repeat with --idempotency-key {key} creates no duplicate, but it can undo later \
             writes, because that key is not from `recallstore idempotency-key`"
        )
    });
    let mut report = json!({"outcome": "unknown", "idempotency_key": key});
    if let Some(token) = put_token {
        print_diagnostic(&format!(
            "To update this memory without that repeat, use: --token {token}"
        ));
        report["token"] = token.into();
    }
    if client.json {
        // A failure to print must not replace `error`, which decides the exit status.
        let _ = print_json(&report);
    }
}

/// For a put, `put_token` is the session's token, which names that put if its outcome is unknown.
fn print_receipt(
    result: Result<Receipt<'_>, Error>,
    client: &ClientArguments,
    put_token: Option<String>,
) -> Result<()> {
    let receipt = &result.inspect_err(|error| print_unknown_outcome(error, client, put_token))?;
    if receipt.clock_behind {
        print_diagnostic(
            "warning: the replica's clock is behind; repeat the erase when all members are reachable",
        );
    }
    if receipt.superseded {
        print_diagnostic(
            "warning: a later write had already superseded this one, wholly or in one field; \
             `recallstore trace` names it",
        );
    }
    if client.json {
        return print_json(receipt);
    }
    let fields = [
        ("id", receipt.id.as_deref().map(str::to_owned)),
        ("erased", receipt.erased_count.map(|count| count.to_string())),
        ("origin", Some(receipt.origin.to_string())),
        ("sequence", Some(receipt.sequence.to_string())),
        ("token", Some(receipt.token.to_string())),
        ("superseded", receipt.superseded.then(|| "true".to_owned())),
        ("replayed", receipt.replayed.then(|| "true".to_owned())),
    ];
    print_fields(fields.into_iter().filter_map(|(name, value)| Some((name, value?))))
}
