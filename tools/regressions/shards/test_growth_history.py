"""Clients' histories while a cluster grows under faults. ../README.md has the longer form."""

import pytest

from tools.regressions.growth.history import History, Read, Version
from tools.regressions.growth.run import GrowthOptions, check_growth


async def test_a_growth_under_faults_changes_no_answer(tmp_path):
    options = GrowthOptions(region_count=2, growth_count=1, session_count=8, bulk_mib=0)
    violations, counts = await check_growth(tmp_path, options)
    assert violations == []
    assert all(counts[name] for name in ("write", "replayed write", "archive read"))


def build_memory(memory_id, sequence, **changes):
    identity = {"origin": "r1-1.0", "sequence": sequence, "etag": f"e{sequence}"}
    return (
        {"assistant": "a", "id": memory_id, "text": f"t{sequence}", "vector_id": "v"}
        | identity
        | changes
    )


FIRST, SECOND, DELETED = build_memory("kept", 1), build_memory("kept", 4), build_memory("gone", 2)


@pytest.mark.parametrize(
    ("has_token", "shard_id", "memories", "expected_violation"),
    [
        (True, "s0", [SECOND], None),
        (False, "s0", [FIRST, DELETED], None),
        (False, "s", [FIRST, DELETED], None),
        (True, "s0", [], "wrong text"),
        (True, "s0", [FIRST], "wrong text"),
        (True, "s0", [SECOND, DELETED], "wrong text"),
        (False, "s0", [FIRST], "wrong text"),
        (False, "s0", [SECOND, DELETED], "wrong text"),
        (False, "s1", [FIRST, DELETED], "has the shards"),
        (True, "s0", [SECOND, SECOND], "repeated or foreign"),
        (True, "s0", [SECOND, build_memory("foreign", 9)], "repeated or foreign"),
        (True, "s0", [SECOND | {"etag": "other"}], "differs from its receipt"),
        (True, "s0", [SECOND | {"origin": "r1-2.0"}], "differs from its receipt"),
        (True, "s0", [SECOND | {"vector_id": "other"}], "vector id"),
    ],
)
def test_checker_finds_planted_answers(has_token, shard_id, memories, expected_violation):
    def build_version(sequence, is_delete=False):
        text = None if is_delete else f"t{sequence}"
        return Version(sequence, text, build_memory("", sequence), False, "v")

    versions = {
        ("a", "kept"): [build_version(1), build_version(4)],
        ("a", "gone"): [build_version(2), build_version(3, is_delete=True)],
    }
    history = History(versions, [Read("search", 5, has_token, memories, {shard_id: {"r1-1.0": 2}})])
    violations = list(history.find_violations(lambda _: "s0"))
    assert bool(violations) == bool(expected_violation)
    assert all(expected_violation in violation for violation in violations)
