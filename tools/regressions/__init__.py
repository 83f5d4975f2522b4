"""One scenario on real processes for each cause of a fixed or open bug."""
