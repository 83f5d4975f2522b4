"""A black-box check of the documented guarantees on real replica processes."""
