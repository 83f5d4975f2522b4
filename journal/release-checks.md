# The first release checks of 0.5.0

They ran on `80e76c8a` and shortly after, without LTO, on one machine with a load average of 110 to 220. The checking model had written none of the product.

## What ran

| Check | Size | Result |
|---|---|---|
| [The upgrade check](../tools/regressions/README.md#the-upgrade-check) from 0.4.0, and a growth | Two runs. One had 3,800 calls of the old client and CLI, 4,600 HTTP answers and 208 repeats. | No violation. One CLI call ended as unavailable, and succeeded when repeated. It fails if the last region's disks are wiped. |
| Each release wrote 3,500 random requests in five partitions, and was killed. Its answers were compared after the upgrade, a compaction, dropped tombstones, a growth and a restore. | Six runs with about 180 to 320 answers each | All equal, in ETags, vector ids, dates and score bits too. Origins and sequences were not compared, because a purge changes them. |
| Empty, encoded and invalid path segments with seven methods, against 0.4.0 | 13,086 requests | 337 differ, only among 400, 404 and 405. |
| The growth check with snapshots that cannot be recognized, overlapping faults and a tombstone retention of 3 to 8 s | Two runs, with 8,000 checked reads and 15 old disks, of which 9 were refused | No violation, and no current disk became obsolete. |
| The black-box check with keys, operations and dropped tombstones, without loop devices | Three runs | One passed, and two showed finding 3. Two runs that kept their tombstones passed. |
| A hand-over against a plain partition | 504 combinations | Finding 2 |
| A revocation while one to three of four shards were paused, killed or partly wiped | 20 rounds | No replica accepted the key. |
| Searches with a budget of 64 MiB and an evicted page cache, during writes and compactions | 8,300 searches, 45 GB of reads for each replica | All equal brute force, and a planted omission was caught. Keyword scores were not checked. Three took over 10 s at a load of 200, and none did in a later run. |
| The Rust client at overload, with a killed and a paused replica | Over 200,000 verified answers | None was wrong. |

**The fixtures cover less than their name says.** Each is one replica's directory after a clean stop. None has an import, a partition or an update of only the embedding, and no test drops their tombstones. Only formats 1 and 4 are split.

All checks ran again on `91a64ab9`, except the refill. Only the black-box check failed, by finding 3.

## Findings

1. **The upgrade runbook could not be followed with two replicas in a region,** which is the default. The last region has no link to the others, so `safe_to_wipe` stays false. The runbook now skips that wait.
2. **[A hand-over revived deleted memories.](bugs/hand-over-revived-a-deleted-memory.md)** Eight of the twenty cases are fixed, and no file has the facts to decide the others.
3. **Two creations of one id fail to merge for 10 s after a checkpoint, not only while it is in transit.** A horizon counts from `effective_at`, so a partition that begins before then separates two generations although both sides hold the record.
   In the black-box runs, the retries of three adds with opaque keys beat their unacknowledged first attempts, which were 2 to 3 s older (T3). That cause is inferred, because no interface shows an add's generation. With equal watermarks on all replicas, an import that was repeated 12 s after the cut then undid an acknowledged patch.
   The manual now states the window. Imports and opaque keys could use a horizon as soon as their replica holds it, which would shrink the window to the transit, but an import could then beat a concurrent add. That was not built.
   The black-box check has no exemption for this, so it can fail with `--tombstone-retention`, where a horizon is nearly always pending. [It has since been fixed.](overlapping-generations.md)
4. **Searches alone slow a backlog by a factor of 4 to 10.** [The pacer's](paced-shipping.md) floor of twice the write rate is zero for an origin that adds nothing, so only its 4 MB/s remain. No backlog starved.

   | Searches per second on the source's one event loop | Refill of 381 MB with 0.4.0, s | Paced, s |
   |---:|---:|---:|
   | 20 | 3.4 | 5.3 |
   | 1,000 | 5.6 | 21.8 |
   | 8,000 | 2.6 | 27.3 |

   Each figure is one run, and the failures of those searches were not counted.
   That broke R3: a heal of 1.1 GB from two sources on one busy core took 113 s. Since a paced heal has a deadline, it takes 36 s.
5. **One replica of four kept a dropped id in a file for 120 s,** once. Its files were not saved, and 140 further drops did not repeat it.
   The suspect is a purge that skips the index because a merge has covered its end before the pass dropped the delete. The row then goes, and without a tombstone no early purge follows.
6. **The cold searches took up to 125 MiB of anonymous memory with a budget of 64 MiB,** with twelve at a time and `k` up to 1,000. The pools for requests allow that.
