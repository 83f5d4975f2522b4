use std::collections::BTreeMap;

use super::*;
use crate::{ErrorCode, ShardId, StoreError, build_shards, compute_default_boundaries};

const KEY: TokenKey = TokenKey([7; 32]);

fn parse_id(text: &str) -> ShardId {
    text.parse().unwrap()
}

/// Returns the token of one write, whose timestamp is `number` too.
fn build_token(origin: u64, number: u64) -> Token {
    let mut token = Token { timestamp: Timestamp(number), ..Token::default() };
    token.record_write(Incarnation(origin), Sequence(number));
    token
}

fn build_part(shard_id: &str, origin: u64, number: u64) -> String {
    build_token(origin, number).encode_part(parse_id(shard_id), &KEY)
}

fn build_sent_token(text: &str) -> SentToken {
    let mut sent = SentToken::default();
    sent.add_parts(text);
    sent
}

fn decode_token(text: &str, shard_id: &str) -> Result<Token, StoreError> {
    build_sent_token(text).decode_token(parse_id(shard_id), &KEY, |_| Ok(false))
}

fn list_origins(token: &Token) -> Vec<u64> {
    itertools::sorted(token.writes().iter().map(|write| write.0.0)).collect()
}

/// Answers `text` as a replica of `shard_id` does after the write `number` on `origin`.
fn answer_write(
    text: &str,
    shard_id: ShardId,
    origin: u64,
    number: u64,
) -> Result<String, StoreError> {
    let sent = build_sent_token(text);
    let mut token = sent.decode_token(shard_id, &KEY, |_| Ok(false))?;
    token.merge_token(&build_token(origin, number));
    Ok(sent.encode_response(&token, shard_id, &KEY))
}

#[test]
fn a_token_of_release_0_4_0_is_a_part_of_the_first_shard() {
    let text = "gIDQnenOuP0YAQOAgNCd6c64_RgAAAAAAAEAAAAAAAAAAPxisqAKVK3RkDGuv-UCdcA";
    assert_eq!(decode_token(text, "s").unwrap(), build_token(3, 1_800_000_000_000_000_000));
    assert_eq!(build_part("s", 3, 1_800_000_000_000_000_000), text);
}

#[test]
fn the_signature_covers_the_shard_id() {
    let part = build_part("s0", 1, 5);
    let payload = part.strip_suffix(".s0").unwrap();
    for suffix in ["", ".s", ".s1", ".s00", ".s2", ".", ".s0.s0"] {
        for shard_id in ["s", "s0", "s1"] {
            let error = decode_token(&format!("{payload}{suffix}"), shard_id).unwrap_err();
            assert_eq!(error.code, ErrorCode::InvalidToken, "{suffix} on {shard_id}");
        }
    }
}

#[test]
fn an_unrelated_part_supplies_only_its_timestamp_and_is_returned() {
    let (own, other) = (build_part("s0", 1, 5), build_part("s1", 2, 9));
    let text = format!("{own}, {other}");
    let token = decode_token(&text, "s0").unwrap();
    assert_eq!((list_origins(&token), token.timestamp), (vec![1], Timestamp(9)));
    let response = answer_write(&text, parse_id("s0"), 3, 10).unwrap();
    assert_eq!(response.split(',').skip(1).collect::<Vec<_>>(), [other]);
}

#[test]
fn repeated_parts_of_another_shard_are_merged() {
    let text = [build_part("s1", 1, 5), build_part("s1", 2, 6)].join(",");
    let response = answer_write(&text, parse_id("s0"), 3, 10).unwrap();
    assert_eq!(response.split(',').count(), 2);
    assert_eq!(list_origins(&decode_token(&response, "s1").unwrap()), [1, 2]);
}

#[test]
fn an_ancestors_part_reaches_every_descendant() {
    let response = answer_write(&build_part("s", 1, 5), parse_id("s01"), 2, 6).unwrap();
    let ids = TokenPart::split_token(&response).map(|part| part.shard_id.to_string());
    assert_eq!(ids.collect::<Vec<_>>(), ["s01", "s00", "s1"]);
    for (shard_id, expected) in [("s01", &[1, 2][..]), ("s00", &[1]), ("s10", &[1])] {
        assert_eq!(list_origins(&decode_token(&response, shard_id).unwrap()), expected);
    }
}

#[test]
fn a_split_during_a_request_gives_the_sibling_only_the_earlier_writes() {
    let sent = build_sent_token(&build_part("s", 1, 5));
    let mut token = sent.decode_token(ShardId::ROOT, &KEY, |_| Ok(false)).unwrap();
    token.merge_token(&build_token(2, 6));
    token.shard_id = parse_id("s0");
    let response = sent.encode_response(&token, ShardId::ROOT, &KEY);
    assert_eq!(list_origins(&decode_token(&response, "s0").unwrap()), [1, 2]);
    assert_eq!(list_origins(&decode_token(&response, "s1").unwrap()), [1]);
}

#[test]
fn a_descendants_part_is_merged_only_if_it_is_accepted() {
    let part = build_part("s10", 1, 5);
    let sent = build_sent_token(&part);
    for (is_accepted, expected) in [(false, &[][..]), (true, &[1])] {
        let token = sent.decode_token(parse_id("s1"), &KEY, |_| Ok(is_accepted)).unwrap();
        assert_eq!((&list_origins(&token)[..], token.timestamp), (expected, Timestamp(5)));
        assert!(sent.encode_response(&token, parse_id("s1"), &KEY).ends_with(&part));
    }
}

