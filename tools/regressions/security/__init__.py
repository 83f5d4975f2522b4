"""API keys, certificates and the limits of the protocols."""
