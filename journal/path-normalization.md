# Path normalization

## Problem

`DELETE /v1/assistants/ada/memories/..` arrives as `DELETE /v1/assistants/ada` through httpx or Traefik, and that was the erase. nginx with a URI in `proxy_pass` also decodes `%2F`,
so a longer id reached every `DELETE` route: another assistant, a key, a member, the cluster audit, an open backup. The server never sees the original path, so it cannot refuse the id.

## Options

| Option | Result |
|---|---|
| Refuse dot segments in our clients | Protects no other client, and makes stored ids unreachable. |
| Keep `DELETE`, and require a query parameter that repeats the target | Works, but each future `DELETE` route must remember it. |
| `PUT`, `PATCH` and `DELETE` only on one memory; all else is a `POST` that ends in a fixed segment | Chosen. Normalization changes neither the method nor a fixed last segment, so it cannot change the operation of a write. |

The assistant's name is in the middle of the path, so `x/../bob` could still redirect an erase. The irreversible routes therefore repeat their target in the body.
Cancelling an audit and closing a backup destroy no data. They moved too, so that the rule has no exception.

For names that a path cannot carry, double encoding and a base64 segment were rejected: both change the meaning of names that are already stored. The segment `-` with a query parameter
does not, because the parameter was an error before. An empty parameter usually counts as absent. With `-` that would delete the memory `-` for an empty id, so there it is a 400.

## What remains

A third-party client that puts `../../bob/memories/m` into the path, behind a normalizing proxy, deletes that one memory if its key covers `bob`. No server can detect this.
