"""Faults in a history's concurrent updates, repeated adds and conflicts."""

from tools.blackbox.checks import (
    conditional_writes,
    conflicts,
    erasure,
    held_versions,
    reads,
    versions,
    writes,
)
from tools.blackbox.tests.planted_faults.registry import detected_by
from tools.blackbox.tests.planted_faults.time_faults import add_clock_reading, add_late_put
from tools.blackbox.tests.sample_history import FIRST, SECOND, create_operation


def add_merged_updates(history):
    """One region updates the text of "b", and the other then patches a key without seeing that."""
    put = history.commits["batch"][1]
    text = history.add_patch("text", put, changes={"text": "edited", "embedding": 9})
    changes = {"metadata_patch": {"owner": "ada"}}
    key = history.add_patch("key", put, SECOND, changes=changes, session="other")
    merged = history.create_memory("key") | {"text": "edited", "etag": "merged"}
    history.add_read("merged", "get", {"id": "b"}, merged)
    fields = {"text": text, "embedding": text, "metadata": put, "metadata_keys": {"owner": key}}
    trace = {"current": dict(key), "history": [dict(text), dict(put)], "fields": fields}
    history.add_read("merged trace", "trace", {"id": "b"}, trace)
    history.include_in_final_state(row_count=4)


def add_rival_updates(history, *outages):
    """Both replicas accept one ETag in turn, after each of `outages` has begun."""
    for link, state in outages:
        history.add_control("reachability", links=[link], state=state)
    add_merged_updates(history)
    for name in ("text", "key"):
        history.requests[name]["if_match"] = "batch/b"


def add_rival_updates_in_a_partition(history):
    add_rival_updates(history, (("r1-1", "r2-1"), "cut"), (("r2-1", "added"), "cut"))


@detected_by(conditional_writes.check_single_winners)
def accept_one_etag_twice(history):
    add_rival_updates(history)


@detected_by(conditional_writes.check_single_winners)
def accept_one_etag_again_after_a_crash(history):
    add_rival_updates(history, (("r1-1", None), "stopped"))


@detected_by(conditional_writes.check_single_winners)
def accept_one_etag_again_after_a_pause(history):
    add_rival_updates(history, (("r2-1", None), "paused"))
    history.get_last_control("reachability")["time"] -= 5


@detected_by(conditional_writes.check_single_winners)
def accept_one_etag_again_in_a_batch(history):
    add_rival_updates(history)
    request = history.requests["key"]
    request["operations"][0]["if_match"] = request.pop("if_match")


@detected_by(conditional_writes.check_single_winners)
def accept_one_etag_twice_after_a_connection_reset(history):
    links = [("r1-1", "r2-1"), ("r2-1", "added")]
    add_rival_updates(history)
    start = history.requests["text"]["start"]
    for state, time in (("cut", start - 0.1), ("reachable", start)):
        history.add_control("reachability", links=links, state=state)
        history.get_last_control("reachability")["time"] = time


def add_merging_update(history):
    """Two regions update different fields of "a", and an erasure then stores the result."""
    base = history.commits["second patch"][0]
    history.add_patch("metadata", base, changes={"metadata": {}})
    changes = {"text": "edited", "embedding": 9}
    text = history.add_patch("text", base, SECOND, changes=changes, session="other")
    history.add_patch("merge", text, changes={"metadata": {}})["merged"] = True
    del history.requests["merge"]
    history.include_in_final_state(row_count=4)
    history.file_scan.update(watermark=history.get_last_control("final")["watermark"], files={})


def create_conflict(loser, winner):
    fields = ["text", "embedding", "metadata", "created_at"]
    return {"lost": loser, "winner": winner, "fields": fields, "metadata_keys": []}


def add_conflict(history):
    """Two regions replace "b", and a read shows that the second lacked the first one's put."""
    history.add_write("loser", "put", [create_operation("put", "b", 20)])
    history.add_write("winner", "put", [create_operation("put", "b", 21)], SECOND, session="other")
    [loser], [winner] = history.commits["loser"], history.commits["winner"]
    history.add_read("cut off", "get", {"id": "b"}, history.create_memory("winner"), "r2-1")
    history.requests["cut off"]["session"] = "other"
    history.get_response("cut off")["watermark"][FIRST] -= 1
    trace = {
        "current": winner,
        "history": [loser | {"lost_to": winner}, dict(history.commits["batch"][1])],
        "fields": dict.fromkeys(("text", "embedding", "metadata"), winner) | {"metadata_keys": {}},
    }
    trace["conflicts"] = [create_conflict(loser, winner)]
    history.add_read("conflict trace", "trace", {"id": "b"}, trace)
    page = {"conflicts": [create_conflict(loser, winner)], "next_cursor": None}
    history.add_read("conflicts", "conflicts", {}, page)
    history.include_in_final_state(row_count=4)


