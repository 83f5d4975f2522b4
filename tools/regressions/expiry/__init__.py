"""Memories that expire."""
