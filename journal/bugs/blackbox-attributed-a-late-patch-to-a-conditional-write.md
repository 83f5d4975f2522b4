# The black-box check attributed a late patch to a write with an ETag

- **Found by:** `python -m tools.blackbox run --python-client --seed 1` on an overloaded machine, at 47cc97ba.
- **Symptom:** C3 failed, because an update had another generation than the version that its `If-Match` named.
- **Cause:** Four attempts without a response could have written that entry. The true one was a patch without an ETag, sent 15 ms before the commit. A later put had superseded its values, so the entry lacked them.
  The checker therefore preferred a conditional update that was sent 4 s earlier, and whose values the entry happened to have.
- **Fix:** An attempt whose ETag names another generation is the last choice. It is still a candidate, so a conditional write that lands on the wrong generation fails the check if no other attempt explains it.
- **Test:** The recorded history passes, and the checkers still catch all planted faults of `test_checkers.py`.
