"""The retry rule and failover, with scripted responses and a virtual clock."""

import base64
import itertools
import json
import pickle
import random
import re
from pathlib import Path

import pytest

from recallstore import (
    Delete,
    Put,
    RefusedError,
    SessionWriteLostError,
    UnavailableError,
    UnknownOutcomeError,
    Update,
)
from recallstore._dispatch import Dispatcher
from recallstore._session import Session
from recallstore._settings import load_settings
from recallstore._steps import NoResponse, Response
from recallstore._token import SessionToken

URLS = [f"http://127.0.0.1:{port}" for port in (1, 2, 3)]
MILLISECOND = 1_000_000
RECEIPT = {"id": "m", "origin": "r1-1.1", "sequence": 1, "etag": "e", "token": "t"}
NO_RESPONSES = {
    "not_sent": NoResponse("connection refused", was_sent=False),
    "lost": NoResponse("connection reset", was_sent=True),
    "timeout": NoResponse("timed out", was_sent=True, is_timeout=True),
}
IN_DOUBT = ["lost", "timeout", "replication_timeout", "proxy_error"]
REFUSALS = ["not_sent", "no_peer", "overloaded", "rate_limited", "invalid_timestamp"]
REQUIRED_TIMESTAMP = 2 * 10**18


class Simulation:
    def __init__(self, urls=URLS, region=None, timeout=10, clock_skews=None):
        self.time = 0.0
        self.clock_skews = clock_skews or {}
        self.time_sample = None
        self.status_result = "ok"
        self.status_request_count = 0
        self.response_delay_s = 0
        self.attempts = []
        settings = load_settings(urls, "key", None, region, None)
        dispatcher = Dispatcher(settings, timeout, lambda: self.time)
        self.session = Session(dispatcher, SessionToken(), "replica")

    def run_write(self, results, assistant="a", **options):
        return self.run_steps(self.session.delete_memory(assistant, "m", **options), results)

    def run_put(self, results, **options):
        steps = self.session.put_memory("a", "m", "text", durability="region", **options)
        return self.run_steps(steps, results)

    def run_update(self, results, id="m"):
        return self.run_steps(self.session.put_memory("a", id, "text", if_match="*"), results)

    def run_steps(self, steps, results):
        results, completion = iter(results), None
        self.attempts = []
        while True:
            try:
                step = steps.send(completion)
            except StopIteration as stop:
                return stop.value
            if step.attempts:
                (attempt,) = step.attempts
                completion = attempt, self.send_attempt(attempt, results)
            else:
                self.time += step.timeout_s + 1e-9
                completion = None

    def send_attempt(self, attempt, results):
        if attempt.target == b"/v1/status":
            self.status_request_count += 1
            return self.build_result(attempt, self.status_result)
        name = next(results)
        now = self.time_sample[0] + round((self.time - self.time_sample[1]) * 1e9)
        headers = {key.decode(): value.decode() for key, value in attempt.headers}
        self.attempts.append({**headers, "url": attempt.address.url, "now": now, "result": name})
        return self.build_result(attempt, name)

    def build_result(self, attempt, name):
        self.time += attempt.timeout_s if name == "timeout" else 0.0002
        if name in NO_RESPONSES:
            return NO_RESPONSES[name]
        if name == "proxy_error":
            return Response(503, [], b"<html>\xff</html>")
        skew = self.clock_skews.get(attempt.address.url, 0)
        self.time_sample = 10**18 + round((self.time + skew) * 1e9), self.time
        error = {
            "code": name,
            "message": f"message of {name}",
            "outcome": "unknown" if name == "replication_timeout" else "refused",
            "retryable": name in IN_DOUBT + REFUSALS,
        }
        status, body = (
            (200, RECEIPT | {"receipts": [RECEIPT]}) if name == "ok" else (503, {"error": error})
        )
        if name == "invalid_timestamp":
            status = 409
            error |= {"retryable": False, "timestamp": str(REQUIRED_TIMESTAMP)}
        if name == "session_write_lost":
            status, body["token"] = 410, "reduced"
        headers = [(b"recall-time", b"%d" % self.time_sample[0])]
        self.time += self.response_delay_s
        return Response(status, headers, json.dumps(body).encode())

    def list_urls(self):
        return [attempt["url"] for attempt in self.attempts]


def parse_timestamp(key):
    return int(re.fullmatch(r"recallstore-v2\.(\d+)\.[0-9a-f]{32}", key)[1])


