//! Plans of splits, and the shards that they give the members.

use itertools::Itertools;
use recallstore_model::{
    DateTime, Member, MemberChange, MemberRecord, Shard, ShardId, SplitPlan, SplitPlans,
    SplitRecord, SplitRequest,
};

fn parse_id(text: &str) -> ShardId {
    text.parse().unwrap()
}

fn build_member(name: &str, initial_shard_id: &str) -> Member {
    Member {
        name: name.parse().unwrap(),
        region: name[..2].to_owned(),
        url: String::new(),
        peer_address: String::new(),
        initial_shard_id: parse_id(initial_shard_id),
    }
}

fn build_plan(parent: &Shard, members: &[Member], boundary: &str) -> SplitPlan {
    let request = SplitRequest { allows_single_member_regions: true, ..SplitRequest::default() };
    SplitPlan::new(parent, members, &request, || Ok(boundary.to_owned())).unwrap()
}

fn build_members(count: usize) -> Vec<Member> {
    (1..=count).map(|number| build_member(&format!("r1-{number}"), "s")).collect()
}

#[test]
fn members_alternate_within_each_region_unless_they_were_added_to_a_child() {
    let mut members =
        ["r1-10", "r2-2", "r1-9", "r2-1", "r1-1", "r1-2"].map(|name| build_member(name, "s"));
    let list_upper = |members: &[Member]| {
        build_plan(&Shard::default(), members, "m").upper_members.iter().join(" ")
    };
    assert_eq!(list_upper(&members), "r1-10 r1-2 r2-2");
    (members[0].initial_shard_id, members[3].initial_shard_id) = (parse_id("s0"), parse_id("s1"));
    assert_eq!(list_upper(&members), "r1-2 r2-1 r2-2");
}

#[test]
fn an_activation_or_else_the_lowest_proposal_is_in_force_in_any_order() {
    let plans = ["a", "b", "c"].map(|name| build_plan(&Shard::default(), &build_members(4), name));
    let sorted = plans.into_iter().sorted_by_key(SplitPlan::compute_hash);
    let mut records = sorted.map(|plan| SplitRecord { plan, is_activation: false }).collect_vec();
    for expected_index in [0, 2] {
        for order in records.iter().permutations(records.len()) {
            let plans = SplitPlans::new(order, None);
            assert_eq!(plans.find_record(ShardId::ROOT), Some(&records[expected_index]));
        }
        records[2].is_activation = true;
    }
    // A restored cluster has other members.
    assert_eq!(SplitPlans::new(&records, Some(DateTime(1))), SplitPlans::default());
}

/// A replica tells its peers their shards, also while it is copying a log with several activations.
#[test]
fn missing_activations_never_give_a_member_a_wrong_shard() {
    let members = build_members(8);
    let first = build_plan(&Shard::default(), &members, "m");
    let lower_members = members.iter().step_by(2).cloned().collect_vec();
    let second = build_plan(&first.to_children()[0], &lower_members, "f");
    let records = [first, second].map(|plan| SplitRecord { plan, is_activation: true });
    for (name, initial_shard_id, expected) in [
        ("r1-1", "s", "s00"),
        ("r1-3", "s", "s01"),
        ("r1-2", "s", "s1"),
        ("r1-9", "s", "s00"),
        ("r1-9", "s1", "s1"),
        ("r1-9", "s01", "s01"),
    ] {
        let (member, expected) = (build_member(name, initial_shard_id), parse_id(expected));
        for held in records.iter().powerset() {
            let is_complete = held.len() == records.len();
            let id = SplitPlans::new(held, None).locate_member(&member, parse_id("s00"));
            assert!(
                id == expected || !is_complete && id.is_ancestor_of(expected),
                "{member:?}: {id}"
            );
        }
    }
}

#[test]
fn a_record_without_two_valid_children_is_ignored() {
    let plan = build_plan(&Shard::default(), &build_members(4), "m");
    let record = SplitRecord { plan, is_activation: true };
    let (_, text) = record.encode();
    assert_eq!(SplitRecord::decode(&text), Some(record));
    let deepest_id = format!("\"s{}\"", "0".repeat(ShardId::MAX_DEPTH));
    for (valid, invalid) in
        [("\"m\"", "\"\""), ("\"end\":null", "\"end\":\"a\""), ("\"s\"", &deepest_id)]
    {
        assert_eq!(SplitRecord::decode(&text.replace(valid, invalid)), None, "{invalid}");
    }
}

/// Two additions of one name with different texts would remove that name.
#[test]
fn an_addition_to_the_first_shard_has_the_text_of_release_0_4_0() {
    let encode_addition = |shard_id| {
        let change = MemberChange::Add(build_member("r1-1", shard_id));
        MemberRecord { restored_at_micros: None, change }.encode().1
    };
    let fields = r#""name":"r1-1","region":"r1","url":"","peer_address":"""#;
    let expected = format!(r#"{{"restored_at_micros":null,"change":{{"add":{{{fields}}}}}}}"#);
    assert_eq!(encode_addition("s"), expected);
    assert!(encode_addition("s1").contains(r#""initial_shard_id":"s1""#));
    for member in ["s", "s1"].map(|shard_id| build_member("r1-1", shard_id)) {
        assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&member).unwrap()), Ok(member));
    }
}
