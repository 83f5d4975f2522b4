# Process tests required their first attempt to succeed

**Found by** an independent reviewer, which is a model, by reading.

**Symptom.** One slow sync or scheduling gap of a second could fail any Rust test on real processes.

**Cause.** A replica then correctly answers `stalled`, `overloaded`, `catching_up` or `no_peer`, and the tests sent each request once.

**Fix.** `Request::send` repeats these four refusals, which have no effect (W2), for up to 10 s. A test that requires or forbids one of them calls `send_once`, as those of tenant isolation and of the first writes in a partition do.
An unknown outcome is not repeated, because most test requests have no key. So a sync of over 2 s can still fail a test.

**Cost.** A brief refusal without a cause passes unless the test calls `send_once`. The simulator's W4 checker covers availability.

**Test.** The suites `cluster` and `commands`. The failure was not reproduced.
