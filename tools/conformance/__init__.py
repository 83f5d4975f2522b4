"""Checks the product against third-party implementations of OpenAPI and MCP."""
