"""An erase between two attempts of an add hides only the updates of the earlier attempt."""

import pytest

from tools.blackbox.tests.sample_history import FIRST, SECOND, SampleHistory, create_operation


@pytest.mark.parametrize(
    ("earlier_origin", "later_origin", "time_source", "is_valid"),
    [
        (FIRST, SECOND, "later", True),
        # The update's own origin wrote the winner, which is the earlier attempt.
        (SECOND, FIRST, "later", False),
        (SECOND, FIRST, "earlier", False),
    ],
)
def test_an_update_survives_an_erase_only_if_the_later_attempt_can_have_won(
    tmp_path, earlier_origin, later_origin, time_source, is_valid
):
    history = SampleHistory()
    operations = [create_operation("add", "y", 40)]
    history.add_write("earlier", "add", operations, earlier_origin, key="repeated")
    history.add_write("middle erase", "erase", [{"op": "erase"}])
    history.add_write("later", "add", operations, later_origin, key="repeated")
    history.add_patch("update", history.commits["earlier"][0], SECOND)
    watermark = {
        entry["origin"]: entry["sequence"]
        for commit in history.commits.values()
        for entry in commit
    }
    for event_type in ("final", "recorded"):
        history.get_last_control(event_type)["watermark"].update(watermark)
    created_at = history.create_memory(time_source)["created_at"]
    time = history.requests["update"]["end"]
    history.requests["get update"] = history.requests["get"] | {
        "query": {"id": "y"},
        "start": time + 0.1,
        "end": time + 0.2,
        "response": history.create_memory("update")
        | {"created_at": created_at, "watermark": watermark},
    }
    assert ("check_exact_reads" not in history.find_violations(tmp_path)) == is_valid
