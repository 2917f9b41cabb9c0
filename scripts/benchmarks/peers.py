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

GROWTH = Path(__file__).resolve().parent.parent / "growth.py"
SETTLING_SECONDS = 12


def measure(program: Path, validators: int, seconds: int, folder: Path) -> tuple[float, float]:
    """Gives the median validator's milliseconds of processor time and kilobytes sent, for one block."""
    os.environ.update(MIMALLOC_ALLOW_THP="0")

    def start(line: str) -> subprocess.Popen[bytes]:
        command = [str(program), "--json", *line.split()]
        return subprocess.Popen(command, cwd=folder, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)

    start("genesis generate --profile standin --accounts 20000 --seed 1 --out genesis").communicate()
    try:
        started = start(f"devnet up --dir net --genesis genesis --cores 2 --validators {validators}")
        manifest = json.loads(started.communicate()[0])
        if started.returncode:
            sys.exit(f"the network did not start: {manifest}")
        apis = [node["api"] for node in manifest["nodes"]]
        traffic = f"--rate 50 --duration {SETTLING_SECONDS + seconds}s --node {','.join(apis[:10])}"
        load = start(f"load --keys genesis --snapshot genesis {traffic}")
        time.sleep(SETTLING_SECONDS)
        table = subprocess.check_output([sys.executable, GROWTH, f"--seconds={seconds}", *apis], text=True)
        report = json.loads(load.communicate()[0])
    finally:
        start("devnet down --dir net").communicate()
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
