"""Faults in a history's clocks and timestamped keys."""

from tools.blackbox.checks import held_versions, reads, timestamps, versions, writes
from tools.blackbox.tests.planted_faults.registry import detected_by
from tools.blackbox.tests.sample_history import SECOND, SECOND_NS, create_operation

DAY_S = 86_400
DAY_NS = DAY_S * SECOND_NS


def add_future_dated_put(history):
    """r2-1, whose clock is a day ahead, writes "f", and r1-1 then holds it."""
    history.get_last_control("start")["clock_offset_s"] = DAY_S
    operations = [create_operation("put", "f", 20)]
    history.add_write("future", "put", operations, SECOND, timestamp=DAY_NS, session="other")
    history.add_read("held", "get", {"id": "absent"}, {})


def add_erase_of_future_dated_put(history):
    add_future_dated_put(history)
    history.add_write("last erase", "erase", [{"op": "erase"}, {"op": "delete", "id": "f"}])
    del history.requests["last erase"]["operations"][1]
    del history.get_response("last erase")["receipts"][1]
    version = dict.fromkeys(("timestamp", "generation", "revision"), DAY_NS + 1000)
    history.commits["last erase"][1].update(version)
    history.include_in_final_state(row_count=0)


def add_late_put(history):
    """Another process repeats a put that is older than the stored version."""
    timestamp = history.commits["batch"][1]["timestamp"] - 1
    operations = [create_operation("put", "b", 20)]
    history.add_write("late", "put", operations, timestamp=timestamp, session="other")
    history.add_read("after late", "get", {"id": "b"}, history.create_memory("batch", 1))
    history.include_in_final_state(row_count=4)


@detected_by(reads.check_exact_reads)
def undo_later_write_with_a_late_attempt(history):
    add_late_put(history)
    history.get_response("after late").update(history.create_memory("late"))


@detected_by(held_versions.check_held_versions, timestamps.check_timestamp_bounds)
def accept_first_attempt_below_a_held_version(history):
    add_late_put(history)
    history.requests["late"]["is_first_attempt"] = True


@detected_by(held_versions.check_held_versions)
def accept_retry_below_a_future_dated_version(history):
    add_future_dated_put(history)
    history.add_write("late", "delete", [{"op": "delete", "id": "f"}], timestamp=60 * SECOND_NS)


@detected_by(held_versions.check_held_versions)
def miss_future_dated_memory_in_an_erase(history):
    add_erase_of_future_dated_put(history)
    del history.commits["last erase"][1]


@detected_by(timestamps.check_timestamp_bounds)
def take_timestamp_from_another_memory(history):
    add_future_dated_put(history)
    history.add_write("dragged", "put", [create_operation("put", "g", 21)], timestamp=DAY_NS + 1)


@detected_by(timestamps.check_server_times)
def follow_the_clock_of_another_region(history):
    add_future_dated_put(history)
    history.requests["held"]["server_time"] = DAY_NS


@detected_by(timestamps.check_timestamp_refusals)
def refuse_retry_below_a_held_version(history):
    history.add_write("late", "delete", [{"op": "delete", "id": "b"}], timestamp=1)
    history.refuse_write("late", 409, "invalid_timestamp")["timestamp"] = str(60 * SECOND_NS)


@detected_by(timestamps.check_timestamp_refusals)
def offer_timestamp_below_a_held_version(history):
    history.add_write("late", "delete", [{"op": "delete", "id": "b"}], timestamp=DAY_NS)
    history.refuse_write("late", 409, "invalid_timestamp")["timestamp"] = "2"


@detected_by(reads.check_exact_reads)
def delete_match_that_was_written_after_the_key(history):
    timestamp = history.commits["batch"][4]["timestamp"] - 1
    history.requests["filter"]["timestamp"] = history.commits["filter"][0]["timestamp"] = timestamp


@detected_by(writes.check_attempt_versions)
def ignore_the_timestamp_of_a_key(history):
    history.commits["retry"][0]["timestamp"] += SECOND_NS


@detected_by(writes.check_attempt_versions)
def change_key_while_an_attempt_is_in_doubt(history):
    ignore_the_timestamp_of_a_key(history)
    history.requests["retry"]["timestamp"] += SECOND_NS


@detected_by(versions.check_etags)
def return_second_etag_for_a_retry(history):
    history.get_response("retry")["receipts"][0]["etag"] = "other"
