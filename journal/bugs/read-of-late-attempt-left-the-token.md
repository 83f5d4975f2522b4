# An update did not wait for a late attempt that its session had read

- **Found by:** The simulator, with seed 5,301,729 near 1e7cffa. The faulty rule is also in release 0.4.0.
- **Symptom:** C2 fails. A session read a put in one region, and its update in another region did not wait for that put. In the seed that replica held another attempt of the put. In the scenario it holds none, so the update is lost to a version that its session had seen.
- **Cause:** A replica gives up a read version if no member has announced its origin and its timestamp is over 10 s old. That timeout covers a restart that the link to the previous process still hides.
  But an entry can be much older than its origin: a late attempt has the time of its key. In the seed, the version clock had also jumped by 17 s.
- **Fix:** While no entry of an origin has reached all members, a token records a read of it with the current version time. The 10 s then count from the read.
- **Rejected, on paper:** Raising the time of every read that some member lacks. A token keeps only the newest of the reads that all members have held, and after a long outage it would keep the last one read instead. Counting from the token's own timestamp would never release a busy session from a lost version.
- **Cost:** If the first entries of an origin are lost after they were read, updates wait for up to 10 s after the last read of a later sequence, instead of after the write.
- **Test:** `an_update_waits_for_a_read_late_attempt_whose_origin_is_not_announced_yet` in the simulator's `tokens.rs`.
