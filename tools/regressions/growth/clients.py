"""Clients that send each attempt to a random replica, also to one that is no member yet."""

import asyncio
import json
import math
import random
import time
from collections import Counter
from dataclasses import dataclass, field

import aiohttp

from recallstore._token import decode_timestamp
from tools.harness.growing_cluster import GrowingCluster
from tools.harness.recording import Json
from tools.harness.sharded_cluster import NO_RESPONSE, WAIT_TIMEOUT_S
from tools.regressions.growth.history import History, MemoryKey, Read, Version

NAME_PREFIXES = [f"u/{letter}/" for letter in "bdfhkmpt"]
"""Every client has an assistant under each, so that every split divides its assistants."""
UNKNOWN_STATUSES = {NO_RESPONSE, 504}
RETRYABLE_STATUSES = UNKNOWN_STATUSES | {429, 503}
ATTEMPT_TIMEOUT = aiohttp.ClientTimeout(1)
"""It is below the 2 s of a replication timeout, so that many attempts have unknown outcomes."""
MAX_LIVE_COUNT = 30
ARCHIVE_SIZE = 25
"""The number of memories in each assistant of the archive."""


def decode_token_time(token: str) -> int:
    return max(map(decode_timestamp, token.encode().split(b","))) if token else 0


@dataclass
class Response:
    replica: str
    status: int
    body: Json = field(default_factory=dict)
    shard_id: str | None = None

    def get_error_code(self) -> str:
        return str(self.body.get("error", {}).get("code", self.status))


@dataclass
class Client:
    cluster: GrowingCluster
    rng: random.Random
    violations: list[str] = field(default_factory=list)
    counts: Counter[str] = field(default_factory=Counter)
    version_time: int = 0

    async def send_attempt(
        self, path: str, body: Json | None, headers: dict[str, str], name: str | None = None
    ) -> Response:
        """Sends a GET if `body` is None, and otherwise a POST."""
        name, start = name or self.cluster.choose_replica(self.rng), time.monotonic()
        method, url = "GET" if body is None else "POST", self.cluster.urls[name] + path
        try:
            async with self.cluster.http.request(
                method, url, json=body, headers=headers, timeout=ATTEMPT_TIMEOUT
            ) as raw:
                content = json.loads(await raw.read())
                shard_id = raw.headers.get("Recall-Shard", "s")
                response = Response(name, raw.status, content, shard_id)
                response_time = int(raw.headers.get("Recall-Time", 0))
                self.version_time = max(self.version_time, response_time)
                # Otherwise the session's next key would get `invalid_timestamp`.
                if raw.ok and response_time < decode_token_time(content.get("token", "")):
                    self.violations.append(f"{path} on {name} has a Recall-Time before its token")
        except (aiohttp.ClientError, TimeoutError):
            response = Response(name, NO_RESPONSE)
        self.counts[response.get_error_code()] += 1
        self.cluster.recorder.record_control(
            "attempt", start=start, request=[path, body, headers], response=vars(response)
        )
        return response

    async def send_until_final(
        self, path: str, body: Json | None, headers: dict[str, str], name: str | None = None
    ) -> list[Response]:
        responses, deadline = [], time.monotonic() + WAIT_TIMEOUT_S
        while True:
            responses.append(await self.send_attempt(path, body, headers, name))
            if responses[-1].status not in RETRYABLE_STATUSES:
                return responses
            assert time.monotonic() < deadline, f"{path} with {body} got {responses[-10:]}"
            await asyncio.sleep(0.02)

    async def fetch_answer(
        self, path: str, body: Json | None, headers: dict[str, str], name: str | None = None
    ) -> Response:
        response = (await self.send_until_final(path, body, headers, name))[-1]
        assert response.status == 200, f"{path} with {body} and {headers} got {response}"
        return response

    async def run_step(self) -> None:
        raise NotImplementedError

    async def run_workload(self, stop: asyncio.Event, interval_s: float) -> None:
        while not stop.is_set():
            await self.run_step()
            await asyncio.sleep(interval_s)


