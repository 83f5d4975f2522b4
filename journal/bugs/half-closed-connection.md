# A half-closed connection gets no response

- **Found by:** A reviewer of the project's assumptions, which is a model.
- **Symptom:** A client that shuts down its sending side after an HTTP/1.1 request often gets no response. The outcome of a write is then unknown, as after any lost connection.
- **Cause:** hyper takes the end of the input for a disconnection, and cancels the request.
- **Open:** No fix was built. A close and a half-close send the same FIN, and only a write tells them apart. With hyper's `half_close`, the filter of a client that has left would run to its end, which the API promises that it does not.
  That option stops all reads of a busy connection (`mid_message_detect_eof`), so even a reset would cancel nothing, and an overloaded replica would execute every queued request that its client has abandoned.
  An exact fix must send the first byte of the response early and watch for a reset, in a new layer under every connection.
- **Test:** `test_half_closed_connection_gets_response` in `tools/regressions/security/test_protocol_limits.py`, which is expected to fail.
