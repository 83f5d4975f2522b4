"""Batches, conditional writes, late attempts and the dates of writes."""