def add_put_above_an_update(history, update_origin=SECOND):
    """A put on r2-1 lacks the previous put, of which an update has kept only `created_at`."""
    watermark = dict(history.get_last_control("final")["watermark"])
    history.add_write("loser", "put", [create_operation("put", "b", 20)])
    update = history.add_patch("update", history.commits["loser"][0], update_origin)
    history.add_write("winner", "put", [create_operation("put", "b", 21)], SECOND, session="other")
    history.add_read("cut off", "get", {"id": "b"}, history.create_memory("winner"), "r2-1")
    history.requests["cut off"]["session"] = "other"
    history.get_response("cut off")["watermark"][FIRST] = watermark[FIRST]
    history.add_read("conflicts", "conflicts", {}, {"conflicts": []})
    history.include_in_final_state(row_count=4)
    return update


def add_retried_put_after_its_update(history):
    """A retry of a put meets an update of its first attempt."""
    operations = [create_operation("put", "b", 20)]
    history.add_write("first", "put", operations, SECOND, key="put", session="other")
    [put] = history.commits["first"]
    history.requests["first"].update(timestamp=put["timestamp"], is_first_attempt=True)
    history.add_patch("update", put)
    history.add_write("repeat", "put", operations, key="put", timestamp=put["timestamp"])
    history.requests["repeat"]["session"] = "third"
    history.add_read("conflicts", "conflicts", {}, {"conflicts": []})
    history.include_in_final_state(row_count=4)


def add_erase_between_attempts(history):
    """A cut-off region takes a repeat of an add with an opaque key, and an update of it."""
    operations = [create_operation("add", "y", 40)]
    history.add_write("earlier", "add", operations, key="repeated")
    history.add_write("middle erase", "erase", [{"op": "erase"}])
    history.get_response("middle erase")["erased_count"] = 5
    history.add_write("later", "add", operations, SECOND, key="repeated", session="other")
    history.add_patch("update", history.commits["later"][0], SECOND, session="other")
    history.add_read("repeated", "get", {"id": "y"}, {})
    history.include_in_final_state(row_count=0)


def add_late_delete(history):
    """A retry of a delete meets a later delete of "d", so the memory is absent as requested."""
    timestamp = history.commits["delete"][0]["timestamp"] - 1
    operations = [{"op": "delete", "id": "d"}]
    history.add_write("late delete", "delete", operations, timestamp=timestamp, session="other")
    history.include_in_final_state(row_count=4)


def add_late_delete_of_an_erased_put(history):
    """The key of the delete precedes the put of "old", which the erase has hidden."""
    timestamp = history.commits["erased"][0]["timestamp"] - 1
    operations = [{"op": "delete", "id": "old"}]
    history.add_write("late delete", "delete", operations, timestamp=timestamp, session="other")
    history.include_in_final_state(row_count=4)


def add_repeated_add_after_a_delete(history):
    """An add with an opaque key is repeated on a replica that has only the delete of its id."""
    operations = [create_operation("add", "y", 40)]
    history.add_write("first", "add", operations, SECOND, key="repeated", session="other")
    history.add_write("later delete", "delete", [{"op": "delete", "id": "y"}])
    history.add_write("repeat", "add", operations, key="repeated", session="third")
    history.get_response("repeat")["receipts"][0].update(replayed=True, superseded=True)
    history.include_in_final_state(row_count=4)


@detected_by(reads.check_exact_reads)
def undo_concurrent_update_of_another_field(history):
    add_merged_updates(history)
    history.get_response("merged").update(history.create_memory("key"))


@detected_by(versions.check_etags)
def keep_etag_after_a_merge(history):
    add_merged_updates(history)
    history.get_response("merged")["etag"] = history.commits["key"][0]["etag"]


@detected_by(reads.check_exact_reads)
def trace_field_to_an_entry_without_it(history):
    add_merged_updates(history)
    history.get_response("merged trace")["fields"]["text"] = history.commits["key"][0]


@detected_by(versions.check_returned_embeddings)
def keep_embedding_of_a_replaced_text(history):
    put = history.commits["second patch"][0]
    history.add_patch("text", put, changes={"text": "edited", "embedding": 9})
    history.add_patch("backfill", put, SECOND, changes={"embedding": 4}, session="other")
    memory = history.get_response("get_embedding") | history.create_memory("backfill")
    history.add_read("merged", "get_embedding", {"id": "a"}, memory | {"text": "edited"})


@detected_by(writes.check_stored_updates, held_versions.check_accepted_preconditions)
def restore_old_text_in_an_update_of_metadata(history):
    entry = history.add_patch("stale", history.commits["second patch"][0], changes={"metadata": {}})
    entry["text"] = history.commits["patch"][0]["text"]


@detected_by(versions.check_memory_times)
def reset_created_at_in_an_update(history):
    memory = history.get_response("get")
    memory["created_at"] = memory["updated_at"]


