# The loss of both `ages` files shortened the retention

- **Found by:** The simulator, with seeds 3,100,716 and 6,017,321.
- **Symptom:** E1 failed, because a purge removed dead content before its retention had passed.
- **Cause:** Two bit flips or read errors had destroyed `ages` and `ages-copy` before a start. The replica then counted every entry as old as the disk, so that it [kept the erasure deadline](lost-ages-postponed-erasure.md).
- **Fix:** The entries count from that start, and a periodic purge waits until they have aged. A file name records the first such start since the last complete purge, and later losses cannot extend the wait beyond a third of the deadline from there. Content is thus purged after at most 1/3 of the deadline for its age, 1/4 until a purge is due, and 1/3 for the wait.
- **Failed attempts:** An exemption in the checker was withdrawn, because it weakened the promise. Dating the entries at each start, without that limit, never purges on a replica that loses the files at every start. Without the wait, a purge that falls due removes nothing, and the worst case is 13/12 of the deadline.
- **Cost:** One periodic purge is delayed by up to the retention, or by a third of the deadline after repeated losses.
- **Still open:** Once that limit is reached, another loss dates the entries too early, so the deadline takes precedence. With the defaults that takes 55 hours of repeated losses. With a retention of a third of the deadline or more, a second loss before the next purge suffices. A replica cannot tell old entries from new ones without a stored watermark. One in file names would survive, but needs a name for each origin, and was not attempted.
- **Test:** `the_retention_outlasts_the_loss_of_both_ages_files` and `the_erasure_deadline_outlasts_a_loss_of_the_ages_at_every_start` in the simulator's `clocks.rs`. `the_retention_outlasts_repeated_losses_of_the_ages` is expected to fail.
