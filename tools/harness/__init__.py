"""Starts clusters of real processes for all Python tests, and injects faults into them."""
