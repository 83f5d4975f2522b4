# Bugs found with the simulator

Each has a scenario in `tools/simulator/tests/simulator/`. "Seeds" means that random runs found it.
"Script" means that a scenario did, in most cases one written after reading the code raised a doubt.

## W1: a repair hid a failed sync from a commit (script)

The log repair synced the same descriptor as the commit thread. Linux reports a failed write-back once
per descriptor. If the repair's sync took that report, the commit's sync succeeded, and frames that
never reached the device were acknowledged before the process exited. Repairs now open their own
descriptor. The first fake disk could not show this: it failed only the calling sync, and an exit was
instant.

## S3: a pruned token was served without the pruned write (seeds, 2 of 500)

A token omitted the writes that all members held, and kept the newest "to detect old disks". But origins
replicate independently, so a replica that refills an old disk can have the newest write and lack an
older one. If it then became ready by its region's majority, it served the session.

| Option | Why not |
|---|---|
| Never prune | A token grows with every restart of a replica that its session writes to. |
| Keep more writes | Makes the wrong answer rarer, and hides it from the simulator. |
| Mark a refilling disk durably | Needs another file protocol, and misses a log that recovery cut. |

A token now records that it is pruned, and a process serves such a token only when it can prove that
it holds every omitted write (`replication/src/pruning.rs`). The cost is `behind_token` in a region
that restarted while it was cut off. To keep that rare, a token is pruned only beyond 8 origins.

## R4: one disk formed a majority with an empty one (script)

"Non-empty" was judged by the current durable vector. A wiped replica copied its only reachable peer,
and the two then counted as a majority of three. It is now judged by the disk at the process's start.

## R4: a resumed replica counted as a second copy (script)

Only the tick noticed a long pause. The commit thread could run first and confirm a write that had
waited in the socket. Every access to the protocol state now checks for the pause.

## T1: the repeat of a stored write was refused (seeds, 2 of 150)

The checks for a stall and for the timestamp bounds came before the lookup of the key, and damage
during the lookup gave `repairing`. Those checks now apply only to a write that would commit, and a
failed lookup gives `unknown`.

## W5: one replayed span could fill the tails (seeds, 3 of 500)

A receiver commits a span as a whole. Log reads, joined cached spans and salvaged frames ignored the
stream window, so one commit could use up the index capacity that is reserved for local writes. With
default settings a salvaged span could be a whole segment, which is up to eight tails. All three now end at the
first frame boundary after the window.

## S6: the scrub missed both ends of files (seeds, 3 of 150)

It skipped file headers, and read the footers of runs from the page cache. It now verifies both on the
device. `evict_range` also rounds outward now, because the kernel keeps partly covered pages; the fake
disk does not model that.

## A busy loop on a full disk (script)

A merge or rebuild wakes the other threads of its kind when it starts. Jobs that kept failing woke
each other without a pause. A failed kind now waits for the next maintenance interval.

## False alarms

- The model gave a repeated `[put, update]` batch the ancestry of its first attempt. The product rightly
  ties the update to the new put.
- The model did not truncate a trace at 1,000 versions.
- The fault injector counted a salvage file as a copy of a frame that the replica had logged again.
- The final write was sent within 250 ms of the end of a pause, when `stalled` is the right answer.
