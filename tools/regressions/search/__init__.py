"""Searches and filters."""
