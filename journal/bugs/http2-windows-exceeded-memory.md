# HTTP/2 uploads exceeded the memory of their connections

**Found by** an independent tester, which is a model, on release 0.3.0.

**Symptom.** After a pause of 3 s, 400 uploads added 485 MiB, where the documented bound was 232 MiB.

**Cause.** Every connection announced a window of 1 MiB, but was counted as 128 KiB. The library buffers a window until the requests take it.

**Fix.** A window of 1 MiB needs a permit, which a connection returns at its first HTTP/1.1 request. The others get 64 KiB, which their slot covers. hyper cannot change the window of an open connection.

**Cost.** A connection without a permit uploads 64 KiB per round trip, for as long as it lives.

**Test.** `test_concurrent_http2_uploads_stay_within_connection_pools` in `tools/regressions/resources/test_memory_bounds.py`.
