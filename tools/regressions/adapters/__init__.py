"""The Python adapters and the MCP server."""
