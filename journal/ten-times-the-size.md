# Ten times the size, and what one machine cannot show

## What limits the design

Ten times the target is 4 billion memories, 250,000 writes and 600,000 searches a second. More replicas absorb the searches,
but each replica stores everything and applies every write. These figures are extrapolated from `docs/sizing.md`, in the order in which
the limits are reached.

| Limit | Reached at | At ten times |
|---|---|---|
| A 30-minute backlog in 60 s, through one disk and one commit thread | The target itself | 7.5 million entries/s: 25 GB/s of writes and 110 Gbit/s |
| Drive endurance, at 10 KB per overwrite | About the target | 2.5 GB/s, or 220 TB a day |
| One compaction thread: 11 µs of CPU per overwrite, and it waits for its own reads and writes | 50,000 to 90,000 overwrites/s | Three to five threads' work |
| A merge of the whole index is one file, one thread and a second copy | Gradually | 2.2 TB each time |
| One machine | Gradually | 1.3 TB of RAM and 20 TB of disk; a refill takes hours |

## How it would be partitioned

By assistant, into independent clusters of today's design. Batches, conflicts, idempotency keys and erases never span assistants, so no
write needs two partitions, and every limit above is divided. Parallel commit and compaction threads inside one replica would remove
only the third limit and a part of the first.

- The key is a hash of the name up to its first `/`, so that a search over one team's prefix stays in one partition. A wider search
  asks each partition and merges the results. That is still exact, since scores are, but it is no longer one snapshot.
- A session keeps one token for each partition that it has used. API keys are written to all partitions.
- Sixty-four or more fixed partitions, several to a machine, avoid splitting. Moving one is adding a member and removing another,
  which exists. The router does not.
- One assistant cannot be divided. A million memories take 0.6 GB of index, so that limit is far away.

## Questions for separate machines

One 32-core machine showed the protocol with 12 replicas, and each cost with one replica alone on the disk. Two questions remain.

1. **Do 12 replicas hold the latency limits at the full peak while all of them compact?** Each writes up to 250 MB/s, and the one disk
   sustains 440 MB/s, so one machine can show this for seconds only. With one replica on the disk at 25,000 overwrites a second, the
   p99 was 13 ms for searches and 36 ms for writes; but there each replica also took a third of the clients' writes instead of a twelfth.
   The smallest cluster that answers it has 12 machines of 4 cores with a disk each, and generators. A failure at the peak belongs in the same run.
2. **Does a catch-up sustain 750,000 entries a second for 60 s?** That needs one faster disk, not more machines. The receiver
   already writes as fast as `dd` does here (`catch-up.md`), so further machines of this kind would repeat the result.

### The run on separate machines

**The answer to the first question is no.** Twelve 4-core machines each ran one replica with TLS, a history retention of 5 s and no RAM limit.
Four 8-core generators loaded 200,000 memories. The network was a tunnel with a round trip of 3 ms, and each machine used about one core
outside the replica's process. The build had thin LTO. One run of 20 s for each row, in this order:

| Offered operations/s | Completed | Search p50 / p99 |
|---|---|---|
| 40,000 | 39,600 | 5 to 16 ms / 1.8 to 3.4 s |
| 85,000 | 28,200 | Over 10 s |
| 85,000 | 22,200 | Over 10 s |

No verified answer was wrong. Disks were not the limit: none wrote more than 74 MB/s. At each moment a few machines were saturated, with
2.0 to 2.5 cores in the replica, while others used 0.4 to 1.1, and the saturated ones changed every ten seconds. That suggests that clients
fail over together and pay for a TLS handshake with each abandoned attempt. It is not confirmed, since no profile was taken. The server
bounds its queues for threads, disk reads and commits, but not the work that waits for an event loop.

### The second run

After refusals were added (`overload.md`), the question was whether the collapse had gone. The replicas had 6 cores each. With four generators, 66,700 of 85,000 and 73,700
of 170,000 operations a second completed, but the generators' threads were saturated and started requests seconds late. So the first run had probably measured them too. With ten:

| Offered operations/s | Completed | Search p50 | Cores per replica |
|---|---|---|---|
| 40,000 | 39,000 | 3 to 4 ms | 0.7 to 1.2 |
| 85,000 | 70,200 | 7 to 16 ms | 2.1 to 2.6 |
| 170,000 | 108,700 | 21 to 53 ms | 2.9 to 3.3 |

Load is now even, and throughput rises with it. The latency limits are still missed: hosts withheld up to a fifth of a machine's CPU time, the tunnels used over a core,
and even at 40,000 the generators started 1% of their requests 57 to 332 ms late. These machines cannot confirm a p99 of 5 ms.
