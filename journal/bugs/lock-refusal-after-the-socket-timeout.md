# The refusal of the ETag lock arrived after the Python client's socket timeout

- **Found by:** An independent tester, which is a model. In a growth without faults, 3 of 800 contended increments raised `UnknownOutcomeError`, and no replica had sent a 504.
- **Cause:** A replica refuses a write that has waited 4 s for its lock, and the client abandoned an attempt after the same 4 s. That attempt stayed in doubt, so the 412 of its retry proved nothing.
- **Reproduction:** Three remote members fall silent 1.5 s apart, and a put replaces the memory after 3.85 s. With a socket timeout of 4 s, three of three calls ended as unknown, and two left no log line for the first attempt. With 5 s, all three got `PreconditionFailedError`.
- **Not established:** That the three original calls had this cause. Seven double growths with 3,675 increments had no unknown outcome and no attempt near 4 s.
- **Fix:** The first socket timeout is 5 s. A shorter lock timeout would leave less margin above the 2 s of a silent member.
- **Cost:** A client with one URL retries a silent attempt 1 s later. With several URLs, the hedges are unchanged.
- **The other clients:** The TypeScript client abandoned an attempt after 2.5 s, and now gives one with an ETag at least 5 s. The Rust client, and so the CLI and the MCP server, keep every attempt pending until the call ends.
- **Test:** `test_first_attempt_outlasts_the_lock_timeout_of_a_replica` in `clients/python/tests/test_dispatch.py`, and the last test of `clients/typescript/tests/retries.test.ts`.
