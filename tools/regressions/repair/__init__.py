"""Corruption, its repair, and entries that no member has."""
