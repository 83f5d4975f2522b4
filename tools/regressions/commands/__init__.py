"""The command line: its errors, imports and deletes, and the release archive."""
