"""Conflict lists, traces and the conflict counter."""
