"""The documented promises that a history can violate, each with its checkers."""

from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass

from tools.blackbox.checks import (
    backups,
    cluster,
    conditional_writes,
    conflicts,
    disks,
    erasure,
    held_versions,
    keys,
    members,
    ordering,
    reads,
    timestamps,
    versions,
    writes,
)
from tools.blackbox.checks.history import ClusterHistory, TenantHistory


@dataclass(frozen=True)
class Promise:
    label: str
    summary: str
    tenant_checkers: Sequence[Callable[[TenantHistory], Iterator[str]]] = ()
    cluster_checkers: Sequence[Callable[[ClusterHistory], Iterator[str]]] = ()


PROMISES = [
    Promise(
        "W1",
        "An acknowledged write has two durable copies",
        [writes.check_durability, writes.check_second_copy, writes.check_deletion_snapshots],
    ),
    Promise(
        "W2",
        "A refused write leaves nothing, and an attempt commits at most once",
        [writes.check_commit_sources],
    ),
    Promise("W3", "Batches and deletes by filter are atomic", [writes.check_atomicity]),
    Promise(
        "W5",
        "A full queue, an index backlog and a full disk cause refusals",
        [],
        [cluster.check_refusals],
    ),
    Promise(
        "R5",
        "A replica that cannot apply its peers' entries stops answering",
        [disks.check_stalled_replicas],
        [disks.check_stall_readiness],
    ),
    Promise("R1", "An origin and a gapless sequence name one operation", [], [cluster.check_logs]),
    Promise(
        "R2",
        "Every memory traces to a log entry; no orphans",
        [reads.check_memory_contents],
        [cluster.check_audits, cluster.check_cluster_audits],
    ),
    Promise(
        "R3",
        "Replicas converge within 60 s and give identical answers",
        [reads.check_identical_answers],
        [cluster.check_convergence],
    ),
    Promise("R4", "A replica catches up before it answers", [ordering.check_catch_up]),
    Promise(
        "S1 S4 C1",
        "A read equals brute force at its watermark, also during a rebuild",
        [reads.check_exact_reads],
    ),
    Promise(
        "S2", "A running replica's watermark never falls", [ordering.check_monotonic_watermarks]
    ),
    Promise(
        "S3",
        "A session reads its writes, is refused, or is told that one is lost",
        [ordering.check_read_your_writes, ordering.check_lost_write_errors],
    ),
    Promise("S5", "A vector id never changes", [reads.check_vector_ids]),
    Promise(
        "S6", "Damage is never served (text and metadata: R2)", [versions.check_returned_embeddings]
    ),
    Promise(
        "S7",
        "An entry without an intact copy is reported until accepted",
        [],
        [disks.check_loss_reports],
    ),
    Promise(
        "C4", "An update keeps the latest value of every other field", [writes.check_stored_updates]
    ),
    Promise(
        "C5",
        "Exactly the writes that lost are reported, with their fields",
        [conflicts.check_conflicts, conflicts.check_superseded_receipts],
    ),
    Promise(
        "C2",
        "A write supersedes what its replica or session had seen",
        [
            ordering.check_causal_order,
            timestamps.check_token_order,
            held_versions.check_held_versions,
        ],
    ),
    Promise("C3", "A delete or erase beats concurrent updates", [writes.check_version_fields]),
    Promise(
        "T1",
        "A repeat is not a second write",
        [ordering.check_idempotency, writes.check_generated_ids, writes.check_no_match_entries],
    ),
    Promise(
        "T2",
        "All attempts with a timestamped key are one write",
        [writes.check_attempt_versions],
    ),
    Promise(
        "C6",
        "No client moves a clock, and no timestamp is ahead of one",
        [
            timestamps.check_server_times,
            timestamps.check_timestamp_bounds,
            timestamps.check_held_timestamps,
            timestamps.check_timestamp_refusals,
        ],
        [timestamps.check_final_clocks],
    ),
    Promise(
        "C7",
        "Of the writes with one ETag, only one succeeds",
        [conditional_writes.check_single_winners],
    ),
    Promise(
        "E2",
        "After an erasure, no file has dead or refused content",
        [erasure.check_erased_content],
    ),
    Promise(
        "M1",
        "All replicas list the acknowledged members",
        [],
        [
            members.check_member_lists,
            members.check_member_errors,
            members.check_removal_targets,
            members.check_refused_removals,
        ],
    ),
    Promise("M2", "A drain needs two other ready members", [], [members.check_drains]),
    Promise("M3", "A removed replica stops serving", [members.check_removed_replicas]),
    Promise(
        "backup",
        "A backup and its restore hold the state at one watermark, less exported deletions",
        [backups.check_restored_memories],
        [backups.check_backup_summaries],
    ),
    Promise(
        "API",
        "If-Match is atomic on a replica, and fails only for a changed memory",
        [
            versions.check_etags,
            writes.check_preconditions,
            held_versions.check_accepted_preconditions,
            held_versions.check_refused_preconditions,
        ],
    ),
    Promise(
        "API",
        "Times, counts and errors are as documented",
        [
            versions.check_memory_times,
            held_versions.check_erased_counts,
            held_versions.check_embedding_kinds,
            writes.check_error_responses,
        ],
    ),
    Promise(
        "API", "A filter with too many costly conditions is refused", [writes.check_filter_limit]
    ),
    Promise(
        "keys",
        "A process that holds a revocation never accepts the key again",
        [],
        [keys.check_revoked_keys],
    ),
    Promise(
        "keys",
        "A change is in force on each member that is not pending",
        [],
        [keys.check_active_keys, keys.check_key_listings],
    ),
    Promise(
        "keys",
        "A key has exactly its role and scope, and errors are as documented",
        [],
        [keys.check_key_permissions, keys.check_traced_content, keys.check_key_errors],
    ),
    Promise(
        "keys",
        "All replicas end with each acknowledged change, once, and with no refused one",
        [],
        [keys.check_final_keys, keys.check_key_sources, keys.check_repeated_creations],
    ),
    Promise("keys", "A rate limit admits its rate and burst", [], [keys.check_rate_limits]),
    Promise("TLS", "Replaced certificates and CAs are out of use", [], [members.check_handshakes]),
    Promise("logs", "No output has a key or a memory's content", [], [erasure.check_output_files]),
    Promise(
        "run",
        "No replica crashes, and every planned fault fires",
        [],
        [cluster.check_exit_codes, cluster.check_planned_faults],
    ),
]