@detected_by(versions.check_memory_times)
def report_created_at_of_a_later_add_attempt(history):
    add_clock_reading(history, "r1-1", 0)
    operations = [create_operation("add", "y", 40)]
    history.add_write("earlier", "add", operations, key="repeated")
    history.add_write("later", "add", operations, SECOND, key="repeated", session="other")
    history.add_patch("update", history.commits["later"][0], SECOND, session="other")
    history.add_read("repeated", "get", {"id": "y"}, history.create_memory("update"))


@detected_by(reads.check_exact_reads)
def revive_erased_memory_with_a_repeated_add(history):
    add_erase_between_attempts(history)
    history.get_response("repeated").update(history.create_memory("update"))


@detected_by(conflicts.check_conflicts)
def omit_conflict_from_trace(history):
    add_conflict(history)
    del history.get_response("conflict trace")["history"][0]["lost_to"]


@detected_by(conflicts.check_conflicts)
def omit_conflict_from_list(history):
    add_conflict(history)
    history.get_response("conflicts")["conflicts"] = []


@detected_by(conflicts.check_conflicts)
def report_ordinary_overwrite(history):
    add_conflict(history)
    conflict = create_conflict(history.commits["batch"][1], history.commits["loser"][0])
    history.get_response("conflicts")["conflicts"].append(conflict)


@detected_by(conflicts.check_conflicts)
def report_updates_of_different_fields(history):
    add_merged_updates(history)
    conflict = create_conflict(history.commits["text"][0], history.commits["key"][0])
    history.add_read("conflicts", "conflicts", {}, {"conflicts": [conflict | {"fields": ["text"]}]})


@detected_by(conflicts.check_conflicts)
def omit_lost_field(history):
    add_conflict(history)
    history.get_response("conflicts")["conflicts"][0]["fields"].remove("metadata")


@detected_by(conflicts.check_conflicts)
def omit_lost_created_at(history):
    add_conflict(history)
    history.get_response("conflicts")["conflicts"][0]["fields"].remove("created_at")


@detected_by(conflicts.check_conflicts)
def omit_created_at_of_a_put_with_an_unseen_update(history):
    update = add_put_above_an_update(history, update_origin=FIRST)
    conflict = create_conflict(update, history.commits["winner"][0])
    conflict["fields"].remove("created_at")
    history.get_response("conflicts")["conflicts"].append(conflict)


@detected_by(conflicts.check_conflicts)
def omit_loss_to_a_retried_delete(history):
    add_conflict(history)
    [winner] = history.commits["winner"]
    winner.update(op="delete", text=None, metadata=None)
    operations = [{"op": "delete", "id": "b"}]
    history.requests["winner"].update(
        kind="delete", operations=operations, timestamp=winner["timestamp"]
    )
    del history.requests["conflict trace"]
    history.get_response("conflicts")["conflicts"] = []


@detected_by(conflicts.check_conflicts)
def name_attempt_that_had_seen_a_late_write(history):
    operations = [create_operation("put", "b", 20)]
    history.add_write("first", "put", operations, SECOND, key="put", session="other")
    timestamp = history.requests["first"]["timestamp"] = history.commits["first"][0]["timestamp"]
    history.add_write("late", "put", [create_operation("put", "b", 21)], timestamp=timestamp - 1)
    history.get_response("late")["receipts"][0]["superseded"] = True
    history.add_write("repeat", "put", operations, key="put", timestamp=timestamp)
    conflict = create_conflict(history.commits["late"][0], history.commits["repeat"][0])
    history.add_read("conflicts", "conflicts", {}, {"conflicts": [conflict], "next_cursor": "more"})


@detected_by(conflicts.check_conflicts)
def name_delete_that_met_a_later_delete_as_winner(history):
    add_late_delete(history)
    timestamp = history.commits["late delete"][0]["timestamp"]
    history.commits["delete"][0].update(
        dict.fromkeys(("timestamp", "generation", "revision"), timestamp + 1)
    )
    operations = [create_operation("put", "d", 20)]
    history.add_write("before", "put", operations, SECOND, timestamp=timestamp - 1, session="third")
    conflict = create_conflict(history.commits["before"][0], history.commits["late delete"][0])
    history.add_read("conflicts", "conflicts", {}, {"conflicts": [conflict], "next_cursor": "more"})


@detected_by(conflicts.check_conflicts)
def report_delete_that_met_a_later_delete(history):
    add_late_delete(history)
    timestamp = history.commits["late delete"][0]["timestamp"] + 1
    history.commits["delete"][0].update(
        dict.fromkeys(("timestamp", "generation", "revision"), timestamp + 1)
    )
    operations = [create_operation("put", "d", 20)]
    history.add_write("between", "put", operations, SECOND, timestamp=timestamp, session="third")
    conflict = create_conflict(history.commits["late delete"][0], history.commits["between"][0])
    history.add_read("conflicts", "conflicts", {}, {"conflicts": [conflict], "next_cursor": "more"})


