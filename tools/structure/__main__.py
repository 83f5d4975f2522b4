"""Fails if a crate has too long an import cycle, or a type has `impl` blocks in too many files.

Usage: python -m tools.structure
"""

import sys
from pathlib import Path

from tools.structure.limits import list_violations

ROOT_DIRECTORY = Path(__file__).parents[2]

violations = [
    violation
    for parent_name in ("crates", "tools")
    for manifest in sorted(ROOT_DIRECTORY.glob(f"{parent_name}/*/Cargo.toml"))
    for violation in list_violations(manifest.with_name("src"))
]
sys.exit("\n".join(violations) or None)
