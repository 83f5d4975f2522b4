# An independent check of the TypeScript client

A tester that had not written the client, and which is a model, ran it against debug servers at a load average of about 150 on 32 cores.

## Faults

Six sessions of four writers each wrote their own and shared ids on two regions of two replicas. Two of the sessions went through nginx.
The faults were kills, pauses, cuts of a replica or a region, 5% lost responses, and aborts after 1 to 300 ms. `clients/typescript/tests/history.ts` checks every read, and at the end the list and the traces of each replica.
Two runs of 50 s had 2,880 acknowledged, 1,878 refused and 1,625 unknown writes, and no violation. The test suite has a run of about 15 s.

Five earlier runs failed because of two errors in the checker. A put with `ifMatch` is an update, so an unknown delete can beat it. A superseded update stores the text that beat it, which looked like a second write of that text.

| Planted bug | Result |
|---|---|
| No `Recall-Token` | found, as a stale read |
| A write in doubt is reported as refused | found |
| A new key for each attempt | found, as a duplicate add |
| The token names no unknown put | missed in one run of 15 s |

A directed run covered the last one: a put on a cut-off replica, an abort, and an update with the exported token on another replica. With the planted bug the update was acknowledged and then undone. Without it, the update got `no_peer`.
With `timeoutMs: 4000` that error was an `UnknownOutcomeError`, because the first attempt timed out during the replica's wait of about 2 s.

## 96 shards behind nginx

The token had 8,260 bytes, and tokens passed to the Python client and back with all 96 writes visible. The run found [one bug](bugs/typescript-token-exceeded-nginx-header.md). Two costs remain:

- 96 concurrent calls to different shards took 151 to 238 requests, partly because the client does not know which part a call needs.
- Each of several concurrent scans returns a new part for every shard, and each later call merges them by itself. After 16 scans the token had 92 KB, and the next 16 concurrent gets sent 240 merges.
  One shared merge for each session would send about 15.

## Inputs

Names and ids with slashes, dots, percent signs, control characters and emoji, large integers, and TLS with `NODE_EXTRA_CA_CERTS` worked. [Some arguments](bugs/typescript-ignored-arguments.md) did not.
Node 20 prints a `MaxListenersExceededWarning` when more than ten calls share a signal. An untrusted certificate makes a write with the caller's timestamped key unknown, although nothing was sent. Both remain.

## Node 18

On a new Debian 12 machine, `scripts/test` installs Node 18.20, which has no global `crypto`, so every call would have failed. The stage now passes `--experimental-global-webcrypto`, which Node 20 and 26 accept too.
It passed on conda-forge's Node 18.20.5. Debian's own build was not run.
