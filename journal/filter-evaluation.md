# Filter evaluation

## Problem

Half of all searches have a filter. The target for 30,000 memories and a filter that matches 10% is
150 µs, which leaves about 2 ns per memory. Metadata has no schema, and ingest has no time to parse
it, so the index stores the client's JSON text (up to 512 B) and nothing else.

## Options

| Option | Cost of a repeated search | Outcome |
|---|---|---|
| Parse each memory's JSON per search | Linear in the metadata bytes | Not built: about 90 B per memory cannot be parsed in 2 ns. |
| Typed columns built at ingest | Low | Not built: every write would pay for fields that no filter names. |
| Lazy dictionary with a code per row | One test per distinct value, and one step per row | Not built: numbers, timestamps and tag arrays are nearly all distinct. |
| Lazy inverted column: sorted terms with their rows | A binary search, and one step per *matching* row | Chosen. |

A column covers one field of one chunk, is cached with the chunk, and counts against the view cache.
An array contributes its elements as terms, so `$contains` is a binary search too. Substring tests
and comparisons with a whole array or object still visit each distinct term.

The parser moves negations down to the conditions. A condition on the text or on large metadata can
then count as true, which gives a superset without three-valued logic. The query decides those rows
from their log entries, best first. Columns and entries use the same predicates.

## Numbers

`cargo run --release -p recallstore-index --example measure_index`, on one thread of a 32-core AMD
EPYC VM. Figures are CPU µs for a whole top-10 search with a 10% filter, without log reads: the
median and range of three alternating runs.

The first version decoded a JSON term at each step of the binary search, and tested dates slot by
slot. Two changes followed. An order-preserving integer key per term affects the first four rows,
and sorted date columns affect the last.

| 30,000 memories | CPU cache, before | CPU cache, after | DRAM, before | DRAM, after |
|---|---|---|---|---|
| Equality, 10 values | 93 (92-120) | 89 (86-118) | 231 (169-306) | 325 (313-387) |
| Range of distinct numbers | 100 (95-144) | 92 (91-93) | 297 (294-375) | 262 (200-292) |
| Array element | 97 (83-117) | 96 (86-126) | 243 (183-249) | 290 (222-391) |
| Range of distinct timestamps | 118 (112-120) | 89 (84-113) | 339 (292-345) | 306 (238-350) |
| `$created_at` range | 401 (367-403) | 90 (83-125) | 615 (553-754) | 291 (211-539) |

The keys help ranges. Equality from DRAM measured worse at this size, but not at 3,000 memories
(42 before, 41 after) or a million (10,900 and 8,300), so that result is unresolved.

With 133 memories, a first search takes 59 µs without a filter, 73 µs with the equality and 86 to
89 µs with the other metadata filters. Building a column thus costs 100 to 230 ns per memory. Later
searches take 7 to 9 µs from DRAM.

## Wrong guess

Dates are integers in the slot, so they seemed to need no column. Testing them there cost 10 ns per
memory, which made them the slowest filter by a factor of three to four.

## Where the contract was ambiguous

- Two RFC 3339 strings that name one instant are equal, so `$eq` agrees with `$gte` and `$lte`.
- On an array, `$contains` and `$icontains` compare whole elements: `art` does not match `["party"]`.
- A dotted path passes through objects only, not through arrays.
- Of duplicate metadata keys, the last counts. Duplicate filter keys all apply.
- `{"$and": []}` matches everything and `{"$or": []}` nothing. Both count as empty filters.
- A range operand must be a number, a string or a boolean.
- Metadata with an unpaired surrogate or a number beyond f64 is refused, because it would make every
  response that includes it undecodable for many clients.

## Keys that contain dots

A path was split at every dot, so no filter could name `{"app.env": "prod"}`, and a delete by `{"app.env": {"$ne": "prod"}}` removed it.

| Option | Verdict |
|---|---|
| An escape syntax, or refusing such keys | The obvious filter would still delete stored memories. |
| One spelling takes precedence | A `$ne` would delete a memory that has the value in the other spelling. |
| A path names all values whose keys spell it (chosen) | It is the rule that arrays already have, and a column just gets more terms for the row. |

A path with n dots has 2^n spellings, so both evaluators follow the keys that exist instead. Each member is visited at most once.

## Case folding

`$icontains` lowercased, which missed `ß` against `SS` and decomposed against composed text. It now compares NFC(casefold(NFD(x))), with the crates
`caseless` and `unicode-normalization`. Ending with NFD, as Unicode does for equality, would find `e` in `é` and 하 in 한. Compatibility normalization
would equate `x²` with `x2`, and can expand a character eighteenfold. `icu_casemap` would add ICU4X's provider crates to the server.

`caseless` has Unicode 16, so pairs that lowercasing had matched, such as U+A7CE and U+A7CF, stopped matching. The fold now lowercases first, with the standard
library's Unicode 17. A test checks every character against its lowercase, uppercase and default folding. The figures below predate that step.

Nanoseconds per byte, the best of 500 calls on about 1 KB, on two busy cores. Pure ASCII needs no table and is unchanged.

| Text | Lowercasing | Folding | Folding that skips ASCII characters (chosen) |
|---|---|---|---|
| English with an accent in each sentence | 11 | 62 | 7 |
| Greek | 13 | 41 | 44 |
| Japanese | 11 | 29 | 29 |

The event loop's work budget assumes 12 to 20 ns, so a filter on such text moves to a blocking thread up to 3.5 times later than planned.
