"""An update that `Recall-Replay-After` makes a replica write again is checked at its original."""

from tools.blackbox.tests.sample_history import (
    FIRST,
    SampleHistory,
    create_error,
    create_operation,
)


def find_violations(directory, steps, bound_names):
    history = SampleHistory()
    base = history.commits["batch"][1]
    for name in steps:
        if name == "put":
            history.add_write(name, "put", [create_operation("put", "b", 21)], session="other")
            continue
        if name == "other update":
            history.add_patch(name, history.commits["original"][0])
            continue
        history.add_write(name, "patch", [create_operation("update", "b", 20)], key="update")
        entry, request = history.commits[name][0], history.requests[name]
        entry["generation"] = base["generation"]
        request.update(base=[FIRST, base["sequence"]], not_after=entry["timestamp"])
    original = history.requests["original"]
    original.update(status=504, response=create_error("replication_timeout", "unknown"))
    history.requests["repeat"].update(dict.fromkeys(bound_names, original["not_after"]))
    return history.find_violations(directory)


def find_order_violations(directory, steps, bound_names):
    violations = find_violations(directory, steps, bound_names)
    return [
        message for message in violations.get("check_causal_order", []) if "loses to" in message
    ]


def test_a_repeat_may_lose_to_a_put_after_its_original(tmp_path):
    steps = ["original", "put", "repeat"]
    assert not find_order_violations(tmp_path, steps, ["after", "replay_after"])


def test_a_repeat_may_follow_an_update_that_a_put_replaced(tmp_path):
    steps = ["original", "other update", "put", "repeat"]
    violations = find_violations(tmp_path, steps, ["after", "replay_after"])
    assert "check_repeated_updates" not in violations


def test_a_retry_without_the_header_must_supersede_the_put(tmp_path):
    assert find_order_violations(tmp_path, ["original", "put", "repeat"], ["after"])


def test_the_original_must_supersede_an_earlier_put(tmp_path):
    steps = ["put", "original", "repeat"]
    assert find_order_violations(tmp_path, steps, ["after", "replay_after"])
