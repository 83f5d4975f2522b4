"""The removal of deleted content and of tombstones from the files."""
