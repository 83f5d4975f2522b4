# A slow upload was sent twice

**Found by** an independent tester, which is a model, on release 0.3.0.

**Symptom.** A first attempt whose body took over 500 ms got `invalid_timestamp`, and its client sent the body again.

**Cause.** The age of the key was measured after the body, and after any wait for a thread.

**Fix.** For a first attempt, the age is measured at the headers. It must still be later than every version that it replaces. The lifetime of a repeat is unchanged, because its stored attempt can expire during an upload.

**Cost.** None.

**Test.** `test_first_attempt_with_slow_upload_is_accepted` in `tools/regressions/security/test_protocol_limits.py`.
