"""Operators' tasks and overload, which `run --operations` schedules among the faults."""
