//! Shard ids, ranges and maps, compared with their definitions on texts.

use itertools::Itertools;
use recallstore_model::{
    Member, SYSTEM_ASSISTANT, Shard, ShardId, ShardMap, ShardRange, ShardRecord, build_shards,
    compute_default_boundaries, compute_sampled_boundaries,
};

/// Returns all texts of up to `max_length` characters of `alphabet`, in order.
fn list_texts(alphabet: &str, max_length: usize) -> Vec<String> {
    let list_with_length =
        |length| itertools::repeat_n(alphabet.chars(), length).multi_cartesian_product();
    (0..=max_length).flat_map(list_with_length).map(String::from_iter).sorted().collect()
}

fn build_map(boundaries: &[&str]) -> ShardMap<()> {
    let boundaries = boundaries.iter().map(ToString::to_string).collect_vec();
    let shards = build_shards(&boundaries).unwrap().into_iter();
    ShardMap::new(shards.map(|shard| ShardRecord::new(shard, Vec::new())).collect()).unwrap()
}

fn list_ids(records: &[ShardRecord<()>]) -> String {
    records.iter().map(|record| record.id).join(" ")
}

#[test]
fn ids_relate_and_order_as_their_texts() {
    let mut texts = list_texts("01", 4);
    texts.extend(["0".repeat(32), "1".repeat(31), "1".repeat(32)]);
    let ids = texts.iter().map(|digits| format!("s{digits}"));
    let ids = ids.map(|text| (text.parse::<ShardId>().unwrap(), text)).collect_vec();
    for ((left, left_text), (right, right_text)) in ids.iter().cartesian_product(&ids) {
        assert_eq!(left.to_string(), *left_text);
        assert_eq!(left.cmp(right), left_text.cmp(right_text));
        let is_prefix = right_text.starts_with(left_text);
        assert_eq!(left.is_ancestor_of(*right), is_prefix && left != right);
        assert_eq!(right.ancestors().contains(left), is_prefix && left != right);
        assert_eq!(left.is_related_to(*right), is_prefix || left_text.starts_with(right_text));
        let are_siblings = left != right && left.parent() == right.parent();
        assert_eq!(left.sibling() == Some(*right), are_siblings);
    }
    for invalid in ["", "0", "S", "s2", "s0 ", &format!("s{}", "0".repeat(33))] {
        assert!(invalid.parse::<ShardId>().is_err(), "{invalid}");
    }
}

#[test]
fn lookups_agree_with_the_names_of_each_range() {
    // U+FFFD precedes the emoji in UTF-8, and follows it in UTF-16.
    let names = list_texts("a\u{fffd}😀", 4);
    let map = build_map(&["a", "aa😀", "\u{fffd}a", "😀"]);
    for prefix in list_texts("a\u{fffd}😀", 3) {
        assert!(map.find_owner(&prefix).range.contains(&prefix));
        let matches = names.iter().filter(|name| name.starts_with(&prefix));
        let owners = matches.map(|name| map.find_owner(name).id).dedup().collect_vec();
        assert_eq!(list_ids(map.find_by_prefix(&prefix)), owners.iter().join(" "), "{prefix}");
        for record in map.records() {
            assert_eq!(record.range.contains_prefix(&prefix), owners == [record.id], "{prefix}");
        }
    }
    for (start, end) in list_texts("a\u{fffd}😀", 2).into_iter().tuple_combinations() {
        let range = ShardRange { start, end: Some(end) };
        let matches = names.iter().filter(|name| range.contains(name));
        let owners = matches.map(|name| map.find_owner(name).id).dedup().collect_vec();
        assert_eq!(list_ids(map.find_by_range(&range)), owners.iter().join(" "), "{range}");
        for record in map.records() {
            assert_eq!(record.range.contains_range(&range), owners == [record.id], "{range}");
            let shared = record.range.intersect(&range);
            assert_eq!(shared.is_some(), owners.contains(&record.id), "{range}");
        }
    }
}

