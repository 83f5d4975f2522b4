//! Lists the conflicts of the history retention, one bounded page at a time.

use std::fmt;
use std::str::FromStr;

use itertools::Itertools;
use recallstore_model::limits::{MAX_LIST_LIMIT, MAX_PAGE_BYTES, check_assistant, check_range};
use recallstore_model::{Conflict, StoreError, Token, VersionVector};
use recallstore_storage::{Row, RowKey, StorageResult, charge_memory};

use super::{RemovalBounds, group_histories};
use crate::snapshot::Snapshot;
use crate::{ReadResponse, Replica, RequestResult};

/// A page ends after about this much work, counted in scanned rows.
const MAX_PAGE_WORK: usize = 2_000_000;
/// The work of reading one entry.
const ENTRY_WORK: usize = 100;

/// The last memory that a page of conflicts covered. It is valid on every replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ConflictCursor(RowKey);

impl fmt::Display for ConflictCursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:x}", bytemuck::cast::<_, [u64; 3]>(self.0).iter().format("-"))
    }
}

impl FromStr for ConflictCursor {
    type Err = StoreError;

    fn from_str(text: &str) -> Result<Self, StoreError> {
        let words: Option<Vec<_>> =
            text.split('-').map(|word| u64::from_str_radix(word, 16).ok()).collect();
        let words = words.and_then(|words| <[u64; 3]>::try_from(words).ok());
        let message = "cursor is not the next_cursor of a list of conflicts";
        words
            .map(|words| Self(bytemuck::cast(words)))
            .ok_or_else(|| StoreError::invalid_request(message))
    }
}

#[derive(Clone, Debug, Default)]
pub struct ConflictPage {
    pub conflicts: Vec<Conflict>,
    /// `None` on the last page. Other pages can be short, or empty.
    pub next_cursor: Option<ConflictCursor>,
}

impl Replica {
    /// Lists the conflicts of `assistant`, or of all assistants. It blocks.
    pub fn list_conflicts(
        &self,
        assistant: Option<&str>,
        cursor: Option<ConflictCursor>,
        limit: usize,
        token: &Token,
    ) -> RequestResult<ReadResponse<ConflictPage>> {
        assistant.map_or(Ok(()), check_assistant)?;
        check_range("limit", limit, 1, MAX_LIST_LIMIT)?;
        let after = cursor.map(|cursor| cursor.0);
        self.execute_read(token, |attempt| {
            let aged_watermark = &attempt.snapshot.aged.watermark;
            Ok(read_page(
                attempt.snapshot,
                assistant,
                after,
                limit,
                &RemovalBounds::new(self, attempt.snapshot),
                aged_watermark,
            )?)
        })
    }
}

fn read_page(
    snapshot: &Snapshot,
    assistant: Option<&str>,
    after: Option<RowKey>,
    limit: usize,
    bounds: &RemovalBounds,
    aged_watermark: &VersionVector,
) -> StorageResult<ConflictPage> {
    let hashes = match assistant.map(|assistant| RowKey::for_erase(assistant).assistant_hash) {
        Some(hash) => hash..=hash,
        None => after.map_or(0, |key| key.assistant_hash)..=u64::MAX,
    };
    let is_recent = |row: &Row| {
        row.timestamp() > bounds.retention_start
            || !aged_watermark.contains(row.version.incarnation, row.version.sequence)
    };
    let (mut page, mut work, mut byte_count) = (ConflictPage::default(), 0, 0);
    for history in group_histories(snapshot.rows().scan_hash_range(hashes)) {
        let history = history?;
        let key = history.0[0].key;
        if Some(key) <= after {
            continue;
        }
        work += history.0.len();
        if history.may_have_conflicts() && history.0.iter().any(is_recent) {
            work += history.0.len() * ENTRY_WORK;
            for rows in history.find_conflicts(snapshot, bounds)? {
                if is_recent(&rows.lost) || is_recent(&rows.winner) {
                    let conflict = rows.read_conflict(snapshot)?;
                    let [lost, winner] =
                        [&conflict.lost, &conflict.winner].map(|entry| entry.as_entry());
                    if assistant.is_none_or(|assistant| assistant == lost.assistant()) {
                        byte_count += lost.byte_count() + winner.byte_count();
                        page.conflicts.push(conflict);
                    }
                }
            }
            charge_memory(byte_count)?;
        }
        if page.conflicts.len() >= limit || work >= MAX_PAGE_WORK || byte_count >= MAX_PAGE_BYTES {
            page.next_cursor = Some(ConflictCursor(key));
            break;
        }
    }
    Ok(page)
}
