"""Backups, restores and exported deletions."""
