//! Prints what a backup holds.

use anyhow::Result;
use recallstore_client::api::BackupSource;
use serde::Serialize;
use serde_json::json;

use super::verifier::Contents;
use crate::output::{print_diagnostic, print_fields, print_json};

/// The backup of one shard.
#[derive(Serialize)]
pub struct Summary {
    #[serde(flatten)]
    pub source: BackupSource,
    #[serde(flatten)]
    pub contents: Contents,
}

pub fn print_summaries(summaries: &[Summary], is_json: bool) -> Result<()> {
    for Summary { contents, .. } in summaries {
        contents.losses.iter().for_each(|loss| print_diagnostic(&format!("warning: {loss}")));
        if contents.header_only_winner_count > 0 {
            let count = contents.header_only_winner_count;
            print_diagnostic(&format!(
                "warning: {count} compacted versions lack their successor; a restored cluster lists them as lost"
            ));
        }
    }
    let memory_count: u64 = summaries.iter().map(|summary| summary.contents.memory_count).sum();
    match summaries {
        [summary] if is_json => print_json(summary),
        [summary] => print_summary(summary),
        _ if is_json => print_json(&json!({"memory_count": memory_count, "shards": summaries})),
        _ => {
            summaries.iter().try_for_each(print_summary)?;
            print_fields([(
                "in all",
                format!("{memory_count} memories in {} shards", summaries.len()),
            )])
        }
    }
}

fn print_summary(Summary { source, contents }: &Summary) -> Result<()> {
    let shard = if source.shard_id.is_root() {
        String::new()
    } else {
        format!("shard {} on ", source.shard_id)
    };
    print_fields([
        ("backup of", format!("{shard}replica {} at {}", source.origin.replica, source.created_at)),
        ("memories", contents.memory_count.to_string()),
        ("active keys", source.active_key_ids.len().to_string()),
        ("digest", contents.digest.clone()),
    ])
}
