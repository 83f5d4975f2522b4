//! Selects the parts of one shard that a client must keep after concurrent requests.

use super::part::append_parts;
use super::write_ranges::{WriteRange, WriteRanges};
use super::{Token, TokenPart};
use crate::ShardId;

struct DecodedPart<'a> {
    text: &'a str,
    /// It has no ranges. It is `None` for a part in the format of a newer server, which is kept.
    token: Option<Token>,
    ranges: WriteRanges,
}

/// Returns a list of parts that says as much as `texts`, and whose length does not depend on the
/// number of concurrent requests. The cost is linear in the number of `texts`.
pub(super) fn select_necessary_parts<'a>(
    shard_id: ShardId,
    texts: impl Iterator<Item = &'a str>,
) -> String {
    let (mut parts, mut ranges) = (Vec::new(), Vec::new());
    for text in texts {
        match TokenPart::parse(text).parse_write_range() {
            Some(range) => ranges.push(range),
            None => parts.push(decode_part(text)),
        }
    }
    parts.sort_by_key(|part| part.token.as_ref().map(|token| token.timestamp));

    // `later_tokens.pop()` merges all parts after the current one.
    let mut later_tokens = vec![Token::default()];
    for part in parts.iter().skip(1).rev() {
        let mut merged = later_tokens[later_tokens.len() - 1].clone();
        part.token.iter().for_each(|token| merged.merge_token(token));
        later_tokens.push(merged);
    }
    let mut kept_token = Token::default();
    let mut kept_parts: Vec<DecodedPart<'_>> = Vec::new();
    for part in parts {
        let mut others = later_tokens.pop().expect("there is one for each part");
        let is_only_part = later_tokens.is_empty() && kept_parts.is_empty();
        others.merge_token(&kept_token);
        if !is_only_part && part.token.as_ref().is_some_and(|token| others.includes_token(token)) {
            ranges.extend(part.ranges.iter());
        } else {
            part.token.iter().for_each(|token| kept_token.merge_token(token));
            kept_parts.push(part);
        }
    }

    let is_kept =
        |range: &WriteRange| kept_parts.iter().any(|part| part.ranges.includes_range(*range));
    let mut missing_ranges = WriteRanges::default();
    (ranges.into_iter().filter_map(|range| kept_token.clip_range(range)))
        .filter(|range| !is_kept(range))
        .for_each(|range| missing_ranges.insert_range(range));
    let mut selected = Vec::from_iter(kept_parts.iter().map(|part| part.text)).join(",");
    missing_ranges.iter().for_each(|range| append_parts(&mut selected, &range.to_part(shard_id)));
    selected
}

fn decode_part(text: &str) -> DecodedPart<'_> {
    let mut token = Token::decode_unverified(text);
    let ranges = token.as_mut().map(|token| std::mem::take(&mut token.summary.ranges));
    DecodedPart { text, token, ranges: ranges.unwrap_or_default() }
}
