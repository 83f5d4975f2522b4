"""Each checker accepts a valid history and reports a fault that is planted in it."""

import math
from collections import Counter

import pytest

from tools.blackbox.checks import (
    backups,
    cluster,
    erasure,
    held_versions,
    keys,
    members,
    ordering,
    reads,
    writes,
)
from tools.blackbox.checks.promises import PROMISES
from tools.blackbox.checks.report import REQUIRED_KEY_RESULTS, check_key_progress, check_progress
from tools.blackbox.tests.sample_history import (
    ASSISTANT,
    FIRST,
    SECOND,
    SampleHistory,
    compute_cosine,
    create_error,
    create_operation,
)

PLANTED_FAULTS = []


def detected_by(*checkers):
    def register_fault(plant_fault):
        PLANTED_FAULTS.extend((plant_fault, checker) for checker in checkers)
        return plant_fault

    return register_fault


@detected_by(writes.check_durability, cluster.check_convergence)
def lose_acknowledged_write(history):
    history.get_last_control("final")["watermark"][FIRST] = 2


@detected_by(writes.check_second_copy)
def acknowledge_without_a_peer(history):
    regions = history.get_last_control("cluster")["regions"]
    history.add_control("partition", links=[["r2-1", "r1-1"]], start=0, time=99, regions=regions)


@detected_by(writes.check_commit_sources, reads.check_memory_contents, reads.check_exact_reads)
def commit_refused_write(history):
    history.requests["abandoned"].update(status=429, response=create_error("index_backlog"))


@detected_by(writes.check_commit_sources)
def commit_refused_delete(history):
    history.requests["delete"].update(status=503, response=create_error("disk_full"))


@detected_by(writes.check_commit_sources)
def commit_attempt_twice(history):
    history.add_write("duplicate", "delete", history.requests["delete"]["operations"])
    del history.requests["duplicate"]


@detected_by(writes.check_commit_sources)
def commit_after_deadline(history):
    history.requests["abandoned"]["not_after"] = 1


@detected_by(writes.check_durability, writes.check_commit_sources, reads.check_memory_contents)
def omit_entry_of_a_row(history):
    del history.commits["batch"][1]


@detected_by(writes.check_atomicity)
def expose_part_of_a_batch(history):
    history.get_response("get")["watermark"][FIRST] = history.commits["batch"][1]["sequence"]


@detected_by(cluster.check_logs)
def reuse_sequence(history):
    history.log_pages[0]["fingerprints"][0] += 1


@detected_by(cluster.check_logs)
def apply_entry_twice(history):
    history.log_pages.append(history.log_pages[-1])


@detected_by(cluster.check_logs)
def skip_sequence(history):
    for page in history.log_pages:
        del page["sequences"][0], page["fingerprints"][0]


@detected_by(cluster.check_logs)
def lose_change_of_keys(history):
    history.control.append({"type": "unlisted_entry", "origin": FIRST})


@detected_by(cluster.check_convergence)
def omit_final_state_of_added_member(history):
    history.control.append({"type": "member_added", "replica": "r3-1"})


@detected_by(cluster.check_audits)
def keep_orphan_that_the_audit_accepts(history):
    history.get_last_control("final")["audit"]["row_count"] += 1


@detected_by(cluster.check_convergence)
def converge_slowly(history):
    history.get_last_control("converged")["duration_s"] = 61


@detected_by(reads.check_identical_answers)
def change_last_bit_of_a_score(history):
    result = history.get_response("remote search")["results"][1]
    result["score"] = math.nextafter(result["score"], 0)


@detected_by(ordering.check_catch_up, ordering.check_read_your_writes)
def answer_from_stale_replica(history):
    history.get_response("remote search")["watermark"][FIRST] = 1


@detected_by(ordering.check_catch_up)
def answer_before_reaching_the_peers_watermark(history):
    history.get_last_control("replicated").update(type="catch_up_target", replica="r2-1")
    answer_from_stale_replica(history)


@detected_by(ordering.check_monotonic_watermarks)
def drop_origin_from_watermark(history):
    del history.get_response("trace")["watermark"][SECOND]


