# Commands for operators failed directly after a removal

- **Found by:** Following the runbook for a split that does not finish: `cluster remove`, and then `shard split --wait`.
- **Symptom:** For about a second, every command that connects to the members of the shard map failed with "set RECALLSTORE_API_KEY, because URL ... is not a member". A `shard split --wait` or `cluster grow` that was already waiting could end in the same way.
- **Cause:** `cluster remove` updates the local files at once, but the map changes only with the next gossip. The admin key is never sent to a URL that the files lack.
- **Fix:** A command waits for up to `--timeout` until the map omits the members whose `replica.toml.removed` it finds.
- **Rejected:** Accepting the URLs of removed members would send the admin key to a machine that may no longer be trusted. Skipping those members would let `compact --wait` omit a live member of another cluster with the same name. A wait in `cluster remove` would last until its timeout in every partition.
- **Cost:** One `stat` for each member.
- **Test:** `commands_succeed_directly_after_a_removal`.
