//! Merges the ordered pages of several shards into the page that one shard would have returned.
//!
//! The items stay the JSON text that their shards rendered, so a merge changes none of their bytes.

use std::collections::BTreeMap;

use itertools::Itertools;
use recallstore_api::{ReadFields, Watermark};
use recallstore_model::{DateTime, ReplicaName, ShardId, TokenSet};
use serde::Deserialize;
use serde::de::Error;
use serde_json::value::RawValue;

#[derive(Clone, Copy)]
pub(crate) enum ItemOrder {
    /// Memories by descending score.
    Score,
    /// Memories by descending `updated_at`.
    Newest,
    /// Memories by assistant and id alone.
    Id,
    /// The names of assistants.
    Name,
}

/// The position of an item. A lower key is earlier.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct SortKey {
    rank: i64,
    pub assistant: String,
    pub id: String,
    pub updated_at_micros: i64,
}

impl ItemOrder {
    fn parse_key(self, item: &RawValue) -> serde_json::Result<SortKey> {
        #[derive(Deserialize)]
        struct KeyFields<'a> {
            assistant: String,
            id: String,
            #[serde(default)]
            score: f64,
            updated_at: &'a str,
        }

        if let Self::Name = self {
            return Ok(SortKey {
                assistant: serde_json::from_str(item.get())?,
                ..SortKey::default()
            });
        }
        let KeyFields { assistant, id, score, updated_at } = serde_json::from_str(item.get())?;
        let updated_at =
            DateTime::parse(updated_at).ok_or_else(|| Error::custom("updated_at is no date"))?;
        let rank = match self {
            // The bits of a float's magnitude order as the magnitude does.
            Self::Score if score < 0.0 => score.abs().to_bits() as i64,
            Self::Score => -(score.abs().to_bits() as i64),
            Self::Newest => -updated_at.0,
            Self::Id | Self::Name => 0,
        };
        Ok(SortKey { rank, assistant, id, updated_at_micros: updated_at.0 })
    }
}

/// The response of one shard to a search, list or count.
#[derive(Deserialize)]
struct ShardPage<'a> {
    #[serde(default, borrow, alias = "results", alias = "memories", alias = "assistants")]
    items: Vec<&'a RawValue>,
    next_cursor: Option<String>,
    #[serde(default)]
    count: usize,
    #[serde(default)]
    skipped_count: usize,
    #[serde(default)]
    comparable_count: usize,
    replica: ReplicaName,
    token: String,
    read_at: &'a str,
    watermark: Watermark,
    #[serde(default)]
    unreached_replicas: Vec<ReplicaName>,
}

/// The first items of all added shards, without a gap, whatever the order in which they are added.
pub(crate) struct MergedPage {
    order: ItemOrder,
    limit: usize,
    max_bytes: usize,
    items: Vec<(SortKey, Box<RawValue>)>,
    /// The key of the last item, if a further one is known to exist. No later one may be added,
    /// because some item before it may be missing.
    end_key: Option<SortKey>,
    pub count: usize,
    pub skipped_count: usize,
    pub comparable_count: usize,
}

impl MergedPage {
    /// The page ends before its second or a later item would exceed `max_bytes` of JSON.
    pub fn new(order: ItemOrder, limit: usize, max_bytes: usize) -> Self {
        let (items, end_key) = (Vec::new(), None);
        Self {
            order,
            limit,
            max_bytes,
            items,
            end_key,
            count: 0,
            skipped_count: 0,
            comparable_count: 0,
        }
    }

    /// Adds the response `body` of one shard, and returns its read fields.
    pub fn add_response(&mut self, body: &[u8]) -> serde_json::Result<ReadFields> {
        let page: ShardPage<'_> = serde_json::from_slice(body)?;
        self.count += page.count;
        self.skipped_count += page.skipped_count;
        self.comparable_count += page.comparable_count;

        let (mut added, mut has_more) = (Vec::new(), self.end_key.is_some());
        let mut end_key = self.end_key.take();
        for item in &page.items {
            let key = self.order.parse_key(item)?;
            if end_key.as_ref().is_some_and(|end_key| key > *end_key) {
                break;
            }
            added.push((key, (*item).to_owned()));
        }
        if page.next_cursor.is_some() && added.len() == page.items.len() {
            let (last_key, _) = added.last().ok_or_else(|| Error::custom("a page is empty"))?;
            (end_key, has_more) = (Some(last_key.clone()), true);
        }
        let mut byte_count = 0;
        let held = std::mem::take(&mut self.items).into_iter();
        for item in held.merge_by(added, |left, right| left.0 <= right.0) {
            byte_count += item.1.get().len();
            if self.items.len() == self.limit
                || byte_count > self.max_bytes && !self.items.is_empty()
                || end_key.as_ref().is_some_and(|end_key| item.0 > *end_key)
            {
                has_more = true;
                break;
            }
            self.items.push(item);
        }
        self.end_key = self.items.last().filter(|_| has_more).map(|(key, _)| key.clone());

        let ShardPage { replica, token, read_at, watermark, unreached_replicas, .. } = page;
        Ok(ReadFields {
            replica,
            token,
            read_at: DateTime::parse(read_at).ok_or_else(|| Error::custom("read_at is no date"))?,
            watermark,
            shard_watermarks: BTreeMap::new(),
            shard_read_at: BTreeMap::new(),
            unreached_replicas,
        })
    }