@detected_by(reads.check_exact_reads)
def report_watermark_ahead_of_index(history):
    replacement = history.create_memory("second patch") | {"score": compute_cosine(1, 4)}
    history.get_response("search")["results"][1] = replacement


@detected_by(reads.check_exact_reads)
def leave_deleted_memory_in_index(history):
    history.requests["search"]["query"] = {"embedding": 2, "k": 1}
    history.get_response("search")["results"] = [history.create_memory("batch", 3) | {"score": 1}]


@detected_by(reads.check_exact_reads)
def break_tie_by_greater_id(history):
    history.requests["search"]["query"]["k"] = 1
    del history.get_response("search")["results"][0]


@detected_by(reads.check_exact_reads)
def return_approximate_score(history):
    history.get_response("search")["results"][1]["score"] -= 1e-9


@detected_by(reads.check_exact_reads)
def ignore_filter(history):
    history.requests["search"]["query"]["filter"] = {"n": {"$gt": 1}}


@detected_by(reads.check_exact_reads)
def return_erased_memory(history):
    history.requests["get"]["query"]["id"] = "old"
    history.get_response("get").update(history.create_memory("erased"))


@detected_by(reads.check_exact_reads)
def return_superseded_version(history):
    history.get_response("get").update(history.create_memory("patch"))


@detected_by(reads.check_exact_reads)
def end_listing_early(history):
    history.get_response("list id")["next_cursor"] = None


@detected_by(reads.check_exact_reads)
def omit_newest_memory(history):
    memories = history.get_response("list newest")["memories"]
    memories[:] = [*memories[1:], history.create_memory("batch", 4)]


@detected_by(reads.check_exact_reads)
def omit_entry_from_trace(history):
    history.get_response("trace")["history"] = []


@detected_by(reads.check_exact_reads)
def skip_unchanged_match_of_a_delete(history):
    history.requests["filter"]["filter"] = {"n": {"$gte": 5}}
    history.get_response("filter")["has_more"] = True


@detected_by(reads.check_exact_reads)
def skip_match_that_changes_after_the_response(history):
    skip_unchanged_match_of_a_delete(history)
    history.add_write("later", "delete", [{"op": "delete", "id": "z"}])


@detected_by(reads.check_exact_reads)
def report_more_matches_after_deleting_all(history):
    history.get_response("filter")["has_more"] = True


@detected_by(reads.check_exact_reads)
def delete_match_that_changed_before_the_commit(history):
    history.add_write("change", "put", [create_operation("put", "e", 9)])
    [change], [deletion] = history.commits["change"], history.commits["filter"]
    change["sequence"], deletion["sequence"] = deletion["sequence"], change["sequence"]
    history.get_response("change")["receipts"][0]["sequence"] = change["sequence"]
    for event in history.control:
        if event["type"] == "final":
            event["watermark"][FIRST] = deletion["sequence"]


@detected_by(reads.check_exact_reads)
def drop_trace_of_live_memory_after_retention(history):
    history.get_last_control("cluster")["retention_s"] = 0
    history.requests["trace"]["query"]["id"] = "b"
    history.get_response("trace").update(current=None, history=[])


@detected_by(reads.check_memory_times)
def report_time_of_no_attempt(history):
    time = "2000-01-01T00:00:00Z"
    history.get_response("list newest")["memories"][0].update(created_at=time, updated_at=time)


@detected_by(cluster.check_audits)
def repair_orphan_before_the_final_audit(history):
    audit = {"ok": False, "violations": ["orphan"]}
    history.control.append({"type": "audit", "time": 9, "replica": "r1-1", "audit": audit})


@detected_by(reads.check_vector_ids)
def renumber_vector(history):
    history.get_response("get")["vector_id"] = "renumbered"


@detected_by(reads.check_memory_contents)
def serve_damaged_text(history):
    history.get_response("get")["text"] += "?"


@detected_by(reads.check_returned_embeddings)
def serve_damaged_embedding(history):
    history.get_response("get_embedding")["embedding"][0] *= -1


@detected_by(ordering.check_causal_order)
def order_delete_before_its_put(history):
    history.commits["delete"][0].update(timestamp=2500, generation=2500, revision=2500)


@detected_by(ordering.check_erase_order)
def order_erase_before_earlier_put(history):
    history.commits["erase"][0].update(timestamp=50, generation=50, revision=50)


