# Four tests assumed that their own thread keeps running

**Found by** an independent reviewer, which is a model, by reading, and for the certificates by a run on a loaded machine.

**Symptom.** A suspended test process could fail the tests of recurring stalls, of connection timeouts, of untrusted certificates and of a closed port.

**Cause.** The first counted failovers although its stalls had become long silences. The second required an open connection that it had left idle. In the other two, a timeout of at most 0.5 s ended before the connection attempt had failed.

**Fix.** The first repeats a run in which a timer was over 300 ms late, whatever its counts. The second accepts a closed connection only if its own requests may have been a whole timeout apart. The other two raise the timeout until the error names the connection, and every call must still fail.
Tokio's paused clock was rejected, because it also advances while a task waits for a real socket.

**Cost.** The tests take longer on a loaded machine.

**Test.** `stalls.rs`, `timeouts.rs` and `test_failover.py`.
