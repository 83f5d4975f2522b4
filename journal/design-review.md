# Design review

The simulator replaces the disk, TLS and HTTP with models, so it cannot find a wrong belief about any of them. This review, by a model that did not write
the code, followed a write and a search through the crates and compared such beliefs with their sources. Those were the Linux man pages and the source of the
locked crates: hyper 1.13, h2 0.4, rustls 0.23, tokio 1.55, io-uring 0.7, rustix 1.1. Experiments ran on Linux 6.18 with ext4.

Read in full: `storage`, `server`, `client`, `cli` and the test kit. Read for the most part: `replica` and the Python package. Of `index`, `model` and `vector`
only the paths of a write and a search were read. `replication`, `api` and the other tools were only scanned for duplicates, dead code and names.

## Assumptions that were wrong

**"No client learns the cluster id."** After a torn write, recovery searches the remaining bytes for the id and commits the entries that it finds. A tenant who
knows the id can put an entry with a valid checksum into an embedding, for another assistant or for an API key. But the generated CA was named
`recallstore cluster ID`, so `openssl x509 -issuer` printed the id from the certificate that every TLS client gets. The name now derives from the CA's public key. The peer
handshake also sent the id to any host with a certificate of the same CA, and now sends a hash. Each has a test. The forgery follows from the code and was not carried out.

**"`POSIX_FADV_DONTNEED` drops every whole page of a synced range."** posix_fadvise(2) says so, but the kernel drops whole folios, which have up to 2 MiB
(`MAX_PAGECACHE_ORDER` in `pagemap.h`). The scrub evicts 512 KiB at a time, so it partly verified the page cache and could miss damage on the device.
A script made the same calls on a file of 16 MiB, and counted with `cachestat` the pages that were still cached before each read:

| Size of the writes | End rounded up to a page | End rounded up to 2 MiB |
|---|---|---|
| 8 KiB | 0% | 0% |
| 64 KiB | 3.4% | 0% |
| 512 KiB | 3.4% | 0% |
| 4 MiB | 84% | 0% |

`evict_range` now rounds up to 2 MiB, and its test fails without that. The start needs no rounding, because the previous step has evicted its folio. Headers keep
the page, or each pass would leave 2 MiB of every run uncached. Direct reads would also work, but need a second read path in the simulator's disk.

**"An `http://` URL is local."** The server and the Python client enforced that. The Rust client and the command line sent the API key to any host, so a
mistyped scheme leaked it. They now refuse the URL, with a test.

**"`RandomState` gives distinct keys."** The standard library seeds it once per thread and then counts. Forked processes would draw the same idempotency
keys, and an equal write of the second would count as a repeat. The client now calls `getrandom`, as the server does. No test forks.

**"The PEM parser reads every certificate."** `rustls-pki-types` requires `-----BEGIN` at the start of a line, so a byte order mark hides the first one.
The server removed the mark, and now the client does, with a test.

**"Syncing a file's directory makes the file durable."** By fsync(2), not if that directory is new too. `cluster init` now syncs the parent of each directory that it
creates, and `cluster add` and `cluster remove` sync their renames. No test cuts the power during these commands.

## Assumptions that hold

