"""Creates, uses and revokes API keys during a run, and records each request."""

import asyncio
import itertools
import random
import time
from collections.abc import Awaitable

from tools.blackbox.driver.generator import list_assistants
from tools.blackbox.driver.observer import KEY_LIST_PATH
from tools.harness.cluster import Cluster
from tools.harness.recording import KEY_STREAM, ROLES, Json

CREATOR_COUNT = 4
RECENT_KEY_COUNT = 8
MAX_KEY_LIFETIME_S = 2.5
REQUEST_INTERVAL_S = 0.02
LISTING_RATIO = 0.05
# With more keys, listings become rarer, so that the history does not grow quadratically.
FREQUENT_LISTING_KEY_COUNT = 200
# The busiest assistants of the workload.
ASSISTANTS = [*list_assistants("t000"), list_assistants("t001")[0]]
PREFIXES = ("t00", "t000-", ASSISTANTS[0])
SCOPES: list[Json] = [
    {},
    *({"assistant": name} for name in ASSISTANTS),
    *({"prefix": prefix} for prefix in PREFIXES),
]

Probe = tuple[str, str, Json | None, Json]
"""A method, a path, a body, and the role and assistants that the request needs."""
STATUS_PROBE: Probe = ("GET", "/v1/status", None, {"role": "read"})


def draw_probe(rng: random.Random) -> Probe:
    """No probe writes an entry: the precondition of the put always fails."""
    names, prefix = rng.sample(ASSISTANTS, 2), rng.choice(PREFIXES)
    path, read = f"/v1/assistants/{names[0]}", {"role": "read"}
    single = read | {"assistants": names[:1]}
    page, update = {"limit": 5}, {"op": "update", "id": "absent", "text": "probe"}
    probes: list[Probe] = [
        STATUS_PROBE,
        ("GET", "/v1/assistants", None, read),
        ("GET", f"{path}/memories/m0", None, single),
        ("GET", f"{path}/memories/m0/trace", None, single),
        ("POST", f"{path}/search", {"text": "tea"}, single),
        ("POST", f"{path}/list", page, single),
        ("POST", "/v1/list", page | {"assistants": names}, read | {"assistants": names}),
        ("POST", "/v1/list", page | {"assistant_prefix": prefix}, read | {"prefix": prefix}),
        ("POST", f"{path}/batch", {"operations": [update]}, single | {"role": "write"}),
        ("POST", "/v1/list", page | {"assistants": "all"}, {"role": "admin", "prefix": ""}),
    ]
    return rng.choice(probes)


