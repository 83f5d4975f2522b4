"""Filters rounded integers beyond 64 bits, so a delete by filter removed their neighbours."""

import operator
from decimal import Decimal

from orjson import Fragment

from tools.regressions.support import ApiClient, run_cluster

CARD_NUMBER = 89014103211118510720
MAGNITUDES = [
    *(str(center + offset) for center in (CARD_NUMBER, 10**40) for offset in (-1, 0, 1)),
    f"{CARD_NUMBER}.0",
    f"{CARD_NUMBER}.5",
    "8.901410321111851072e19",
    "0.01E+42",
    "9007199254740992",
    "9007199254740993.0",
    "2.5",
]
LITERALS = [sign + magnitude for sign in ("", "-") for magnitude in MAGNITUDES]
OPERATORS = {"$eq": operator.eq, "$ne": operator.ne, "$lt": operator.lt, "$gte": operator.ge}


async def test_filters_compare_long_numbers_by_value(tmp_path):
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        replica, client = cluster.replicas[0], ApiClient(cluster)

        async def list_literals(condition):
            body = {"filter": {"number": condition}, "limit": len(LITERALS)}
            response = await client.send_until_ok(replica, "POST", "list", body)
            return {memory["id"] for memory in response["memories"]}

        def select_literals(compare, operand):
            return {each for each in LITERALS if compare(Decimal(each), Decimal(operand))}

        puts = [
            {"op": "put", "id": literal, "text": "card", "metadata": {"number": Fragment(literal)}}
            for literal in LITERALS
        ]
        await client.commit_batch(replica, puts)
        for operand in LITERALS:
            for name, compare in OPERATORS.items():
                matches = await list_literals({name: Fragment(operand)})
                assert matches == select_literals(compare, operand), (name, operand)

        body = {"filter": {"number": Fragment(str(CARD_NUMBER))}}
        await client.commit_write(replica, "POST", "delete", body)
        assert await list_literals({"$exists": True}) == select_literals(operator.ne, CARD_NUMBER)
