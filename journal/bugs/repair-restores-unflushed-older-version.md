# A repair restored an older version than the previous one

- **Found by:** The simulator, with seeds 6,016,551 and 3,203,532. A reviewer, a model, suspected the case of a purge.
- **Symptom:** After the loss of a put, the memory returned to an older put, or to only some of the concurrent updates before it.
- **Cause:** Compaction removed the previous version while another dead one stayed whole. `keep_previous_header` saw only flushed rows, kept only the greatest version, and ignored the age of the other one. A purge kept no header, although it can stop between two segments.
- **Fix:** `keep_previous_headers` also reads the tails and the ages, and keeps the header of each concurrent update. A purge runs its jobs in log order, keeps a header whose older version is in a later segment, and scans those segments again at its end.
- **Cost:** One lookup in the tails for each memory whose previous version is to be removed. A purge that has kept a header scans the rows once more, and rewrites those segments twice.
- **Still open:** An older version can arrive after the previous one was removed. The log and the merged rows are then the same as if the skip had stood for another memory, and in that case the late version is the right one to restore. So no repair can decide both cases without a record of each removed version's memory, which is what a skip saves. For the same reason, a log that release 0.3.0 has compacted is suspected to mislead a repair until its first purge.
- **Test:** `tools/simulator/tests/simulator/previous_versions.rs`. Its last scenario shows the open case, and is expected to fail.
