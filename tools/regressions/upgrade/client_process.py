"""Calls the Python client on `PYTHONPATH` for each line of standard input, and prints the result.

It is a separate process, because the check itself imports the current package of the same name.
"""

import json
import sys
from collections.abc import Iterator

import msgspec

import recallstore


def main() -> None:
    client, urls = None, None
    for call in map(json.loads, sys.stdin):
        if not client or call["urls"] != urls:
            if client:
                client.close()
            urls = call["urls"]
            client = recallstore.Client(urls, token=call["token"])
        try:
            result = getattr(client, call["method"])(*call["arguments"], **call["options"])
            result = list(result) if isinstance(result, Iterator) else result
            response = {"result": msgspec.to_builtins(result)}
        except recallstore.UnknownOutcomeError as error:
            response = {"error": "unknown", "idempotency_key": error.idempotency_key}
        except recallstore.UnavailableError as error:
            response = {"error": "unavailable", "message": str(error)}
        except recallstore.RecallstoreError as error:
            response = {"error": "failed", "message": repr(error)}
        print(json.dumps(response | {"token": client.token}), flush=True)


if __name__ == "__main__":
    main()
