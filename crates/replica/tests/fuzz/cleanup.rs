//! The cleanup after a split removes exactly the other child's assistants, and changes no answer
//! at any of its steps.

use std::collections::BTreeMap;

use fastrand::Rng;
use recallstore_model::{
    Content, EntryDraft, FrameBuilder, OperationKind, Sequence, Shard, Stamp, Token, build_shards,
};
use recallstore_replica::*;
use recallstore_replication::Stream;

use crate::harness::{CLUSTER_ID, Harness, IDS, START_TIME, get_link, get_origin};
use crate::mutation::draw_item;

const ASSISTANTS: [&str; 5] = ["!lower", "a-lower", "l-lower", "m", "z-upper"];

fn get_child(index: usize) -> Shard {
    build_shards(&["m".to_owned()]).unwrap().remove(index)
}

fn format_text(assistant: &str) -> String {
    format!("secret of {assistant};")
}

fn write_random_history(harness: &Harness, rng: &mut Rng) {
    for _ in 0..150 {
        let assistant = draw_item(rng, &ASSISTANTS);
        let draw_operation = |rng: &mut Rng, id: &str| {
            let (id, text) = (id.to_owned(), format_text(assistant));
            match rng.u32(..4) {
                0 => Operation::Delete { id },
                _ => Operation::Put { id, memory: MemoryInput { text, ..MemoryInput::default() } },
            }
        };
        let ids = &IDS[rng.usize(..IDS.len())..];
        let action = match rng.u32(..20) {
            0 => WriteAction::Erase,
            _ => WriteAction::Batch(ids.iter().map(|id| draw_operation(rng, id)).collect()),
        };
        harness.send_write(assistant, action, WriteOptions::default());
    }
}

fn digest_assistants(harness: &Harness) -> BTreeMap<String, AssistantDigest> {
    let cut = harness.replica.get_status().watermark;
    harness.replica.auditor().digest_assistants(0..=u64::MAX, &cut, &mut |_| Ok(())).unwrap()
}

fn check_replica(harness: &Harness, expected: &BTreeMap<String, AssistantDigest>) {
    let report = harness.replica.auditor().run_audit().unwrap();
    assert_eq!(report.violations, Vec::<String>::new());
    assert_eq!(report.row_count, expected.values().map(|digest| digest.memory_count).sum::<u64>());
    assert_eq!(digest_assistants(harness), *expected);
    harness.replica.list_conflicts(None, None, 10, &Token::default()).unwrap();
    assert_eq!(harness.replica.get_status().counters.damage_found_count, 0);
}

#[test]
fn each_step_and_restart_of_a_cleanup_keeps_the_own_assistants() {
    crate::run_seeds(6, |rng| {
        let (parent, child) = (Harness::start(), get_child(rng.usize(..2)));
        write_random_history(&parent, rng);
        let (mut expected, watermark) =
            (digest_assistants(&parent), parent.replica.get_status().watermark);
        expected.retain(|name, _| child.owns_assistant(name));
        let (mut harness, mut step_count) = (parent.restart_as_shard(&child), 0);
        while harness.replica.get_status().compaction.is_some() {
            check_replica(&harness, &expected);
            if rng.u32(..10) == 0 {
                harness = harness.restart_as_shard(&child);
            }
            harness.run_single_compaction_step();
            step_count += 1;
            assert!(step_count < 1000, "the cleanup does not end");
        }
        assert!(step_count > 5, "the cleanup took only {step_count} steps");
        check_replica(&harness, &expected);
        assert_eq!(harness.replica.get_status().watermark, watermark);
        for assistant in ASSISTANTS.into_iter().filter(|name| !child.owns_assistant(name)) {
            assert!(!harness.has_stored_text(&format_text(assistant)), "{assistant} remains");
        }
        let harness = harness.restart_as_shard(&child);
        assert!(harness.replica.get_status().compaction.is_none(), "the cleanup starts again");
        check_replica(&harness.restart(), &expected);
    });
}

#[test]
fn a_child_logs_only_its_own_entries_of_a_received_frame() {
    let harness = Harness::start().restart_as_shard(&get_child(0));
    let mut builder = FrameBuilder::new(get_origin(1), None);
    for (assistant, id) in [("x", "1"), ("x", "2"), ("a", "3"), ("x", "4")] {
        let text = format_text(assistant);
        let content = Content { text: &text, ..Content::default() };
        let operation = OperationKind::Put;
        builder.push_entry(EntryDraft { operation, assistant, id, content, ancestor: None });
    }
    let stamp =
        Stamp { cluster_id: CLUSTER_ID, first_sequence: Sequence(1), timestamp: START_TIME };
    let payload = builder.finish_frame(stamp).as_bytes().clone();
    let stream = Stream { origin: get_origin(1), number: 0 };
    harness.replica.peer_path().handle_message(get_link(1), Message::Frames { stream, payload });
    harness.run_tick();
    assert_eq!(harness.replica.get_status().watermark.get(get_origin(1).incarnation), Sequence(4));
    assert!(harness.has_stored_text(&format_text("a")));
    assert!(!harness.has_stored_text(&format_text("x")));
    assert_eq!(harness.replica.auditor().run_audit().unwrap().violations, Vec::<String>::new());
}
