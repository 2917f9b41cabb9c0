#!/usr/bin/env python3
"""Times migrations under checked traffic while validators are away. Needs an idle Linux machine.

Each validator gets cores of its own, and the clients get the rest of those that this process may use.
It prints a line for each migration and each return, and exits with 3 if a check does not hold.

cases:
  none   no fault
  down   f validators are killed three blocks before each migration, and started again after it
  churn  f validators at a time restart, stall, flap or come back empty, as --seed draws
  bad    the bad day: one of the f restarts after 30 s, the others are down, and one more runs at half speed
"""

import argparse
import contextlib
import json
import os
import re
import shutil
import signal
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from faults import Faults
from network import Network, failed_checks, wait

ROOT = Path(__file__).resolve().parents[2]
BUILT = ROOT / os.environ.get("CARGO_TARGET_DIR", "target") / "release/stepwise"


class Migrations(Network):
    """A network that is upgraded under load, while `faults` strike."""

    faults: Faults
    skips_trial = False

    def measure(
        self, codes: list[Path], rate: int, strike: Callable[[int], None], cut_seconds: float
    ) -> tuple[Any, bool]:
        """Gives the load's report, and whether every migration finished.

        `strike` is told of each final block, by its distance from the enactment.
        """
        self.found()
        self.spawn_validators()
        with contextlib.closing(Faults(self)) as self.faults:
            load = self.load(rate, 1, "--duration", "24h", "--faults", self.faults.path)
            has_finished = all(self.follow(code, strike, cut_seconds) for code in codes)
            self.faults.settle()
        load.send_signal(signal.SIGINT)
        return self.finish(load), has_finished

    def follow(self, code: Path, strike: Callable[[int], None], cut_seconds: float) -> bool:
        """One migration, and whether it finished in time. The last one's victims return during its notice."""
        enactment, deadline = self.authorize(code, *["--skip-trial"] * self.skips_trial), float("inf")
        blocks = self.blocks()
        next(blocks)
        self.faults.settle()
        with (self.folder / "status.jsonl").open("a") as statuses:
            for block in blocks:
                if (distance := block["height"] - enactment) >= 0:
                    deadline = min(deadline, time.monotonic() + cut_seconds)
                    if block["migration"]["phase"] != "migrating" or time.monotonic() > deadline:
                        break
                    print(json.dumps(wait(f"{self.apis[0]}/v1/status")), file=statuses)
                strike(distance)
        self.faults.end()
        return bool(block["migration"]["phase"] == "finished")

    def staging_seconds(self) -> float:
        log = (self.homes[0] / "node.log").read_text()
        return sum(map(int, re.findall(r"staging_ms=(\d+)", log))) / 1000

    def keep_logs(self, out: Path) -> None:
        logs = {home / "node.log": f"{home.name}.log" for home in self.homes}
        logs |= {self.folder / name: name for name in ("stderr.log", "faults.jsonl", "status.jsonl")}
        for log in filter(Path.exists, logs):
            shutil.copy(log, out / logs[log])


def figures(report: Any) -> Iterator[str]:
    """A report's main figures, as lines of text."""
    for migration in report["migrations"]:
        first, last = migration["enactment_height"], migration["finish_height"] or sys.maxsize
        blocks = [block for block in report["blocks"] if first <= block["height"] <= last]
        if migration["finish_height"]:
            took = f"{migration['migration_seconds']:.0f} s"
        else:
            share = 1 - migration["items"]["remaining"] / migration["items"]["total"]
            took = f"cut at {share:.0%} after {len(blocks)} blocks"
        # A payment that the migration has delayed may run just after it.
        waits = [it["finality_ms"] for it in report["blocks"] if first <= it["height"] <= last + 2]
        slowest = max(wait["max"] for wait in waits if wait)
        work = max(ms for block in blocks for ms in block["work_ms"] if ms is not None)
        yield (
            f"H={first} to F: {took}; finality p99 {migration['finality_p99_ms'] / 1000:.1f} s, "
            f"slowest payment {slowest / 1000:.1f} s; slowest block {work:.0f} ms; "
            f"steps {' '.join(str(block['sweep_steps']) for block in blocks[:16])}"
        )
    for it in report["returns"]:
        back = "not seen" if it["back_seconds"] is None else f"{it['back_seconds']:.0f} s"
        yield (
            f"node {it['node']} at {it['height']}: away {it['away_seconds']:.0f} s, "
            f"back {back} of {it['allowed_seconds']:.0f}"
        )
    yield (
        f"overruns {report['over_budget_with_waits']}; "
        f"lost {report['writes']['lost']}, wrong {report['writes']['wrong'] + report['reads']['wrong']}"
    )


