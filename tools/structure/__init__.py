"""Checks the limits on the structure of the Rust crates that CONTRIBUTING.md states."""
