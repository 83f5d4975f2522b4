"""The upgrade of a cluster that an earlier release created."""
