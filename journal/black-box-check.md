# The black-box check

The simulator shares its authors' assumptions and fakes the disk and the network. `tools/blackbox` was written from the
documentation alone and tests the binary.

## Design

| Question | Choice | Rejected |
|---|---|---|
| What should a read return? | Brute force over the entries at or below its full watermark. Headers come from the log route, bodies from the clients' requests. | Searching over orders, as linearizability checkers do: the watermark already names the state. |
| Did a refused write commit? | A bipartite matching of commits to attempts that were not refused, by replica, content and timestamp bounds. It also finds an attempt that committed twice. | Looking for a marker in the text: deletes have none, and a retry has the same body as its refused attempt. |
| When is the log read? | Every 200 ms from all replicas, and in full at the end. | Only at the end: wipes and compaction remove entries that earlier reads reflected. Reads above every recorded log count as unverifiable; over 2% fails a random run. |
| How does it scale? | No session spans tenants, so each tenant has its own files and checker process. Models advance incrementally. Watermarks are stored as deltas. | Evaluating the whole log for each read, which is quadratic on a busy assistant. |
| How is power cut? | SIGKILL, `FS_IOC_SHUTDOWN` without a log flush on a loop-mounted ext4, and a remount. An unsynced canary must disappear each time. | SIGKILL alone, which keeps the page cache. |
| Was the second copy synced? | All replicas lose power, and then one is wiped. | Power loss alone, which the origin's sync passes. |
| How is a replica killed in mid-replay? | The proxies forward a fixed number of bytes and hold the rest. | A timed kill, which depends on the machine. |

## Runs

Debug build, on 2 cores shared with compilers. Each random run had all 16 faults once, about a third of the process and
disk faults during a partition.

| Replicas | Seed | Entries | Reads compared with the model | Result |
|---|---|---|---|---|
| 2 x 2 | 1 | 6,898 | 7,017 | findings 2 and 3 |
| 2 x 2 | 1 | 6,131 | 6,224 | passed after those corrections |
| 3 x 3 | 2 | 10,305 | 11,150 | finding 5 |
| 3 x 3 | 2 | 10,597 | 11,547 | passed after that correction |
| 3 x 4 | 3 | 4,825 | 6,255 | passed |

With `fdatasync` replaced by a no-op through `LD_PRELOAD`, the power-loss scenario fails W1 and R4, as it should.
Checking 23,773 requests took 6.2 s of CPU, and their history had 13 MB.

## Findings

1. **Product bug: a replay caused `index_backlog` refusals, against W5.** With 1 MiB tails, compaction at 2 MiB/s and 50
   local puts a second, replaying 8,000 entries refused 321 attempts. The hint was 10 such refusals right after a full
   disk was freed. `test_replay_does_not_cause_index_backlog_refusals` keeps the case.
2. **Undocumented: a delete by filter skips a match that changes before the commit**, and sets `has_more`. The checker
   first required every match at the watermark. It now allows a skip only with `has_more` and a later entry for that memory.
3. **Wrong guess: `updated_at` is not the entry's timestamp**; one was 23 ms earlier. The check of `order: newest` now
   uses the reported value, or the request's time as a lower bound for a version that no response contained.
4. **Undocumented: a replica with a full disk stops applying its peers' entries**, so sessions from other replicas get
   `behind_token` there.
5. **Harness bug: the final audit ran seconds after a planted bit flip** and rightly reported it. A run now waits for one
   whole scrub pass, after which the audit must be clean.

## Not covered

- Wrong clocks, torn sectors, failed syncs and malformed input.
- Speed: that writes slow down before `index_backlog`, and how quick refusals are. Bounded memory is checked by the
  reported `unflushed_bytes`, not by resident size.
- That a replica which is catching up does not count as a second copy.
- The built-in embedder: the model takes its vectors from the product.
- Filters on timestamps, `GET /v1/assistants`, the online rebuild route, and whether a 412 or 422 was justified.
- Ordering promises (S2, S3, C2) across tenants, and S3 for deletes by filter, which have no receipt.
