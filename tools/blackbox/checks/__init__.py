"""Checks a recorded history offline, without contacting a replica."""
