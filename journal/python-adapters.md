# Mapping three frameworks onto assistants

None of the adapters needed a new route.

## LangGraph's filters

`InMemoryStore` compares as Python does: a missing field equals `None`, `True` equals 1, `"2"` passes `$gt: 1`, and a scalar never matches
an array. The HTTP API differs in each of these, and does not tell a key with a dot from nested keys.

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

### Collecting a loser's vectors

A put with three vectors that lost to a delete across a partition left two embeddings live, and its namespace listed. Only the last option was built.

| Option | Verdict |
|---|---|
| Delete `1:KEY` to `999:KEY` without reading | 1,000 tombstones for each delete. |
| Delete the orphans under their ids `N:KEY` | Such a delete can win over a new put in another region, and remove vectors of a live item. |
| Name further vectors `N/VERSION`, and collect them in reads and in `collect_garbage` (chosen) | Safe in a partition. Replacing an item of n vectors leaves n - 1 deleted ids, and each listed namespace costs a request. |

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

## mem0's entities

mem0 opens a second collection, `COLLECTION_entities`, and only logs its errors. It lay outside the documented key prefix, so the entity boost was 0 instead of 0.5.

| Option | Verdict |
|---|---|
| Document the prefix without its last slash | The key of `shop` would read `shop2`. |
| Nest every collection whose name ends in `_entities` | A user's own collection of that name would move out of its key's prefix. |
| Move the old records at the first use | Unbounded work inside a request, and a race with deletes. |
| Nest the store that mem0 derives from a configuration; also read the old prefix if it has records (chosen) | One more request for each entity search, only in collections that have old records. |

## Erasing a mem0 user

Deriving the references from the user's live memories would miss those of deleted memories and failed adds. A list of references for each user would add a write
to every add, and lack the existing data. So `erase_user` scans. New references name their partition in the metadata, so only old ones are read from the log.

A key for `mem0/COLLECTION/` cannot see whether old entities exist, and the erasure used to assume that none do. Old locators are no evidence either way, because
entities outlive their memories. So the erasure now fails, unless the configuration states that there are none.

## mem0's updates

`Memory.update` reads a payload, calls the embedding model, and writes the whole payload and a vector, even if only the metadata changes. So the server's merging
alone fixed nothing: a metadata update still restored the old text, even on one replica.

| Option | Verdict |
|---|---|
| Compare the payload with the stored memory | A change since mem0's read looks like the caller's edit, and is undone. |
| `If-Match` | mem0 passes no version, and it does not help across a partition. |
| Return a `dict` subclass that remembers what was read (chosen) | It survives mem0's deep copy. A plain `dict` still replaces everything. |

The vector of an unchanged text is written only if it is over 3% from the stored one, as after a change of the model. Equality would be too strict for a model
whose output varies between calls. The 3% is a guess; no hosted model was measured.
