"""Faults in a history's API keys and rate limits."""

from tools.blackbox.checks import (
    keys,
)
from tools.blackbox.tests.planted_faults.registry import detected_by
from tools.blackbox.tests.sample_history import (
    ASSISTANT,
    create_error,
)


@detected_by(keys.check_revoked_keys)
def accept_key_after_acknowledging_its_revocation(history):
    history.use_key("revoked", "r1-1")


@detected_by(keys.check_revoked_keys)
def omit_pending_replica(history):
    history.revocation["response"]["pending_replicas"] = []


@detected_by(keys.check_revoked_keys)
def accept_key_after_refusing_it(history):
    history.use_key("revoked", "r2-1", 401)
    history.use_key("revoked", "r2-1")


@detected_by(keys.check_revoked_keys)
def authenticate_key_after_listing_it_as_revoked(history):
    history.list_keys("r2-1")
    history.use_key("revoked", "r2-1", 403, role="admin")


@detected_by(keys.check_revoked_keys)
def lose_replicated_revocation_in_a_restart(history):
    history.add_control("replicated", watermark=history.list_keys("r1-1")["watermark"])
    history.add_control("start", replica="r2-1")
    history.use_key("revoked", "r2-1")


@detected_by(keys.check_revoked_keys)
def accept_key_before_catching_up(history):
    watermark = history.list_keys("r1-1")["watermark"]
    history.add_control("start", replica="r2-1")
    history.add_control("catch_up_target", replica="r2-1", watermark=watermark)
    history.use_key("revoked", "r2-1")


@detected_by(keys.check_revoked_keys)
def accept_wrong_secret(history):
    history.use_key(None, "r1-1")


@detected_by(keys.check_active_keys)
def refuse_active_key(history):
    history.use_key("active", "r2-1", 401)


@detected_by(keys.check_key_listings)
def omit_active_key_from_listing(history):
    del history.list_keys("r2-1")["keys"][0]


@detected_by(keys.check_key_listings)
def list_revoked_key_as_active(history):
    history.list_keys("r1-1")["keys"][1]["revoked_at"] = None


@detected_by(keys.check_key_permissions)
def authorize_only_the_first_assistant(history):
    history.use_key("active", "r1-1", assistants=[ASSISTANT, f"{ASSISTANT}2"])


@detected_by(keys.check_key_permissions)
def treat_assistant_scope_as_prefix(history):
    history.use_key("active", "r1-1", prefix=ASSISTANT)


@detected_by(keys.check_key_permissions)
def authorize_prefix_that_is_wider_than_the_scope(history):
    history.use_key("revoked", "r2-1", prefix="t")


@detected_by(keys.check_key_permissions)
def ignore_role(history):
    history.use_key("active", "r1-1", role="write")


@detected_by(keys.check_key_permissions)
def forbid_assistant_in_the_scope(history):
    history.use_key("active", "r1-1", 403, assistants=[ASSISTANT])


@detected_by(keys.check_key_permissions)
def list_assistant_outside_the_scope(history):
    history.use_key("active", "r1-1")["response"]["assistants"] = [ASSISTANT, "other"]


@detected_by(keys.check_key_permissions)
def return_memory_outside_the_scope(history):
    history.use_key("active", "r1-1")["response"]["results"] = [{"assistant": "other"}]


@detected_by(keys.check_repeated_creations)
def return_second_secret_for_retry(history):
    first = history.key_requests[0]
    history.key_requests.append(first | {"response": first["response"] | {"key": "other"}})


@detected_by(keys.check_key_errors)
def report_conflict_for_identical_retry(history):
    error = create_error("idempotency_conflict", is_retryable=False)
    history.key_requests.append(history.key_requests[0] | {"status": 409, "response": error})


@detected_by(keys.check_final_keys)
def lose_revocation_on_one_replica(history):
    history.get_last_control("final")["keys"][1]["revoked_at"] = None


def update_final_key(history, index, **fields):
    for event in history.control:
        if event["type"] == "final":
            event["keys"][index].update(fields)


@detected_by(keys.check_final_keys)
def lose_revocation_on_all_replicas(history):
    update_final_key(history, 1, revoked_at=None)


@detected_by(keys.check_final_keys)
def lose_scope_of_key(history):
    update_final_key(history, 0, assistant=None)


@detected_by(keys.check_key_sources)
def commit_refused_creation(history):
    error = create_error("no_peer")
    history.add_key_request("create_key", "r1-1", error, status=503, name="refused")
    update_final_key(history, 0, name="refused")


@detected_by(keys.check_key_sources, keys.check_active_keys)
def commit_refused_revocation(history):
    history.revocation.update(status=503, response=create_error("no_peer"))


def send_limited_requests(history, statuses, interval_s=0.01):
    history.key_requests[0]["body"]["rate_limit"] = 2
    update_final_key(history, 0, rate_limit=2)
    for index, status in enumerate(statuses):
        start = 1000 + index * interval_s
        history.use_key("active", "r1-1", status).update(start=start, end=start + 0.001)


@detected_by(keys.check_rate_limits)
def admit_more_than_the_burst(history):
    send_limited_requests(history, [200] * 3)


@detected_by(keys.check_rate_limits)
def admit_more_than_the_rate(history):
    send_limited_requests(history, [200] * 10, interval_s=0.4)


@detected_by(keys.check_rate_limits)
def refuse_within_the_burst(history):
    send_limited_requests(history, [200, 429])


@detected_by(keys.check_rate_limits)
def limit_key_without_a_rate_limit(history):
    history.use_key("active", "r1-1", 429)


@detected_by(keys.check_traced_content)
def trace_deleted_content_for_a_read_key(history):
    history.use_key("active", "r1-1")["response"] = history.get_response("trace")


@detected_by(keys.check_traced_content)
def trace_overwritten_content_for_a_read_key(history):
    [current] = history.commits["second patch"]
    replaced = current | {"generation": 1}
    trace = {"current": current, "history": [replaced], "fields": {"text": current}}
    history.use_key("active", "r1-1")["response"] = trace
