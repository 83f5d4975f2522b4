//! Random histories in which cut-off regions import one id, replace it and update it.
//!
//! The seeds' workload seldom reaches these, because an import writes only an unused id.

use recallstore_model::{DateTime, FieldId, OperationKind};
use recallstore_replica::{EmbeddingInput, MemoryChanges, Operation};
use recallstore_simulator::Simulation;

use crate::{MAX_CLOCK_SKEW, UNTIL_HEALED, build_patch, build_update, send_attempt};

const HISTORY_COUNT: u64 = 60;
/// The first node of each region.
const WRITERS: [usize; 3] = [0, 2, 4];

fn draw_operation(rng: &mut fastrand::Rng, step: usize) -> Operation {
    let mut changes = MemoryChanges::default();
    match rng.u32(..12) {
        0..5 => changes.embedding = Some(EmbeddingInput::None),
        5 => changes.text = Some(format!("edit {step}")),
        6 => changes.metadata = Some(format!(r#"{{"color":{step}}}"#)),
        7 => changes.created_at = Some(DateTime(step as i64)),
        8 => return build_patch("drink", &format!(r#"{{"tag":{step}}}"#)),
        9 | 10 => return build_patch("drink", &format!(r#"{{"level":{step}}}"#)),
        _ => return Operation::Delete { id: "drink".to_owned() },
    }
    build_update("drink", changes)
}

fn run_history(seed: u64) {
    let mut rng = fastrand::Rng::with_seed(seed);
    let mut cluster = Simulation::start_cluster(&[2, 2, 2]);
    let mut entity_tags = [None; WRITERS.len()];
    for round in 0..2 {
        // A region can also hear another one that does not hear it.
        for (sender, receiver) in [(0, 2), (0, 4), (2, 0), (2, 4), (4, 0), (4, 2)] {
            if rng.u32(..5) > 0 {
                for (from, to) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
                    cluster.block_traffic(sender + from, receiver + to, UNTIL_HEALED);
                }
            }
        }
        for step in 0..rng.usize(2..10) {
            let region = rng.usize(..WRITERS.len());
            let is_import = round == 0 && entity_tags[region].is_none() || rng.u32(..5) == 0;
            let write = if is_import {
                cluster.begin_replacing_import("drink", "tea", entity_tags[region])
            } else if rng.u32(..15) == 0 {
                cluster.begin_put("drink", "water")
            } else {
                cluster.begin_batch(vec![draw_operation(&mut rng, 10 * round + step)])
            };
            let response = send_attempt(&mut cluster, write, WRITERS[region]);
            let receipt = response.ok().and_then(|mut response| response.receipts.pop());
            entity_tags[region] = receipt.map(|each| each.entity_tag).or(entity_tags[region]);
            cluster.run_for(MAX_CLOCK_SKEW);
        }
        cluster.heal_faults();
        cluster.wait_for_convergence();
        check_imports_have_one_winner(&mut cluster);
    }
    cluster.check_recovery();
}

fn check_imports_have_one_winner(cluster: &mut Simulation) {
    let conflicts = cluster.list_conflicts(0);
    for field in [FieldId::TEXT, FieldId::METADATA, FieldId::CREATED_AT] {
        let entries = (conflicts.iter().filter(|conflict| conflict.fields.contains(&field)))
            .map(|conflict| [&conflict.lost, &conflict.winner].map(|each| each.as_entry()))
            .filter(|pair| pair.iter().all(|each| each.operation() == OperationKind::Add));
        let pairs = Vec::from_iter(entries.map(|pair| pair.map(|each| each.version())));
        let has_cycle = pairs.iter().any(|[lost, winner]| pairs.contains(&[*winner, *lost]));
        assert!(!has_cycle, "two imports have lost {field:?} to each other: {conflicts:?}");
    }
}

#[test]
fn concurrent_imports_with_updates_merge_and_are_reported_as_the_model_says() {
    for seed in 0..HISTORY_COUNT {
        println!("history {seed}");
        run_history(seed);
    }
}
