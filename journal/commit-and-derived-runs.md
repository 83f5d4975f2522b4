# The log as the only transaction, and runs named after log ranges

## Problem

A row, its log entry, its index entry and the per-origin cursor must agree after a crash at any step. The known
failures of other stores (a cursor saved apart from its effects, a refusal after numbers were drawn, a flush that
claimed a half-applied operation) all come from having two durable things that must change together.

## Options

1. **A general engine holds everything**, log included. One atomic batch, but the body of 1.85 KB is written 2 to 10
   times, which a catch-up of 750,000 operations a second cannot afford.
2. **Segments, plus an engine for rows, plus an index manifest.** The body is written once. There are three recovery
   protocols, and the engine's cannot run on a simulated disk.
3. **Segments, plus two sets of immutable runs that are pure functions of log ranges.** Chosen. `row-engine.md` has the
   measurements against option 2.

## Decisions within option 3

- **No manifest.** A run's name is its log range. A crash between a merge's rename and the removal of its inputs leaves
  overlapping names, and "widest wins" resolves that. A deleted or damaged index file is simply a range that nothing
  covers, so a rebuild, its resumption after a crash and the repair of one file are the same code.
- **Rows and index are separate**, although an index slot holds nearly all that a row does. The first sketch had one
  structure. It was dropped because deleting the index would then have needed a replay of the whole log (740 GB at full
  size) before the first exact search. A second sketch aligned the two files by ordinal, which doubles the reads of a
  cold search.
- **A run names the process that wrote its last log byte**, instead of a hash of the log. A process appends to one log
  and never truncates it, so this identifies the prefix, and it costs nothing per entry.
- **Optimistic preparation.** Updates and idempotency keys need reads that may reach the disk. Doing them on the commit
  thread would serialize them. The request's thread reads at a snapshot, and the commit thread checks in memory whether
  those keys changed. Returning a conflict to the caller was considered and rejected: on a hot id, an unlucky request
  could starve. The commit thread plans it again in arrival order instead.

## Torn tail or damage

Cutting the log at the first bad frame is right for a torn write. If the frame was synced and later damaged, the cut
makes the disk merely "old", which the protocol handles. But if two replicas each have one flipped bit, in different
entries, and both restart, both cut and acknowledged writes are lost although every entry had an intact copy. So recovery
keeps the intact frames after the cut and commits them again later.

Finding those frames means searching bytes that include client-controlled embeddings, where a client could place a
well-formed entry of another assistant. Each entry therefore carries the cluster id, which no client sees (8 bytes, 0.4%).
