# A torn write on a full disk is counted as damage

- **Found by:** The simulator, with seed 32,010,270. The fix for [damage at a start](damage-at-start-was-not-counted.md) added this bug.
- **Symptom:** S6 fails, because `damage_found_count` is 1 on an intact disk. In production, `RecallstoreDamageFound` would fire. The salvage commits the synced entries again, so no data is lost.
- **Cause:** A power loss tore a write, and left intact frames after it. The start had no space to copy those to a salvage file, so it renamed the whole segment to one.
  The recovered log then lacked that segment's synced entries, which the salvage takes for corruption.
- **Open:** No fix was built. The salvage should not count synced entries that lie before the first unreadable frame of a renamed last segment. The old bug hid real corruption and is worse, so its fix stays.
- **Test:** `a_torn_write_on_a_full_disk_is_not_counted_as_damage` in the simulator's `repairs.rs`, which is expected to fail.
