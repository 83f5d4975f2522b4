"""Faults in a history's writes, reads and logs."""

import math

from tools.blackbox.checks import (
    cluster,
    held_versions,
    ordering,
    reads,
    versions,
    writes,
)
from tools.blackbox.checks.attribution import NO_MATCH_ID
from tools.blackbox.tests.planted_faults.registry import detected_by
from tools.blackbox.tests.sample_history import (
    FIRST,
    SECOND,
    compute_cosine,
    create_error,
    create_operation,
)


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
def commit_attempt_with_its_own_timestamp(history):
    history.commits["abandoned"][0]["timestamp"] += 1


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
def count_deleted_memory_in_keyword_statistics(history):
    for result in history.get_response("keyword search")["results"]:
        result["bm25_score"] = math.log(1 + 4.5 / 2.5)


@detected_by(reads.check_exact_reads)
def omit_keyword_match(history):
    del history.get_response("keyword search")["results"][1]


@detected_by(reads.check_exact_reads)
def miscount_matches(history):
    history.get_response("count")["count"] += 1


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


@detected_by(versions.check_memory_times)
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


@detected_by(versions.check_returned_embeddings)
def serve_damaged_embedding(history):
    history.get_response("get_embedding")["embedding"][0] *= -1


@detected_by(ordering.check_causal_order)
def order_delete_before_its_put(history):
    set_timestamp(history, "delete", history.commits["batch"][0]["timestamp"] - 1)


@detected_by(ordering.check_causal_order, held_versions.check_held_versions)
def order_erase_before_earlier_put(history):
    set_timestamp(history, "erase", history.commits["erased"][0]["timestamp"] - 1)
    history.requests["erase"]["is_first_attempt"] = True


def set_timestamp(history, name, timestamp):
    history.requests[name]["timestamp"] = timestamp
    history.commits[name][0].update(timestamp=timestamp, generation=timestamp, revision=timestamp)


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
def skip_more_sequences_than_losses_and_acceptances(history):
    destroy_last_write(history)
    history.add_control("unlisted_entry", origin=FIRST)
    omit_sequences(history, FIRST, 6)


@detected_by(cluster.check_logs)
def lose_origin_with_only_a_change_of_keys(history):
    history.add_control("unlisted_entry", origin="r1-1.c")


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


@detected_by(held_versions.check_refused_preconditions)
def refuse_current_etag(history):
    history.add_patch("refused", history.commits["batch"][1])
    history.refuse_write("refused", 412, "precondition_failed")


@detected_by(reads.check_exact_reads)
def drop_latest_delete_after_retention(history):
    history.get_last_control("cluster")["retention_s"] = 0
    history.add_write("rewrite", "put", [create_operation("put", "d", 9)])
    trace = {"current": history.commits["rewrite"][0], "history": []}
    history.add_read("trace", "trace", {"id": "d"}, trace)


@detected_by(reads.check_exact_reads)
def drop_trace_of_deleted_memory(history):
    history.get_last_control("cluster")["retention_s"] = 0
    history.get_response("trace").update(current=None, history=[])


@detected_by(reads.check_exact_reads)
def drop_tombstone_while_a_member_is_down(history):
    drop_trace_of_deleted_memory(history)
    history.get_last_control("cluster")["tombstone_retention_s"] = 0
    history.add_control("reachability", links=[("r2-1", None)], state="stopped")
    history.get_last_control("reachability")["time"] = -1


@detected_by(reads.check_exact_reads)
def drop_tombstone_that_a_cut_off_member_lacks(history):
    history.get_last_control("cluster").update(retention_s=0, tombstone_retention_s=0)
    watermark = dict(history.get_last_control("final")["watermark"])
    history.add_write("late delete", "delete", [{"op": "delete", "id": "unused"}])
    history.add_read("dropped", "trace", {"id": "unused"}, {"current": None, "history": []})
    history.add_read("cut off", "count", {}, {"count": 4}, "r2-1")
    history.get_response("cut off")["watermark"] = watermark


@detected_by(writes.check_filter_limit)
def accept_filter_above_the_limit(history):
    history.requests["search"]["query"]["filter"] = {"$and": [{"n": {"$ne": []}}] * 33}


@detected_by(writes.check_error_responses)
def refuse_filter_at_the_limit(history):
    error = create_error("invalid_request", is_retryable=False)
    history.requests["search"].update(status=400, response=error)
    history.requests["search"]["query"]["filter"] = {"$and": [{"n": {"$ne": []}}] * 32}


@detected_by(held_versions.check_embedding_kinds)
def drop_client_embedding_in_a_put(history):
    history.add_write("text only", "put", [{"op": "put", "id": "b", "text": "t", "metadata": {}}])


@detected_by(held_versions.check_erased_counts)
def count_dead_memories_in_an_erase(history):
    history.get_response("erase")["erased_count"] = 2


@detected_by(writes.check_deletion_snapshots)
def acknowledge_empty_delete_that_read_an_unreplicated_entry(history):
    history.add_write("unreplicated", "delete", [{"op": "delete", "id": "z"}])
    history.requests["unreplicated"].update(status=0, response={})
    history.add_write("empty", "delete_by_filter", [], filter={"n": 6})
    watermark = {FIRST: history.commits["unreplicated"][0]["sequence"], SECOND: 1}
    history.get_response("empty").update(deleted_count=0, has_more=False, watermark=watermark)


def add_delete_without_a_match(history):
    operations = [{"op": "delete", "id": NO_MATCH_ID}]
    watermark = dict(history.get_last_control("final")["watermark"])
    history.add_write("no match", "delete_by_filter", operations, filter={"n": 99}, has_key=True)
    response = {"deleted_count": 0, "has_more": False, "watermark": watermark}
    history.requests["no match"].update(operations=[], response=response)
    history.include_in_final_state(row_count=4)


@detected_by(writes.check_no_match_entries)
def omit_entry_of_a_delete_without_a_match(history):
    add_delete_without_a_match(history)
    del history.commits["no match"]


@detected_by(writes.check_commit_sources)
def log_entry_of_a_delete_without_a_match_or_a_key(history):
    add_delete_without_a_match(history)
    history.requests["no match"]["has_key"] = False


def report_lost_write(history):
    history.add_read("error", "get", {"id": "z"}, {})
    error = create_error("session_write_lost", is_retryable=False)
    history.requests["error"].update(status=410, response=error | {"token": "new"})


def destroy_last_write(history):
    history.add_write("lost", "delete", [{"op": "delete", "id": "absent"}])
    history.add_control("destroyed_entry", **history.get_response("lost")["receipts"][0])


def read_without_last_write(history):
    history.add_read("after loss", "get", {"id": "absent"}, {}, "r2-1")
    history.get_response("after loss")["watermark"][FIRST] -= 1


@detected_by(ordering.check_lost_write_errors)
def report_loss_of_a_write_that_survived(history):
    report_lost_write(history)


@detected_by(ordering.check_lost_write_errors)
def report_lost_write_twice(history):
    destroy_last_write(history)
    report_lost_write(history)
    history.requests["second error"] = history.requests["error"]


@detected_by(ordering.check_read_your_writes)
def continue_silently_after_a_lost_write(history):
    destroy_last_write(history)
    read_without_last_write(history)
