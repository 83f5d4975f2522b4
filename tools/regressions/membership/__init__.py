"""Members, their links, their start and their readiness."""
