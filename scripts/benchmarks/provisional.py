"""Measures what a provisional upgrade to marrow-v2 adds to each conversion and to each call.

The `upgrade_blocks` example runs the same upgrade as final and as provisional, in turn, on two cores. A call's cost has
its execution, roots and commit, and not its signature.
"""

import argparse
import os
import re
import statistics
import subprocess
import tempfile
from pathlib import Path

from item_cost import ROOT, SHIPPED, STEPS, build

FIGURES = {"conversion": r"an item: stager (\d+)", "call": r"a call after F: (\d+)"}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--profile", choices=["standin", "marrow"], default="standin")
    parser.add_argument("--accounts", type=int, default=5_000_000)
    parser.add_argument("--repeats", type=int, default=5)
    parser.add_argument("--built", type=Path, help="a folder like target/release")
    options = parser.parse_args()
    built = options.built or build(ROOT)

    # A node keeps its freed memory too. Otherwise page faults would swamp the difference.
    os.environ["MIMALLOC_PURGE_DELAY"] = "-1"

    def run(*command: object) -> str:
        return subprocess.check_output(list(map(str, command)), text=True)

    with tempfile.TemporaryDirectory() as scratch:
        ledger = Path(scratch) / "ledger"
        size = ["--profile", options.profile, "--accounts", options.accounts]
        run(built / "stepwise", "genesis", "generate", *size, "--seed", 1, "--out", ledger)
        upgrade = [built / "examples/upgrade_blocks", ledger, SHIPPED / "marrow-v2.wasm", scratch]
        upgrade += ["--steps", STEPS, "--slot-ms", 600_000, "--after", 20]
        rounds = [(run(*upgrade), run(*upgrade, "--provisional")) for _ in range(options.repeats)]
    for name, pattern in FIGURES.items():
        final, provisional = (
            statistics.median(int(re.findall(pattern, output)[0]) for output in outputs)
            for outputs in zip(*rounds, strict=True)
        )
        more = provisional / final - 1
        print(
            f"{options.profile} {name}: {final} core-ns if final, {provisional} if provisional, {more:+.1%}"
        )


if __name__ == "__main__":
    main()
