"""Measures how long the revocation of an API key takes to reach every replica."""

import math
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tools.peak.connection import ReplicaConnection, read_admin_key
from tools.peak.phases import format_finish_seconds
from tools.peak.plan import PLAN_FILE_NAME, Plan

POLL_INTERVAL_SECONDS = 0.1
TIMEOUT_SECONDS = 60


def measure_revocation(cluster: Path) -> None:
    """The times are upper bounds, because the polls start only after the acknowledgement.

    Hundreds of polling threads would otherwise delay the revocation's own request by seconds.
    """
    members, admin_key = Plan.load(cluster / PLAN_FILE_NAME).members, read_admin_key(cluster)
    urls = [members[0].url, *(member.url for member in members)]
    coordinator, *connections = (ReplicaConnection(url, cluster / "ca.crt", 10) for url in urls)
    key = coordinator.fetch_json("POST", "/v1/keys", admin_key, {"role": "read"})

    def wait_for_status(connection: ReplicaConnection, expected_status: int) -> float:
        """Returns the time of the first answer with `expected_status`, or infinity."""
        deadline = time.time() + TIMEOUT_SECONDS
        while time.time() < deadline:
            try:
                if connection.send_request("GET", "/v1/status", key["key"])[0] == expected_status:
                    return time.time()
            except OSError:
                pass  # A replica that is down counts as never reached.
            time.sleep(POLL_INTERVAL_SECONDS)
        return math.inf

    with ThreadPoolExecutor(len(connections)) as executor:
        if math.inf in list(executor.map(wait_for_status, connections, [200] * len(members))):
            raise SystemExit(f"a replica did not accept the new key within {TIMEOUT_SECONDS} s")
        start_time = time.time()
        coordinator.fetch_json("POST", f"/v1/keys/{key['id']}/revoke", admin_key, {"id": key["id"]})
        answer_seconds = time.time() - start_time
        times = executor.map(wait_for_status, connections, [401] * len(members))
        seconds = [each - start_time for each in times]
    print(f"The revocation was acknowledged after {answer_seconds:.2f} s.")
    print("Half / 90% / all of the replicas refused it after", format_finish_seconds(seconds, 2))
