# The header limit was not the documented one

**Found by** an independent reviewer, which is a model, by reading release 0.3.0.

**Symptom.** A header of 40,000 bytes got 200, and 101 short headers got 431.

**Cause.** hyper compares only an incomplete head with its buffer size, and accepts 100 headers by default.

**Fix.** The server measures each complete head, and accepts 256 headers. The 8,000 that fit in 32 KiB would take about 1 MB for each connection, so that limit is documented.
A half-closed connection still gets no response. TCP shows the server the same FIN for a half close and a full close, and a closed connection must cancel its request, or an abandoned write could commit after later ones.

**Cost.** Two allocations for each HTTP/1.1 request.

**Test.** `tools/regressions/security/test_protocol_limits.py`.