def encode_token(timestamp_ns):
    groups = [timestamp_ns >> shift & 0x7F for shift in range(0, timestamp_ns.bit_length(), 7)]
    content = bytes([*(group | 0x80 for group in groups[:-1]), groups[-1], 0xFF, 0xFF])
    return base64.urlsafe_b64encode(content).decode().rstrip("=")


def check_retry_rule(attempts):
    is_in_doubt, used_keys = False, set()
    for previous, attempt in itertools.pairwise([{"result": None}, *attempts]):
        key = attempt["Idempotency-Key"]
        is_first = not is_in_doubt and previous["result"] != "invalid_timestamp"
        assert attempt.get("Recall-First-Attempt") == ("true" if is_first else None)
        assert (key in used_keys) == is_in_doubt
        if is_in_doubt:
            assert key == previous["Idempotency-Key"]
        elif is_first:
            assert 0 <= parse_timestamp(key) - attempt["now"] <= 500 * MILLISECOND + 1000
        else:
            assert (parse_timestamp(key), attempt["url"]) == (REQUIRED_TIMESTAMP, previous["url"])
        is_in_doubt |= attempt["result"] in IN_DOUBT
        used_keys.add(key)


def test_random_failures_follow_the_retry_rule_and_report_the_outcome():
    rng = random.Random(1)
    seen_outcomes = set()
    for _ in range(1000):
        simulation = Simulation(clock_skews={url: rng.uniform(-1, 1) for url in URLS})
        failures = rng.choices(rng.sample(IN_DOUBT + REFUSALS, 3), k=rng.randrange(10))
        last_result = rng.choice(["ok", "no_peer", "invalid_request"])
        outcome = None
        try:
            simulation.run_write(itertools.chain(failures, itertools.repeat(last_result)))
        except (RefusedError, UnknownOutcomeError) as error:
            outcome = type(error)
        check_retry_rule(simulation.attempts)
        results = [attempt["result"] for attempt in simulation.attempts]
        if results[-1] == "ok":
            assert outcome is None
        elif set(results) & set(IN_DOUBT):
            assert outcome is UnknownOutcomeError
        else:
            assert outcome is (RefusedError if "invalid_request" in results else UnavailableError)
        assert simulation.time <= 10.001
        seen_outcomes.add(outcome)
    assert len(seen_outcomes) == 4


def test_unknown_outcome_has_the_idempotency_key_also_after_pickling():
    simulation = Simulation()
    with pytest.raises(UnknownOutcomeError, match="message of precondition_failed") as raised:
        simulation.run_write(["lost", "precondition_failed"])
    error = pickle.loads(pickle.dumps(raised.value))
    assert error.idempotency_key == simulation.attempts[0]["Idempotency-Key"]


def test_key_of_the_caller_is_never_replaced():
    simulation, key = Simulation(), "recallstore-v2.1.k"
    with pytest.raises(RefusedError, match="message of invalid_timestamp"):
        simulation.run_write(["no_peer", "invalid_timestamp"], idempotency_key=key)
    assert [attempt["Idempotency-Key"] for attempt in simulation.attempts] == [key, key]
    assert not any("Recall-First-Attempt" in attempt for attempt in simulation.attempts)


def test_opaque_key_keeps_its_time_while_an_attempt_is_in_doubt():
    simulation = Simulation()
    simulation.run_write(["invalid_timestamp", "lost", "ok"], idempotency_key="k")
    first, *retries = simulation.attempts
    assert (first["Recall-Key-Time"], first["Recall-First-Attempt"]) == (str(first["now"]), "true")
    for retry in retries:
        assert (retry["Idempotency-Key"], int(retry["Recall-Key-Time"])) == (
            "k",
            REQUIRED_TIMESTAMP,
        )
        assert "Recall-First-Attempt" not in retry


@pytest.mark.parametrize("has_precise_sample", [False, True])
@pytest.mark.parametrize("response_delay_s", [0.015, 0.4])
def test_slow_response_does_not_backdate_the_next_key(has_precise_sample, response_delay_s):
    simulation = Simulation()
    if has_precise_sample:
        simulation.run_write(["ok"])
    simulation.response_delay_s = response_delay_s
    simulation.run_write(["ok"])
    started_at_ns = 10**18 + round(simulation.time * 1e9)
    simulation.run_write(["ok"])
    assert parse_timestamp(simulation.attempts[0]["Idempotency-Key"]) >= started_at_ns


