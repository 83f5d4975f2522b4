"""The usual workload, with the tokens, retries and failover of the Python client."""

import asyncio
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from operator import methodcaller
from typing import Any

import msgspec

import recallstore
from tools.blackbox.driver.generator import RequestGenerator
from tools.blackbox.driver.session import Session, Write
from tools.blackbox.driver.workload import Client, Workload, WorkloadOptions
from tools.blackbox.python_client.calls import build_read_call, build_write_call, iterate_results
from tools.blackbox.python_client.interception import (
    Call,
    InterceptedAsyncClient,
    InterceptedClient,
    current_call,
)
from tools.harness.recording import Json, Outcome, Recorder, classify_outcome, get_tenant
from tools.harness.transport import Transport

# All other fields of a recorded success are those that the client returned to its caller.
UNRETURNED_FIELDS = {"watermark", "next_cursor", "replayed"}

AnyClient = recallstore.Client | recallstore.AsyncClient


class PythonWorkload(Workload):
    def __init__(self, transport: Transport, recorder: Recorder, options: WorkloadOptions) -> None:
        super().__init__(transport, recorder, options)
        # A blocking call takes one thread, and one more for each attempt in flight.
        executor = ThreadPoolExecutor(4 * options.session_count + 1)
        asyncio.get_running_loop().set_default_executor(executor)
        self._unknown_calls: dict[bytes, Call] = {}
        self._clients = {replica: self._create_clients(replica) for replica in self.replicas}

    def set_members(self, urls: dict[str, str]) -> None:
        """The product's clients do not discover members."""

    def _create_clients(self, replica: str) -> list[AnyClient]:
        endpoints, index = self._transport.endpoints, self.replicas.index(replica)
        urls = [endpoints.urls[each] for each in self.replicas[index:] + self.replicas[:index]]
        # With the short timeout, some writes end as unknown.
        return [
            client_type(urls, endpoints.api_key, timeout=timeout)
            for client_type in (InterceptedClient, InterceptedAsyncClient)
            for timeout in (0.5, 10)
        ]

    def create_client(self, name: str, rng: RequestGenerator) -> Client:
        clients = {replica: rng.choice(self._clients[replica]) for replica in self.replicas}
        session = PythonSession(
            name,
            self._transport,
            self._recorder,
            clients=clients,
            rng=rng,
            tasks=self.tasks,
            unknown_calls=self._unknown_calls,
        )
        return PythonClient(self, session, rng)


class PythonClient(Client):
    async def _run_write(self, write: Write) -> None:
        if self._rng.draw_bool(self._workload.options.region_durability_ratio):
            write.durability = "region"
        event = await self._session.send_write(write, [self._draw_replica()])
        if "id" in event["response"] and self._rng.draw_bool(0.25):
            replica = self._rng.choice(self._workload.replicas)
            query = {"id": event["response"]["id"]}
            await self._session.send_read("get", replica, [write.assistant], query)


