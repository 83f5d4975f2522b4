# A restored cluster refused an HTTP session for good

- **Found by:** An independent tester, which is a model, on real processes.
- **Symptom:** A session used the old cluster after `restore cluster` had started, and then sent its token to the restored one. A client that only stores each returned token got `invalid_token` on every request.
- **Cause:** The restored cluster has a new token key, and ignores only tokens that are dated before the restore. The error had no token, and the first fix changed only the bundled clients.
- **Fix:** `invalid_token` has a `token` beside `error`, as `session_write_lost` does. It merges the valid parts of the header. The request is still refused, because a replica cannot tell such a token from a corrupted one, whose session would silently lose its guarantees.
- **Cost:** One refused request for each such session, and a second pass over the header.
- **Test:** `test_http_session_continues_with_later_token_of_old_cluster` in `tools/regressions/sessions/test_session_continuity.py`.
