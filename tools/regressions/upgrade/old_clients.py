"""Sessions of the earlier release's Python client and CLI, with an API key of that release."""

import asyncio
import contextlib
import json
import os
import subprocess
import sys
import time
from collections.abc import AsyncIterator
from dataclasses import dataclass, field
from pathlib import Path

from tools.harness.recording import Json
from tools.harness.sharded_cluster import WAIT_TIMEOUT_S
from tools.regressions.growth.clients import NAME_PREFIXES, Session
from tools.regressions.growth.history import MemoryKey, Read, Version

UNAVAILABLE_EXIT_CODE = 3
UNKNOWN_EXIT_CODE = 4


@dataclass
class ReleaseSession(Session):
    """Its subclasses send the calls. The inherited methods can continue its token over HTTP."""

    region: str = ""
    api_key: str = ""
    identities: dict[tuple[str, int, str], str] = field(default_factory=dict)
    """The vector id of each origin, sequence and ETag that a read returned."""

    def list_urls(self) -> list[str]:
        names = self.cluster.list_serving_replicas()
        names.sort(key=lambda name: self.cluster.replicas[name].region != self.region)
        return [self.cluster.urls[name] for name in names]

    async def send_call(self, key: MemoryKey, operation: Json) -> Json:
        """Returns `result`, or an `error` of `unknown`, `unavailable` or `failed`."""
        raise NotImplementedError

    async def call_until_final(self, key: MemoryKey, operation: Json) -> Json:
        deadline = time.monotonic() + WAIT_TIMEOUT_S
        while True:
            start = time.monotonic()
            response = await self.send_call(key, operation)
            self.cluster.recorder.record_control(
                "call", session=self.name, start=start, call=[key, operation], response=response
            )
            self.counts[f"{type(self).__name__} {response.get('error', 'success')}"] += 1
            if "error" not in response:
                return response["result"]
            is_retryable = response["error"] != "failed" and time.monotonic() < deadline
            assert is_retryable, f"{operation} on {key} of {self.name} got {response}"
            if response["error"] == "unknown":
                operation = operation | {"idempotency_key": response["idempotency_key"]}

    async def write_memory(self, key: MemoryKey, operation: Json) -> None:
        receipt = await self.call_until_final(key, operation)
        # The client does not report whether it has sent several attempts.
        version = Version(self.step, operation.get("text"), receipt, has_unknown_attempt=True)
        self.history.versions.setdefault(key, []).append(version)

    async def run_step(self) -> None:
        self.step += 1
        await self.change_random_memory()
        self.step += 1
        operation, memories = {"op": self.rng.choice(["list", "search"])}, []
        if self.rng.random() < 0.7:
            return
        for assistant in (prefix + self.name for prefix in NAME_PREFIXES):
            memories += await self.call_until_final((assistant, ""), operation)
        self.history.reads.append(Read(operation["op"], self.step, True, memories, {}))
        self.old_tokens.append(self.token)

    def check_vector_ids(self) -> None:
        for memory in (memory for read in self.history.reads for memory in read.memories):
            identity = memory["origin"], memory["sequence"], memory["etag"]
            if self.identities.setdefault(identity, memory["vector_id"]) != memory["vector_id"]:
                self.violations.append(f"{memory} had the vector id {self.identities[identity]}")


@dataclass
class PythonSession(ReleaseSession):
    process: asyncio.subprocess.Process | None = None

    @contextlib.asynccontextmanager
    async def run_process(self, package_directory: Path) -> AsyncIterator[None]:
        self.process = await asyncio.create_subprocess_exec(
            *(sys.executable, "-S", Path(__file__).with_name("client_process.py")),
            env={"PYTHONPATH": str(package_directory), "RECALLSTORE_API_KEY": self.api_key},
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            limit=1 << 24,
        )
        try:
            yield
        finally:
            self.process.stdin.close()
            await self.process.wait()

    async def send_call(self, key: MemoryKey, operation: Json) -> Json:
        options = {name: value for name, value in operation.items() if name != "op"}
        method, arguments = f"{operation['op']}_memory", key
        if operation["op"] in ("list", "search"):
            method, arguments = f"{operation['op']}_memories", key[:1]
            options = {} if operation["op"] == "list" else {"text": "note", "k": 100}
        call = {"method": method, "arguments": arguments, "options": options}
        call |= {"urls": self.list_urls(), "token": self.token}
        self.process.stdin.write(json.dumps(call).encode() + b"\n")
        response = json.loads(await self.process.stdout.readline())
        self.token = response["token"]
        if operation["op"] == "search" and "result" in response:
            response["result"] = response["result"]["results"]
        return response


@dataclass
class CliSession(ReleaseSession):
    binary: Path = Path()

    def build_arguments(self, key: MemoryKey, operation: Json) -> list[str]:
        match operation:
            case {"op": "put", "text": text, "metadata": metadata}:
                return ["add", key[0], text, f"--id={key[1]}", f"--metadata={json.dumps(metadata)}"]
            case {"op": "update", "text": text, "if_match": etag}:
                return ["update", *key, f"--text={text}", f"--if-match={etag}"]
            case {"op": "delete"}:
                return ["delete", *key]
            case {"op": "list"}:
                return ["list", key[0]]
        return ["search", key[0], "note", "-k100"]

    async def send_call(self, key: MemoryKey, operation: Json) -> Json:
        command = [self.binary, *self.build_arguments(key, operation), "--json"]
        command += [f"--url={','.join(self.list_urls())}"]
        command += [f"--token={self.token}"] if self.token else []
        if idempotency_key := operation.get("idempotency_key"):
            command.append(f"--idempotency-key={idempotency_key}")
        environment = os.environ | {"RECALLSTORE_API_KEY": self.api_key}
        result = await asyncio.to_thread(
            subprocess.run, command, env=environment, capture_output=True, text=True
        )
        if result.returncode == UNKNOWN_EXIT_CODE:
            return json.loads(result.stdout) | {"error": "unknown"}
        if result.returncode:
            error = "unavailable" if result.returncode == UNAVAILABLE_EXIT_CODE else "failed"
            return {"error": error, "message": result.stderr}
        response = json.loads(result.stdout)
        self.token = response["token"]
        return {"result": response.get("memories", response.get("results", response))}
