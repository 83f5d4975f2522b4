# Default dates were in the future, or out of order

**Found by** independent testers, models, on real processes of release 0.3.0.

**How it showed.** Just after a reconnection, a replica with a fast clock stored dates that were ahead by its uptime. After a leap second, `updated_at` preceded `created_at` by almost a second.

**Cause.** A link's first heartbeat has no round trip, and replaced a precise sample of the peer's clock. The lead of the version clock counted as zero below 1 s and fully above, so replicas on both sides of that step were 1 s apart.

**Fix.** Only samples with a round trip count. A starting replica waits for one from each connected peer whose clock seems over 1 s away. The correction is continuous: it grows from zero at 1 s to the whole lead at 10 s.
A lower threshold was rejected, because the attempts of one request would then store different dates after smaller clock errors.

**Cost.** A start with a wrong clock takes one more round trip. With a lead of 1 to 10 s, dates keep up to 1 s of it, as they did below 1 s.

**Test.** `tools/regressions/writes/test_default_dates.py`. The checkers of the simulator and of the black-box check require the continuous correction.