    /// Returns the key of the last item, unless no added shard has a further one.
    pub fn get_end_key(&self) -> Option<&SortKey> {
        self.end_key.as_ref()
    }

    /// Ends the page at its last item, although further shards have not been added.
    pub fn end_early(&mut self) {
        self.end_key = self.items.last().map(|(key, _)| key.clone());
    }

    pub fn item_count(&self) -> usize {
        self.items.len()
    }

    pub fn count_bytes(&self) -> usize {
        let count_item_bytes = |(key, json): &(SortKey, Box<RawValue>)| {
            size_of::<SortKey>() + key.assistant.len() + key.id.len() + json.get().len()
        };
        self.items.iter().map(count_item_bytes).sum()
    }

    pub fn list_items(&self) -> Vec<&RawValue> {
        self.items.iter().map(|(_, json)| &**json).collect()
    }
}

/// The read fields of all shards that have answered.
pub(crate) struct MergedReadFields {
    pub token: TokenSet,
    shard_watermarks: BTreeMap<ShardId, Watermark>,
    shard_read_at: BTreeMap<ShardId, DateTime>,
    unreached_replicas: Vec<ReplicaName>,
}

impl MergedReadFields {
    pub fn new(token: TokenSet) -> Self {
        Self {
            token,
            shard_watermarks: BTreeMap::new(),
            shard_read_at: BTreeMap::new(),
            unreached_replicas: Vec::new(),
        }
    }

    /// `read` is the answer of `shard_id` to a request with `sent_token`.
    pub fn add_fields(&mut self, shard_id: ShardId, sent_token: &str, read: ReadFields) {
        self.token.merge_response(sent_token, &read.token);
        self.shard_watermarks.insert(shard_id, read.watermark);
        self.shard_read_at.insert(shard_id, read.read_at);
        self.unreached_replicas.extend(read.unreached_replicas);
    }

    /// `placeholders` are those of the request, which the token returns.
    pub fn build_fields<'a>(
        &self,
        replica: ReplicaName,
        placeholders: impl Iterator<Item = &'a str>,
    ) -> ReadFields {
        let mut token = self.token.to_string();
        placeholders.for_each(|placeholder| token.extend([",", placeholder]));
        ReadFields {
            replica,
            token,
            watermark: Watermark::default(),
            read_at: self.shard_read_at.values().copied().min().unwrap_or_default(),
            shard_watermarks: self.shard_watermarks.clone(),
            shard_read_at: self.shard_read_at.clone(),
            unreached_replicas: self.unreached_replicas.iter().copied().sorted().dedup().collect(),
        }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    /// Each shard cuts its page at a random length, as the limit of 32 MiB does.
    #[test]
    fn a_merged_page_is_a_prefix_of_all_items_and_knows_whether_more_follow() {
        for seed in 0..2000 {
            let mut rng = fastrand::Rng::with_seed(seed);
            let (limit, max_bytes) = (rng.usize(1..12), rng.usize(..3000));
            let mut merged = MergedPage::new(ItemOrder::Score, limit, max_bytes);
            let mut expected = Vec::new();
            for shard_index in 0..rng.usize(1..5) {
                let draw_item =
                    |index| (rng.i32(-3..3), format!("{}{index}{shard_index}", rng.u8(..9)));
                let items = (0..seed as usize % 9).map(draw_item).sorted().collect_vec();
                let page_length = rng.usize(1..=limit + 3).min(limit).min(items.len());
                let render_item = |(rank, name): &(i32, String)| {
                    let (score, text) = (f64::from(-rank) / 4.0, "t".repeat(rng.usize(..300)));
                    let updated_at = "2027-01-10T00:00:00Z";
                    json!({"assistant": name, "id": "", "score": score, "text": text, "updated_at": updated_at})
                };
                let body = json!({
                    "memories": items[..page_length].iter().map(render_item).collect_vec(),
                    "next_cursor": (page_length < items.len()).then_some("cursor"),
                    "replica": "r1-1", "token": "", "watermark": {},
                    "read_at": "2027-01-10T00:00:00Z",
                });
                merged.add_response(body.to_string().as_bytes()).unwrap();
                expected.extend(items);
            }
            let expected = expected.into_iter().sorted().map(|(_, name)| name).collect_vec();
            let actual = merged.items.iter().map(|(key, _)| key.assistant.clone()).collect_vec();
            assert_eq!(actual, expected[..actual.len()], "seed {seed}");
            assert!(actual.len() <= limit && actual.is_empty() == expected.is_empty());
            let expected_end = actual.last().filter(|_| actual.len() < expected.len());
            assert_eq!(merged.get_end_key().map(|key| &key.assistant), expected_end, "seed {seed}");
        }
    }
}
