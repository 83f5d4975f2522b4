# Entries entered a region twice after a slow relay had recovered

- **Found by:** The simulator, with seeds 408,395, 8,402,346 and 15,015,328 on a001039.
- **Symptom:** Two replicas of one region fetched the same origin from another region for five minutes.
- **Cause:** A replica excludes a slow relay for that long, and fetches for itself. Its heartbeats named the origin as fetched only while entries were on their way. Whenever the stream was idle, the excluded relay ranked itself first again, and subscribed across regions too. In seed 8,402,346 two replicas had excluded each other.
- **Fix:** The replacement reports the origin as fetched for as long as the exclusion lasts, so the relay keeps following it. An exclusion ends when the excluded peer has become such a replacement itself.
- **Failed attempts:** Ending the exclusion once the relay holds all entries fails, because a slow relay gets them from its replacement, and is then chosen again.
- **Cost:** None in a healthy cluster. The replacement stays the relay for the five minutes.
- **Test:** `entries_cross_regions_once_after_slow_relays_have_recovered` in the simulator's `slow_links.rs`, which fails on a001039.