@detected_by(conflicts.check_conflicts)
def name_winner_that_had_seen_the_loser(history):
    add_conflict(history)
    history.add_write("later", "put", [create_operation("put", "b", 22)])
    loser, *winners = (history.commits[name][0] for name in ("loser", "winner", "later"))
    page = {"conflicts": [create_conflict(loser, winner) for winner in winners]}
    history.add_read("later conflicts", "conflicts", {}, page)


@detected_by(conflicts.check_conflicts)
def omit_late_write_from_list(history):
    add_late_put(history)
    history.add_write("newer", "put", [create_operation("put", "n", 22)])
    timestamp = history.commits["newer"][0]["timestamp"] - 1
    operations = [create_operation("put", "n", 23)]
    history.add_write("older", "put", operations, timestamp=timestamp, session="other")
    history.get_response("older")["receipts"][0]["superseded"] = True
    history.add_read("conflicts", "conflicts", {}, {"conflicts": []})


@detected_by(conflicts.check_superseded_receipts)
def omit_superseded_from_receipt(history):
    add_late_put(history)
    del history.get_response("late")["receipts"][0]["superseded"]


@detected_by(conflicts.check_superseded_receipts)
def mark_effective_retry_as_superseded(history):
    history.get_response("retry")["receipts"][0]["superseded"] = True


@detected_by(conflicts.check_superseded_receipts)
def mark_delete_of_a_deleted_memory_as_superseded(history):
    add_late_delete(history)
    history.get_response("late delete")["receipts"][0]["superseded"] = True


@detected_by(conflicts.check_superseded_receipts)
def mark_delete_of_an_erased_memory_as_superseded(history):
    add_late_delete_of_an_erased_put(history)
    history.get_response("late delete")["receipts"][0]["superseded"] = True


@detected_by(conflicts.check_superseded_receipts)
def omit_superseded_from_a_delete_below_a_put(history):
    history.add_write("new put", "put", [create_operation("put", "d", 20)])
    add_late_delete(history)


@detected_by(conflicts.check_superseded_receipts)
def omit_superseded_from_a_repeated_add(history):
    add_repeated_add_after_a_delete(history)
    del history.get_response("repeat")["receipts"][0]["superseded"]


@detected_by(conflicts.check_superseded_receipts)
def mark_put_that_met_its_own_update_as_superseded(history):
    add_retried_put_after_its_update(history)
    history.get_response("repeat")["receipts"][0]["superseded"] = True


@detected_by(conflicts.check_superseded_receipts)
def mark_add_with_an_opaque_key_as_superseded_by_an_erase(history):
    history.add_write("new add", "add", [create_operation("add", "y", 40)])
    history.get_response("new add")["receipts"][0]["superseded"] = True
    history.add_write("concurrent erase", "erase", [{"op": "erase"}], SECOND, session="other")
    history.requests["new add"]["end"] = history.requests["concurrent erase"]["end"]
    history.commits["new add"][0]["time"] = history.requests["new add"]["end"]


@detected_by(erasure.check_erased_content)
def keep_superseded_field_of_a_live_entry(history):
    add_merging_update(history)
    del history.commits["merge"]
    history.file_scan["files"] = {"log/1": ["marker 4"]}


@detected_by(writes.check_stored_updates)
def change_text_in_a_merging_update(history):
    add_merging_update(history)
    history.commits["merge"][0]["text"] = history.commits["patch"][0]["text"]


@detected_by(reads.check_exact_reads)
def trace_field_to_an_update_that_only_kept_it(history):
    add_merged_updates(history)
    history.get_response("merged trace")["fields"]["metadata"] = history.commits["text"][0]


def add_write_before_held_update(history, operation, row_count):
    update = history.add_patch("update", history.commits["batch"][1])
    options = {"timestamp": update["timestamp"] - 1000, "session": "other"}
    history.add_write("late", operation["op"], [operation], **options)
    history.add_read("conflicts", "conflicts", {}, {"conflicts": []})
    history.include_in_final_state(row_count=row_count)


@detected_by(held_versions.check_held_versions)
def undo_later_update_with_a_late_put(history):
    add_write_before_held_update(history, create_operation("put", "b", 20), row_count=4)


@detected_by(conflicts.check_conflicts)
def omit_update_that_a_late_delete_removed(history):
    add_write_before_held_update(history, {"op": "delete", "id": "b"}, row_count=3)


@detected_by(writes.check_generated_ids)
def refuse_add_whose_key_has_not_expired(history):
    history.add_write("unexpired", "add", [create_operation("add", "y", 40)])
    history.refuse_write("unexpired", 409, "idempotency_conflict")
