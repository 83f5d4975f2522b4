"""No hedge or failover sustains an overload: concurrent calls on a virtual clock."""

import heapq
import itertools
import json
import math
from collections import Counter

from recallstore import UnavailableError
from recallstore._dispatch import Dispatcher
from recallstore._request import Request
from recallstore._settings import load_settings
from recallstore._steps import Response

PORTS = (1, 2, 3, 4)
CALLS_PER_SECOND = 2000
LATENCY_S = 0.002
SUCCESS = Response(200, [], b'{"token": "t"}')


def build_refusal(status, code):
    error = {"code": code, "message": "", "outcome": "refused", "retryable": True}
    return Response(status, [], json.dumps({"error": error}).encode())


class Load:
    """Sends reads at a fixed rate. `respond` maps a port and a time to a delay and a response."""

    def __init__(self, respond, duration_s):
        self.time, self.respond = 0.0, respond
        self.events, self.event_numbers = [], itertools.count()
        self.attempts, self.latencies, self.refusal_count = [], [], 0
        urls = {"r1": [f"http://127.0.0.1:{port}" for port in PORTS]}
        self.dispatcher = Dispatcher(
            load_settings(urls, "key", None, None, None), 10, lambda: self.time
        )
        self.call_count = duration_s * CALLS_PER_SECOND
        for number in range(self.call_count):
            steps = self.dispatcher.dispatch_request(
                Request(b"POST", "/", f"assistant-{number}"), self.dispatcher.clock()
            )
            start = number / CALLS_PER_SECOND
            self.schedule_event(start, Call(self, steps, start).advance_steps, None)
        while self.events:
            self.time, _, function, arguments = heapq.heappop(self.events)
            function(*arguments)

    def schedule_event(self, time, function, *arguments):
        if time < math.inf:
            heapq.heappush(self.events, (time, next(self.event_numbers), function, arguments))

    def count_attempts(self, start=0, end=math.inf):
        return Counter(port for port, time in self.attempts if start <= time < end)


class Call:
    def __init__(self, load, steps, start):
        self.load, self.steps, self.start, self.step = load, steps, start, None

    def advance_steps(self, completion):
        load, started, self.step = self.load, self.step.attempts if self.step else (), None
        try:
            self.step = self.steps.send(completion)
        except StopIteration:
            load.latencies.append(load.time - self.start)
        except UnavailableError:
            load.refusal_count += 1
        else:
            load.schedule_event(
                load.time + self.step.timeout_s + 1e-6, self.handle_timeout, self.step
            )
            for attempt in self.step.attempts:
                if attempt not in started:
                    load.attempts.append((attempt.address.port, load.time))
                    delay_s, response = load.respond(attempt.address.port, load.time)
                    load.schedule_event(
                        load.time + delay_s + LATENCY_S, self.handle_response, attempt, response
                    )

    def handle_timeout(self, step):
        if step is self.step:
            self.advance_steps(None)

    def handle_response(self, attempt, response):
        if self.step and attempt in self.step.attempts:
            self.advance_steps((attempt, response))
        else:
            attempt.handle_late_result(response)


def test_recurring_stalls_move_few_requests():
    def respond(port, time):
        number, offset_s = divmod(time, 0.35)
        stall_s = (0.02, 0.2, 0.04, 0.12, 0.06, 0.16)[int(number) % 6]
        return max(stall_s - offset_s, 0) if port == 1 else 0, SUCCESS

    load = Load(respond, 4)
    assert load.refusal_count == 0
    counts = load.count_attempts()
    assert 0.76 < (counts.total() - counts[1]) / load.call_count < 0.82
    # The stall of 200 ms ends at 0.55 s. Each unanswered attempt needs a connection.
    assert load.count_attempts(0.35, 0.55)[1] < 40
    assert load.count_attempts(0.56, 0.66)[1] > 40


def test_a_paused_replica_costs_little_and_a_late_answer_ends_its_avoidance():
    load = Load(lambda port, time: (3 - time if port == 1 and 1 < time < 3 else 0, SUCCESS), 4)
    assert load.refusal_count == 0
    assert sum(latency > 0.05 for latency in load.latencies) == 0
    assert load.count_attempts(1.4, 3)[1] <= 3
    assert load.count_attempts(3.01, 3.11)[1] > 40


def test_overload_moves_only_the_refused_requests():
    responses = itertools.cycle([build_refusal(429, "overloaded"), *[SUCCESS] * 49])
    load = Load(lambda port, time: (0, next(responses) if port == 1 else SUCCESS), 2)
    assert load.refusal_count == 0
    assert load.count_attempts()[1] > 0.24 * load.call_count


def test_the_other_replicas_take_all_requests_that_one_refuses():
    refusal = build_refusal(429, "overloaded")
    load = Load(lambda port, time: (0, refusal if port == 1 else SUCCESS), 6)
    assert load.refusal_count == 0


def test_general_overload_adds_few_attempts():
    load = Load(lambda port, time: (0, build_refusal(429, "overloaded")), 3)
    assert load.refusal_count == load.call_count
    assert load.count_attempts(2, 3).total() < 1.2 * CALLS_PER_SECOND


def test_sessions_behind_their_tokens_add_few_attempts():
    load = Load(lambda port, time: (0.01, build_refusal(503, "behind_token")), 3)
    assert load.refusal_count == load.call_count
    assert load.count_attempts(2, 3).total() < 1.05 * CALLS_PER_SECOND


def test_a_warming_replica_gets_the_share_of_assistants_that_it_asks_for():
    warming = Response(200, [(b"Recall-Warmup", b"30")], SUCCESS.body)
    load = Load(lambda port, time: (0, warming if port == 1 and time < 1 else SUCCESS), 2)
    assert 120 < load.count_attempts(0, 1)[1] < 180
    assert load.count_attempts(1, 2)[1] > 460


def test_a_warming_replica_gets_no_assistants_of_a_failed_one():
    warming = Response(200, [(b"Recall-Warmup", b"99")], SUCCESS.body)
    responses = {1: warming, 2: build_refusal(503, "catching_up")}
    load = Load(lambda port, time: (0, responses.get(port, SUCCESS)), 1)
    assert 450 < load.count_attempts()[1] < 520
