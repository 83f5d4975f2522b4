# One page of conflicts needed the token parts of all shards

- **Found by:** An independent tester, which is a model, by reading the code before release 0.5.0.
- **Cause:** The list skips the shards without a conflict within one request, and answered `token_part_required` at the first placeholder. A client adds the named parts and starts again, so with no conflict it ends up sending all parts. This route has no body, and 32 KiB of headers hold 160 to 430 parts. A cluster of that size was not run.
- **Fix:** The page ends, empty, before a shard whose part is missing, as a list of assistants with an item already does.
- **Test:** `a_response_names_its_shards_and_continues_the_session` in `crates/cli/tests/cluster/merged_reads.rs`.