@dataclass(kw_only=True)
class PythonSession(Session):
    clients: dict[str, AnyClient]
    """For each replica, a client that prefers it. The session hands its token between them."""
    rng: RequestGenerator
    tasks: asyncio.TaskGroup
    unknown_calls: dict[bytes, Call]
    merged_sessions: list[tuple[str, float | None]] = field(default_factory=list)

    async def send_write(
        self, write: Write, replicas: Iterable[str], is_in_doubt: bool = False
    ) -> Json:
        fields = {name: value for name, value in vars(write).items() if value is not None}
        fields["merged_sessions"] = list(self.merged_sessions)
        call_method = build_write_call(write, self.transport.endpoints.dimension)
        call = self._create_call(write.assistant, {"type": "write", **fields})
        results, outcome = await self._run_call(call, next(iter(replicas)), call_method)
        assert outcome is compute_outcome(call), f"the client reported {outcome} for {call}"
        if outcome is Outcome.ACKNOWLEDGED:
            (result,) = results
            replace_response(
                call.events[-1], {"receipts": result} if write.kind == "batch" else result
            )
        return record_events(call)

    async def send_read(
        self, kind: str, replica: str, assistants: list[str], query: Json, **context: Any
    ) -> Json:
        if kind == "conflicts":
            return await super().send_read(kind, replica, assistants, query)
        fields = {"type": "read", "kind": kind, "assistants": assistants, "query": query}
        call = self._create_call(assistants[0], fields)
        if page_size := query.get("limit", 0):
            query = query | {
                "page_size": page_size,
                "limit": page_size * context.get("page_count", 1),
            }
        call_method = build_read_call(
            kind, assistants[0], query, self.transport.endpoints.dimension
        )
        results, outcome = await self._run_call(call, replica, call_method)
        successes = [event for event in call.events if event["status"] == 200]
        if kind == "list":
            # Each recorded page would pass the checkers even if the client ignored its cursor.
            if outcome is Outcome.ACKNOWLEDGED and successes[-1]["response"]["next_cursor"]:
                assert len(results) == query["limit"], f"the client ended a listing early: {call}"
            replace_pages(successes, results, page_size)
        elif kind == "count":
            for event, count in zip(successes, results, strict=True):
                replace_response(event, {"count": count})
        else:
            for event, result in zip(successes, filter(None, results), strict=True):
                replace_response(event, result)
        return record_events(call)

    async def list_pages(
        self, replica: str, assistants: list[str], query: Json, page_limit: int
    ) -> bool:
        event = await self.send_read("list", replica, assistants, query, page_count=page_limit)
        return "memories" in event["response"] and not event["response"]["next_cursor"]

    def _create_call(self, assistant: str, fields: Json) -> Call:
        def record_event(event: Json) -> None:
            self.recorder.record_event(get_tenant(assistant), event)

        names = {url: name for name, url in self.transport.endpoints.urls.items()}
        return Call(
            fields | {"session": self.name},
            names,
            self.rng,
            self.tasks,
            record_event,
            self.unknown_calls,
            self.merged_sessions,
        )

    async def _run_call(
        self, call: Call, replica: str, call_method: methodcaller
    ) -> tuple[list[Any], Outcome]:
        current_call.set(call)
        client = self.clients[replica].create_session(self.token or "")
        results = []
        try:
            async for result in iterate_results(client, call_method, call.fields["kind"] == "list"):
                results.append(msgspec.to_builtins(result))
        except recallstore.RefusedError:
            return results, Outcome.REFUSED
        except recallstore.UnknownOutcomeError:
            self.unknown_calls[call.idempotency_key] = call
            return results, Outcome.UNKNOWN
        finally:
            self.token = client.token
            call.finished.set()
        return results, Outcome.ACKNOWLEDGED


def compute_outcome(call: Call) -> Outcome:
    outcomes = [classify_outcome(event["status"], event["response"]) for event in call.events]
    if outcomes[-1:] == [Outcome.ACKNOWLEDGED]:
        return Outcome.ACKNOWLEDGED
    is_in_doubt = call.delayed_count or set(outcomes) - {Outcome.REFUSED}
    return Outcome.UNKNOWN if is_in_doubt else Outcome.REFUSED


def replace_response(event: Json, result: Json) -> None:
    response = event["response"]
    event["response"] = {
        name: response[name] for name in UNRETURNED_FIELDS & set(response)
    } | result


def replace_pages(events: list[Json], memories: list[Json], page_size: int) -> None:
    for index, event in enumerate(events):
        start = index * page_size
        end = None if event is events[-1] else start + page_size
        replace_response(event, {"memories": memories[start:end]})
        if index:
            event["start_key"] = memories[start - 1]["assistant"], memories[start - 1]["id"]
            event["query"] = event["query"] | {
                "cursor": events[index - 1]["response"]["next_cursor"]
            }


def record_events(call: Call) -> Json:
    """Returns the last event."""
    for event in call.events:
        call.record_event(event)
    return call.events[-1] if call.events else {"response": {}}
