# A corrupt `replica.members` changed a member's region

- **Found by:** An independent tester, which is a model, on real processes. Release 0.3.0 does not have this bug.
- **Symptom:** After one flipped bit in a region's name, a write with `Recall-Durability: region` had both copies in one region, and was lost with it. Other bits gave a member that nobody had added, or a link that never formed.
- **Cause:** The file had no checksum, and its members count as configured, so they override their logged additions.
- **Fix:** The file has a checksum for each member. A start ignores a member that fails it, and the replica writes the file again from its log. One checksum for the file was rejected, because the documented deletion of a member would then discard all the others.
- **Cost:** A new disk does not wait for a member whose record is corrupt, as with a lost file. A wrong region in `replica.toml` is still trusted.
- **Test:** `test_corrupt_members_file_changes_no_member` in `tools/regressions/membership/test_added_members_file.py`.
