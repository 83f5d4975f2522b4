"""Limits of disk space, memory, CPU time and file descriptors."""
