"""Profiles the replicas of one command of the load generator, and prints each part's percentage.

Usage: profile_parts.py DELAY_SECONDS SECONDS SYMBOL_COUNT GENERATOR [ARGUMENTS]

The profile starts DELAY_SECONDS after the load. A sample in the kernel belongs to its system call,
and any other to the crate of its function, so the replicas should be built without LTO.
"""

import collections
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path

KERNEL_PARTS = {
    "k-disk": r"sys_(fdatasync|fsync|pwrite|pread|fallocate|rename|open|fstatfs|io_uring)",
    "k-socket": r"sys_(send|recv|write|read)",
    "k-sleep": r"sys_(epoll|futex|clock_nanosleep)",
    "k-fault": r"page_fault|sys_madvise",
}
USER_PARTS = {
    "vector": r"recallstore_vector",
    "index": r"recallstore_index",
    "storage": r"recallstore_storage|crc32",
    "protocol": r"recallstore_replication",
    "replica": r"recallstore_replica",
    "model": r"recallstore_model|blake3|xxh",
    "json": r"recallstore_api|serde_json|base64|ryu|zmij|itoa",
    "server": r"recallstore_server|recallstore_framed|matchit|prometheus",
    "tokio": r"tokio::|mio::|parking_lot|futures",
    "tls": r"rustls|ring|aes|gcm|ghash",
    "allocator": r"rjem|tcache|arena|extent|do_rallocx",
    "copy": r"mem(cpy|move|cmp|set)|^\[unknown\]",
}


def find_part(parts: dict[str, str], text: str, default: str) -> str:
    return next((name for name, pattern in parts.items() if re.search(pattern, text)), default)


def main() -> None:
    delay, seconds, symbol_count, *command = sys.argv[1:]
    generator = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    assert generator.stderr is not None
    next(line for line in generator.stderr if line.startswith("loaded"))
    time.sleep(float(delay))
    children = Path(f"/proc/{generator.pid}/task").glob("*/children")
    replica_ids = ",".join(child for path in children for child in path.read_text().split())
    with tempfile.NamedTemporaryFile(dir="/dev/shm") as file:
        record = ["perf", "record", "-qNB", "-g", "-F2999", "-o", file.name, "-p", replica_ids]
        subprocess.run([*record, "--", "sleep", seconds], check=True)
        script = ["perf", "script", "-i", file.name, "-F", "comm,ip,sym", "--no-inline"]
        samples = subprocess.run(script, capture_output=True, text=True).stdout.split("\n\n")
    generator.communicate()
    parts: dict[str, collections.Counter[str]] = collections.defaultdict(collections.Counter)
    symbols: collections.Counter[str] = collections.Counter()
    for sample in samples:
        lines = sample.strip().splitlines()
        if len(lines) < 2:
            continue
        address, symbol = lines[1].split(maxsplit=1)
        if address.startswith("ffff"):
            part = find_part(KERNEL_PARTS, sample, "k-other")
        else:
            part = find_part(USER_PARTS, symbol, "other")
        parts[lines[0].strip()][part] += 1
        symbols["::".join(re.sub(r"::h\w{16}$|[<>]", "", symbol).split("::")[-2:])[-36:]] += 1
    scale = 100 / symbols.total()
    for thread, counter in sorted(parts.items(), key=lambda item: -item[1].total()):
        if counter.total() * scale >= 1:
            cells = ((name, count * scale) for name, count in counter.most_common())
            print(
                f"{thread} {counter.total() * scale:.0f}:",
                *(f"{name} {share:.1f}" for name, share in cells if share >= 0.5),
            )
    top = symbols.most_common(int(symbol_count))
    print(*(f"{name} {count * scale:.1f}" for name, count in top), sep="; ")


main()
