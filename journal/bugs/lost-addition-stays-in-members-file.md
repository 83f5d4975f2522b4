# A lost addition stayed on one replica

- **Found by:** An independent tester, which is a model, in a test of the [fix for new disks](empty-originals-served-empty-store.md). Release 0.3.0 does not have this bug.
- **Symptom:** `cluster add` got 504 on a cut-off replica, whose disk was then replaced. Only that replica listed the member, so its refill and `compact --wait` did not end.
- **Cause:** `record_added_members` recorded an addition that had no second copy, and the next start treated it as configured.
- **Fix:** The file keeps its previous state for a member while no peer has reported a change of it that this replica wrote. That also covers the opposite fault, in which a lost removal deleted a member from the file.
- **Cost:** About 100 bytes of RAM for each member change.
- **Test:** The second and third tests of `tools/regressions/membership/test_added_members_file.py`.
