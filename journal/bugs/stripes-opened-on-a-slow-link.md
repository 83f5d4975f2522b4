# Stripes opened on a slow link

- **Found by:** `test_updates_with_an_etag_do_not_wait_for_the_backlog_of_a_heal`, which failed in two runs of the CI.
- **Symptom:** During a heal over 100 kB/s, a write with an ETag took 0.4 s in some runs and 2.6 s in others. Once [slow writes were confirmed](../confirmed-updates.md), the latter got 504 after 9 s.
- **Cause:** The empty socket buffers took the first 2 MB of the backlog at once, which counted as 8 MB/s for 250 ms. Eight stripes for each link then shared the line with the control connection, and each needed minutes for its one message.
  This was inferred from the delay, which equals one turn of 32 connections in the test's proxy.
- **Wrong guess:** The test was at fault, because it repeats a 504 without a key.
- **Fix:** The rate must hold in two consecutive periods. Before, 4 of 8 runs had slow writes; after, none of 12.
- **Cost:** A fast link gets its stripes 250 ms later.
- **Test:** That one, and `one_burst_is_no_demand_for_stripes`.