#[test]
fn new_shards_have_the_documented_ids_and_boundaries() {
    assert_eq!(list_ids(build_map(&[]).records()), "s");
    assert_eq!(list_ids(build_map(&["m", "c"]).records()), "s00 s01 s1");
    assert_eq!(compute_default_boundaries(3).unwrap(), ["5555", "aaaa"]);
    let sample = vec!["e", "b", "a", "d", "c", "a"];
    assert_eq!(compute_sampled_boundaries(3, sample.clone()).unwrap(), ["b", "d"]);
    assert!(compute_sampled_boundaries(6, sample).is_err());
    for shard_count in [1, 2, 7, 166, 512] {
        let shards = build_shards(&compute_default_boundaries(shard_count).unwrap()).unwrap();
        assert_eq!(shards.len(), shard_count);
        for shard in shards {
            shard.validate().unwrap();
            shard.check_assistant(SYSTEM_ASSISTANT).unwrap();
        }
    }
    assert!(compute_default_boundaries(0).is_err() && compute_default_boundaries(513).is_err());
    for invalid in [vec![String::new()], vec!["m".into(), "m".into()], vec!["m".repeat(257)]] {
        assert!(build_shards(&invalid).is_err(), "{invalid:?}");
    }
}

#[test]
fn a_map_with_a_gap_or_an_overlap_is_refused() {
    let valid = build_map(&["c", "m"]).records().to_vec();
    let edits: [fn(&mut Vec<ShardRecord<()>>); 8] = [
        |records| records.clear(),
        |records| drop(records.remove(0)),
        |records| drop(records.remove(1)),
        |records| drop(records.remove(2)),
        |records| records[1].range.start = "b".into(),
        |records| records[1].range.end = None,
        |records| records[1].id = "s011".parse().unwrap(),
        |records| records.push(ShardRecord::new(Shard::default(), Vec::new())),
    ];
    for edit in edits {
        let mut records = valid.clone();
        edit(&mut records);
        assert!(ShardMap::new(records.clone()).is_err(), "{records:?}");
    }
}

#[test]
fn records_merge_in_any_order_and_a_removal_is_final() {
    let build_member = |name: &str, url: &str| Member {
        name: name.parse().unwrap(),
        region: "r1".to_owned(),
        url: url.to_owned(),
        peer_address: String::new(),
        initial_shard_id: ShardId::ROOT,
    };
    let build_record = |members| ShardRecord::new(Shard::default(), members);
    let (first, second) = (build_member("r1-1", "old"), build_member("r1-2", "old"));
    let (moved, added) = (build_member("r1-2", "new"), build_member("r1-10", "old"));
    let records = [
        build_record(vec![first.clone(), second.clone()]),
        build_record(vec![added.clone(), second]),
        ShardRecord { removed: vec![first.name], ..build_record(Vec::new()) },
        ShardRecord {
            address_versions: [(moved.name, 1)].into(),
            ..build_record(vec![moved.clone()])
        },
    ];
    let empty = ShardMap::with_single_shard(Vec::new());
    let expected = empty.merge_records(&records).unwrap();
    assert_eq!(expected.records()[0].members, [moved, added]);
    for order in records.iter().cloned().permutations(records.len()) {
        assert_eq!(empty.merge_records(&order).unwrap(), expected);
        assert_eq!(expected.merge_records(&order).unwrap(), expected);
    }
    let other_shard = build_shards(&["m".to_owned()]).unwrap().remove(0);
    assert!(expected.merge_records(&[ShardRecord::new(other_shard, Vec::new())]).is_err());
}

#[test]
fn descendants_replace_their_ancestor_in_any_order_of_maps() {
    let build_records = |boundaries: &[&str]| {
        let boundaries = boundaries.iter().map(ToString::to_string).collect_vec();
        let shards = build_shards(&boundaries).unwrap().into_iter();
        shards.map(|shard| ShardRecord::new(shard, Vec::new())).collect_vec()
    };
    let expected = build_records(&["f", "m", "t"]);
    let upper_children = [build_records(&["m"])[..1].to_vec(), expected[2..].to_vec()].concat();
    let versions =
        [build_records(&[]), build_records(&["m"]), build_records(&["f", "m"]), upper_children];
    for order in versions.iter().permutations(versions.len()) {
        let first = ShardMap::new(order[0].clone()).unwrap();
        let merged = order.iter().fold(first, |map, records| map.merge_records(records).unwrap());
        assert_eq!(merged.records(), expected);
    }
    let map = ShardMap::new(build_records(&["m"])).unwrap();
    for contradiction in [build_records(&["n"]), build_records(&["f", "n"]), expected[..1].to_vec()]
    {
        assert!(map.merge_records(&contradiction).is_err(), "{contradiction:?}");
    }
}
