"""Faults in a history's concurrent updates, repeated adds and conflicts."""

from tools.blackbox.checks import conflicts, held_versions, reads, versions, writes
from tools.blackbox.tests.planted_faults.registry import detected_by
from tools.blackbox.tests.planted_faults.time_faults import add_clock_reading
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
    history.add_read("conflict trace", "trace", {"id": "b"}, trace)
    page = {"conflicts": [{"lost": loser, "winner": winner}], "next_cursor": None}
    history.add_read("conflicts", "conflicts", {}, page)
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
    history.add_patch("update", history.commits["later"][0], FIRST, session="other")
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
def mark_ordinary_overwrite_as_conflict(history):
    add_conflict(history)
    history.get_response("conflict trace")["history"][1]["lost_to"] = history.commits["loser"][0]


@detected_by(conflicts.check_conflicts)
def mark_merged_update_as_conflict(history):
    add_merged_updates(history)
    history.get_response("merged trace")["history"][0]["lost_to"] = history.commits["key"][0]
