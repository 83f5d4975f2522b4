"""Runs a process with a wrong wall clock."""

from pathlib import Path

from tools.harness.disk import run_command


def build_clock_prefix(directory: Path, offset_s: float) -> list[str]:
    """Returns the arguments to put before a command. Compiles the library once in `directory`."""
    if not offset_s:
        return []
    library = directory / "wall_clock.so"
    if not library.exists():
        run_command("cc", "-shared", "-fPIC", "-o", library, Path(__file__).with_suffix(".c"))
    return ["env", f"LD_PRELOAD={library}", f"WALL_CLOCK_OFFSET_S={offset_s}"]
