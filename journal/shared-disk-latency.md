# The write latency of many replicas on one disk

## Problem

[Twelve replicas at 40,000 operations a second](main-job-after-profiles.md) had a write p99 of 45 to 381 ms, where release 0.4.0 had 35 to 39. Three replicas at 1,000 a second used 3 to 9% more CPU than 0.4.0. Neither had a cause.

## Method

`experiments/commit-cost/trace_syncs.py` runs the main job, times every `fdatasync`, and with `BLOCK=1` every request of the disk. It ran on three otherwise idle virtual machines with 32 cores (AMD EPYC Zen 3 where recorded, one virtio disk, ext4 without a journal, mounted with `discard`).
The builds had no LTO, and both sides of a comparison had the same seed. The second machine lost up to 11 cores to its host, so only its counts and its undisturbed runs are used. `experiments/commit-cost/latency-switches.patch` has the variants.

## The write p99 has three causes

**1. A write waits for one chosen peer, where 0.4.0 took the first of three.** In seconds without a disturbance, the write p99 is 27 to 30 ms, and was 24 to 28 in the best seconds of 0.4.0. On tmpfs it is 24.
With all three peers of the region eager again, it is 21 to 23 ms, and the p50 falls from 18 to 15. In that one run the commit thread took 45 µs for each operation instead of 39.
CPU ranks above a latency that is a third of its limit, so [one eager peer](eager-second-copy.md) stays. This is the part that is worse than in 0.4.0.

**2. The virtual disk slows down after about 7 GB.** The replicas write 4.5 GB for the load and then 270 MB/s. In most runs, in the seventh or eighth measured second, the longest request rises from 2 ms to 20 and the write p99 from 28 to 55, and they stay there for many seconds.
The bytes and requests that the guest issues do not change at that time. It also happens to 0.4.0 and without any discard, and not on tmpfs. So it is outside the guest, presumably the host's write-back. In a run of 8 s, that last second alone sets the p99 of 45 to 50 ms.

**3. All replicas flushed at the same time.** They log the same entries and had equal memtables, so twelve flushes of about 100 MB started within one second. On the slowed disk, a commit's sync then took up to 350 ms, and writes took 1 to 2 s for several seconds. Searches with tokens waited for them.
Release 0.4.0 has the same bursts, with syncs of 200 ms. The flush comes in the thirteenth second, so the earlier runs of 8 s ended before it. The single run with 381 ms was not reproduced in 8 s, and remains unexplained; causes 2 and 3 are the only ones seen that reach that size.

## The fix: staggered flushes

The replicas of one shard on one host now get default memtables that differ by up to a third, in the order of their names. A replica that has its host alone is unchanged, and so is an explicit `tail_bytes`.
Equal and staggered sizes alternated three times in one executable.

| Twelve replicas | Equal memtables | Staggered |
|---|---|---|
| 40,000 a second for 25 s: write p99, ms | 2,089; 1,131; 54 | 186; 29; 150 |
| Search p99 | 1,810; 791; 5.2 | 6.7; 5.0; 5.7 |
| The longest sync | 222; 182; 34 | 100; 14; 73 |
| 20,000 a second for 16 s, with memtables of 100 MiB: write p99 | 27; 28; 34 | 24; 23; 24 |
| Its worst second | 38; 40; 47 | 25; 23; 28 |

**Two of the three runs at 40,000 still miss the limit of 100 ms.** In those the disk had slowed down (cause 2), and the logs and one flush together then exceed its bandwidth. The third run shows the same build on a disk that kept its speed.
The cost is up to a third more memtable and recovery time for the last replica of a host.

| Other options | Why not |
|---|---|
| Memtables that are smaller by up to a third | They need more flushes and merges. |
| A different first memtable, and equal ones afterwards | It spreads the flushes over the whole period, but changes the replica's own logic and every simulated schedule, also where no disk is shared. |
| A rate limit on flushes | A full memtable would stay in RAM for longer on every deployment, and the right rate depends on the disk. |

## Wrong guesses

- **Discards.** The replicas issue 35 a second instead of 10, because they replace two files of ages every 2 s and the file of conflicts after every 8 MB. Without any of those writes, the p99 of a calm second was 26 to 28 ms instead of 28 to 30, and both slowdowns remained. That is too little to weaken what these files guarantee.
- **Compaction.** None runs in these 25 s.
- **More syncs.** Both releases make about 2,800 a second, and write 270 MB/s.

## Three replicas at 1,000 a second

| For each operation, three runs | 0.4.0 | 9cef42e3 |
|---|---|---|
| Syncs | 0.86; 0.87; 0.90 | 1.14; 1.17; 1.19 |
| Commit thread, µs | 163; 179; 165 | 220; 216; 234 |
| Request and peer threads | 383; 376; 373 | 302; 280; 276 |
| All threads | 606; 593; 574 | 578; 532; 533 |
| Write p50, ms | 14.0; 14.5; 13.6 | 2.6; 2.3; 2.4 |

**The cause is a third more syncs, which buy the write p50 of 2 ms instead of 14.** Each second copy has its own commit, where 0.4.0 left it to a tick. That adds about 55 µs, and the links on the request loop save about 90.
So the sign of the sum depends on what a sync costs on the machine: -5 to -10% on this one with 50,000 memories, -11% in [an earlier comparison](main-job-after-frames.md), and +3 to +9% in the last.

Two clusters ran at the same time for each cell below, once.

| Change | 3 at 1,000 | 12 at 3,000 | Cost | Kept |
|---|---:|---:|---|---|
| Commits at least 3 ms apart | -3.0% | -4.6% | The write p50 rises by 1.2 ms to 4.6, beside a target of 5, and one sequential writer is limited to 330 writes a second. | no |
| No files of ages and conflicts, and a memory check every 200 ms | -0.8% | -3.0% | It is only a bound. | no |
| A memory check every 100 ms instead of 20, while 2 GiB are left | About -1% | About -1% | None; a small replica is unchanged. The figure is four fifths of that thread's 6 to 8 µs. | yes |
