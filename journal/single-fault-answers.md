# Wrong answers that need at most one fault

Release 0.4.0 listed several wrong results under default settings with plain use or one fault. This entry records the last two attempts at them, and the state of each.

## Two attempts that failed

The patches are in `experiments/open-faults/`.

**`1.0` against `1`.** `whole-numbers.patch` hashes a whole number as its integer. An unchanged line then lost the id of earlier releases, so a cut-off region's import returned a line that the other region had deleted. The rewritten line was not even accepted, because the replica compares `1.0` and `1` as different metadata.
The [first attempts](bugs/import-id-depended-on-notation.md) looked the old id up, and failed in a partition. `test_cut_off_region_cannot_give_both_notations_one_id` checks the argument against all of them. A cut-off region must take the import, and has the same state whichever notation an earlier release imported elsewhere. So each notation must keep its old id, and those differ.
The argument needs an id from an earlier release. An option for ids of a new kind would avoid it, but could not be the default.

**Concurrent imports mix.** `protect-imported-metadata.patch` lets an update of the embedding raise the imported metadata with the text. The memory then had the text and the metadata of one import, but the conflict report named the live metadata as lost. The rules find the surviving import from the last update, except for the text. Three simulator scenarios failed too, but the patch changes the simulator's model only in part, so that proves nothing.
It exchanges one wrong answer for another, so it was not kept. This is no proof that a fix is impossible. The next step is to choose one surviving import for all fields in `find_winner` and `keys.rs`, and in the C5 checker. `created_at` needs another place for its rank, because its revision holds the attempt's date.

## State

Each test below ran on real processes, and is in `tools/regressions/`.

| Fault | State | Test |
|---|---|---|
| `If-Match` loses updates | [Fixed](conditional-writes.md) among members that reach each other, also under a crash, a restart or a backlog. Both sides of a partition can win, as can a write that was unacknowledged when its replica crashed. | `test_conditional_writes.py` |
| A replica without a peer serves erased memories and accepts revoked keys | Fixed after 10 s. The run on real processes covers the key. | `test_isolated_replica.py` |
| A put with an unknown outcome undoes its session's later update | Fixed for the session's latest 32 such puts. An attempt that is still in transit can undo it. | `test_unresolved_puts.py` |
| A late delete by filter removes a memory that no longer matches | Fixed | `test_late_writes.py` |
| A retried put keeps removed text | Fixed | `test_late_attempts.py` |
| An export or delete by filter misses writes early in a silent partition | Fixed: it names the silent members. | `test_connector_reads.py` |
| A date filter silently matches nothing | Fixed | `test_listed_conflicts.py` |
| A put drops a client embedding | [Fixed](bugs/writes-miss-session-reads.md) if its session wrote it, or read it by a get, list or search. Otherwise the put is concurrent, and the loser is reported. | `test_session_reads.py` |
| A late, erased put hides a later import | [Fixed](import-generations.md): every erase hides every import. | `test_late_attempts.py`, `test_import_reports.py` |
| An add and an import of one id mix | [Fixed](import-generations.md) | `test_import_reports.py` |
| Two imports of one id mix | **Open,** after the attempt above. Two imports can also be reported as lost to each other, and two attempts with `replaces` can differ in `updated_at`; neither had an attempt. | `test_import_reports.py`, expected to fail |
| An import duplicates a line without an id | **Open,** with the checked argument above | `test_import_lines.py`, expected to fail |
| mem0 keeps a deleted entity's name | Fixed within a region. After concurrent deletes in two regions no call returns it, but it stays stored until that user's next call. | `test_mem0_concurrency.py` |
| mem0 drops a link | [Fixed](bugs/mem0-entity-links.md) | `test_mem0_concurrency.py` |
| A LangGraph put resets `created_at` | Fixed | `test_connector_reads.py` |
| A LangChain search raises without cause | Fixed | `test_connector_reads.py` |
| A conflict after put, patch, erase and an earlier delete is not listed | Fixed | `test_listed_conflicts.py` |
| An import loses to a repeated add without a report | Fixed | `test_listed_conflicts.py` |
| The conflict counter is one too low | Two causes are fixed, with simulator scenarios. The history check that showed it was not repeated. A restart during a catch-up still loses counts. | `test_conflict_counter.py` |

`test_open_faults.py` has expected failures for the known issues that had none. Those under "Suspected from reading the code" still have no test.
