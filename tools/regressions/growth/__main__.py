"""Grows a cluster under faults, and checks its clients' histories against the guarantees."""

import argparse
import asyncio
import sys
import tomllib
from pathlib import Path

from tools.regressions.growth.run import GrowthOptions, check_growth


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    defaults = GrowthOptions()
    parser.add_argument("directory", type=Path, help="a new directory for the data and the logs")
    for name in "seed", "region_count", "growth_count", "session_count", "bulk_mib":
        parser.add_argument(
            f"--{name.replace('_', '-')}", type=int, default=getattr(defaults, name)
        )
    parser.add_argument("--fault-interval-s", type=float, default=defaults.fault_interval_s)
    parser.add_argument("--tuning", nargs="+", default=[], metavar="KEY=VALUE")
    parser.add_argument("--old-binary", type=Path, help="a release that creates the cluster")
    arguments = vars(parser.parse_args())
    directory = arguments.pop("directory").resolve()
    directory.mkdir(parents=True)
    arguments["tuning"] = tomllib.loads("\n".join(arguments["tuning"]))
    violations, counts = asyncio.run(check_growth(directory, GrowthOptions(**arguments)))
    print(*violations, dict(sorted(counts.items())), f"{len(violations)} violations", sep="\n")
    return int(bool(violations))


if __name__ == "__main__":
    sys.exit(main())
