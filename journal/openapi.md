# The OpenAPI document

## Problem

The document must stay true while routes are added. The router is a `match` on path segments, with no table that a generator could read.

## Decisions

- **Derived structure, patched constraints.** `utoipa` derives each body from the handler's type. Its attributes take only literals, so they cannot name
  the limit constants or the cluster's dimension, and they cannot say "text or embedding". A JSON Merge Patch in `crates/api/src/schema.rs` adds those.
- **Parameters and security come from the router.** Each operation is parsed by `Route::parse`, and the route reports its query parameters and access.
- **The completeness test probes the router** with up to three of its own string literals after each described prefix. A second list of routes could be
  incomplete in the same way as the first, and a routing table would have put a lookup on the path of every request.

## What Schemathesis found

The first run, with no hooks, reported 22 failures.

| Finding | Fix |
|---|---|
| `"k": 10.0` was refused, although JSON Schema counts it as an integer. Likewise four other fields. | Server |
| Random base64 has non-zero unused bits, which the decoder refuses. | The pattern restricts the last digit. |
| A number just above `f32::MAX` was accepted, because it rounds down. | The schema has the exact rounding bound. |
| A list without a body, and `?full_watermark=`, were accepted. | Schema |
| `If-Match: *` on a patch was refused. | Schema |

Reading the output showed two more. The derive gave a patch's `embedding` the default `null`, so a generated client that sends defaults would have
removed embeddings. And `0000-01-01T00:00:00+10:00` came back as the year -1, which is not RFC 3339.

## Checks that tested nothing

Most failures were random tokens, ETags and timestamp headers. Excusing those refusals would have passed, but no such request gets as far as its body.
So the hooks substitute real values, and the test requires a 200 from every operation. Two more cases of this kind:

- The generator's base embedding was all zero, so its variations were refused whatever else they changed. `contains` now excludes it.
- The generator reused the idempotency key `0`, and a 409 counts as a refusal of invalid data. A planted wrong maximum went unnoticed. With unique keys
  it was caught, and so was the real `f32::MAX` finding.

## Time

With `$text`, `$created_at` and `$updated_at` as three properties of the recursive filter, a run had 9,593 cases, of which 1,046 were excused. With
one pattern for them and for metadata paths, and with `contains`, it has about 3,000, of which about 100 are excused.
