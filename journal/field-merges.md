# Merging concurrent updates

## Problem

The greatest whole entry won. One region updated `text` and another `metadata`, both were acknowledged, and the old text came back. On a healthy cluster, simultaneous
updates lost a field in 100 of 100 pairs. Eight places decided which version was live, so any new rule had to be written eight times.

## Where the merge happens

| Option | Verdict |
|---|---|
| The replica that notices a conflict writes a merged entry | The state would depend on who noticed, and twelve replicas would write twelve merges. |
| Updates store only their changes | Every read would follow a chain, and compaction would have to rewrite it. |
| **Whole entries with a revision for each field (chosen)** | Applying reads nothing. One entry nearly always has every greatest revision, which is the old fast path. |

Keys are stored as 64-bit hashes, so that a header-only entry can keep its revisions without keeping content. The table needs a bound. Folding old keys into the revision of the
whole metadata would lose a concurrent patch silently, so the 2,001st distinct key is refused instead.

## Finding the siblings without reading the history

A get must not scan 100,000 overwrites. A wrong guess first: follow parent pointers, and call every entry without a child a sibling. Each merge leaves one such entry behind,
so a contended memory would collect thousands.

What bounds it is that one origin's updates of a memory are totally ordered. So only the latest update of each origin can matter. A memtable keeps that set for the few keys
that have one. A row run repeats those rows under an adjacent key, which its Bloom filter denies for nearly every memory. Two other layouts were considered and not built:
sorting heads first changes the order that every scan relies on, and a second row for each update costs every write.

Rows also carry one parent (16 bytes, 1 on disk when absent). Without it, each memory that was updated before and after a restart would cost compaction two random reads per pass.

## The index

Queries rely on one slot for each id. A merged record keeps that: it has the code of the text's source, and lists its entries. Its metadata counts as too large for the index,
a case that filters already handle by reading the entry. Merging is associative, so flushes, run merges and cached views all use one function. The price is 24 bytes for each
revision of an updated memory, usually 48 to 96, and 4 bytes for every slot.

## The earliest attempt of an add

Attempts of an add with an opaque key have different times, and an erase between them must hide all. Making the earliest the greatest version (its revision is the complement
of its time) is not enough, because an update of the later attempt beats both. So the creation merges as a minimum, and the header of the earliest attempt stays.

Entries of format 1 are exempt from that minimum. Some replicas have already compacted their losing attempts, so counting them would make replicas differ.

## Reporting conflicts

| Option | Verdict |
|---|---|
| A version vector in each entry | 192 bytes for twelve origins, on a tombstone that should take 150. |
| Detect while applying | A row lookup for every replicated entry, also during a catch-up. |
| Compare log positions on the winner's origin | Exact there, but a trace on any other replica would not show it. |
| **Parents in the entry, conflicts derived on request (chosen)** | Nothing for a memory that stays on one origin, and 24 bytes otherwise. |

The counter scans the rows that not every member has acknowledged, at most every two seconds, and pauses in proportion to its work. I had estimated under 1% of a
replica's CPU, but it took 3% (cpu-accounting.md): each row was sorted up to three times, because the stable position moved only with a scan. It now also moves between scans. It can miss a conflict with an entry that
is older than the retention, and those that arrive across a restart. The list and the trace do not depend on it.

## Format

Format 1 had one free flag, and 15 bits that a text's length cannot reach. They now mark format 2 and give the length of typed sections, so old entries need no migration
and keep their ETags. Expiry and further embeddings will be new section kinds and field ids.