| Assumption | Source | Result |
|---|---|---|
| `fdatasync` covers a new length, after an append or a truncation | fsync(2) | Holds |
| A name needs a sync of its directory | fsync(2) | Done for segments, runs, salvage files, backups and the restored log |
| A write-back error reaches every descriptor that is open | fsync(2), `EIO` | Holds since Linux 4.13, so a repair's own descriptor cannot hide one from the commit |
| `rename` replaces atomically, and a directory only if it is empty | rename(2) | Holds between processes. Atomicity across a power loss is up to the file system |
| `fallocate` with `KEEP_SIZE` prevents `ENOSPC` and keeps the length | fallocate(2) | Holds. Where it is unsupported, a failed append stops the replica before it acknowledges |
| `O_DIRECT` is not durable by itself | open(2) | Every direct write is followed by `fdatasync` |
| Direct and cached I/O may be mixed | open(2) | **Advised against, and left to the file system.** Direct writes cover only whole new pages, reads verify checksums, and a test compares both on ext4 |
| No `fork` during direct I/O | open(2) | `serve` and `restore` start no process |
| `STATX_DIOALIGN` gives zero without direct I/O | statx(2) | Holds |
| `RWF_NOWAIT` may return a short count | readv(2) | Anything but the full count is a miss |
| `pwritev` takes any number of slices | rustix | It passes at most `IOV_MAX`, and the loop continues |
| The completion queue cannot overflow | `disk_ring.rs` | 8 MiB of permits at 4 KiB or more per read fit its 2,048 slots |
| The kernel sees pushed and consumed entries | io-uring, `squeue.rs` and `cqueue.rs` | Each queue handle publishes its index when dropped |
| Rows that share an `assistant_hash` change no answer | `rows/`, `snapshot.rs`, `rewrite.rs` | Views, keys and erases compare the name in the entry |
| `verify_server_name` checks only the name | rustls | The handshake has verified the chain before |
| A resumed session has the peer's certificate, and ends with a change of CA | rustls | Holds: each reload has a new session cache, and there is no ticket key |
| No write is replayed as early data | rustls, `server/builder.rs` | `max_early_data_size` is 0 |
| A key that does not match its certificate is refused | rustls, `CertifiedKey::from_der` | Holds |
| A TLS write needs a flush | tokio-rustls | A link flushes whenever its queue is empty |
| Generated certificates do not expire | rcgen | Valid from 1975 to 4096 |
| A reset stream is not an empty body, which an erase would accept | hyper, `body/incoming.rs`; h2, `state.rs` | A reset is an error, and `is_end_stream` needs `END_STREAM` |
| A request that `try_send_request` returns was not sent | hyper, `TrySendError` | Holds |
| hyper has no timeout for headers here | hyper, `header_read_timeout` | It needs a timer. `Activity` closes such connections |
| `graceful_shutdown` needs further polls | hyper | Done |

Every `unsafe` block was read, and none is unsound. The SIMD loads read arrays of a fixed size behind feature detection. A ring read's buffer and descriptor belong to
the leaked ring until it completes. Both `AsyncFd`s own their descriptor, as tokio requires. An entry's text is verified before `from_utf8_unchecked`, the entry cache copies
only from unexpired slots, and the simulator clears its yielder after each resume. `cachestat` gets arrays of the kernel's layout, and `_rjem_malloc_conf` is a pointer to a C string.

## Structure

| Finding | Done |
|---|---|
| Three parsers of a replica's URL, with different rules | One, `api::ReplicaUrl`. The server now refuses a URL with a path, as clients did |
| `init.rs` also issued certificates, and `tls.rs` drew random bytes by building a TLS provider | `authority.rs`, and `random.rs` on `getrandom` |
| The test kit copied the default memory budget | It calls the server's function |
| The digest and the key table each overlapped their reads by hand | Both use `read_overlapped` |
| Two tests for a retryable error | `Error::is_retryable` |
| Unused `quick_cache`, `proptest` and `fastrand` in three manifests | Removed. A search for public items that are named only once found none |
| `measure_index` used mimalloc | It uses jemalloc. Its figures in this journal are older |
| Everyday words in some names, comments and help texts | Replaced |
| `scripts/test` needed make and Node.js, and took 1,227 s | It installs them. Downloads and mypy overlap with clippy, the fixed seeds use all cores, CI keeps no incremental state, and six more macro crates are unoptimized. The gains were not timed |

Left as they are:

- The status types stand in both `replica` and `api`. Sharing them would make `replica` depend on the HTTP format.
- `model` derives `utoipa` schemas, which belong to `api`. The orphan rule would force a copy of each type.
- `KeyTable` also holds the membership changes, and `replica/src/keys.rs` prepares both kinds of write. A table of reserved entries with two parts would be clearer.
- `backup` and `restore` make `cli` depend on `storage` and `replica`. They would be a crate of their own if anything else used them.
- A key's id has 32 bits of a BLAKE3 hash over the cluster id. Recovering the id from several of them takes about 2^64 hashes.
- `Instant` does not advance while a Linux machine is suspended, so the pause detection covers a stopped process but not a suspended host.
- One clippy run with all features would be shorter than two, but would not lint the load generator without its `peers` feature.
