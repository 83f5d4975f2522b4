# The report of a late write waited for entries that could not change it

- **Found by:** The simulator, with seeds 18,006,066, 5,016,818 and 5,018,029.
- **Symptom:** C5 failed, because a replica held a late put and the write that had superseded it, and reported no conflict. The report came when one more update had arrived.
- **Cause:** The late put had met that update, and listed only it. Since [an earlier fix](report-named-later-attempt.md), the report waited for every missing parent, because that can be another attempt of the winner. The checker allowed the wait only for a real attempt.
- **Fix:** An attempt that replaced a position below the late write's cannot have held it, so it is named at once. That covers the first seed.
- **What no replica can decide:** In the other two, the winner had replaced a version above the late put. Its entry is then the same whether its replica held the late put or not, and the late put's entry is the same whether the missing parent is an update or an attempt. The report must wait, or name an entry that is not concurrent. It waits, and `docs/guarantees.md` now says so.
- **Checker:** It allows the wait only in that case: a parent is missing, and no held attempt of the winner is listed by the late write, has its origin, or replaced a lower position. So it accepts a missing update, which it did not. It no longer accepts a wait while such an attempt is held, which a reviewer had found too wide.
- **Cost:** The product makes one more comparison for each attempt. The promise is narrower, because C5 now names the wait that remains.
- **Test:** `the_report_of_a_late_put_waits_only_if_the_winner_can_have_held_it` in the simulator's `conflict_reports.rs`.
