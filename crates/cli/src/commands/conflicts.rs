//! `conflicts`: the writes that lost to a concurrent write.

use anyhow::Result;
use recallstore_client::DateTime;
use recallstore_client::api::{Conflict, ConflictEntry, ConflictField};

use crate::commands::read::{print_cursor, warn_about_unreached};
use crate::connection::ClientArguments;
use crate::output::{print_json, print_table};

/// The command joins the server's pages, which can be empty, until it has this many conflicts.
const MIN_PAGE_LENGTH: usize = 1000;

#[derive(clap::Args)]
pub struct ConflictsArguments {
    /// Name of the assistant. Without it, all are covered, which needs an admin key
    assistant: Option<String>,
    /// Continue after the page that printed this cursor
    #[arg(long, allow_hyphen_values = true)]
    cursor: Option<String>,
    #[command(flatten)]
    client: ClientArguments,
}

pub async fn run_conflicts(arguments: ConflictsArguments) -> Result<()> {
    let ConflictsArguments { assistant, cursor, client } = arguments;
    let session = client.create_session()?;
    let mut response = session.list_conflicts(assistant.as_deref(), cursor.as_deref()).await?;
    while response.conflicts.len() < MIN_PAGE_LENGTH
        && let Some(cursor) = &response.next_cursor
    {
        let page = session.list_conflicts(assistant.as_deref(), Some(cursor)).await?;
        response.conflicts.extend(page.conflicts);
        response.next_cursor = page.next_cursor;
    }
    if client.json {
        return print_json(&response);
    }
    warn_about_unreached(response.read.replica, &response.read.unreached_replicas);
    let rows = response.conflicts.into_iter().map(|conflict| {
        let fields = describe_fields(&conflict);
        [
            conflict.assistant,
            conflict.id,
            format!("{:.3}", DateTime::from(conflict.lost.timestamp)),
            describe_entry(conflict.lost),
            describe_entry(conflict.winner),
            fields,
        ]
    });
    print_table(["ASSISTANT", "ID", "TIMESTAMP", "LOST", "WINNER", "FIELDS"], rows)?;
    print_cursor(response.next_cursor);
    Ok(())
}

fn describe_fields(conflict: &Conflict) -> String {
    let fields = conflict.fields.iter().map(|field| match field {
        ConflictField::Text => "text",
        ConflictField::Embedding => "embedding",
        ConflictField::Metadata => "metadata",
        ConflictField::CreatedAt => "created_at",
        ConflictField::ExpiresAt => "expires_at",
    });
    let keys = conflict.metadata_keys.iter();
    let keys = keys.map(|key| format!("metadata.{}", key.as_deref().unwrap_or("(removed key)")));
    Vec::from_iter(fields.map(str::to_owned).chain(keys)).join(", ")
}

fn describe_entry(ConflictEntry { op, origin, sequence, .. }: ConflictEntry) -> String {
    format!("{op:?} {origin}:{sequence}").to_lowercase()
}