@detected_by(writes.check_version_fields)
def give_update_a_new_generation(history):
    entry = history.commits["second patch"][0]
    entry["generation"] = entry["timestamp"]


@detected_by(ordering.check_idempotency)
def write_repeat_again(history):
    history.add_write("repeat", "delete", history.requests["delete"]["operations"], key="delete")


@detected_by(ordering.check_idempotency)
def write_replicated_attempt_again(history):
    history.add_write(
        "repeat", "delete", history.requests["delete"]["operations"], SECOND, key="delete"
    )


@detected_by(writes.check_generated_ids)
def generate_second_id_for_retry(history):
    history.commits["retry"][0]["id"] = "y"


@detected_by(writes.check_abandoned_attempts)
def commit_abandoned_attempt_after_retry(history):
    history.commits["abandoned"][0]["timestamp"] = 90_000


@detected_by(writes.check_preconditions)
def accept_outdated_etag(history):
    history.requests["second patch"]["base"] = history.requests["patch"]["base"]


@detected_by(writes.check_error_responses)
def return_internal_error(history):
    history.requests["abandoned"].update(status=500, response=create_error("internal", "unknown"))


@detected_by(cluster.check_exit_codes)
def crash_replica(history):
    history.get_last_control("exit")["exit_code"] = 101


@detected_by(cluster.check_planned_faults)
def skip_planned_fault(history):
    history.get_last_control("fault")["has_fired"] = False


def omit_sequences(history, origin, count):
    for page in history.log_pages:
        if page["origin"] == origin:
            del page["sequences"][:count], page["fingerprints"][:count]


@detected_by(cluster.check_logs)
def skip_more_sequences_than_key_changes(history):
    omit_sequences(history, FIRST, 4)


@detected_by(cluster.check_logs)
def lose_origin_with_only_a_change_of_keys(history):
    history.add_control("unlisted_entry", origin="r1-1.c")


@detected_by(keys.check_revoked_keys)
def accept_key_after_acknowledging_its_revocation(history):
    history.use_key("revoked", "r1-1")


@detected_by(keys.check_revoked_keys)
def omit_pending_replica(history):
    history.revocation["response"]["pending_replicas"] = []


@detected_by(keys.check_revoked_keys)
def accept_key_after_refusing_it(history):
    history.use_key("revoked", "r2-1", 401)
    history.use_key("revoked", "r2-1")


@detected_by(keys.check_revoked_keys)
def authenticate_key_after_listing_it_as_revoked(history):
    history.list_keys("r2-1")
    history.use_key("revoked", "r2-1", 403, role="admin")


@detected_by(keys.check_revoked_keys)
def lose_replicated_revocation_in_a_restart(history):
    history.add_control("replicated", watermark=history.list_keys("r1-1")["watermark"])
    history.add_control("start", replica="r2-1")
    history.use_key("revoked", "r2-1")


@detected_by(keys.check_revoked_keys)
def accept_key_before_catching_up(history):
    watermark = history.list_keys("r1-1")["watermark"]
    history.add_control("start", replica="r2-1")
    history.add_control("catch_up_target", replica="r2-1", watermark=watermark)
    history.use_key("revoked", "r2-1")


@detected_by(keys.check_revoked_keys)
def accept_wrong_secret(history):
    history.use_key(None, "r1-1")


@detected_by(keys.check_active_keys)
def refuse_active_key(history):
    history.use_key("active", "r2-1", 401)


@detected_by(keys.check_key_listings)
def omit_active_key_from_listing(history):
    del history.list_keys("r2-1")["keys"][0]


@detected_by(keys.check_key_listings)
def list_revoked_key_as_active(history):
    history.list_keys("r1-1")["keys"][1]["revoked_at"] = None


@detected_by(keys.check_key_permissions)
def authorize_only_the_first_assistant(history):
    history.use_key("active", "r1-1", assistants=[ASSISTANT, f"{ASSISTANT}2"])


@detected_by(keys.check_key_permissions)
def treat_assistant_scope_as_prefix(history):
    history.use_key("active", "r1-1", prefix=ASSISTANT)


