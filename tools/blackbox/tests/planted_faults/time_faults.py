"""Faults in a history's clocks and timestamped keys."""

import base64

from tools.blackbox.checks import held_versions, ordering, reads, timestamps, versions, writes
from tools.blackbox.tests.planted_faults.registry import detected_by
from tools.blackbox.tests.sample_history import SECOND, SECOND_NS, create_operation, format_time

DAY_S = 86_400
DAY_NS = DAY_S * SECOND_NS


def create_token(timestamp):
    groups = [timestamp >> shift & 0x7F | 0x80 for shift in range(0, 63, 7)]
    return base64.urlsafe_b64encode(bytes([*groups, 0])).decode().rstrip("=")


def add_put_after_clock_jump(history):
    """r2-1 starts alone with a clock that is a day ahead and writes "f", which r1-1 then holds."""
    history.get_last_control("start")["clock_offset_s"] = DAY_S
    operations = [create_operation("put", "f", 20)]
    history.add_write("jumped", "put", operations, SECOND, timestamp=DAY_NS, session="other")
    history.add_read("held", "get", {"id": "absent"}, {})
    history.requests["held"]["server_time"] = DAY_NS
    history.include_in_final_state(row_count=5)


def add_clock_reading(history, replica, lead_s):
    history.add_control("clock", replica=replica)
    event = history.get_last_control("clock")
    event.update(start=event["time"], server_time=(event["time"] + lead_s) * SECOND_NS)


def add_late_put(history):
    """Another process repeats a put that is older than the stored version."""
    timestamp = history.commits["batch"][1]["timestamp"] - 1
    operations = [create_operation("put", "b", 20)]
    history.add_write("late", "put", operations, timestamp=timestamp, session="other")
    history.get_response("late")["receipts"][0]["superseded"] = True
    history.add_read("after late", "get", {"id": "b"}, history.create_memory("batch", 1))
    history.include_in_final_state(row_count=4)


def add_put_with_corrected_date(history, error_s=3):
    """The wall clock of r2-1 is a day ahead, and its date is `error_s` ahead."""
    history.get_last_control("start").update(clock_offset_s=DAY_S, has_ready_peer=True)
    history.add_write("dated", "put", [create_operation("put", "f", 20)], SECOND)
    date = format_time(history.commits["dated"][0]["timestamp"] + error_s * SECOND_NS)
    memory = history.create_memory("dated") | {"created_at": date, "updated_at": date}
    history.add_read("dated get", "get", {"id": "f"}, memory)
    history.include_in_final_state(row_count=5)


def add_old_first_attempt(history, age_ms=500):
    """The key is `age_ms` old when the client sends the attempt."""
    add_clock_reading(history, "r1-1", 0)
    timestamp = (history.get_last_control("clock")["time"] + 1) * SECOND_NS - age_ms * 10**6
    operations = [create_operation("put", "b", 20)]
    history.add_write("old", "put", operations, timestamp=timestamp, is_first_attempt=True)
    history.include_in_final_state(row_count=4)


@detected_by(reads.check_exact_reads)
def undo_later_write_with_a_late_attempt(history):
    add_late_put(history)
    history.get_response("after late").update(history.create_memory("late"))


@detected_by(held_versions.check_held_versions, timestamps.check_timestamp_bounds)
def accept_first_attempt_below_a_held_version(history):
    add_late_put(history)
    history.requests["late"]["is_first_attempt"] = True


@detected_by(timestamps.check_held_timestamps)
def hold_timestamp_ahead_of_the_clock(history):
    add_put_after_clock_jump(history)
    history.requests["held"]["server_time"] -= 1


@detected_by(timestamps.check_server_times, timestamps.check_timestamp_bounds)
def follow_wrong_wall_clock_beside_a_ready_peer(history):
    add_put_after_clock_jump(history)
    history.get_last_control("start")["has_ready_peer"] = True


@detected_by(timestamps.check_server_times, timestamps.check_timestamp_bounds)
def follow_the_time_of_a_key(history):
    add_put_after_clock_jump(history)
    history.get_last_control("start")["clock_offset_s"] = 0


@detected_by(timestamps.check_server_times)
def set_clock_back(history):
    add_clock_reading(history, "r1-1", DAY_S)
    add_put_after_clock_jump(history)


@detected_by(timestamps.check_server_times)
def start_with_a_clock_that_lags_by_more_than_a_heartbeat(history):
    add_clock_reading(history, "r1-1", -5)
    history.add_read("lagging", "get", {"id": "absent"}, {})
    request = history.requests["lagging"]
    request["server_time"] = (request["end"] - 5) * SECOND_NS


@detected_by(timestamps.check_timestamp_bounds)
def accept_stale_first_attempt(history):
    add_old_first_attempt(history, age_ms=501)


@detected_by(versions.check_memory_times)
def write_date_between_a_wrong_clock_and_the_median(history):
    add_put_with_corrected_date(history, error_s=DAY_S // 2)


@detected_by(timestamps.check_final_clocks)
def ignore_the_clock_of_a_peer(history):
    add_clock_reading(history, "r1-1", 0)
    add_clock_reading(history, "r2-1", 1)


@detected_by(held_versions.check_held_versions)
def miss_memory_in_an_erase_after_a_clock_jump(history):
    add_put_after_clock_jump(history)
    history.add_write("last erase", "erase", [{"op": "erase"}])


@detected_by(timestamps.check_token_order, ordering.check_causal_order)
def accept_key_below_the_token(history):
    add_late_put(history)
    token = create_token(history.commits["batch"][1]["timestamp"])
    history.requests["late"].update(session="s", token=token, has_external_timestamp=True)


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
