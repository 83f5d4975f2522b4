"""Compares recallstore with PostgreSQL and Redis. Run it through scripts/compare-peers."""
