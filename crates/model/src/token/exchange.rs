//! A replica's side of a token: it takes its shard's state from the parts, and returns all of them.

use std::borrow::Cow;

use itertools::Itertools;

use super::part::append_parts;
use super::{Token, TokenKey, TokenPart, UnresolvedPut};
use crate::{DateTime, ErrorCode, ShardId, StoreError, Timestamp};

/// The parts that a request has sent.
///
/// Only the parts that the answering shard needs are verified. The others are returned as text, so
/// the cost of a request hardly depends on the number of shards that its session has used.
#[derive(Clone, Debug, Default)]
pub struct SentToken {
    text: String,
    /// When the cluster was restored from a backup, with a new token key.
    restored_at: Option<DateTime>,
}

impl SentToken {
    pub fn new(restored_at: Option<DateTime>) -> Self {
        Self { text: String::new(), restored_at }
    }

    pub fn add_parts(&mut self, parts: &str) {
        append_parts(&mut self.text, parts);
    }

    pub fn as_str(&self) -> &str {
        &self.text
    }

    /// Fails with `token_part_required` if a shard for which `is_required` holds has only a
    /// placeholder.
    pub fn check_placeholders(
        &self,
        is_required: impl Fn(ShardId) -> bool,
    ) -> Result<(), StoreError> {
        let missing = self.iter_parts().filter(|part| part.is_placeholder());
        let mut shard_ids =
            Vec::from_iter(missing.map(|part| part.shard_id).filter(|id| is_required(*id)));
        if shard_ids.is_empty() {
            return Ok(());
        }
        // A client can send a part in the body, and its placeholder in the header.
        let sent = self.iter_parts().filter(|part| !part.is_placeholder());
        let sent_ids = sent.map(|part| part.shard_id).sorted_unstable().collect_vec();
        shard_ids.retain(|id| sent_ids.binary_search(id).is_err());
        shard_ids.sort_unstable();
        shard_ids.dedup();
        let Some(first_id) = shard_ids.first() else { return Ok(()) };
        let message = format!(
            "Recall-Token has only the placeholder .{first_id}, but the request needs that part; \
             repeat it with the parts of the shards in error.shard_ids"
        );
        let error = StoreError::new(ErrorCode::TokenPartRequired, message);
        Err(StoreError { shard_ids: shard_ids.into(), ..error })
    }

    /// Merges the parts of `shard_id` and of its ancestors, and takes the latest timestamp of all
    /// parts. A descendant's part is merged if `accept_descendant` returns true, which it may only
    /// if the replica holds that part's writes. Otherwise the response would give the descendant's
    /// sibling a write that it never receives.
    pub fn decode_token(
        &self,
        shard_id: ShardId,
        key: &TokenKey,
        mut accept_descendant: impl FnMut(&Token) -> Result<bool, StoreError>,
    ) -> Result<Token, StoreError> {
        let mut merged = Token { shard_id, ..Token::default() };
        let (mut needs_placeholder_check, mut has_range_part) = (false, false);
        for part in self.iter_parts() {
            let is_related = part.shard_id.is_related_to(shard_id);
            if part.is_placeholder() {
                needs_placeholder_check |= is_related;
                continue;
            }
            if part.parse_write_range().is_some() {
                has_range_part = true;
                continue;
            }
            let is_outdated = |timestamp| timestamp <= merged.timestamp;
            if !is_related && part.decode_unverified_timestamp().is_some_and(is_outdated) {
                continue;
            }
            let Some(token) = self.decode_part(part, key)? else { continue };
            if is_related && (!shard_id.is_ancestor_of(part.shard_id) || accept_descendant(&token)?)
            {
                merged.merge_token(&token);
            } else if token.timestamp > merged.timestamp {
                (merged.timestamp, merged.date_offset_seconds) =
                    (token.timestamp, token.date_offset_seconds);
            }
        }
        if has_range_part {
            merged.add_range_parts(
                self.iter_parts().filter(|part| part.shard_id.is_related_to(shard_id)),
            );
        }
        if needs_placeholder_check {
            self.check_placeholders(|id| id.is_related_to(shard_id))?;
        }
        Ok(merged)
    }

