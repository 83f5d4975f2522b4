"""Runs the generator once for each NAME:ENVIRONMENT:ARGUMENTS, and prints one line for each."""

import json
import os
import subprocess
import sys

COMMON = "run --json --seed 7 --verify-one-in 50 --warmup-seconds 2 --seconds 6 --memories 100000"
for variant in sys.argv[1:]:
    name, variables, arguments = variant.split(":", 2)
    environment = os.environ | dict(each.replace("~", ":").split("=") for each in variables.split())
    command = f"target/release/recallstore-bench {COMMON} --data-directory /dev/shm {arguments}"
    result = subprocess.run(command.split(), env=environment, capture_output=True, text=True)
    if result.returncode:
        print(name, result.stderr[-150:])
        continue
    report = json.loads(result.stdout)
    rate, searches = report["correct_per_second"], report["searches"]
    print(
        f"{name} rate {rate:.0f} replicas {1e6 / report['correct_per_core_second']:.1f}"
        f" generator {1e6 * report['generator_cores'] / rate:.1f}"
        f" p50 {searches['p50_ms']:.2f} p99 {searches['p99_ms']:.1f}"
    )
