# The price of 24 changes to release 0.4.0

The sound changes together save 34% of the replicas' CPU at 1,500 operations a second, and 21% at 20,000.

[The patch](../experiments/cpu-experiments/switches.patch) adds a switch for each, as in `RECALLSTORE_EXPERIMENTS=batch_ms=100,inline_send`. Each figure is one run beside a simultaneous baseline, without LTO and without TLS for clients,
on a 32-core virtual machine. Identical builds differed by 1 to 2%, and none of 1.2 million verified answers was wrong. Soundness was judged by reading the guarantees, and not by the tests.

```sh
recallstore-bench run --replicas-per-region 2 --threads 4 --rate 20000 --seconds 8 --warmup-seconds 2 --verify-one-in 10
```

## Each change by itself

The baseline needed about 1,150 µs per operation at 1,500 a second, and 255 µs at 20,000.

| Switch and effect | 1,500/s | 20,000/s | Soundness and cost |
|---|--:|--:|---|
| `batch_ms=100` batches streams between regions for 100 ms, not 20. | -18% | -3% | It is sound, but see freshness below. |
| `lazy_commit_ms=50` delays commits that no write waits for. | -9% | 0% | The same holds. |
| `lazy_progress` acknowledges to other regions by heartbeat. | -4% | -1% | It is sound. |
| `inline_send` lets the commit and tick threads write to peer sockets. | -9% | -3% | It is sound. |
| `one_peer_thread` replaces the peer thread pool. | -5% | -3% | It is sound. Catch-up was not timed. |
| `tick_ms=50,tick_on_demand` ticks less, unless a write waits for its key's time. | -7% | -1% | It is sound. `tick_ms` alone doubles the write p99. |
| `framed_transport` replaces hyper with length-prefixed frames. | -7% | -13% | It is sound once it has limits and flow control. |
| `http1` makes the client use HTTP/1.1. | -5% | -6% | It is sound, but gained nothing near saturation. |
| `plain_hpack` skips Huffman coding, and the indexing of unique values. | -1% | -2% | It is sound, but needs a patched h2. |
| `fewer_headers` drops three headers. | 0% | 0% | It changes the API. |
| `commit_interval_ms=20` spaces all commits. | -29% | -10% | It is sound, but the write p50 becomes 26 ms. |
| `commit_interval_ms=0` removes the commit delay. | +2% | +22% | It is sound. At load, the write p50 falls from 16 to 9 ms. |
| `urgent_delay` derives that delay only from awaited items. | 0% | +2% | It is sound. |
| `early_ship` ships before the origin syncs, and waits for both syncs. | 0% | +4% | It keeps W1; recovery needs review. At load, the write p50 falls from 17 to 14 ms. |
| `synced_file_ms=1000` leaves one sync per commit. | -3% | -1% | It can hide a corrupt log end (S7). |
| `zeroed_log` appends over written zeros. | -3% | 0% | It breaks recovery, and doubles disk writes at load. |
| `no_sync` removes both syncs, as a bound. | -21% | -4% | It breaks W1. |
| `peers_on_request_loop` removes the peer threads. | -11% | -4% | Requests can delay heartbeats. |
| `one_request_loop` never adds a loop. | 0% | -3% | It is sound, but one run served only 18,400/s. |
| `heartbeat_ms=300` sends fewer heartbeats. | -2% | 0% | The 400 ms stall timeout must grow. |
| `housekeeping_ms=1000` slows maintenance and memory checks. | -1% | 0% | It endangers the memory limit. |
| `no_conflicts` stops the conflict worker. | -1% | -2% | It breaks C5. |
| `constant_json` renders constant dates and tags, in place of a cache. | 0% | -2% | A real cache would be sound. |
| `no_signing` skips token signatures. | 0% | 0% | Forged tokens would break C6. |

## Together

Set A is the first six rows, and set B adds `framed_transport`.

| Set | 1,500/s | 20,000/s |
|---|--:|--:|
| A | -29% | -7% |
| A with `http1` | -33% | -7%, near saturation |
| **B** | **-34%** (1,088 to 715 µs) | **-21%** (278 to 221 µs) |
| B, both sides with `worker_threads=2` | -29% | -18% |
| B with `early_ship` | -34% | -20% |
| B with `peers_on_request_loop` | -37% | -21% |
| B with `commit_interval_ms=20` | -50% | -27% |

With B, the request threads still take 153 of 221 µs at 20,000 a second. With A, a write becomes searchable everywhere after 73 ms (p99 133) instead of 25 (50), and with `batch_ms=50` after 45 (89).

With one replica in each region, `eager_remote_copy` ships a write to one peer at once. At 1,000 a second that lowers the write p50 from 15.3 to 3.6 ms, for 17% more CPU.