@dataclass
class Session(Client):
    """Writes its own memories with timestamped keys, and reads them across the shards."""

    name: str = ""
    token: str = ""
    step: int = 0
    history: History = field(default_factory=History)
    old_tokens: list[str] = field(default_factory=list)
    requests: list[tuple[str, Json, str, Version]] = field(default_factory=list)
    """The path, body, idempotency key and result of each acknowledged write."""

    def get_token_header(self) -> dict[str, str]:
        return {"Recall-Token": self.token} if self.token else {}

    def list_live_keys(self) -> list[MemoryKey]:
        history = self.history
        keys = [key for key, versions in history.versions.items() if versions[-1].text]
        return [key for key in keys if key not in history.unresolved_keys]

    def is_expired(self, response: Response, idempotency_key: str) -> bool:
        """Whether a repeat is refused whose key is older than the run's history retention (T1)."""
        retention_s = self.cluster.tuning.get("history_retention_seconds", math.inf)
        age_s = (self.version_time - int(idempotency_key.split(".")[1])) / 1e9
        is_refused = response.get_error_code() in ("invalid_timestamp", "precondition_failed")
        return is_refused and bool(age_s >= retention_s)

    async def write_memory(self, key: MemoryKey, operation: Json) -> None:
        path = f"/v1/assistants/-/batch?assistant={key[0]}"
        body, key_time = {"operations": [operation | {"id": key[1]}]}, self.version_time
        while True:
            idempotency_key = f"recallstore-v2.{key_time}.{self.rng.getrandbits(128):032x}"
            headers = self.get_token_header() | {"Idempotency-Key": idempotency_key}
            *earlier, response = await self.send_until_final(path, body, headers)
            has_unknown_attempt = any(each.status in UNKNOWN_STATUSES for each in earlier)
            if has_unknown_attempt and self.is_expired(response, idempotency_key):
                self.counts["unresolved write"] += 1
                return self.history.unresolved_keys.add(key)
            if response.get_error_code() != "invalid_timestamp" or has_unknown_attempt:
                break
            key_time = int(response.body["error"]["timestamp"])
        if response.status != 200:
            self.violations.append(f"{path} with {body} got {response} after {earlier}")
            return self.history.unresolved_keys.add(key)
        self.token, receipt = response.body["token"], response.body["receipts"][0]
        del receipt["token"]
        if receipt.get("superseded") and not has_unknown_attempt:
            self.violations.append(f"{path} with {body} was superseded: {response}")
        version = Version(self.step, operation.get("text"), receipt, has_unknown_attempt)
        self.history.versions.setdefault(key, []).append(version)
        self.requests.append((path, body, idempotency_key, version))
        self.counts["retried write" if has_unknown_attempt else "write"] += 1

    async def change_random_memory(self) -> None:
        live_keys, choice = self.list_live_keys(), self.rng.random()
        if len(live_keys) > MAX_LIVE_COUNT or (live_keys and choice > 0.85):
            return await self.write_memory(self.rng.choice(live_keys), {"op": "delete"})
        key = self.rng.choice(NAME_PREFIXES) + self.name, str(self.step)
        operation = {"op": "put", "metadata": {"session": self.name}}
        if live_keys and choice < 0.3:
            key = self.rng.choice(live_keys)
            operation = {"op": "update", "if_match": self.history.versions[key][-1].receipt["etag"]}
        elif live_keys and choice < 0.5:
            key = self.rng.choice(sorted(self.history.versions.keys()))
        await self.write_memory(key, operation | {"text": f"note {self.step} of {key[0]}"})

    async def repeat_write(self, is_converged: bool) -> None:
        """The key precedes the token, so only a replica that holds an attempt accepts it."""
        path, body, idempotency_key, version = self.rng.choice(self.requests)
        headers = self.get_token_header() | {"Idempotency-Key": idempotency_key}
        response = (await self.send_until_final(path, body, headers))[-1]
        lacks_attempt = response.get_error_code() == "invalid_timestamp" and not is_converged
        if lacks_attempt or self.is_expired(response, idempotency_key):
            return
        receipt = response.body.get("receipts", [{}])[0]
        names = ["etag"] if version.has_unknown_attempt else ["etag", "origin", "sequence"]
        if not receipt.get("replayed") or any(receipt[n] != version.receipt[n] for n in names):
            self.violations.append(f"the repeat of {version} got {response}")
        self.counts["replayed write"] += 1

    def select_assistants(self) -> Json:
        if self.rng.random() < 0.5:
            return {"assistant_prefix": "u/", "filter": {"session": self.name}}
        return {"assistants": [prefix + self.name for prefix in NAME_PREFIXES]}

    async def search_memories(self, has_token: bool, name: str | None = None) -> None:
        body = self.select_assistants() | {"text": "note", "k": 1000}
        headers = self.get_token_header() if has_token else {}
        response = await self.fetch_answer("/v1/search?full_watermark=true", body, headers, name)
        answer, description = response.body, f"search of {self.name} on {response.replica}"
        watermarks = answer.get("shard_watermarks") or {response.shard_id: answer["watermark"]}
        read = Read(description, self.step, has_token, answer["results"], watermarks)
        self.history.reads.append(read)
        self.token = answer["token"] if has_token else self.token

    async def list_memories(self) -> None:
        order, memories = self.rng.choice(["id", "newest"]), []
        body = self.select_assistants() | {"order": order, "limit": self.rng.randint(5, 20)}
        while body.get("cursor", "") is not None:
            page = (await self.fetch_answer("/v1/list", body, self.get_token_header())).body
            memories += page["memories"]
            self.token, body["cursor"] = page["token"], page["next_cursor"]
        self.history.reads.append(Read(f"list by {order}", self.step, True, memories, {}))

    async def run_step(self) -> None:
        self.step += 1
        await self.change_random_memory()
        self.step += 1
        if (choice := self.rng.random()) < 0.1:
            await self.list_memories()
        elif choice < 0.2 and self.requests:
            await self.repeat_write(is_converged=False)
            self.old_tokens.append(self.token)
        else:
            await self.search_memories(has_token=choice < 0.6)


