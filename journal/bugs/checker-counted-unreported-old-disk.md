# The C2 checker counted an old disk that no replica could know of

- **Found by:** The simulator, with seed 6,010,317.
- **Symptom:** C2 failed, because an update did not wait for a version that its session had read.
- **Cause:** The checker was wrong. That version was never acknowledged, its only copy was destroyed, and all members reported that they lacked it. One of them then lost power and got an old disk with that version, 0.16 s before the update. The checker counted that disk at once.
- **Fix:** The checker states the documented rule. An update need not wait for a version that is 10 s old by the version clock, if every other member's heartbeats on an open link have lacked it. It also requires that a fault really destroyed the last copy, so a replica that trusts reports from before the write still fails.
- **Test:** `an_update_does_not_wait_for_a_read_version_that_all_members_report_as_missing` in the simulator's `tokens.rs`. The planted bug `read-expires-while-holder-is-down` covers the opposite fault.
