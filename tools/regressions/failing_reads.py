"""Makes the reads of a process fail while a file exists."""

from pathlib import Path

from tools.harness.disk import run_command


def build_read_fault_prefix(fault_path: Path, error_name: str, path_part: str = "") -> list[str]:
    """Returns the arguments to put before a command. Each failure appends to `fault_path`."""
    library, source = fault_path.with_suffix(".so"), Path(__file__).with_suffix(".c")
    macros = f"-DREAD_ERROR={error_name}", f'-DPATH_PART="{path_part}"'
    run_command("cc", "-shared", "-fPIC", *macros, "-o", library, source)
    return ["env", f"LD_PRELOAD={library}", f"READ_FAULT_PATH={fault_path}"]
