# An independent test of expiry, merged imports and confirmed updates

A model that wrote none of these mechanisms tested them on real processes, on a machine with a load average of about 140 on 32 cores. It read the sweep's code before it wrote its oracle.

## Expiry

A hundred sessions put memories that expired within 3 s. They extended, cleared, shortened or replaced them from 1 s before to 2.5 s after that time, while other clients patched their metadata.
The oracle kept each id's state from the acknowledged writes, and dropped an id after an unknown outcome (at most 7% in a run). It compared gets, lists, counts and searches at their `read_at`, and finally every replica's state, traces, conflicts and files. It reported violations when 5% of the expiry changes were left out of its record.

| Runs | Faults | Ids | Violations |
|---|---|---|---|
| 1 | Partitions, a wiped disk, deleted rows and indexes | 3,061 | 0 |
| 2 | Also pauses and old disks, with one clock from 5 s to 90 years ahead | 8,227 | 0 |
| 3 | Partitions, kills, pauses, old and wiped disks, with a tombstone retention of 12 s | 10,003 | 0 |
| 2 | A growth from 4 to 8 replicas, with partitions and kills that mostly followed it | 4,620 | 0 |

Scripted cases covered 30 bad or extreme times, a restore with exported deletions, late puts against extensions, and mem0's dates and LangGraph's refreshes in a partition. They found [two stalls of the sweep](bugs/expiry-sweep-stalled.md), and the simulator [a third](bugs/expiry-permit-outdated.md). None lost data or gave a wrong answer.

A million memories with one expiry time were deleted from four replicas with no failed request beside them. These are single runs, with the medians of each 6 s on the replica that deleted.

| Assistants | Deleted in | Another tenant's put, before and during | Its search, before and during |
|---|---|---|---|
| 1 | 82 s | 17 to 49 ms, 17 to 34 ms | 4 to 13 ms, 3 to 9 ms |
| 50,000 | 66 s | 3 to 4 ms, 8 to 21 ms | 1.5 ms, 1.5 to 4 ms |

The slower puts of the second run were not diagnosed.

## Imports and confirmed updates

| Check | Result |
|---|---|
| 300 ids imported in three cut-off regions, with random updates, replacements, purges and a refill | None mixed its text, metadata, `created_at` or `expires_at`. |
| The same, with the imports on release 0.4.0 and the updates after the upgrade | None mixed. |
| The same, with the updates on 0.4.0 too | 101 were mixed and stayed so, as the [fix](bugs/concurrent-imports-mixed.md) says. All replicas agreed. |
| 32 clients that update 8 memories with ETags through any replica of two shards, with 46 single kills and pauses, in one run behind a backlog | 7,196 acknowledged, and no ETag had two winners. |
| 600 updates against a put in transit, with two pauses and a kill | 544 acknowledged, and none was undone. |

**A wrong alarm:** The first run of that last check had undone updates. Its client could give an update an earlier key than the put, and none was undone once the keys ascended.

## Open

- One further run with a retention of 12 s ended because the members refused a copy of a disk as obsolete, although it was 6 s old. Another member had started on an old disk 10 s before that copy, which probably had lowered its clean time. This was not reduced to a test.
- A delete is backdated by the key lifetime of the member that writes it. A member with a longer lifetime can accept a retried put with an earlier key, which then loses to that delete. `test_expiry_faults.py` has this as an expected failure. A fix needs each member's lifetime in its report.
- mem0's `expiration_date` of 9999-12-30 is refused, because its end is past the last valid time. The days before and after it work.
