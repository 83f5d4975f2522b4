# Corruption of the last copy

## The problem

Three faults were reproduced on release 0.1.0.

| Steps | Result | Cause |
|---|---|---|
| Two replicas acknowledge 1,000 writes. One disk is wiped, and one bit of the 11th write flips on the other. | 10 memories remain, and the audit passes. | A salvage file was deleted after 30 s without its missing predecessor, on the assumption that such an entry was never acknowledged. |
| One entry is corrupt on every replica, and its memory is deleted. | Backups, audits and compactions fail for good. | Each replica waited for a copy from the others. The protocol had no negative answer. |
| One sector in the unflushed end of the log gives `EIO`. | Every start fails. | The salvage read the same sector again. |

The simulator could not find the first two, because it undid every fault that destroyed the last copy of a replicated entry. It had no read errors.

Reading the code for other ways to remove a last copy found more:

- The salvage dropped the intact entries that preceded a corrupt one in the same batch, and could never commit those after it.
- A corrupt last entry left no gap, so nothing could notice its loss.
- A corrupt flushed entry without another holder made the replica exit, and sent the whole later log through the same salvage.
- The inspection of a segment read 4 KiB for each entry, so intact entries before an unreadable sector counted as corrupt.
- An unreadable header or map of a segment failed the start. The scrub tried to overwrite it in place, which needs the same sector.
- A dependency that no member held stopped every replica for good.

## Deciding that an entry is lost

A timeout cannot decide it: a peer may still be scanning its own salvage files. So each member now answers a repair request with a copy or an explicit
refusal, and a loss needs refusals from all members in two successive rounds. An unreachable member postpones the decision until it returns or is removed.
The replica does not wait for an operator, because the entries behind the gap would stay unreadable meanwhile.

## Representing the loss

None of the rejected options was built.

| Option | Verdict |
|---|---|
| A new entry form, replaced in place, with the rows and the index derived again | The largest row run can cover most of the log. Replicas at one watermark would differ meanwhile. A version that was purged for the lost one would become the winner, and block its assistant. |
| A local file of losses | A refilled replica would not have it. |
| Always exit and salvage | It needs a supervisor, copies the rest of the log, and discards the row, which is all that is left of a lost delete. |
| **Ordinary entries: a loss record, a successor, and a skip that depends on them** | Chosen. The state stays a function of the set of entries, and records reach backups and new members by themselves. |

The first plan made every successor a delete. That turns one flipped bit in an unacknowledged update, which only its origin holds, into the loss of
the acknowledged version before it. So the successor carries the previous version if that is still stored.

The successor of an add, put or update starts a new generation, one nanosecond above the lost entry's. Keeping the generation would let it merge with an update that another replica
acknowledges during the repair. But its field revisions would be lower than those of the entry that it replaces, and the index merges on the rule that they only rise.

## Telling a torn write from corruption

A torn write was never acknowledged, so its remains must go silently, and a batch must go as a whole. Corruption must be reported, and its neighbours kept.

| Option | Verdict |
|---|---|
| Treat every hole as corruption | A power loss could raise a critical alert and commit half a batch. |
| A hole with a sector of zeros is torn | Corruption can look the same, and so can a flipped bit in an entry with a sparse embedding. |
| Rename a marker to the synced position four times a second | It misses the last writes, and makes every copy of a running directory meet vanished files. |
| **Write the synced sequences to a small file after each commit, without a sync, and use the rule of zeros only beyond them** | Chosen. It is exact unless the power fails, and it also reveals a lost last entry and a deleted segment. |

In a Python loop on a busy 2-core machine with ext4, an append of 2 KB with `fdatasync` had medians of 1,298, 1,227 and 1,822 µs in three runs. With the extra write they
were 1,298, 1,276 and 1,815 µs, of which that write took 15 to 23 µs. Its cost in the product was not measured.

Correcting a single bit from the CRC was rejected: about 4 in a million other corruptions of a 2 KB entry would be "corrected" into wrong content that is then served.

## Read errors

A segment whose end cannot be read is renamed to a salvage file instead of copied and truncated. Truncating inside a bad sector can fail, and a copy would make a temporary
error permanent. The same rename lets a corrupt log open on a full disk. Salvage files are read sector by sector after an error.

A review found that such a file was still removed as soon as its readable entries were committed. The simulator's read errors were all permanent, so no seed could show it.
The file is now scanned again after 1, 3 and 7 s, and once with a connected peer, before anything is given up. The first fix lacked the last condition, and its scenario
lost four writes when the peer started after 20 s. Keeping the file until the loss is accepted was rejected, because a salvage file blocks erasure.

The same review found that a repair could restore an older version when compaction had removed the one between. It now restores nothing if a skip may depend on the lost entry. This has no test.

## What the simulator found in this design

80 seeds with the last-copy fault passed its checker. A run of 12,000 then found four mistakes in six seeds.

| Mistake | Correction |
|---|---|
| A lost erase was written again one nanosecond later, which hid a put with the erase's own timestamp. Equal timestamps had seemed negligible, but sessions that follow one version produce them. | A delete or erase keeps its timestamp, and wins by a greater incarnation. |
| After a failed sync the zeros of a torn write can start within a sector, so it was reported as a loss. | A hole at the end of the file is torn if it ends with a zero. |
| An origin that a power loss had dropped from the synced sequences never returned to them, so its last entry was lost silently much later. | Each start adds the origins of the unflushed entries, and none leaves before its flush. |
| An erasure pass ended before the successor of a lost delete, and kept the deleted metadata in the index. | A repair extends a running erasure pass. |

[Simulator findings](simulator-findings.md#lost-entries) has the mistakes that larger runs found.

## What remains

If an entry and its row are both gone, nothing reliable says which memory it wrote. A version that was already purged for it then has no successor. Its assistant is
refused, or replicas differ on it, until that memory is written or deleted again. The simulator's last-copy fault leaves that combination out.
The refusal names the memory, so one delete or put ends it. Two automatic corrections were rejected on paper. A delete would beat a superseding update that is merely still in transit.
An empty update would lose to that one, but would serve a memory that nobody wrote.

Syncing the file of synced sequences once a second was rejected too. It would shorten the time in which corruption can pass for a torn write, but under load the last entry, which is
the one at risk, would still be within it.

## Faults of release 0.2.0

| Fault | Cause | Correction |
|---|---|---|
| `restore replica` did not return a verified loss. | The successor hid the restored entry. | The entry is written again one generation above the successor, if no client has written the memory since. A merge within the successor's generation was rejected on paper, because the fields of a put have no revisions. |
| A returned write was still reported. | The reports ignored the record of the recovery. | They show only the range that is still lost. |
| One unreadable sector with 2 entries lost 22. | The page cache reads whole pages. | A failed read is repeated with `O_DIRECT` on only its sectors. |
| Deletes failed on XFS with 20 MiB free and a segment of 35 MB. | XFS needs free space for the whole range of `fallocate`. | Only the increment is reserved. On a loop device, 12,000 deletes then succeeded. The simulated disk follows the same rule. |
