# The black-box check required a conflict between two writes of one session

- **Found by:** A default `python -m tools.blackbox run` at 41c1996f.
- **Symptom:** C5 failed, because no replica reported that a delete had lost to a later put.
- **Cause:** The session had deleted the memory by filter in one region, and put it in another that lacked the delete. Its token covered the delete, so the product was right.
  The checker took a session's writes from its receipts, and a delete by filter has none.
- **Fix:** The entries of an acknowledged request count among what its session can have seen.
- **Test:** The recorded history passes, and the checkers still catch all planted faults of `test_checkers.py`.
