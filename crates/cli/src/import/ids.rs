//! Ids for lines that have none.
//!
//! An id is the hash of the line's content and of the number of equal lines before it. So every
//! run gives a line the same id, wherever the line has moved, and equal lines get distinct ids.

use std::io;

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use recallstore_client::Session;
use recallstore_client::api::ListRequest;
use recallstore_model::hash_parts;

use super::TEMPORARY_FILE_ERROR;
use super::disk_map::DiskMap;
use super::parser::{ContentHash, Line};
use crate::output::join_values;

/// Concurrent lookups of legacy ids. Each needs a socket.
const MAX_LOOKUP_COUNT: usize = 16;

#[derive(Default)]
pub struct IdGenerator {
    counts: DiskMap,
}

impl IdGenerator {
    pub fn generate_id(&mut self, content_hash: ContentHash) -> io::Result<String> {
        let count = self.increment_count(content_hash)?;
        let id = hash_parts(&[&content_hash, &count.to_le_bytes()]);
        Ok(format!("{:032x}", u128::from_be_bytes(id)))
    }

    /// Gives each line the id that a release before 0.4.0 derived for it, if that id was written.
    pub async fn assign_legacy_ids(
        &mut self,
        session: &Session,
        lines: impl Iterator<Item = &mut Line>,
    ) -> Result<()> {
        let mut candidates = Vec::new();
        for line in lines {
            if let Some(hash) = line.legacy_hash {
                candidates.push((line, self.generate_id(hash).context(TEMPORARY_FILE_ERROR)?));
            }
        }
        let lookups = stream::iter(&mut candidates).map(anyhow::Ok);
        lookups
            .try_for_each_concurrent(MAX_LOOKUP_COUNT, |(line, id)| async move {
                // Unlike a get, a trace finds deleted and erased ids too.
                let trace = session.trace_memory(&line.record.assistant, id).await;
                let trace = trace
                    .with_context(|| format!("line {}: cannot look up id {id}", line.number))?;
                line.record.id = trace.is_some().then(|| id.clone());
                anyhow::Ok(())
            })
            .await?;
        match candidates.iter().find(|(line, _)| line.record.id.is_none()) {
            Some((line, _)) => check_absence_is_known(session, line).await,
            None => Ok(()),
        }
    }

    fn increment_count(&mut self, content_hash: ContentHash) -> io::Result<u64> {
        Ok(self.counts.update_value(content_hash, |count| count + 1)? + 1)
    }
}

/// Fails if both copies of an earlier import of `line` can be on members that are out of contact.
async fn check_absence_is_known(session: &Session, line: &Line) -> Result<()> {
    let request = ListRequest { limit: Some(1), ..ListRequest::default() };
    let response = session.list_memories(&line.record.assistant, &request).await?;
    let unreached = &response.read.unreached_replicas;
    ensure!(
        unreached.len() < 2,
        "line {} has no id and a number such as 1.0, so only the unreached members {} can tell \
         whether a release before 0.4.0 has imported it; repeat the import when they are back",
        line.number,
        join_values(unreached)
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_are_exact_across_levels() {
        let mut generator = IdGenerator::default();
        for expected_count in 1..=3 {
            for content in 0..2000_u32 {
                let content_hash = hash_parts(&[&content.to_le_bytes()]);
                assert_eq!(generator.increment_count(content_hash).unwrap(), expected_count);
            }
        }
    }
}
