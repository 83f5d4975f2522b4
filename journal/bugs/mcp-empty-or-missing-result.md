# An MCP call got an empty result, or none

- **Found by:** An independent tester, which is a model, on release 0.3.0.
- **Symptom:** A result of over 16 MiB was a success with empty `structuredContent`. A call with half a surrogate pair got no response.
- **Cause:** The transport applied the line limit of requests to responses. `rmcp` ignores a message that it cannot parse.
- **Fix:** Responses have no line limit, and the transport replaces arguments that cannot be parsed with their error.
- **Cost:** None.
- **Test:** The last two tests of `tools/regressions/adapters/test_mcp_calls.py`.