def test_lead_of_keys_does_not_grow_with_the_latency_of_writes():
    simulation = Simulation()

    def commit_slowly():
        simulation.time += 0.015
        yield "ok"

    for _ in range(800):
        started_at_ns = 10**18 + round(simulation.time * 1e9)
        simulation.run_write(commit_slowly())
        lead_ns = parse_timestamp(simulation.attempts[0]["Idempotency-Key"]) - started_at_ns
        assert 0 <= lead_ns < MILLISECOND
    assert simulation.status_request_count == 3


def test_erase_delete_by_filter_and_new_key_fetch_the_time():
    simulation = Simulation()
    simulation.run_write(["ok"])
    session = simulation.session
    simulation.run_steps(session.create_idempotency_key(), [])
    for steps in (session.erase_assistant("a"), session.delete_matching("a", {"n": 1})):
        with pytest.raises(RefusedError):
            simulation.run_steps(steps, ["invalid_request"])
    assert simulation.status_request_count == 4


@pytest.mark.parametrize("key", [None, "opaque"])
def test_update_follows_a_successful_repeat_of_an_unknown_write(key):
    simulation = Simulation()
    with pytest.raises(UnknownOutcomeError):
        simulation.run_put(itertools.repeat("lost"), idempotency_key=key)
    original = simulation.attempts[-1]
    simulation.run_update(["ok"], "other-id")
    with pytest.raises(UnavailableError, match="the update was not sent"):
        simulation.run_update(itertools.repeat("lost"))
    assert not any("If-Match" in attempt for attempt in simulation.attempts)
    simulation.run_update(["ok", "ok"])
    repeat, update = simulation.attempts
    for name in ("Idempotency-Key", "Recall-Key-Time", "Recall-Token", "Recall-First-Attempt"):
        assert repeat.get(name) == original.get(name)
    assert "Recall-Durability" not in repeat
    assert "If-Match" in update
    simulation.run_update(["ok"])


def test_unknown_delete_is_not_repeated():
    simulation = Simulation()
    with pytest.raises(UnknownOutcomeError):
        simulation.run_steps(simulation.session.delete_memory("a", "m"), itertools.repeat("lost"))
    simulation.run_update(["ok", "ok"])
    assert "If-Match" in simulation.attempts[0]


def test_update_fails_until_an_unknown_batch_with_a_delete_is_repeated():
    simulation = Simulation()
    operations = [Put("m", "text"), Update("m", metadata={}), Delete("other-id")]
    batch = simulation.session.write_batch("a", operations)
    with pytest.raises(UnknownOutcomeError) as unknown:
        simulation.run_steps(batch, itertools.repeat("lost"))
    key = unknown.value.idempotency_key
    simulation.run_update(["ok"], "other-id")
    with pytest.raises(UnavailableError, match=key):
        simulation.run_update(["ok"])
    assert simulation.attempts == []
    repeat = simulation.session.write_batch("a", operations, idempotency_key=key)
    simulation.run_steps(repeat, ["ok"])
    simulation.run_update(["ok"])


def test_refused_superseded_or_expired_write_is_not_repeated():
    simulation = Simulation()
    with pytest.raises(UnavailableError):
        simulation.run_put(itertools.repeat("no_peer"))
    simulation.run_update(["ok"])
    for is_expired in (False, True):
        with pytest.raises(UnknownOutcomeError):
            simulation.run_put(itertools.repeat("lost"))
        if is_expired:
            simulation.time += 3601
        else:
            simulation.run_write(["ok"])
        simulation.run_update(["ok"])
        assert "If-Match" in simulation.attempts[0]


def test_write_in_doubt_looks_for_a_replica_that_accepts_its_timestamp():
    simulation = Simulation()
    simulation.run_write(["lost", "invalid_timestamp", "invalid_timestamp", "ok"])
    assert simulation.list_urls() == [*URLS, URLS[1]]


@pytest.mark.parametrize(("offset_ms", "is_raised"), [(-100, False), (400, True), (10**8, True)])
def test_timestamp_exceeds_that_of_every_part_of_the_token(offset_ms, is_raised):
    simulation = Simulation()
    token_timestamp = 10**18 + offset_ms * MILLISECOND
    for part in (encode_token(token_timestamp), encode_token(1), "?"):
        simulation.session.token.merge_response((), part.encode())
    simulation.run_write(["lost", "ok"])
    attempt, retry = simulation.attempts
    assert "Recall-First-Attempt" not in retry
    assert retry["Recall-Token"] == attempt["Recall-Token"]
    expected = token_timestamp + 1000 if is_raised else attempt["now"]
    assert parse_timestamp(attempt["Idempotency-Key"]) == expected


