"""Importing this package registers every planted fault."""

from tools.blackbox.tests.planted_faults import (
    key_faults,
    memory_faults,
    merge_faults,
    operation_faults,
    time_faults,
)
from tools.blackbox.tests.planted_faults.registry import PLANTED_FAULTS

__all__ = [
    "PLANTED_FAULTS",
    "key_faults",
    "memory_faults",
    "merge_faults",
    "operation_faults",
    "time_faults",
]
