# Mapping three frameworks onto assistants

None of the adapters needed a new route.

## LangGraph's filters

`InMemoryStore` compares as Python does: a missing field equals `None`, `True` equals 1, `"2"` passes `$gt: 1`, and a scalar never matches
an array. The HTTP API differs in each of these, and cannot name a key that has a dot.

| Option | Verdict |
|---|---|
| Translate operator by operator | Wrong in all those cases. |
| Send a wider filter and finish in the client | `$ne` has no wider form than "everything", so a search could page through the whole namespace. |
| A second filter dialect in the server | Two meanings of each operator in the index, for one framework. |
| Store a digest and a number for each field, under a digest of its path (chosen) | Exact, and the value itself is the memory's text. It costs about 60 bytes a field, which limits a value to about 1,000 fields. |

Arrays get one digest, since a digest per element would refuse a value with a list of 1,536 numbers. So a pattern inside an array is an error.

## LangGraph's several vectors per item

A memory has one vector, so an item is several memories in one batch. Two regions can put one key concurrently with three vectors and with one,
which leaves two vectors of the loser. Writing tombstones up to a maximum count would multiply every put. Instead each put has a random version,
and a search drops a hit whose version has no primary memory.

The differential test first failed on `index=["$"]`. I had assumed that it embeds the whole value, as `fields=["$"]` does. `InMemoryStore` reads it
as a field named `$`, and the adapter now does too. The test's reference removes empty namespaces and old vectors, which `InMemoryStore` keeps.

## mem0's ids and scopes

| Option | Verdict |
|---|---|
| One assistant for a collection | Every search would scan all users. |
| One assistant for each (user, agent, run) | The commonest search, by user, would be a prefix scan over all of the user's runs. |
| A copy under each scope key | An update or delete would not be atomic. |
| One assistant for each user, a locator for each id, and a list of assistants for each agent and run (chosen) | A search by user is one request. An add is two to four writes. |

Entries of different origins arrive in any order, so another session can list a memory before its locator. `delete_all` would then fail on
"not found". The adapter therefore also remembers the assistants of its last 20,000 results.

Three planted faults failed the tests: old vectors not deleted, a search that stops after one round, and a missing list of an agent's assistants.
