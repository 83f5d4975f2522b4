# Memory at and beyond the input limits

## Problem

Each limit was tried just below and far above, on two replicas with `memory_budget_mb = 256`. Four requests took far more memory than their size.
The figures are single runs of the replica's peak resident memory, before in a release build and after in a debug build.

| Request | Before, MiB | After, MiB | Cause |
|---|---|---|---|
| A filter with one array operand of 30 MB | 748, accepted | 116, refused | Only `$in` and `$nin` counted their values. |
| A batch of 1.3 million operations | 377 | 78 | The count was checked after decoding. |
| 7 million names in `assistants` | 304 | 108 | The same |
| A list of 3,600 memories of 64 KB, with `limit` 10,000 | 549 | 123 | A page was limited only by its count. |

## Choices

- A filter has a size limit. Counting an operand's elements as listed values would refuse `$eq` with an array that metadata can hold.
- A page ends at 32 MiB. The index has each entry's size, so no entry is read to decide that.
- A delete by filter still covers 10,000 matches, because its atomicity should not depend on their size. It reads several pages of one snapshot.
  Deleting those 3,600 memories peaked at 265 MiB.

## Date bounds

`{"$created_at": {"$gte": 1700000000}}` matched nothing, and a time without a zone compared as bytes, in which a space sorts before `T`.
Both followed the rules for metadata, but these two fields are always instants, so such bounds are now refused. The OpenAPI schema only describes this,
since [separate properties](openapi.md#time) tripled the conformance run.
