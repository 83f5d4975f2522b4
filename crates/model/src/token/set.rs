//! A client's side of a token: the parts of all shards, kept complete under concurrent requests.

use std::fmt;

use itertools::Itertools;

use super::TokenPart;
use super::part::append_parts;
use super::selection::select_necessary_parts;
use crate::{ShardId, Timestamp};

/// Common proxies limit one header line to 8 KiB.
const MAX_RECENT_PARTS_BYTES: usize = 6000;

/// The token of one session. It needs no key.
///
/// Concurrent requests return parts of which none includes the others, and only a replica can sign
/// their union. So a shard can have several parts, which its next answer collapses.
#[derive(Clone, Debug, Default)]
pub struct TokenSet {
    /// The most recently changed one is first.
    shards: Vec<ShardParts>,
}

#[derive(Clone, Debug, Default)]
struct ShardParts {
    shard_id: ShardId,
    /// The parts, separated by commas.
    text: String,
    timestamp: Timestamp,
}

impl TokenSet {
    /// Keeps every part of `token` but the placeholders. Only a replica can tell an invalid part.
    pub fn parse(token: &str) -> Self {
        let mut shards = Vec::new();
        for (shard_id, text) in group_parts(token) {
            let mut parts = ShardParts { shard_id, ..ShardParts::default() };
            parts.replace_text(text);
            shards.push(parts);
        }
        shards.sort_by_key(|parts| std::cmp::Reverse(parts.timestamp));
        Self { shards }
    }

    pub fn is_empty(&self) -> bool {
        self.shards.is_empty()
    }

    pub fn count_shards(&self) -> usize {
        self.shards.len()
    }

    pub fn has_part(&self, shard_id: ShardId) -> bool {
        self.shards.iter().any(|parts| parts.shard_id == shard_id)
    }

    /// Returns the newest timestamp that the session has written or read.
    pub fn get_latest_timestamp(&self) -> Timestamp {
        self.find_latest_parts().map_or_else(Timestamp::default, |parts| parts.timestamp)
    }

    /// Returns the token for a request that only a replica of `shard_id`, or of one of its
    /// descendants, can answer: the related parts, and the latest one for the clock.
    pub fn select_for_shard(&self, shard_id: ShardId) -> String {
        let latest_id = self.find_latest_parts().map(|parts| parts.shard_id);
        let mut token = String::new();
        for parts in &self.shards {
            if parts.shard_id.is_related_to(shard_id) || Some(parts.shard_id) == latest_id {
                append_parts(&mut token, &parts.text);
            }
        }
        token
    }

    /// Returns the token for a request that any shard may answer: the parts of `required_ids`, the
    /// latest one, and the most recently changed others up to 6 kB in all. The rest are placeholders.
    pub fn select_recent(&self, required_ids: &[ShardId]) -> String {
        let latest_id = self.find_latest_parts().map(|parts| parts.shard_id);
        let is_required = |parts: &&ShardParts| {
            Some(parts.shard_id) == latest_id || required_ids.contains(&parts.shard_id)
        };
        let mut token = String::new();
        for parts in self.shards.iter().filter(is_required) {
            append_parts(&mut token, &parts.text);
        }
        let mut placeholders = String::new();
        for parts in self.shards.iter().filter(|parts| !is_required(parts)) {
            if token.len() + parts.text.len() < MAX_RECENT_PARTS_BYTES {
                append_parts(&mut token, &parts.text);
            } else {
                placeholders.push(',');
                TokenPart::append_suffix(&mut placeholders, parts.shard_id);
            }
        }
        token + &placeholders
    }

    /// Replaces the parts in `sent` by those in `received`, which include them, and keeps all others.
    pub fn merge_response(&mut self, sent: &str, received: &str) {
        if sent == received {
            return;
        }
        // Most sessions use one shard, and have no concurrent request.
        if let [parts] = &mut self.shards[..]
            && parts.text == sent
            && let Ok(part) = TokenPart::split_token(received).exactly_one()
            && part.shard_id == parts.shard_id
            && !part.is_placeholder()
        {
            return parts.merge_response(sent, part.text.to_owned());
        }
        let join = |left: &(ShardId, String), right: &(ShardId, String)| left.0.cmp(&right.0);
        for pair in group_parts(sent).into_iter().merge_join_by(group_parts(received), join) {
            let shard_id = pair.as_ref().reduce(|sent, _| sent).0;
            let (sent, received) = pair.map_any(|sent| sent.1, |received| received.1).or_default();
            if sent != received {
                self.update_parts(shard_id, |parts| parts.merge_response(&sent, received));
            }
        }
    }

    /// Removes the parts in `refused`, after a replica has answered `invalid_token`.
    pub fn discard_parts(&mut self, refused: &str) {
        for (shard_id, refused) in group_parts(refused) {
            self.update_parts(shard_id, |parts| {
                let kept = split_parts(&parts.text).filter(|text| !contains_part(&refused, text));
                parts.replace_text(Vec::from_iter(kept).join(","));
            });
        }
    }

    fn update_parts(&mut self, shard_id: ShardId, update: impl FnOnce(&mut ShardParts)) {
        let mut parts = match self.shards.iter().position(|parts| parts.shard_id == shard_id) {
            Some(index) => self.shards.remove(index),
            None => ShardParts { shard_id, ..ShardParts::default() },
        };
        update(&mut parts);
        if !parts.text.is_empty() {
            self.shards.insert(0, parts);
        }
    }

    /// Of several with the same timestamp, it returns the most recently changed one.
    fn find_latest_parts(&self) -> Option<&ShardParts> {
        self.shards.iter().rev().max_by_key(|parts| parts.timestamp)
    }
}

/// Writes the whole token, which [`TokenSet::parse`] and every replica accept.
impl fmt::Display for TokenSet {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.shards.iter().map(|parts| &parts.text).format(","))
    }
}

impl ShardParts {
    fn replace_text(&mut self, text: String) {
        let timestamps =
            TokenPart::split_token(&text).filter_map(TokenPart::decode_unverified_timestamp);
        self.timestamp = timestamps.max().unwrap_or_default();
        self.text = text;
    }

    fn merge_response(&mut self, sent: &str, received: String) {
        if self.text == sent {
            return self.replace_text(received);
        }
        let is_replaced = |text: &str| contains_part(sent, text) || contains_part(&received, text);
        let kept = split_parts(&self.text).filter(|text| !is_replaced(text));
        let text = select_necessary_parts(self.shard_id, kept.chain(split_parts(&received)));
        self.replace_text(text);
    }
}

/// Returns the parts of each shard in `token`, without placeholders, ordered by shard id.
fn group_parts(token: &str) -> Vec<(ShardId, String)> {
    let parts = TokenPart::split_token(token).filter(|part| !part.is_placeholder());
    let mut groups = Vec::from_iter(parts.map(|part| (part.shard_id, part.text.to_owned())));
    groups.sort_by_key(|(shard_id, _)| *shard_id);
    groups.dedup_by(|next, group| {
        let is_same_shard = next.0 == group.0;
        if is_same_shard {
            append_parts(&mut group.1, &next.1);
        }
        is_same_shard
    });
    groups
}

fn split_parts(token: &str) -> impl Iterator<Item = &str> {
    token.split_terminator(',')
}

fn contains_part(token: &str, part: &str) -> bool {
    split_parts(token).any(|other| other == part)
}
