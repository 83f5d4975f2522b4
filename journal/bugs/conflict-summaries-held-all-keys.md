# Conflict detection held all patched keys of every version

**Found by** an independent reviewer, which is a model, by reading.

**Symptom.** None was observed. With 2,000 patched keys, each retained version of the memory takes 48 KB during a trace, a list of conflicts or a step of the counter.

**Cause.** An entry lists the revisions of all patched keys. Its summary copied them, and no request was charged for summaries.

**Fix, in part.** Consecutive summaries share one table, and each keeps at most 64 keys that differ from it. A request is charged for all that it retains.

**Remains.** The memory still grows with the number of versions, and the background worker has no meter. Interleaved versions of two branches that differ in more keys share nothing.
An audit is not metered either. It runs once at a time, and its memory follows the retained versions and the largest frame. A backup reserves each page of 4 MiB, and a flush writes one tail, which the budget bounds.

**Cost.** One more pass over the revisions of each version that has over 64 keys.

**Test.** `summaries_share_the_revisions_of_unchanged_keys_without_changing_a_report` in `crates/model/tests/state/conflicts.rs`.
