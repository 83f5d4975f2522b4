# The headers of erased memories expire

## Problem

An erase left one header-only entry for each of its ids forever, at about 0.3 KB of disk and over 20 bytes of RAM. The erase itself hides nearly every other version of those ids.
The header is needed for one case: the repeat of an add with an opaque key, on a replica that lacked the erase. That repeat has a creation after the erase, and stays hidden only because it loses to the erased version.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Log a delete for each erased id | It replicates one write for each id. A new timestamp would remove a concurrent put, and an old one would hold back the clean time. Traces and exported deletions would show deletes that no client sent. |
| Drop a header once the latest erase has aged | A repeat that was concurrent with the erase can be compacted on one disk and stored on another. A refill then gets the repeat without the header. |
| The same, with the header's own timestamp below the horizon | The checkpoint's scan ran before the erase, and so did not look for that repeat. |
| **Treat the header as a tombstone whose time is that of its erase** | Chosen. It adds no message and no record. |

## Design

- A version is dropped if it and an erase that hides it are both below the [horizon](tombstone-horizon.md) and in its cut. The drop point, the compacted range's dependency and the merges are those of a delete.
- All stored versions of the id must be hidden by their own creation. If an update of the repeat is still needed, every replica stores it, so all keep the headers. Such an id stays forever, and blocks nothing else.
- The scan for the clean time also looks for a dead version that only an erased one hides. It reads entries only for an id with versions on both sides of an erase.
- A repeated add is refused once its erased memory is older than the key lifetime, as after a delete. So no such version appears after the scan.
- **An assistant that is erased every day never has an old erase,** because compaction kept only the latest. It now also keeps the latest one of each quarter of the retention, until a later one is below the horizon.
  Keeping all of them would make each conflict lookup read two weeks of erases.
- A run counts erased ids as tombstones, and an erase as one until a merge joins it with the first run. So they start the purges that a short retention needs.

## Results

On three real processes with a retention of 4 s, the maps and filters of 1,001 erased ids fell from 6,750 to 1,913 bytes 18 s after the erase, and no file had their ids. Before, they stayed at 15,000 bytes.

The simulator's model keeps every header. Its checker E5 now also requires that no usable disk stores a version that only a dropped header hides, and that the headers go once the faults stop.
400 seeds dropped 2,663 erased versions without a violation. After later changes, 1,800 further seeds passed: 600 each without drops, with drops, and with drops and splits.
**None of those 400 reached the new rule of the scan,** so two scenarios cover it, and the planted bug `clean-time-ignores-erased-versions`.

Three checkers changed with the promise. E4 accepts the latest erase of each quarter of the retention, T3 accepts the refusal above, and C1 now recognizes a header-only entry in a trace as present.
