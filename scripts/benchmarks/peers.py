#!/usr/bin/env python3
"""Measure what each further peer adds to a validator's work on a block."""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from itertools import pairwise
from pathlib import Path

from driver import Folder, attempt

GROWTH = Path(__file__).resolve().parent.parent / "growth.py"
SETTLING_SECONDS = 12


def measure(program: Path, validators: int, seconds: int, folder: Path) -> tuple[float, float]:
    """Gives the median validator's milliseconds of processor time and kilobytes sent, for one block."""
    os.environ.update(_RJEM_MALLOC_CONF="thp:never")

    commands = Folder(folder, program)
    commands.generate(20000, "--seed=1")
    try:
        manifest = commands.up("--genesis=genesis", "--cores=2", f"--validators={validators}")
        apis = [node["api"] for node in manifest["nodes"]]
        traffic = f"--rate 50 --duration {SETTLING_SECONDS + seconds}s --node {','.join(apis[:10])}"
        command = [str(program), *f"--json load --keys genesis --snapshot genesis {traffic}".split()]
        load = subprocess.Popen(command, cwd=folder, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        time.sleep(SETTLING_SECONDS)
        table = subprocess.check_output([sys.executable, GROWTH, f"--seconds={seconds}", *apis], text=True)
        report = json.loads(load.communicate()[0])
    finally:
        attempt([program, "devnet", "down", "--dir=net"], cwd=folder)
    medians = {line[:22].strip(): float(line.split()[-2]) for line in table.splitlines()[2:]}
    failed = [problem["check"] for problem in report["problems"]]
    print(table.splitlines()[0], medians, f"{report['writes']['final']} final, failed checks: {failed}")
    return medians["CPU a block, ms"], medians["sent a block, kB"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sizes", type=int, nargs="+", help="numbers of validators, in rising order")
    parser.add_argument("--program", type=Path, default=Path("target/release/stepwise"))
    parser.add_argument("--seconds", type=int, default=30, help="a multiple of 6 (default: 30)")
    options = parser.parse_args()
    costs = {}
    for size in options.sizes:
        with tempfile.TemporaryDirectory() as folder:
            costs[size] = measure(options.program.resolve(), size, options.seconds, Path(folder))
    for few, many in pairwise(costs):
        ms, kb = ((more - less) / (many - few) for less, more in zip(costs[few], costs[many], strict=True))
        print(f"From {few} to {many} validators, each peer adds {ms:.3f} ms and {kb:.2f} kB a block")


if __name__ == "__main__":
    main()