    /// Returns the token of the response, in which `token` replaces the parts of its shard and of
    /// that shard's ancestors. Each sibling on the path from an ancestor gets a copy of its part.
    ///
    /// `decoded_id` is the argument of `decode_token`. If a split was activated since, `token`
    /// belongs to a child, and may lack that child's part.
    pub fn encode_response(&self, token: &Token, decoded_id: ShardId, key: &TokenKey) -> String {
        let shard_id = token.shard_id;
        if shard_id != decoded_id {
            let mut merged = token.clone();
            let inherited = self
                .iter_parts()
                .filter(|part| part.shard_id == shard_id || part.shard_id.is_ancestor_of(shard_id));
            (inherited.clone().filter_map(|part| part.decode_token(key).ok()))
                .for_each(|part| merged.merge_token(&part));
            merged.add_range_parts(inherited);
            return self.encode_response(&merged, shard_id, key);
        }
        let mut response = token.encode_part(shard_id, key);
        // Most requests send one part, of the answering shard.
        let is_own_part = || TokenPart::parse(self.text.trim()).shard_id == shard_id;
        if !self.text.contains(',') && !self.may_have_unresolved_put() && is_own_part() {
            return response;
        }
        let mut others: Vec<(ShardId, Cow<'_, str>)> = Vec::new();
        for part in self.iter_parts().filter(|part| part.shard_id != shard_id) {
            let path = std::iter::once(shard_id).chain(shard_id.ancestors());
            let siblings = path.take_while(|id| *id != part.shard_id).flat_map(ShardId::sibling);
            if !part.shard_id.is_ancestor_of(shard_id) {
                others.push((part.shard_id, part.text.into()));
            } else if let Some(range) = part.parse_write_range() {
                others.extend(siblings.map(|id| (id, range.to_part(id).into())));
            } else if let Ok(inherited) = part.decode_token(key) {
                others.extend(siblings.map(|id| (id, inherited.encode_part(id, key).into())));
            }
        }
        others.sort_by_key(|(id, _)| *id);
        response.reserve(others.iter().map(|(_, text)| text.len() + 1).sum());
        for group in others.chunk_by(|left, right| left.0 == right.0) {
            match group {
                [(_, text)] => append_parts(&mut response, text),
                _ => self.append_merged_parts(&mut response, group, key),
            }
        }
        for put in self.list_unresolved_puts(token.timestamp) {
            append_parts(&mut response, &put.to_string());
        }
        response
    }

    /// Returns the token that continues the session after `invalid_token`: its valid parts.
    pub fn encode_valid_parts(&self, shard_id: ShardId, key: &TokenKey) -> String {
        let mut valid = Self::new(None);
        (self.iter_parts())
            .filter(|part| {
                part.is_placeholder()
                    || part.parse_write_range().is_some()
                    || part.decode_token(key).is_ok()
            })
            .for_each(|part| valid.add_parts(part.text));
        match valid.decode_token(shard_id, key, |_| Ok(false)) {
            Ok(token) => valid.encode_response(&token, shard_id, key),
            Err(_) => valid.text,
        }
    }

    /// Appends one part for the valid ones of `group`, which are all of one shard. An invalid part
    /// stays, so that its own shard reports it.
    fn append_merged_parts(
        &self,
        response: &mut String,
        group: &[(ShardId, Cow<'_, str>)],
        key: &TokenKey,
    ) {
        let mut merged: Option<Token> = None;
        let parts = group.iter().map(|(_, text)| TokenPart::parse(text));
        if parts.clone().all(TokenPart::is_placeholder) {
            return append_parts(response, &group[0].1);
        }
        let (ranges, parts): (Vec<_>, Vec<_>) =
            parts.partition(|part| part.parse_write_range().is_some());
        for part in parts.into_iter().filter(|part| !part.is_placeholder()) {
            match self.decode_part(part, key) {
                Ok(Some(token)) => merged.get_or_insert_default().merge_token(&token),
                Ok(None) => {}
                Err(_) => append_parts(response, part.text),
            }
        }
        match merged {
            Some(mut merged) => {
                merged.add_range_parts(ranges.into_iter());
                append_parts(response, &merged.encode_part(group[0].0, key));
            }
            None => ranges.iter().for_each(|part| append_parts(response, part.text)),
        }
    }

    /// Returns `None` for a part from before the restore. It can name writes that the backup lacks,
    /// so it counts as a new session. Its signature needs no check, because any caller may send no
    /// token.
    fn decode_part(
        &self,
        part: TokenPart<'_>,
        key: &TokenKey,
    ) -> Result<Option<Token>, StoreError> {
        let precedes =
            |restored_at| part.decode_unverified_date().is_some_and(|date| date < restored_at);
        match part.decode_token(key) {
            Err(_) if self.restored_at.is_some_and(precedes) => Ok(None),
            result => result.map(Some),
        }
    }

    /// Returns the latest `UnresolvedPut::MAX_COUNT` that have not expired at `time`.
    pub fn list_unresolved_puts(&self, time: Timestamp) -> Vec<UnresolvedPut> {
        if !self.may_have_unresolved_put() {
            return Vec::new();
        }
        let parts = self.text.split(',').filter_map(|part| UnresolvedPut::parse(part.trim()));
        let current = parts.filter(|put| put.timestamp >= time - UnresolvedPut::LIFETIME);
        current.sorted_unstable().rev().dedup().take(UnresolvedPut::MAX_COUNT).collect()
    }

    /// No part that a replica has issued has this character.
    fn may_have_unresolved_put(&self) -> bool {
        self.text.contains('~')
    }

    /// Yields the parts that belong to a shard.
    fn iter_parts(&self) -> impl Iterator<Item = TokenPart<'_>> + Clone {
        TokenPart::split_token(&self.text).filter(|part| UnresolvedPut::parse(part.text).is_none())
    }
}
