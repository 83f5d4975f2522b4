# The waiting requests of a revoked key reached later writes

**Found by** an independent tester, which is a model, through the HTTP API.

**Symptom.** A key queued a trace and a delete by filter behind slow lists. After its revocation, the trace returned a later text and the delete removed a later memory.

**Cause.** The key was last checked after the body. The waits for a thread, for memory, for a token and for the commit all follow that.

**Fix.** The executor checks the key after every read, and the commit thread checks it before it accepts a write. That thread also marks a key as revoked, before any later write is visible.
A check before the submission would not suffice, because a write can wait in the commit queue or for the time of its key.

**Cost.** Each step of a request loads one more atomic flag.

**Test.** The first two tests of `tools/regressions/security/test_request_guards.py`.
