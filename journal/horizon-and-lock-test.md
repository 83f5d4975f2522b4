# An independent test of dropped tombstones and of the ETag lock

A model that wrote neither mechanism tested both on real processes, with optimized builds. The machine had 32 cores and a load average of 130 to 360.

## Tombstones

The tombstone retention was 4 or 8 s, and the key lifetime 1 s. The oracle remembered every write of every id, with one session for each id.
It compared gets during the faults, and every replica's whole list after each fault. A planted wrong expectation was caught. The script was not kept.

There were 27 runs of three to five minutes, on three or four replicas, with 450 faults:

- old copies and originals of one or several disks, also with updates that only they held; old backups; wipes
- partitions, pauses and downtimes of up to four retentions; kills when a marker file changed; wrong clocks; drains and replacements
- deleted and old files of the rows and the index; deleted `.clean`, `.checkpoint` and `.dropped` markers; flipped bits, also in tombstones

| Observation | Count |
|---|---|
| Deletes | 500,000 |
| Imports and repeated adds that created a deleted id again, which needs a drop; none within the retention | 18,600 |
| Waits for the horizon to advance after a start or a fault, all successful | 274 |
| Audits, none with a violation | 540 |
| Obsolete disks, each of which was an old one or had lost its `.clean` marker | 72 |
| Revived memories, lost writes, visible imports of an erased assistant | 0 |

Each run that finished ended with `recallstore_tombstones` at 0 on all replicas. Three runs reported a failure:

- One set the clocks to before a new member's certificate, and did not finish.
- Two had different final digests. The script had not compared the watermarks, and a checkpoint changes both. The kept disks had equal digests, and the nine runs with a corrected comparison had no difference.

Two repeated adds of a deleted id got a receipt without `replayed` or `superseded`, and stayed hidden. That is right for a replica that lacks the delete, but those two were not examined.

Scripted cases covered a directory and a backup of 0.4.0, exports at growing intervals with their restores, an old directory copied over a current one, corrupt checkpoints on one disk and on all, and imports against an erase across a partition.
With a retention of 4 s, exports succeeded after gaps of up to 6.7 to 8.5 s, and were refused after longer ones. **One case failed:** [a raised key lifetime](bugs/raised-key-lifetime-revived-a-memory.md).

Three behaviours are safe, but can surprise:

- A copy that omits empty files is obsolete, because the clean time is a file name.
- One member with a shorter retention suffices to drop a tombstone.
- A cut-off region that restarts with its wall clocks ahead by the retention does not serve until the heal (R4).

**The black-box check** now runs with `--tombstone-retention`. With that option it accepts a trace without a delete of that age, and one unlisted entry per second from the member with the lowest name, or from an added one.
It stops the checkpoints by a rolling restart before the final comparison, and skips `clocks_ahead`. A run with the other 24 faults, and two with seven kinds, had no violation in 38,000 verified reads.

## If-Match

Twelve clients on six replicas incremented one counter. The round trip between the three regions was 60 ms. That found [a lost update after a connection reset](bugs/etag-after-connection-reset.md) and [a queue of losers](bugs/losers-queued-for-the-etag-lock.md).

After both fixes, 1,150 increments all counted under 42 kills, pauses, resets, silent links and slow links. So did 743 batches that each moved a unit between two of eight counters, under 48 faults. There was no livelock.

**Remote clients starve on a hot memory.** The region of the last writer learns each new ETag first, so one replica won 83 to 94% of the increments, and the other two regions together 0 to 12%. Only a lock that a client holds from its read on could change that.

| Puts of distinct ids, 500 a second | `If-Match: *` | An ETag |
|---|---|---|
| CPU of all six replicas per write, in four rounds | 608, 895, 957, 833 µs | 863, 1,449, 1,553, 1,514 µs |
| Median latency | 109, 170, 172, 129 ms | 174, 275, 241, 130 ms |

The two clusters ran at the same time. An ETag costs 1.4 to 1.8 times the CPU, and about one more round trip. The machine's load dominates the absolute figures, so they need a repeat on a quiet one.
