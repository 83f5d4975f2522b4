"""The guarantees of a session and its token."""
