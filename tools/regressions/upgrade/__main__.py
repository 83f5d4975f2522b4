"""Upgrades a cluster of an earlier release under load, grows it, and checks all answers."""

import argparse
import asyncio
import sys
from pathlib import Path

from tools.regressions.upgrade.run import UpgradeOptions, check_upgrade


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="a new directory for the data and the logs")
    parser.add_argument("--old-checkout", type=Path, required=True, help="has the Python client")
    parser.add_argument("--old-binary", type=Path, help="default: the checkout's release build")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--step-duration-s", type=float, default=5)
    arguments = parser.parse_args()
    directory, checkout = arguments.directory.resolve(), arguments.old_checkout.resolve()
    directory.mkdir(parents=True)
    binary = (arguments.old_binary or checkout / "target/release/recallstore").resolve()
    options = UpgradeOptions(checkout, binary, arguments.seed, arguments.step_duration_s)
    violations, counts = asyncio.run(check_upgrade(directory, options))
    print(*violations, dict(sorted(counts.items())), f"{len(violations)} violations", sep="\n")
    return int(bool(violations))


if __name__ == "__main__":
    sys.exit(main())
