//! The basis of the cluster audit: a digest as of an earlier watermark is exact or refused.

use std::collections::BTreeMap;

use recallstore_model::{ErrorCode, VersionVector};
use recallstore_replica::{AssistantDigest, Operation, RequestError, RequestResult};
use recallstore_simulator::{Simulation, get_count};

use crate::compaction::{delete_memory, start_without_history};
use crate::{SECOND, UNTIL_HEALED, build_patch, build_text_update, execute_operation};

/// Digests all assistants in two slices, which meet at `boundary`.
fn compute_digests(
    cluster: &mut Simulation,
    node: usize,
    cut: &VersionVector,
    boundary: u64,
) -> RequestResult<BTreeMap<String, AssistantDigest>> {
    cluster.call_replica(node, |replica| {
        let digest_slice =
            |hashes| replica.auditor().digest_assistants(hashes, cut, &mut |_| Ok(()));
        let mut digests = digest_slice(0..=boundary - 1)?;
        digests.extend(digest_slice(boundary..=u64::MAX)?);
        Ok(digests)
    })
}

/// A delete or erase from another node can arrive between the read of `id` and this `update`.
fn update_if_live(cluster: &mut Simulation, node: usize, id: &str, update: Operation) {
    let write = cluster.begin_batch(vec![update]);
    if let Err(code) = cluster.complete_write(write, node) {
        assert_eq!(code, ErrorCode::PreconditionFailed);
        assert_eq!(cluster.get_text(node, id), Err(ErrorCode::NotFound));
    }
}

fn run_random_step(cluster: &mut Simulation, node: usize, rng: &mut fastrand::Rng) {
    let id = format!("m{}", rng.usize(..4));
    let is_live = cluster.get_text(node, &id).is_ok();
    match rng.usize(..24) {
        0 => cluster.partition_nodes(&[0, 1], UNTIL_HEALED),
        1 => cluster.heal_faults(),
        2 | 3 => {
            cluster.run_for(3 * SECOND);
            cluster.compact_nodes([node]);
        }
        4 => {
            let erase = cluster.begin_erase();
            cluster.complete_write(erase, node).unwrap();
        }
        5..8 => delete_memory(cluster, node, &id),
        10..17 if is_live => update_if_live(cluster, node, &id, build_patch(&id, r#"{"level":1}"#)),
        17.. if is_live => update_if_live(cluster, node, &id, build_text_update(&id, "likes milk")),
        _ => cluster.put_memory(node, &id, "likes tea").unwrap(),
    }
}

/// The random steps rarely update one memory on both sides of a partition.
fn merge_concurrent_updates(cluster: &mut Simulation, reader: usize) {
    cluster.heal_faults();
    cluster.wait_for_convergence();
    cluster.put_memory(0, "m0", "likes tea").unwrap();
    cluster.wait_for_convergence();
    cluster.partition_nodes(&[0, 1], UNTIL_HEALED);
    execute_operation(cluster, 0, build_patch("m0", r#"{"level":1}"#));
    execute_operation(cluster, 2, build_text_update("m0", "likes milk"));
    cluster.heal_faults();
    cluster.wait_for_convergence();
    assert_eq!(cluster.get_text(reader, "m0").unwrap(), "likes milk");
}

#[test]
fn a_digest_at_an_earlier_watermark_equals_the_audit_of_that_time_or_is_refused() {
    let (mut equal_count, mut refusal_count, mut merge_count) = (0, 0, 0);
    for seed in 0..8 {
        let (mut cluster, mut rng) =
            (start_without_history(&[2, 2]), fastrand::Rng::with_seed(seed));
        let mut audits = Vec::new();
        for step in 0..70 {
            let node = rng.usize(..4);
            if step == 60 {
                merge_concurrent_updates(&mut cluster, node);
            } else {
                run_random_step(&mut cluster, node, &mut rng);
            }
            audits
                .push(cluster.call_replica(node, |replica| replica.auditor().run_audit()).unwrap());
            for audit in audits.iter().rev().take(12) {
                match compute_digests(&mut cluster, node, &audit.watermark, rng.u64(1..)) {
                    Ok(digests) => {
                        let expected = AssistantDigest {
                            memory_count: audit.row_count,
                            hash_sum: u128::from_str_radix(&audit.digest, 16).unwrap(),
                            has_index_mismatch: false,
                        };
                        assert_eq!(
                            digests.get("user").copied().unwrap_or_default(),
                            expected,
                            "seed {seed}"
                        );
                        equal_count += 1;
                    }
                    Err(RequestError::Failed(error)) if error.code == ErrorCode::BehindToken => {}
                    Err(error) => {
                        assert!(error.to_string().starts_with("compaction has removed"), "{error}");
                        refusal_count += 1;
                    }
                }
            }
        }
        merge_count += get_count("merging concurrent updates");
    }
    println!("{equal_count} digests were equal, and {refusal_count} were refused");
    assert!(0 < refusal_count && refusal_count < equal_count && merge_count > 0);
}

#[test]
fn an_audit_seeks_only_the_flushed_rows_that_its_slice_does_not_scan() {
    let mut cluster = start_without_history(&[2]);
    cluster.put_memory(0, "m", "likes tea").unwrap();
    let hash = xxhash_rust::xxh3::xxh3_64(b"user");
    let count_seeks = |cluster: &mut Simulation, boundary| {
        let event = "seeking the rows of an assistant beyond the slice of an audit";
        let (initial_count, cut) =
            (get_count(event), cluster.get_replica(0).get_status().watermark);
        let digest = compute_digests(cluster, 0, &cut, boundary).unwrap()["user"];
        assert_eq!((digest.memory_count, digest.has_index_mismatch), (1, false));
        get_count(event) - initial_count
    };
    assert_eq!([hash, hash + 1].map(|boundary| count_seeks(&mut cluster, boundary)), [0, 0]);
    cluster.wait_for_convergence();
    cluster.compact_nodes([0]);
    assert_eq!([hash, hash + 1].map(|boundary| count_seeks(&mut cluster, boundary)), [1, 0]);
}
