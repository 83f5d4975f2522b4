# Wrong answers that need at most one fault

Release 0.4.0 listed several wrong results under default settings with plain use or one fault. This entry records three failed attempts at them, and the state of each.

## Three attempts that failed

The patches are in `experiments/open-faults/`.

**`1.0` against `1`.** `whole-numbers.patch` hashes a whole number as its integer. An unchanged line then lost the id of earlier releases, so a cut-off region's import returned a line that the other region had deleted. The rewritten line was not even accepted, because the replica compares `1.0` and `1` as different metadata.
The [first attempts](bugs/import-id-depended-on-notation.md) looked the old id up, and failed in a partition. `test_cut_off_region_cannot_give_both_notations_one_id` checks the argument against all of them. A cut-off region must take the import, and has the same state whichever notation an earlier release imported elsewhere. So each notation must keep its old id, and those differ.
The argument needs an id from an earlier release. An option for ids of a new kind would avoid it, but could not be the default.

**Concurrent imports mix.** `protect-imported-metadata.patch` lets an update of the embedding raise the imported metadata with the text. The memory then had the text and the metadata of one import, but the conflict report named the live metadata as lost. The rules find the surviving import from the last update, except for the text. Three simulator scenarios failed too, but the patch changes the simulator's model only in part, so that proves nothing.
It exchanged one wrong answer for another, so it was not kept. [A rank for the whole import](bugs/concurrent-imports-mixed.md) has fixed this since.

**mem0's entity name after deletes on both sides of a partition.** `record-for-each-link.patch` stores each link as an entity record of its own, and a search joins the records of one name, so that mem0's weights stay. Each side then deletes its own record, and the expected-failure test passes.
`measure_entity_links.py` gave one user memories with three of 150 names each. Both versions ran at the same time on a loaded machine, and each figure is the median of 15 calls.

| 600 memories, two runs | One record for each name | One for each link |
|---|---:|---:|
| Entity records, each with a vector | 145 | 1,708 |
| The client's CPU for an add, ms | 28; 21 | 31; 79 |
| For a search | 21; 15 | 59; 72 |
| For a delete | 21; 13 | 27; 58 |
| Adding 2,400 memories, and the samples | Finished, with searches of 37 ms | Stopped after 420 s |

mem0 lists all of a user's entities for each add and delete, and stops at 10,000. With a record for each link, that cost follows the memories instead of the names. From about 3,500 such memories on, a delete would no longer find its links, and would leave names stored **without any fault.**
A filter on the memory's id could repair that, but not the cost of adds and searches. Every user would pay three to five times for each search, to remove a name that no call returns and that the user's next call deletes. So it was not kept.
The scores of the two versions differed in the last results of 2 of 15 searches, as did those of two runs of one version, probably through ties among mem0's random ids.

## State

Each test below ran on real processes, and is in `tools/regressions/`.