@detected_by(keys.check_key_permissions)
def authorize_prefix_that_is_wider_than_the_scope(history):
    history.use_key("revoked", "r2-1", prefix="t")


@detected_by(keys.check_key_permissions)
def ignore_role(history):
    history.use_key("active", "r1-1", role="write")


@detected_by(keys.check_key_permissions)
def forbid_assistant_in_the_scope(history):
    history.use_key("active", "r1-1", 403, assistants=[ASSISTANT])


@detected_by(keys.check_key_permissions)
def list_assistant_outside_the_scope(history):
    history.use_key("active", "r1-1")["response"]["assistants"] = [ASSISTANT, "other"]


@detected_by(keys.check_key_permissions)
def return_memory_outside_the_scope(history):
    history.use_key("active", "r1-1")["response"]["results"] = [{"assistant": "other"}]


@detected_by(keys.check_repeated_creations)
def return_second_secret_for_retry(history):
    first = history.key_requests[0]
    history.key_requests.append(first | {"response": first["response"] | {"key": "other"}})


@detected_by(keys.check_key_errors)
def report_conflict_for_identical_retry(history):
    error = create_error("idempotency_conflict", is_retryable=False)
    history.key_requests.append(history.key_requests[0] | {"status": 409, "response": error})


@detected_by(keys.check_final_keys)
def lose_revocation_on_one_replica(history):
    history.get_last_control("final")["keys"][1]["revoked_at"] = None


def update_final_key(history, index, **fields):
    for event in history.control:
        if event["type"] == "final":
            event["keys"][index].update(fields)


@detected_by(keys.check_final_keys)
def lose_revocation_on_all_replicas(history):
    update_final_key(history, 1, revoked_at=None)


@detected_by(keys.check_final_keys)
def lose_scope_of_key(history):
    update_final_key(history, 0, assistant=None)


@detected_by(keys.check_key_sources)
def commit_refused_creation(history):
    error = create_error("no_peer")
    history.add_key_request("create_key", "r1-1", error, status=503, name="refused")
    update_final_key(history, 0, name="refused")


@detected_by(keys.check_key_sources, keys.check_active_keys)
def commit_refused_revocation(history):
    history.revocation.update(status=503, response=create_error("no_peer"))


@detected_by(held_versions.check_held_versions, held_versions.check_accepted_preconditions)
def update_version_that_an_unread_put_replaced(history):
    history.add_write("unread", "put", [create_operation("put", "b", 20)], session="other")
    history.requests["unread"].update(status=0, response={})
    history.add_patch("stale", history.commits["batch"][1])


@detected_by(held_versions.check_held_versions)
def update_version_that_an_unread_erase_hid(history):
    history.add_write("unread", "erase", [{"op": "erase"}], session="other")
    history.requests["unread"].update(status=0, response={})
    history.add_patch("stale", history.commits["batch"][1])


@detected_by(held_versions.check_accepted_preconditions)
def accept_etag_that_a_replicated_update_outdated(history):
    history.add_patch("remote", history.commits["batch"][1], SECOND)
    history.add_read("other id", "get", {"id": "absent"}, {})
    history.add_patch("stale", history.commits["batch"][1])


@detected_by(held_versions.check_repeated_updates)
def overwrite_later_update_with_a_repeat(history):
    history.add_patch("original", history.commits["batch"][1])
    [original] = history.commits["original"]
    history.add_patch("later", original, seed=31)
    history.add_patch("repeat", history.commits["batch"][1])
    history.requests["original"].update(status=0, response={})
    history.requests["repeat"].update(key="original", replay_after=original["timestamp"])


@detected_by(held_versions.check_refused_preconditions)
def refuse_current_etag(history):
    history.add_patch("refused", history.commits["batch"][1])
    del history.commits["refused"]
    error = create_error("precondition_failed", is_retryable=False)
    history.requests["refused"].update(status=412, response=error)


def send_limited_requests(history, statuses, interval_s=0.01):
    history.key_requests[0]["body"]["rate_limit"] = 2
    update_final_key(history, 0, rate_limit=2)
    for index, status in enumerate(statuses):
        start = 1000 + index * interval_s
        history.use_key("active", "r1-1", status).update(start=start, end=start + 0.001)


@detected_by(keys.check_rate_limits)
def admit_more_than_the_burst(history):
    send_limited_requests(history, [200] * 3)


