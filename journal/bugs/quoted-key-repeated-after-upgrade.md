# A quoted key took effect twice across the upgrade from 0.2.0

- **Found by:** An independent tester, which is a model, on real processes.
- **Symptom:** An add whose timestamped key had quotes was stored by a replica of 0.2.0. Its repeat on an upgraded replica created a second memory.
- **Cause:** Release 0.2.0 hashed the key with its quotes, and later releases without them.
- **Fix:** If the header has quotes and no attempt is found, `find_attempt` also looks for the key with them.
- **Open:** A replica of 0.2.0 cannot find an attempt of a later release. Storing the key with its quotes again would hide it from 0.3.0, and one entry has one key.
- **Cost:** One more lookup for each write whose timestamped key has quotes.
- **Removed:** Release 0.2.0 no longer links with the present one, and an attempt matters only for the history retention, so the second lookup and its test were deleted.