| Fault | State | Test |
|---|---|---|
| `If-Match` loses updates | [Fixed](conditional-writes.md) among members that reach each other. A write that returns after a pause or crash is [no second winner](confirmed-updates.md), although both are stored. Both sides of a partition can win, because each sees what it would see without the other write (W4). | `test_conditional_writes.py`, and the partition in `test_open_faults.py`, expected to fail |
| The TypeScript client abandons a write that waits for its lock | [Fixed](bugs/lock-refusal-after-the-socket-timeout.md). The other clients wait long enough. | `retries.test.ts` of that client, with a mocked delay |
| A replica without a peer serves erased memories and accepts revoked keys | Fixed after 10 s. The run on real processes covers the key. | `test_isolated_replica.py` |
| A put with an unknown outcome undoes its session's later update | Fixed for the session's latest 32 such puts, also [for an attempt in transit](bugs/put-in-transit-undid-update.md). | `test_unresolved_puts.py` |
| A late delete by filter removes a memory that no longer matches | Fixed | `test_late_writes.py` |
| A retried put keeps removed text | Fixed | `test_late_attempts.py` |
| An export or delete by filter misses writes early in a silent partition | Fixed: it names the silent members. | `test_connector_reads.py` |
| A date filter silently matches nothing | Fixed | `test_listed_conflicts.py` |
| A put drops a client embedding | [Fixed](bugs/writes-miss-session-reads.md) if its session wrote it, or read it by a get, list or search. Otherwise the put is concurrent, and the loser is reported. | `test_session_reads.py` |
| A late, erased put hides a later import | [Fixed](import-generations.md): every erase hides every import. | `test_late_attempts.py`, `test_import_reports.py` |
| An add and an import of one id mix | [Fixed](import-generations.md) | `test_import_reports.py` |
| Two imports of one id mix, or lose to each other | [Fixed](bugs/concurrent-imports-mixed.md), as are [their reports](bugs/imports-lose-to-each-other.md) | `test_import_reports.py` |
| An import duplicates a line without an id | **Open,** after three attempts and with the checked argument above. That argument covers only a cut-off region. A connected replica could look for the other notations of a line, but a line with n whole numbers has 2^n. | `test_import_lines.py`, expected to fail |
| mem0 keeps a deleted entity's name | [Fixed](bugs/mem0-kept-entity-after-concurrent-deletes.md) between connected regions. **Open** after deletes on both sides of a partition, where no call returns the name, but it stays stored until that user's next call. A record for each link avoids that, but costs too much, as measured above. | `test_mem0_concurrency.py`, with one expected failure |
| mem0 drops a link | [Fixed](bugs/mem0-entity-links.md) | `test_mem0_concurrency.py` |
| A LangGraph put resets `created_at` | Fixed | `test_connector_reads.py` |
| A LangChain search raises without cause | Fixed | `test_connector_reads.py` |
| A conflict after put, patch, erase and an earlier delete is not listed | Fixed | `test_listed_conflicts.py` |
| An import loses to a repeated add without a report | Fixed | `test_listed_conflicts.py` |
| The conflict counter is one too low | Two causes are fixed, with simulator scenarios. The history check that showed it was not repeated. A restart during a catch-up still loses counts. | `test_conflict_counter.py` |

## The other known issues that need at most one fault

| Fault | State | Test |
|---|---|---|
| A batch with an opaque key is reported as lost to itself | [Fixed](bugs/batch-lost-to-itself.md) | `test_conflict_reports.py` |
| A late put undoes another session's update that its replica lacks | [Excluded](bugs/late-put-undoes-later-update.md) by W4, C3 and E2 | `test_late_writes.py`, expected to fail |
| A repeat with an opaque key undoes later writes | Excluded by W4: a cut-off replica cannot tell it from a new request. | `test_late_writes.py`, expected to fail |
| A cut-off region serves erased memories, or ends its catch-up | Excluded by W4 | `test_open_faults.py` and `test_interrupted_catch_up_writes.py`, expected to fail |
| Two keys with one time on two replicas | **Open,** and [possible](bugs/equal-key-times-share-a-generation.md) with a new version for every delete. It needs a caller that reuses a nanosecond. | `test_late_writes.py`, expected to fail |
| Two attempts of a replacing import have one ETag and two dates | **Open.** An ETag that covered the date would make the next `replaces` miss the other attempt. | `test_concurrent_creation.py`, expected to fail |
| A put that its own batch deletes has `superseded` without a report | **Open,** with [a repair to try](bugs/erased-put-before-delete-has-no-report.md). No data is affected. | `test_erased_late_put_reports.py`, expected to fail |
| A half-closed connection gets no response | **Open.** The outcome is unknown and never wrong, and [hyper's option](bugs/half-closed-connection.md) would execute every abandoned request. | `test_protocol_limits.py`, expected to fail |
| An export that has passed through `COPY` is misread | Excluded: it equals another export byte for byte. | `test_import_lines.py`, expected to fail |
| An expired delete is reported as lost to a later put | **Not reproduced.** In 37 scripted schedules that cut the reporter off at a checkpoint, 20 of which dropped the delete, no trace had the report. The repair to try lets a put list the latest checkpoint as a parent until all members hold it, so that the report waits. | None |
| The conflict counter misses a catch-up that a restart interrupts | **Open,** and not attempted | None |

The known issues under "Suspected from reading the code" have no test either.
