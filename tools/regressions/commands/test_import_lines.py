"""Single lines that an import mishandles on a healthy cluster."""

import json
import uuid
from datetime import datetime

import pytest

from tools.regressions.known_issues import check_promise, mark_known_issue
from tools.regressions.partitions import partition_regions
from tools.regressions.support import DIMENSION, ApiClient, run_cli, run_cluster

pytestmark = pytest.mark.asyncio(loop_scope="module")

CREATED_AT = "2020-01-01T00:00:00Z"
LEGACY_IDS = [
    "b06150698c17b2cef27734f58747e3ec",
    "33a302502fdb22d8468fda8d6c2dffd1",
    "a1b81b0cd86e25625edec865b0b0bd95",
]


@pytest.fixture
def import_records(module_cluster):
    """Returns a function that imports into this test's assistant, and returns its memories."""
    client, replica = ApiClient(module_cluster, uuid.uuid4().hex), module_cluster.replicas[0]

    async def import_records(*records, options=(), must_succeed=True):
        defaults = {"assistant": client.assistant, "text": "tea"}
        text = "".join(json.dumps(defaults | record) + "\n" for record in records)
        result = await run_cli(module_cluster, replica, "import", "-", *options, stdin=text)
        print(result.stderr)
        if must_succeed:
            result.check_returncode()
        await module_cluster.wait_until_replicated()
        return (await client.send_until_ok(replica, "POST", "list", {}))["memories"]

    return import_records


def get_update_year(memory):
    return datetime.fromisoformat(memory["updated_at"]).year


@mark_known_issue("a derived id depends on the notation of a number")
async def test_line_with_rewritten_number_is_not_duplicated(import_records):
    await import_records({"metadata": {"importance": 1.0}})
    memories = await import_records({"metadata": {"importance": 1}})
    with check_promise():
        assert len(memories) == 1


@mark_known_issue("the line equals the export of a text with a backslash")
async def test_export_that_postgres_copy_has_escaped_is_not_misread(module_cluster):
    client, replica = ApiClient(module_cluster, "copied"), module_cluster.replicas[0]
    await client.commit_write(replica, "PUT", "memories/m", {"text": "two\nlines"})
    line = await module_cluster.run_until_success(replica, "export", "--assistant=copied")
    await run_cli(
        module_cluster, replica, "import", "-", "--overwrite", stdin=line.replace("\\", "\\\\")
    )
    await module_cluster.wait_until_replicated()
    memory = await client.get_memory(replica, "m")
    with check_promise():
        assert memory["text"] == "two\nlines"


async def test_line_keeps_the_id_that_release_0_3_0_derived(module_cluster, import_records):
    await import_records(*({"assistant": "legacy", "metadata": {"rank": n}} for n in (1.0, 1, 1.0)))
    ids = await ApiClient(module_cluster, "legacy").list_ids(module_cluster.replicas[0])
    assert ids == sorted(LEGACY_IDS)


async def test_cut_off_region_cannot_give_both_notations_one_id(tmp_path):
    """Each history has one line that an earlier release imported, and that was then deleted.

    The cut-off region has the same state in both, so it derives one id for each notation. That id
    must be the deleted one, and those differ.
    """
    async with run_cluster(tmp_path, region_count=2, replicas_per_region=2) as cluster:
        client, (first, second) = ApiClient(cluster, "legacy"), cluster.replicas[::2]
        async with partition_regions(cluster):
            for rank, legacy_id in zip((1.0, 1), LEGACY_IDS, strict=False):
                record = {"text": "tea", "metadata": {"rank": rank}}
                body = {"memories": [record | {"id": legacy_id}]}
                await client.commit_write(first, "POST", "import", body)
                await client.delete_memory(first, legacy_id)
                line = json.dumps(record | {"assistant": "legacy"})
                (await run_cli(cluster, second, "import", "-", stdin=line)).check_returncode()
            assert await client.list_ids(second) == sorted(LEGACY_IDS[:2])
        assert await client.list_ids(second) == []


async def test_last_line_of_an_id_sets_the_dates(import_records):
    first = {"id": "drink", "created_at": CREATED_AT, "updated_at": CREATED_AT}
    records = first, first | {"updated_at": "2025-01-01T00:00:00Z"}
    [memory] = await import_records(*records)
    assert get_update_year(memory) == 2025
    assert await import_records(*records) == [memory]


async def test_updated_at_defaults_to_created_at(import_records):
    [memory] = await import_records({"created_at": CREATED_AT})
    assert get_update_year(memory) == 2020


async def test_skip_invalid_imports_other_lines_beside_missing_embedding(import_records, capsys):
    await import_records({"id": "embedded", "embedding": [1.0] * DIMENSION})
    memories = await import_records(
        {"id": "valid"},
        {"id": "embedded", "text": "coffee"},
        {"id": "later"},
        options=("--overwrite", "--skip-invalid"),
        must_succeed=False,
    )
    texts = {memory["id"]: memory["text"] for memory in memories}
    assert texts == {"valid": "tea", "embedded": "tea", "later": "tea"}
    assert "line 2: refused" in capsys.readouterr().out
