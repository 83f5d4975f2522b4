"""Fails if a crate has too long an import cycle, or a type has `impl` blocks in too many files.

Usage: python -m tools.structure
"""

import sys
from pathlib import Path

from tools.structure.limits import list_violations

CRATES_DIRECTORY = Path(__file__).parents[2] / "crates"

violations = [
    violation
    for source_directory in sorted(CRATES_DIRECTORY.glob("*/src"))
    for violation in list_violations(source_directory)
]
sys.exit("\n".join(violations) or None)