def test_lost_write_is_raised_once_and_never_hides_an_unknown_outcome():
    simulation = Simulation()
    simulation.run_write(["ok"])
    with pytest.raises(UnknownOutcomeError):
        simulation.run_write(["lost", "session_write_lost"])
    with pytest.raises(SessionWriteLostError):
        simulation.run_write(["session_write_lost"])
    assert simulation.attempts[0]["Recall-Token"] == "t"
    simulation.run_write(["ok"])
    assert simulation.attempts[0]["Recall-Token"] == "reduced"


def test_error_reports_a_replica_answer_rather_than_a_connection_failure():
    simulation = Simulation()
    with pytest.raises(UnavailableError, match="message of no_peer") as raised:
        simulation.run_write(itertools.chain(["no_peer"], itertools.repeat("not_sent")))
    assert raised.value.code == "no_peer"
    assert len(simulation.attempts) < 100


def test_server_time_is_fetched_when_stale_even_if_the_status_is_forbidden():
    simulation = Simulation()
    simulation.status_result = "forbidden"
    for idle_seconds, expected_count in [(0, 1), (4, 1), (4, 2), (6, 3)]:
        simulation.time += idle_seconds
        simulation.run_write(["ok"])
        assert simulation.status_request_count == expected_count


def test_write_is_refused_if_the_server_time_cannot_be_fetched():
    simulation = Simulation()
    simulation.status_result = "lost"
    with pytest.raises(UnavailableError, match="connection reset"):
        simulation.run_write([])


def test_first_attempt_outlasts_the_lock_timeout_of_a_replica():
    """Otherwise the refusal after that timeout would arrive too late, and be an unknown outcome."""
    source = Path(__file__).parents[3] / "crates/server/src/http/conditional_writes.rs"
    match = re.search(r"LOCK_TIMEOUT: Duration = Duration::from_secs\((\d+)\)", source.read_text())
    simulation = Simulation()
    simulation.run_write(["timeout", "ok"])
    assert simulation.time >= int(match[1]) + 1


def test_failed_replica_is_avoided_and_later_probed():
    simulation = Simulation()
    simulation.run_write(["timeout", "ok"])
    assert simulation.list_urls() == URLS[:2]
    for idle_seconds, expected_url in [(0, URLS[1]), (1, URLS[0]), (0, URLS[0])]:
        simulation.time += idle_seconds
        simulation.run_write(["ok"])
        assert simulation.list_urls() == [expected_url]


def test_rate_limit_causes_backoff_instead_of_failover():
    simulation = Simulation()
    simulation.run_write(["rate_limited"] * 6 + ["ok"])
    assert set(simulation.list_urls()) == {URLS[0]}
    assert simulation.time > 0.5


def test_assistants_spread_over_the_preferred_region_which_is_left_last():
    simulation = Simulation({"far": URLS[0], "near": URLS[1:]}, region="near")
    used_urls = set()
    for index in range(20):
        simulation.run_write(["ok"], f"assistant-{index}")
        used_urls.update(simulation.list_urls())
    assert used_urls == set(URLS[1:])
    simulation.run_write(["not_sent", "not_sent", "ok"])
    assert simulation.list_urls()[2] == URLS[0]


def test_token_stays_complete_with_at_most_one_part_per_concurrent_request():
    rng = random.Random(1)
    token, in_flight = SessionToken(), []
    writes_of_part, acknowledged = {}, set()
    for write in range(500):
        while len(in_flight) < rng.randint(1, 8):
            in_flight.append(token.parts)
        sent_parts = in_flight.pop(rng.randrange(len(in_flight)))
        received = b"%d" % write
        writes_of_part[received] = {write}.union(*map(writes_of_part.get, sent_parts))
        token.merge_response(sent_parts, received)
        acknowledged.add(write)
        assert set().union(*map(writes_of_part.get, token.parts)) == acknowledged
        assert len(token.parts) <= 8


def test_failover_order_is_that_of_the_rust_client():
    path = Path(__file__).parents[3] / "crates/client/tests/client/failover-orders.json"
    urls = [f"http://127.0.0.1:{port}" for port in range(1, 9)]
    for assistant, order in json.loads(path.read_bytes()).items():
        simulation = Simulation({"r1": urls[4:7], "r2": urls[:4], "r3": urls[7:]}, region="r2")
        simulation.run_write([*["no_peer"] * 7, "ok"], assistant)
        assert simulation.list_urls() == [urls[index] for index in order]
