# A keyword search of long texts took 15 times the memory budget

## Symptom

One assistant had 1,500 Chinese texts of 60 KB, on a replica with `memory_budget_mb = 64`. During an index rebuild, one keyword search raised the anonymous memory to 937 MiB. A replica with a memory limit would have been killed.

## Cause

Only the chunks of a run ended early at a number of terms. A part that was built from log entries or from a memtable had 1,024 records, whatever their texts, and was charged only after it had been built.
The estimate of a load also assumed that terms are smaller than their text. For Chinese they are four times as large.

## Fix

Every chunk now ends at 128K terms, a batch of unindexed records ends at 256 KiB of text, and the estimate counts four bytes for each byte of text.

| Peak anonymous memory during the rebuild, MiB; single runs at the same time | Before | After |
|---|---|---|
| A vector search, for comparison | 138 to 151 | 132 to 159 |
| A keyword search of Chinese texts | 937 | 169 |
| A keyword search of English texts | 339 | 177 |

The first row exceeds the budget too. Its cause was not examined.
A rebuild without any search peaks at 58 to 67 MiB, where 0.4.0 takes 20 to 27, presumably because a piece's memtable now holds its texts. That was [bounded later](rebuild-exceeded-memory-budget.md).

The test is `long_texts_outside_the_runs_are_loaded_in_small_parts`.
