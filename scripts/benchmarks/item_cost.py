"""Measures what an item of a migration costs the stager, in this build and in the previous release.

Each build's `upgrade_blocks` example runs each case on two cores, under standard traffic. Cases run side by side
as far as there are cores. Exits with 3 if two builds reach different headers with the same module.
"""

import argparse
import os
import re
import statistics
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from queue import Queue
from typing import NamedTuple

ROOT = Path(__file__).resolve().parents[2]
RELEASE, PROTOCOL = "7f6c234", "3"
RELEASED, SHIPPED = ROOT / "runtimes/released/0.6.0", ROOT / "runtimes/dist"
MODULES = {"v2": "marrow-v2.wasm", "fold": "marrow-v3.wasm"}
THREADS = 2

# The most steps in a block.
STEPS = 128

# An account of `marrow` has about fifty times the bytes.
PROFILES = {"standin": 1, "marrow": 50}


class Case(NamedTuple):
    upgrade: str
    profile: str
    name: str
    # The baseline's module, and that of the other builds.
    old: Path
    new: Path


def build(source: Path) -> Path:
    """Builds the program and the example, and gives their folder."""
    cargo = "cargo build --release --locked --quiet --target-dir target -p stepwise -p stepwise-offline"
    subprocess.run([*cargo.split(), "--bins", "--example", "upgrade_blocks"], cwd=source, check=True)
    return source / "target/release"


def release_source() -> Path:
    source = ROOT / f".tools/source-{RELEASE}"
    source.mkdir(parents=True, exist_ok=True)
    archive = subprocess.check_output(["git", "archive", RELEASE], cwd=ROOT)
    subprocess.run(["tar", "x"], input=archive, cwd=source, check=True)
    return source


def prepare(program: Path, accounts: int, scratch: Path) -> None:
    """Writes the ledger from which each case starts."""
    for profile, size in PROFILES.items():
        first, second = scratch / f"{profile}-v2", scratch / f"{profile}-fold"
        for command in (
            [
                "genesis",
                "generate",
                "--profile",
                profile,
                "--accounts",
                accounts // size,
                "--seed",
                1,
                "--out",
                first,
            ],
            ["migrate", "--snapshot", first, "--code", RELEASED / MODULES["v2"], "--out", second],
        ):
            subprocess.run([program, *map(str, command)], check=True, stdout=subprocess.DEVNULL)


def measure(
    built: Path, module: Path, case: Case, cores: list[int], scratch: Path, mode: str = "staged"
) -> tuple[float, str]:
    """The core-µs of an item, and the header at F."""
    pinned = ["taskset", "-c", ",".join(map(str, cores)), built / "examples/upgrade_blocks"]
    paths = [scratch / f"{case.profile}-{case.upgrade}", module, scratch]
    settings = ["--threads", THREADS, "--steps", STEPS, "--slot-ms", 600_000, "--mode", mode]
    environment = os.environ | {"MIMALLOC_PURGE_DELAY": "-1", "PROTOCOL": PROTOCOL}
    output = subprocess.check_output(list(map(str, [*pinned, *paths, *settings])), text=True, env=environment)
    found = re.search(r"(\w+)\n\d+ blocks from H. Core-ns an item: stager (\d+)", output)
    assert found, output
    return int(found[2]) / 1000, found[1]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--accounts", type=int, default=10_000_000, help="of the profile `standin`")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--upgrades", nargs="+", choices=MODULES, default=list(MODULES))
    parser.add_argument(
        "--built", type=Path, nargs="+", help="folders like target/release, the baseline first"
    )
    parser.add_argument("--scratch", type=Path, help="a folder with 4 GB free for each million accounts")
    parser.add_argument(
        "--own", type=Path, nargs=2, help="your own upgrade from v1, as the old and the new SDK build it"
    )
    options = parser.parse_args()
    builds = options.built or [build(release_source()), build(ROOT)]
    cases = [
        Case(upgrade, profile, folder.name, RELEASED / MODULES[upgrade], folder / MODULES[upgrade])
        for upgrade in options.upgrades
        for profile in PROFILES
        for folder in (RELEASED, SHIPPED)
    ]
    cases += [Case("v2", profile, "own", *options.own) for profile in PROFILES if options.own]
    cores = sorted(os.sched_getaffinity(0))
    free: Queue[list[int]] = Queue()
    for first in range(0, max(len(cores) - 1, 1), THREADS):
        free.put(cores[first : first + THREADS])

    def compare(case: Case) -> tuple[str, bool]:
        turns = [(builds[0], case.old)] + [(built, case.new) for built in builds[1:]]
        own = free.get()
        try:
            rounds = [
                [measure(*turn, case, own, Path(scratch)) for turn in turns] for _ in range(options.repeats)
            ]
            # Builds may stage different amounts, so only unstaged blocks take the same steps.
            headers = {
                measure(*turn, case, own, Path(scratch), "fixed")[1] for turn in turns if case.old == case.new
            }
        finally:
            free.put(own)
        costs = [[cost for cost, _ in runs] for runs in zip(*rounds, strict=True)]
        cells = [f"{statistics.median(runs):.3f} ({min(runs):.3f}-{max(runs):.3f})" for runs in costs]
        gain = statistics.median(costs[0]) / statistics.median(costs[-1])
        agrees = len(headers) <= 1
        line = f"{case.upgrade:5}{case.profile:8}{case.name:6}{'  '.join(cells)}  {gain:.2f} times cheaper"
        return line + ("" if agrees else ", BUT THE HEADERS DIFFER"), agrees

    with (
        tempfile.TemporaryDirectory(dir=options.scratch) as scratch,
        ThreadPoolExecutor(free.qsize()) as pool,
    ):
        prepare(builds[0] / "stepwise", options.accounts, Path(scratch))
        lines, agreements = zip(*pool.map(compare, cases), strict=True)
    print(
        "Core-µs an item in each build, as median (range), by upgrade, profile and module:", *lines, sep="\n"
    )
    sys.exit(0 if all(agreements) else 3)


if __name__ == "__main__":
    main()
