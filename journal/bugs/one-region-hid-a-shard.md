# Three refusing members hid the rest of their shard from a forwarder

- **Found by:** An independent tester, which is a model, before release 0.5.0.
- **Symptom:** With three replicas per region, which the manual recommends, a shard's members in one region had no peer. Every forwarder of that region answered `no_peer` for the 120 s of the test, although it reached ready members in another region. That breaks W4 across shards.
- **Cause:** A forwarder stopped at the third 503, and always tries its own region first. So every retry got the same three refusals. Members that catch up or have full disks refuse in the same way.
- **Fix:** The limit exists because a refusal can wait 500 ms for a token. So a forwarder now stops only after three answers and one second.
- **Rejected:** Counting only `behind_token` would let other slow refusals, such as a repeat's wait of 2 s for the members, add up over all members.
- **Cost:** A request to a shard that refuses everything gets one quick refusal from each member, instead of three in all.
- **Test:** `test_forwarder_passes_a_whole_region_that_refuses_writes` in `tools/regressions/shards/test_shard_faults.py`.
