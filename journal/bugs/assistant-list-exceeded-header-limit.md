# A list of assistants needed more token parts than its headers could hold

- **Found by:** Reading the code of the unreleased 0.5.0, which a model did.
- **Symptom:** `GET /v1/assistants` could not get past a run of shards without a memory if the session had a [token part](../token-parts.md) for each. The estimated limit was 175 shards for 32 KiB of headers, and 40 to 95 for one header line of 8 KiB.
- **Cause:** The cursor was the last name of a page, so a page could not end without a name. One request then needed the parts of all empty shards before the next assistant.
- **Fix:** A page ends before any shard but its first for which the token has a placeholder, even if it is empty. Its cursor is that shard's boundary, and has a kind of its own, because it includes that name. The router removes it from the subrequests. The Python and TypeScript iterators already continued after an empty page, the console sends no token, and `recallstore list` now continues too.
- **Rejected:** The boundary in the existing cursor, which would skip an assistant of that name. The greatest name below the boundary belongs to the previous shard, whose part the next page would need again.
- **Limits:** The cursor is refused with a `prefix` that does not span its boundary. A list of memories by id still cannot end with an empty page, but its body takes 1 MiB of parts. No test has enough real shards to exceed a header.
- **Test:** `a_page_of_assistants_needs_only_the_token_part_of_its_first_shard` in `crates/cli/tests/cluster/merged_reads.rs`, and `list_continues_after_an_empty_page_of_assistants` in `crates/cli/tests/commands/shard_operations.rs`.
