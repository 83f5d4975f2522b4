# A lost addition stays on one replica

- **Found by:** An independent tester, which is a model, in a test of the [fix for new disks](empty-originals-served-empty-store.md). Release 0.3.0 does not have this bug.
- **Symptom:** `cluster add` got 504 on a cut-off replica, whose disk was then replaced. Only that replica listed the member, so its refill and `compact --wait` did not end.
- **Cause:** `record_added_members` records an addition that has no second copy, and the next start treats it as configured.
- **Fix:** None yet. The file should record only the additions that a peer has confirmed. The earlier fix stays, because this is a refusal that an operator can end, and the empty store was a wrong answer.
- **Test:** The second test of `tools/regressions/test_added_members_file.py`, which is expected to fail.