def run(options: argparse.Namespace, network: Migrations) -> bool:
    tolerated = (options.validators - 1) // 3
    codes = [options.runtimes.resolve() / f"marrow-{name}.wasm" for name in options.to]
    seeds = iter(range(options.seed, sys.maxsize, tolerated))

    def strike(distance: int) -> None:
        if (options.case, distance) == ("down", -3):
            network.faults.keep_down(range(options.validators - tolerated, options.validators))
        elif (options.case, distance) == ("churn", -2):
            network.faults.churn(tolerated, next(seeds))
        elif (options.case, distance) == ("bad", -3):
            network.faults.keep_down(range(options.validators - tolerated + 1, options.validators))
            network.faults.keep_slow(1)
        elif (options.case, distance) == ("bad", 0):
            network.faults.keep_down([2], 30)

    network.take_genesis(options.genesis, options.accounts)
    report, has_finished = network.measure(codes, options.rate, strike, options.cut)
    print(*figures(report), sep="\n", flush=True)
    print(f"staging took the first validator {network.staging_seconds():.0f} core-s")
    if options.out:
        (options.out / "report.json").write_text(json.dumps(report))
    is_audited = options.verify and has_finished
    problems = failed_checks(report, network.audit() if is_audited else {"problems": []})
    print(*problems[:5] or ["passed, with verify" if is_audited else "passed"], sep="\n")
    return not problems


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("case", choices=["none", "down", "churn", "bad"])
    parser.add_argument("--to", nargs="+", default=["v2", "v3"], help="the upgrades, in order (v2 v3)")
    parser.add_argument("--binary", type=Path, default=BUILT, help="the validators' program (this build)")
    parser.add_argument(
        "--client", type=Path, default=BUILT, help="what sends and judges the load (this build)"
    )
    parser.add_argument("--runtimes", type=Path, default=ROOT / "runtimes/dist", help="the modules' folder")
    parser.add_argument("--validators", type=int, default=7, help="validators (%(default)s)")
    parser.add_argument("--cores", type=int, default=2, help="each validator's cores (%(default)s)")
    parser.add_argument("--accounts", type=int, default=10_000_000, help="accounts (%(default)s)")
    parser.add_argument("--genesis", type=Path, help="a genesis folder, in place of a new one")
    parser.add_argument("--rate", type=int, default=3000, help="transfers a second (%(default)s)")
    parser.add_argument("--seed", type=int, default=1, help="of churn (%(default)s)")
    parser.add_argument("--cut", type=float, default=600, help="seconds to give a migration (%(default)s)")
    parser.add_argument("--skip-trial", action="store_true", help="for a module that would fail its trial")
    parser.add_argument("--verify", action="store_true", help="compare the result with the offline migration")
    parser.add_argument("--scratch", type=Path, help="a folder on the disk to measure (the temporary one)")
    parser.add_argument("--out", type=Path, help="a folder for the report and the logs")
    options = parser.parse_args()
    if options.validators < 4 or not 0 < options.validators * options.cores <= len(os.sched_getaffinity(0)):
        parser.error("it takes four validators or more, and --cores of its own for each")
    for program in (options.binary, options.client):
        if not program.is_file():
            parser.error(f"{program} is not a file; `cargo build --release` makes this build")

    with contextlib.ExitStack() as cleanup:
        scratch = tempfile.TemporaryDirectory(prefix="stepwise-bench-", dir=options.scratch)
        folder = Path(cleanup.enter_context(scratch)).resolve()
        network = Migrations(options.binary.resolve(), options.cores, folder, cleanup, options.validators)
        network.client, network.skips_trial = options.client.resolve(), options.skip_trial
        if options.out:
            options.out.mkdir(parents=True, exist_ok=True)
            cleanup.callback(network.keep_logs, options.out)
        return 0 if run(options, network) else 3


if __name__ == "__main__":
    sys.exit(main())