@detected_by(keys.check_rate_limits)
def admit_more_than_the_rate(history):
    send_limited_requests(history, [200] * 10, interval_s=0.4)


@detected_by(keys.check_rate_limits)
def refuse_within_the_burst(history):
    send_limited_requests(history, [200, 429])


@detected_by(keys.check_rate_limits)
def limit_key_without_a_rate_limit(history):
    history.use_key("active", "r1-1", 429)


@detected_by(cluster.check_refusals)
def queue_writes_without_a_bound(history):
    history.get_last_control("overload")["result_counts"] = {"no_response": 800}


@detected_by(cluster.check_cluster_audits)
def report_difference_between_equal_replicas(history):
    history.get_last_control("cluster_audit")["audit"]["finding_count"] = 1


@detected_by(erasure.check_erased_content)
def keep_deleted_content(history):
    history.file_scan["files"]["index/1"] = ["marker 2"]


@detected_by(erasure.check_erased_content)
def keep_overwritten_content(history):
    history.file_scan["files"]["index/1"] = ["marker 3"]


@detected_by(erasure.check_erased_content)
def keep_content_of_erased_assistant(history):
    history.file_scan["files"]["index/1"] = ["marker 7"]


@detected_by(erasure.check_erased_content)
def store_content_of_refused_write(history):
    refuse_current_etag(history)
    history.file_scan["files"]["rows/1"] = ["marker 30"]


@detected_by(erasure.check_output_files)
def log_a_key(history):
    history.get_last_control("output_scan")["leaks"] = ["rs_1_secret"]


@detected_by(members.check_member_lists)
def lose_addition(history):
    del history.get_last_control("members")["members"]["added"]


@detected_by(members.check_member_lists)
def forget_removed_name(history):
    history.get_last_control("members")["removed"] = []


@detected_by(members.check_member_lists)
def apply_refused_removal(history):
    history.get_last_control("member_change").update(status=503, response=create_error("no_peer"))


@detected_by(cluster.check_logs)
def skip_more_sequences_than_member_changes(history):
    history.add_control("start", replica="added")
    history.get_last_control("recorded")["watermark"]["added.c"] = 4


@detected_by(members.check_member_errors)
def refuse_valid_change_as_invalid(history):
    error = create_error("invalid_request", is_retryable=False)
    history.get_last_control("member_change").update(status=400, response=error)


@detected_by(members.check_drains)
def drain_with_one_other_member(history):
    history.get_last_control("member_change")["is_unsafe"] = True


@detected_by(members.check_removed_replicas)
def serve_after_removal(history):
    history.add_control("member_excluded", replica="r2-1")
    history.add_read("late", "get", {"id": "absent"}, {}, "r2-1")


@detected_by(members.check_handshakes)
def present_replaced_certificate(history):
    history.get_last_control("handshake")["presented_certificate"] = "old"


@detected_by(members.check_handshakes)
def trust_removed_authority(history):
    history.get_last_control("handshake")["alert"] = None


@detected_by(backups.check_backup_summaries)
def back_up_an_earlier_state(history):
    history.get_last_control("backup")["minimum_watermark"] = {FIRST: 99}


@detected_by(backups.check_backup_summaries)
def restore_another_digest(history):
    history.restores["plain"]["audits"][0]["digest"] = "other"


@detected_by(backups.check_restored_memories)
def lose_memory_in_restore(history):
    del history.restored_pages["plain"]["memories"][0]


@detected_by(backups.check_restored_memories)
def lose_undeleted_memory_with_the_deletions(history):
    del history.restored_pages["with deletions"]["memories"][0]


@detected_by(backups.check_restored_memories)
def ignore_exported_deletion(history):
    history.restored_pages["with deletions"]["memories"].append(history.create_memory("batch", 3))


@detected_by(backups.check_restored_memories)
def back_up_part_of_a_batch(history):
    history.get_last_control("backup")["created"]["watermark"][FIRST] -= 1
    for page in history.restored_pages.values():
        del page["memories"][-1]


@detected_by(reads.check_vector_ids)
def renumber_vector_in_restore(history):
    history.restored_pages["plain"]["memories"][1]["vector_id"] = "renumbered"


