//! W6: an import never replaces or revives a memory.

use recallstore_model::ErrorCode::{NotFound, ReplicationTimeout};
use recallstore_model::ImportOutcome::{Created, Deleted, Different, Erased, Replaced, Unchanged};
use recallstore_replica::{EmbeddingInput, MemoryChanges, Operation};
use recallstore_simulator::Simulation;

use crate::compaction::delete_memory;
use crate::retries::build_memory;
use crate::{UNTIL_HEALED, build_text_update, build_update, execute_operation, send_attempt};

#[test]
fn a_repeated_import_undoes_nothing_even_in_a_cut_off_region() {
    for (outcome, expected_text) in
        [(Different, Ok("coffee".to_owned())), (Deleted, Err(NotFound)), (Erased, Err(NotFound))]
    {
        let mut cluster = Simulation::start_cluster(&[2, 2]);
        cluster.partition_nodes(&[2, 3], UNTIL_HEALED);
        let import = cluster.begin_import("drink", "tea");
        for expected in [Created, Unchanged] {
            assert_eq!(send_attempt(&mut cluster, import, 0).unwrap().import_outcomes, [expected]);
        }
        match outcome {
            Different => execute_operation(&mut cluster, 0, build_text_update("drink", "coffee")),
            Deleted => delete_memory(&mut cluster, 0, "drink"),
            _ => {
                let erase = cluster.begin_erase();
                cluster.complete_write(erase, 0).unwrap();
            }
        }
        for (node, expected) in [(0, outcome), (2, Created)] {
            let response = send_attempt(&mut cluster, import, node).unwrap();
            assert_eq!(response.import_outcomes, [expected]);
        }
        cluster.check_recovery();
        assert_eq!(cluster.get_text(2, "drink"), expected_text);
    }
}

#[test]
fn an_erase_hides_a_later_import_of_a_cut_off_region_and_its_update() {
    let mut cluster = Simulation::start_cluster(&[2, 2]);
    cluster.partition_nodes(&[2, 3], UNTIL_HEALED);
    let erase = cluster.begin_erase();
    cluster.complete_write(erase, 0).unwrap();
    for id in ["drink", "food"] {
        let import = cluster.begin_import(id, "tea");
        assert_eq!(send_attempt(&mut cluster, import, 2).unwrap().import_outcomes, [Created]);
    }
    execute_operation(&mut cluster, 2, build_text_update("food", "rice"));
    cluster.check_recovery();
    for id in ["drink", "food"] {
        assert_eq!(cluster.get_text(2, id), Err(NotFound));
    }
}

#[test]
fn an_erased_import_does_not_hide_the_add_that_followed_the_erase() {
    let mut cluster = Simulation::start_cluster(&[2, 2]);
    cluster.partition_nodes(&[2, 3], UNTIL_HEALED);
    let erase = cluster.begin_erase();
    cluster.complete_write(erase, 0).unwrap();
    let add = cluster.begin_batch(vec![Operation::Add { memory: build_memory("coffee") }]);
    let id = send_attempt(&mut cluster, add, 0).unwrap().receipts[0].id.clone();
    let expected_text = cluster.get_text(0, &id);
    let import = cluster.begin_import(&id, "tea");
    assert_eq!(send_attempt(&mut cluster, import, 2).unwrap().import_outcomes, [Created]);
    execute_operation(&mut cluster, 2, build_text_update(&id, "water"));
    cluster.check_recovery();
    assert!(expected_text.is_ok());
    assert_eq!(cluster.get_text(2, &id), expected_text);
}

#[test]
fn an_unchanged_import_waits_for_a_second_copy_of_the_stored_memory() {
    let mut cluster = Simulation::start_cluster(&[2]);
    cluster.partition_nodes(&[0], UNTIL_HEALED);
    let import = cluster.begin_import("drink", "tea");
    for _ in 0..2 {
        assert_eq!(send_attempt(&mut cluster, import, 0).err(), Some(ReplicationTimeout));
    }
}

#[test]
fn an_import_that_replaces_an_earlier_one_still_loses_to_an_update() {
    let mut cluster = Simulation::start_cluster(&[2, 2]);
    cluster.partition_nodes(&[2, 3], UNTIL_HEALED);
    let import_text = |cluster: &mut Simulation, node, text, replaces, expected| {
        let import = cluster.begin_replacing_import("drink", text, replaces);
        let response = send_attempt(cluster, import, node).unwrap();
        assert_eq!(response.import_outcomes, [expected]);
        response.receipts.first().map(|receipt| receipt.entity_tag)
    };
    let imported_tag = import_text(&mut cluster, 0, "tea", None, Created);
    import_text(&mut cluster, 0, "water", imported_tag, Replaced);
    import_text(&mut cluster, 0, "juice", imported_tag, Different);
    let update = cluster.begin_batch(vec![build_text_update("drink", "coffee")]);
    let updated_tag = send_attempt(&mut cluster, update, 0).unwrap().receipts[0].entity_tag;
    import_text(&mut cluster, 0, "water", Some(updated_tag), Different);

    let imported_tag = import_text(&mut cluster, 2, "tea", None, Created);
    import_text(&mut cluster, 2, "water", imported_tag, Replaced);
    cluster.check_recovery();
    assert_eq!(cluster.get_text(2, "drink").unwrap(), "coffee");
}

#[test]
fn an_import_that_replaces_an_earlier_one_loses_to_an_update_of_the_embedding() {
    let mut cluster = Simulation::start_cluster(&[2, 2]);
    let import = cluster.begin_import("drink", "tea");
    let tag = send_attempt(&mut cluster, import, 0).unwrap().receipts[0].entity_tag;
    let expected_text = cluster.get_text(0, "drink");
    cluster.wait_for_convergence();
    cluster.partition_nodes(&[2, 3], UNTIL_HEALED);
    let replacement = cluster.begin_replacing_import("drink", "water", Some(tag));
    assert_eq!(send_attempt(&mut cluster, replacement, 2).unwrap().import_outcomes, [Replaced]);
    let changes =
        MemoryChanges { embedding: Some(EmbeddingInput::None), ..MemoryChanges::default() };
    execute_operation(&mut cluster, 0, build_update("drink", changes));
    cluster.check_recovery();
    assert_eq!(cluster.get_text(2, "drink"), expected_text);
}