#[test]
fn a_related_placeholder_is_refused_unless_its_part_is_sent_too() {
    let error = decode_token(".s,.s00,.s01,.s1,.s01", "s01").unwrap_err();
    assert_eq!(error.code, ErrorCode::TokenPartRequired);
    assert_eq!(*error.shard_ids, ["s", "s01"].map(parse_id));
    assert!(decode_token(&format!(".s0,.s1,{}", build_part("s0", 1, 5)), "s0").is_ok());
}

#[test]
fn the_replacement_token_has_only_the_valid_parts() {
    let invalid = build_token(9, 1).encode_part(parse_id("s1"), &TokenKey([8; 32]));
    let text = [build_part("s0", 1, 5), "x".to_owned(), invalid, build_part("s1", 2, 6)].join(",");
    let replacement = build_sent_token(&text).encode_valid_parts(parse_id("s0"), &KEY);
    assert_eq!(list_origins(&Token::decode(&replacement, &KEY).unwrap()), [1, 2]);
}

/// One origin gives consecutive sequences, and three leave gaps between them.
#[test]
fn concurrent_writes_leave_a_complete_token_with_five_parts_per_origin() {
    for (origin_count, is_shuffled) in itertools::iproduct!([1, 3], [false, true]) {
        let mut numbers: Vec<u64> = (1..=1000).collect();
        if is_shuffled {
            fastrand::Rng::with_seed(1).shuffle(&mut numbers);
        }
        let mut set = TokenSet::default();
        let tokens = Vec::from_iter(
            numbers.iter().map(|number| build_token(number % origin_count, *number)),
        );
        for (index, token) in tokens.iter().enumerate() {
            set.merge_response("", &token.encode(&KEY));
            let merged = decode_token(&set.to_string(), "s").unwrap();
            assert!(tokens[..=index].iter().all(|token| merged.includes_token(token)));
            // Each origin has one signed part, and at most four ranges.
            assert!(set.to_string().split(',').count() as u64 <= 5 * origin_count);
        }
    }
}

fn build_concurrent_token(shard_id: &str, numbers: &[u64]) -> String {
    let mut set = TokenSet::default();
    numbers.iter().for_each(|number| set.merge_response("", &build_part(shard_id, 1, *number)));
    set.to_string()
}

#[test]
fn a_few_concurrent_writes_stay_apart_from_the_entries_between_them() {
    let token = decode_token(&build_concurrent_token("s", &[7, 1, 4]), "s").unwrap();
    let included = (1..9).filter(|number| token.includes_token(&build_token(1, *number)));
    assert_eq!(Vec::from_iter(included), [1, 4, 7]);
}

#[test]
fn the_ranges_of_concurrent_writes_pass_through_other_shards_and_splits() {
    for (written_id, answering_id, read_id) in
        [("s", "s01", "s01"), ("s", "s01", "s00"), ("s", "s01", "s1"), ("s0", "s1", "s0")]
    {
        let text = build_concurrent_token(written_id, &[1, 4, 7]);
        let response = answer_write(&text, parse_id(answering_id), 2, 9).unwrap();
        let token = decode_token(&response, read_id).unwrap();
        assert!(token.includes_token(&build_token(1, 1)), "{response} on {read_id}");
        assert!(!response.contains('!'), "{response} has a range that is not merged");
    }
}

#[test]
fn a_range_adds_no_write_that_the_signed_parts_lack() {
    let text = format!("AA!1!3!90,AA!1!70!80,AA!2!1!5,{}", build_part("s", 1, 5));
    let mut expected = build_token(1, 3);
    [4, 5].into_iter().for_each(|number| expected.merge_token(&build_token(1, number)));
    assert_eq!(decode_token(&text, "s").unwrap(), expected);
    assert_eq!(decode_token("AA!1!5!3", "s").unwrap_err().code, ErrorCode::InvalidToken);
}

/// The session starts on one shard, which then becomes 200. Responses arrive out of order.
#[test]
fn a_session_keeps_every_write_across_many_shards_within_the_header_limit() {
    let shards = build_shards(&compute_default_boundaries(200).unwrap()).unwrap();
    let mut rng = fastrand::Rng::with_seed(2);
    let mut set = TokenSet::parse(&build_part("s", 0, 1));
    let (mut pending, mut acknowledged, mut repeat_count) = (Vec::new(), BTreeMap::new(), 0);
    for number in 2..3000 {
        let index = rng.usize(..shards.len());
        let (shard_id, origin) = (shards[index].id, 1 + index as u64);
        let mut sent =
            if rng.bool() { set.select_for_shard(shard_id) } else { set.select_recent(&[]) };
        if let Err(error) = answer_write(&sent, shard_id, origin, number) {
            repeat_count += 1;
            sent = set.select_recent(&error.shard_ids);
        }
        assert!(sent.len() < 8 << 10, "{} bytes", sent.len());
        let token = decode_token(&sent, &shard_id.to_string()).unwrap();
        assert!(token.includes_token(&build_token(0, 1)));
        let last_write = acknowledged.get(&origin).map(|number| build_token(origin, *number));
        assert!(last_write.is_none_or(|write| token.includes_token(&write)));
        assert_eq!(token.timestamp.0, *acknowledged.values().max().unwrap_or(&1));

        let received = answer_write(&sent, shard_id, origin, number).unwrap();
        pending.push((sent, received, origin, number));
        while pending.len() > rng.usize(..6) {
            let (sent, received, origin, number) = pending.swap_remove(rng.usize(..pending.len()));
            set.merge_response(&sent, &received);
            let last_number = acknowledged.entry(origin).or_default();
            *last_number = number.max(*last_number);
        }
    }
    assert!(repeat_count > 100, "{repeat_count} repeats");
    assert!(set.to_string().split(',').count() < 220);
}
