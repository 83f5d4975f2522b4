"""Searches a replica's files for the workload's content."""

import re

from tools.harness.recording import TEXT_MARKER_SUFFIX
from tools.harness.replica import Replica

# A marker is `TENANT:OPERATION`. `RequestGenerator` puts it into a text and into the metadata.
MARKER = rb"(t\d+:[\w./]+)"
MARKER_PATTERNS = [re.compile(each % MARKER) for each in (rb"Note %s on ", rb'"marker":"%s"')]
SECRET_PATTERN = re.compile(rb"\brs_[0-9A-Za-z]+_[\w-]{16,}|PRIVATE KEY")


def find_markers(replica: Replica) -> dict[str, str]:
    """Maps each marker in the files of `replica` to the name of one file that has it."""
    return {
        marker.decode() + suffix: file_name
        for file_name, content in replica.read_files()
        for pattern, suffix in zip(MARKER_PATTERNS, (TEXT_MARKER_SUFFIX, ""), strict=True)
        for marker in pattern.findall(content)
    }


def find_leaks(replica: Replica, root_key: str) -> list[str]:
    """Returns the first content or secret of each kind in the output of `replica`."""
    output = replica.output_path.read_bytes()
    patterns = [*MARKER_PATTERNS, SECRET_PATTERN, re.compile(re.escape(root_key.encode()))]
    return [match[0].decode() for pattern in patterns if (match := pattern.search(output))]
