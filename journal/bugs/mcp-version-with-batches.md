# The MCP server accepted a version whose batches it refused

- **Found by:** A reviewer of the project's assumptions, which is a model.
- **Symptom:** After it had agreed to version 2025-03-26, the server answered a JSON-RPC batch with error -32600.
- **Cause:** That version requires batches. `rmcp` offers every version that it knows, and implements none.
- **Fix:** The server does not offer that version, and answers a request for it with 2024-11-05. `rmcp` would answer with its newest one, which such a host cannot know.
- **Cost:** A host that supports only 2025-03-26 disconnects.
- **Test:** `test_mcp_server_selects_version_without_batches` in `tools/regressions/security/test_protocol_limits.py`.