def test_rate_limit_admits_its_burst(tmp_path):
    history = SampleHistory()
    send_limited_requests(history, [200, 200, 429])
    assert history.find_violations(tmp_path) == {}


def test_each_key_change_may_leave_a_gap(tmp_path):
    history = SampleHistory()
    omit_sequences(history, FIRST, 3)
    assert history.find_violations(tmp_path) == {}


def test_key_progress_requires_each_result():
    assert not list(check_key_progress(Counter(REQUIRED_KEY_RESULTS)))
    assert len(list(check_key_progress(Counter(REQUIRED_KEY_RESULTS[1:])))) == 1


def test_valid_history_has_no_violations(tmp_path):
    assert SampleHistory().find_violations(tmp_path) == {}


def test_compacted_logs_cause_no_violations(tmp_path):
    history = SampleHistory()
    for commit in history.commits.values():
        for entry in commit:
            entry.update(text=None, metadata=None)
    history.log_pages.append(history.log_pages[0] | {"is_final": False})
    history.log_pages[0].update(sequences=[4, 5], fingerprints=[4, 5])
    assert history.find_violations(tmp_path) == {}


@pytest.mark.parametrize(
    ("base_name", "time_source", "is_winner_applied", "is_valid"),
    [
        ("retry", "abandoned", True, True),
        ("retry", "abandoned", False, True),
        ("abandoned", "retry", False, True),
        ("abandoned", "retry", True, False),
        ("retry", "retry", True, False),
        ("retry", "update", False, False),
        ("retry", "batch", False, False),
    ],
)
def test_update_keeps_created_at_of_the_winning_add_attempt(
    tmp_path, base_name, time_source, is_winner_applied, is_valid
):
    """The attempt "abandoned" wins over "retry", which the update's origin committed."""
    history = SampleHistory()
    [base] = history.commits[base_name]
    operations = [create_operation("update", "z", 8)]
    history.add_write("update", "patch", operations, base=[base["origin"], base["sequence"]])
    [update], [retry] = history.commits["update"], history.commits["retry"]
    update["generation"] = 0
    for event in history.control:
        if event["type"] == "final":
            event["watermark"][FIRST] = update["sequence"]
    created_at = history.create_memory(time_source)["created_at"]
    responses = {
        "get loser": history.create_memory("retry") | {"watermark": {FIRST: retry["sequence"]}},
        "get update": history.create_memory("update")
        | {"created_at": created_at, "watermark": {FIRST: update["sequence"], SECOND: 1}},
    }
    for name, write_name in (("get loser", "retry"), ("get update", "update")):
        time = history.requests[write_name]["end"]
        history.requests[name] = history.requests["get"] | {
            "query": {"id": "z"},
            "start": time + 0.1,
            "end": time + 0.2,
            "response": responses[name],
        }
    if not is_winner_applied:
        history.requests["update"]["start"] = history.requests["get loser"]["end"] + 0.1
    violations = history.find_violations(tmp_path)
    assert (reads.check_memory_times.__name__ not in violations) == is_valid


@pytest.mark.parametrize(("plant_fault", "checker"), PLANTED_FAULTS)
def test_checker_reports_planted_fault(tmp_path, plant_fault, checker):
    history = SampleHistory()
    plant_fault(history)
    assert checker.__name__ in history.find_violations(tmp_path)


def test_every_checker_has_a_planted_fault():
    checkers = {
        each
        for promise in PROMISES
        for each in (*promise.tenant_checkers, *promise.cluster_checkers)
    }
    assert checkers == {checker for _, checker in PLANTED_FAULTS}


@pytest.mark.parametrize(
    ("changes", "violation_count"),
    [
        ({}, 0),
        ({("put", "ok"): 10}, 1),
        ({("put", "no_peer"): 100_000}, 1),
        ({("get", "ok"): 0}, 1),
        ({("total", "unverifiable_reads"): 50}, 1),
    ],
)
def test_progress_requires_enough_verified_successes(changes, violation_count):
    counts = {("put", "ok"): 2000, ("get", "ok"): 500, ("total", "verified_reads"): 500} | changes
    assert len(list(check_progress(Counter(counts), {"put", "get"}))) == violation_count