@dataclass
class ArchiveReader(Client):
    """Reads assistants that never change, so every page must equal the one before the growth."""

    expected_pages: dict[str, list[Json]] = field(default_factory=dict)
    """For each request as JSON, its items. A request has the cursor of the one-shard cluster."""

    async def write_archive(self) -> None:
        for assistant in (prefix + "archive" for prefix in NAME_PREFIXES):
            texts = [f"record {index} of {assistant}" for index in range(ARCHIVE_SIZE)]
            puts = [
                {"op": "put", "id": text, "text": text, "metadata": {"session": "archive"}}
                for text in texts
            ]
            path = f"/v1/assistants/-/batch?assistant={assistant}"
            await self.fetch_answer(path, {"operations": puts}, {})

    async def write_bulk_data(self, mebibyte_count: int) -> None:
        """Makes each copy and cleanup last long enough for a fault to interrupt it."""
        for index in range(mebibyte_count):
            assistant = self.rng.choice(NAME_PREFIXES) + "bulk"
            content = {"text": f"bulk of {assistant}", "metadata": {"padding": "x" * 4096}}
            puts = [{"op": "put", "id": f"{index}.{each}"} | content for each in range(256)]
            path = f"/v1/assistants/-/batch?assistant={assistant}"
            await self.fetch_answer(path, {"operations": puts}, {})

    async def record_answers(self, queries: list[Json]) -> None:
        selection = {"assistant_prefix": "u/", "filter": {"session": "archive"}}
        for query in queries:
            body = selection | query | {"k": 20}
            response = await self.fetch_answer("/v1/search", body, {})
            self.expected_pages[json.dumps(["/v1/search", body])] = response.body["results"]
        for order in "id", "newest":
            body = selection | {"order": order, "limit": 17}
            while body.get("cursor", "") is not None:
                page = (await self.fetch_answer("/v1/list", body, {})).body
                self.expected_pages[json.dumps(["/v1/list", body])] = page["memories"]
                body["cursor"] = page["next_cursor"]

    async def run_step(self) -> None:
        request, expected = self.rng.choice(list(self.expected_pages.items()))
        response = await self.fetch_answer(*json.loads(request), {})
        if response.body.get("results", response.body.get("memories")) != expected:
            self.violations.append(f"{request} has changed: {response}")
        self.counts["archive read"] += 1


@dataclass
class KeyAdministrator(Client):
    """Creates keys and revokes every second one."""

    active_keys: list[str] = field(default_factory=list)
    revoked_keys: list[str] = field(default_factory=list)
    confirmed_keys: list[str] = field(default_factory=list)
    """The revoked keys whose receipt had no pending replica or shard."""

    async def use_key(self, key: str, name: str | None = None) -> Response:
        body = {"assistants": [self.rng.choice(NAME_PREFIXES) + "archive"]}
        return await self.send_attempt("/v1/count", body, {"Authorization": f"Bearer {key}"}, name)

    async def run_step(self) -> None:
        created = await self.fetch_answer("/v1/keys", {"role": "read"}, {})
        key_id, key = created.body["id"], created.body["key"]
        if self.rng.random() < 0.5:
            return self.active_keys.append(key)
        path, headers = f"/v1/keys/{key_id}/revoke", {"Recall-Token": created.body["token"]}
        receipt = (await self.fetch_answer(path, {"id": key_id}, headers, created.replica)).body
        self.revoked_keys.append(key)
        if not (receipt["pending_replicas"] or receipt.get("pending_shards")):
            self.confirmed_keys.append(key)
            self.counts["confirmed revocation"] += 1
        for key in self.confirmed_keys[-2:] * 3:
            if (response := await self.use_key(key)).status == 200:
                self.violations.append(f"a revoked key was accepted: {response}")