class KeyWorkload:
    """Has its own generators, so that a seed draws the same faults and requests without it."""

    def __init__(self, cluster: Cluster, seed: int) -> None:
        self._cluster = cluster
        self._seed = seed
        self._keys: list[Json] = []
        self._is_stopping = False

    @property
    def _replicas(self) -> list[str]:
        return [replica.name for replica in self._cluster.replicas]

    async def run_during(self, schedule: Awaitable[None]) -> None:
        self._cluster.has_unlisted_entries = True
        async with asyncio.TaskGroup() as tasks:
            for index in range(CREATOR_COUNT):
                tasks.create_task(self._change_keys(index))
            for index in range(len(self._replicas)):
                tasks.create_task(self._probe_replica(index))
            tasks.create_task(self._exceed_rate_limit())
            await schedule
            self._is_stopping = True
        # The listing tells the checkers which changes the second wait has replicated.
        await self._cluster.wait_until_replicated()
        await self._list_keys(self._replicas[0])
        await self._cluster.wait_until_replicated()
        for key in self._keys:
            await asyncio.gather(
                *(self._send_probe(replica, key, STATUS_PROBE) for replica in self._replicas)
            )

    async def _change_keys(self, creator_index: int) -> None:
        rng = random.Random(f"{self._seed}/keys/{creator_index}")
        names = (f"key{creator_index}.{index}" for index in itertools.count())
        while not self._is_stopping:
            body = {"name": next(names), "role": rng.choice(ROLES), **rng.choice(SCOPES)}
            event = {"kind": "create_key", "name": body["name"], "body": body}
            key = await self._send_change(rng, event, "/v1/keys")
            if key:
                self._keys.append(key)
            await asyncio.sleep(rng.uniform(0, MAX_KEY_LIFETIME_S))
            # A second revocation is an operator's repeat, possibly across a partition.
            for _ in range(rng.choice([0, 1, 1, 1, 2]) if key else 0):
                event = {"kind": "revoke_key", "id": key["id"], "body": {"id": key["id"]}}
                await self._send_change(rng, event, f"/v1/keys/{key['id']}/revoke")

    async def _send_change(self, rng: random.Random, event: Json, path: str) -> Json:
        """Returns an empty object if no attempt was acknowledged."""
        headers = {"Idempotency-Key": event["name"]} if "name" in event else {}
        receipt: Json = {}
        for replica in rng.choices(self._replicas, k=rng.randint(1, 3)):
            status, response = await self._send_request(event, replica, "POST", path, headers)
            if status == 200:
                receipt = response
                if rng.random() < 0.8:
                    break
        return receipt

    async def _exceed_rate_limit(self) -> None:
        rng = random.Random(f"{self._seed}/keys/limited")
        body: Json = {"name": "limited", "role": "read", "rate_limit": rng.randint(2, 8)}
        event = {"kind": "create_key", "name": body["name"], "body": body}
        key: Json = {}
        while not self._is_stopping:
            if key := key or await self._send_change(rng, event, "/v1/keys"):
                replica, count = rng.choice(self._replicas), rng.randint(1, 3 * body["rate_limit"])
                probes = (self._send_probe(replica, key, STATUS_PROBE) for _ in range(count))
                await asyncio.gather(*probes)
            await asyncio.sleep(rng.uniform(0, 0.5))

    async def _probe_replica(self, index: int) -> None:
        rng = random.Random(f"{self._seed}/keys/{self._replicas[index]}")
        while not self._is_stopping:
            await asyncio.sleep(REQUEST_INTERVAL_S)
            replica = self._replicas[index % len(self._replicas)]
            listing_ratio = LISTING_RATIO / max(1, len(self._keys) / FREQUENT_LISTING_KEY_COUNT)
            if not self._keys or rng.random() < listing_ratio:
                await self._list_keys(replica)
                continue
            key = rng.choice(self._keys[-RECENT_KEY_COUNT:] if rng.random() < 0.75 else self._keys)
            if rng.random() < 0.03:
                # Not the last character, whose low bits an encoding may ignore.
                text, replacement = key["key"], "1" if key["key"][-2] == "0" else "0"
                key = {"id": None, "key": text[:-2] + replacement + text[-1]}
            await self._send_probe(replica, key, draw_probe(rng))

    async def _list_keys(self, replica: str) -> None:
        await self._send_request({"kind": "list_keys"}, replica, "GET", KEY_LIST_PATH, {})

    async def _send_probe(self, replica: str, key: Json, probe: Probe) -> None:
        method, path, body, access = probe
        event = {"kind": "use_key", "id": key["id"], "body": body, "access": access}
        headers = {"Authorization": f"Bearer {key['key']}"}
        await self._send_request(event, replica, method, path, headers)

    async def _send_request(
        self, event: Json, replica: str, method: str, path: str, headers: dict[str, str]
    ) -> tuple[int, Json]:
        event = event | {"replica": replica, "path": path, "start": time.monotonic()}
        status, response = await self._cluster.transport.send_request(
            replica, method, path, event.get("body"), headers
        )
        event |= {"end": time.monotonic(), "status": status, "response": response}
        self._cluster.recorder.record_event(KEY_STREAM, event)
        return status, response
