"""Records and checks the histories of clients while a cluster grows under faults."""
