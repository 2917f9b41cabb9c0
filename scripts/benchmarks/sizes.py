#!/usr/bin/env python3
"""Times `migrate`, `rehearse`, a live upgrade and `verify` on ledgers of several sizes, and projects a larger one.

Before each size from the third on, it prints what the earlier ones predict for it. It exits with 3 if a check fails.
Each step starts with its ledger out of the page cache. Limits on memory and on the disk need a cgroup that you may write to.

  sizes.py --accounts 930000 1860000 3720000 --memory 3 --memory-cgroup /sys/fs/cgroup/memory \\
    --disk-speed 125 --disk-cgroup /sys/fs/cgroup/blkio

Those are 7, 14 and 28 GB. It needs up to twice the largest ledger on the disk, and as much again for each validator.
"""

import argparse
import contextlib
import json
import os
import shutil
import signal
import statistics
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path
from typing import Any, NamedTuple

from migration import BUILT, ROOT
from network import Network, evict, folder_bytes

# Each upgrade's module, after those that lead to its ledger.
UPGRADES = {
    "v2": ["marrow-v2"],
    "padded": ["marrow-v2-padded"],
    "fold": ["marrow-v2", "marrow-v3"],
    "v4": ["marrow-v2", "marrow-v3", "marrow-v4"],
}
STEPS = ("migrate", "rehearse", "verify")
CHECK_FAILED = 3


class Cost(NamedTuple):
    """What one step took. `read` is from the device."""

    ledger_gb: float
    seconds: float
    core_seconds: float
    read_gb: float


def projected(costs: list[Cost], ledger_gb: float) -> Cost:
    """The point for this size on the straight line that fits the costs."""
    sizes = [cost.ledger_gb for cost in costs]
    lines = (statistics.linear_regression(sizes, column) for column in list(zip(*costs, strict=True))[1:])
    return Cost(ledger_gb, *(line.slope * ledger_gb + line.intercept for line in lines))


def show(name: str, cost: Cost, note: str = "") -> None:
    print(
        f"{name:18}{cost.ledger_gb:7.1f} GB{cost.seconds:9.1f} s{cost.core_seconds:9.0f} core-s"
        f"{cost.read_gb / cost.ledger_gb:6.2f} reads  {note}",
        flush=True,
    )


class Run(Network):
    """One upgrade of one ledger."""

    def __init__(self, options: argparse.Namespace, cleanup: contextlib.ExitStack) -> None:
        folder = cleanup.enter_context(tempfile.TemporaryDirectory(prefix="stepwise-bench-", dir=options.dir))
        each = max(len(os.sched_getaffinity(0)) // (options.validators + 1), 1)
        super().__init__(options.binary.resolve(), each, Path(folder).resolve(), cleanup, options.validators)
        self.options = options
        self.problems: list[str] = []
        self.limits: list[Path] = []
        if options.memory:
            limit = str(int(options.memory * 2**30))
            self.limit(options.memory_cgroup, {"memory.max": limit, "memory.limit_in_bytes": limit})
        if options.disk_speed:
            device, speed = os.stat(folder).st_dev, options.disk_speed << 20
            disk, reads = f"{os.major(device)}:{os.minor(device)}", options.disk_reads
            settings = {
                "io.max": f"{disk} rbps={speed} wbps={speed} riops={reads}",
                "blkio.throttle.read_bps_device": f"{disk} {speed}",
                "blkio.throttle.write_bps_device": f"{disk} {speed}",
                "blkio.throttle.read_iops_device": f"{disk} {reads}",
            }
            self.limit(options.disk_cgroup, settings)

    def limit(self, parent: Path, settings: dict[str, str]) -> None:
        """Has the tools run in a new cgroup, with those of the settings that its version knows."""
        group = parent / f"stepwise-{os.getpid()}"
        if group not in self.limits:
            group.mkdir()
            self.cleanup.callback(group.rmdir)
            self.limits.append(group)
        known = [name for name in settings if (group / name).exists()]
        if not known:
            sys.exit(f"the children of {parent} have none of {', '.join(settings)}")
        for name in known:
            (group / name).write_text(settings[name])

    def tool(self, line: str, *more: object) -> tuple[Cost, Any]:
        """Runs a tool on the ledger, under the limits."""
        evict(self.folder / "genesis")
        enter = "".join(f'echo $$ >"{group}/cgroup.procs" && ' for group in self.limits)
        command = ["sh", "-c", enter + 'exec "$@"', "sh", self.binary, "--json", *line.split(), *more]
        started, output = time.monotonic(), self.folder / "report.json"
        with output.open("w") as out:
            process = self.spawn([*command, "--snapshot", "genesis"], os.sched_getaffinity(0), stdout=out)
        _, status, usage = os.wait4(process.pid, 0)
        seconds, process.returncode = time.monotonic() - started, os.waitstatus_to_exitcode(status)
        if process.returncode not in (0, CHECK_FAILED):
            sys.exit(f"{line} ended with {process.returncode}: {output.read_text()}")
        report = json.loads(output.read_text()) | {"memory_gib": usage.ru_maxrss / 2**20}
        self.problems += report["problems"]
        cores, read = usage.ru_utime + usage.ru_stime, usage.ru_inblock * 512 / 1e9
        return Cost(self.ledger_gb(), seconds, cores, read), report

    def ledger_gb(self) -> float:
        return folder_bytes(self.folder / "genesis/state") / 1e9

    def generate(self, accounts: int, modules: list[Path]) -> None:
        self.call(f"genesis generate --profile {self.options.profile} --accounts {accounts} --out genesis")
        for code in modules:
            self.call("migrate --snapshot genesis --out next --code", code)
            (self.folder / "genesis/keys").rename(self.folder / "next/keys")
            shutil.rmtree(self.folder / "genesis")
            (self.folder / "next").rename(self.folder / "genesis")

    def step(self, name: str, code: Path) -> tuple[Cost, str]:
        """Gives its cost, and what else there is to say."""
        options, note = self.options, ""
        if name == "migrate":
            cost, report = self.tool("migrate --out next --code", code)
            shutil.rmtree(self.folder / "next", ignore_errors=True)
        elif name == "rehearse":
            line = f"rehearse --rate {options.rate} --threads {len(self.validator_cores[0])} --code"
            cost, report = self.tool(line, code)
            staged = report.get("disk", {}).get("staged_bytes", 0) / 1e9
            note = f"; predicts {report['migration_seconds']:.0f} s from H to F, and {staged:.2f} GB staged"
        else:
            finish, note = self.upgrade(code)
            cost, report = self.tool(f"verify --node {self.apis[0]} --until {finish}")
        return cost, f"{report['memory_gib']:.1f} GiB{note}"

    def upgrade(self, code: Path) -> tuple[int, str]:
        """Gives F and a note. It leaves the first validator running, to serve the blocks."""
        self.found()
        self.spawn_validators()
        load, staged = self.load(self.options.rate, 1, "--duration", "24h"), 0
        enactment = self.authorize(code)
        for block in self.blocks():
            staging = self.call(f"status --node {self.apis[0]}").get("node", {}).get("staging") or {}
            staged = max(staged, staging.get("bytes", 0))
            if block["height"] >= enactment and block["migration"]["phase"] != "migrating":
                break
        load.send_signal(signal.SIGINT)
        self.problems += [problem["detail"] for problem in self.finish(load)["problems"]]
        for process, home in zip(self.validators[1:], self.homes[1:], strict=True):
            process.kill()
            process.wait()
            shutil.rmtree(home)
        blocks = block["height"] - enactment + 1
        return block["height"], f"; live, {blocks} blocks from H to F, and {staged / 1e9:.2f} GB staged"


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--accounts", type=int, nargs="+", required=True, help="the sizes, smallest first")
    parser.add_argument("--profile", default="marrow", help="the accounts' shape (%(default)s)")
    parser.add_argument("--upgrades", nargs="+", choices=UPGRADES, default=["v2", "padded", "fold"])
    parser.add_argument("--steps", nargs="+", choices=STEPS, default=STEPS)
    parser.add_argument("--project", type=float, default=900, metavar="GB", help="a size (%(default)s)")
    parser.add_argument("--binary", type=Path, default=BUILT, help="the program (this build)")
    parser.add_argument("--dir", type=Path, help="where to keep the ledgers (the temporary folder)")
    parser.add_argument("--validators", type=int, default=4, help="of the live upgrade (%(default)s)")
    parser.add_argument("--rate", type=int, default=3000, help="transfers a second (%(default)s)")
    parser.add_argument("--memory", type=float, metavar="GIB", help="of each tool, with its page cache")
    parser.add_argument("--disk-speed", type=int, metavar="MIB", help="a second, for each tool")
    parser.add_argument("--disk-reads", type=int, default=3000, metavar="N", help="a second (%(default)s)")
    for kind in ("memory", "disk"):
        parser.add_argument(f"--{kind}-cgroup", type=Path, default=Path("/sys/fs/cgroup"), metavar="DIR")
    options, problems = parser.parse_args(), []

    for upgrade in options.upgrades:
        *earlier, code = (ROOT / f"runtimes/dist/{name}.wasm" for name in UPGRADES[upgrade])
        costs: dict[str, list[Cost]] = defaultdict(list)
        for accounts in options.accounts:
            with contextlib.ExitStack() as cleanup:
                run = Run(options, cleanup)
                run.generate(accounts, earlier)
                for step in options.steps:
                    if len(costs[step]) > 1:
                        show(f"{step} {upgrade}", projected(costs[step], run.ledger_gb()), "PREDICTED")
                    cost, note = run.step(step, code)
                    show(f"{step} {upgrade}", cost, note)
                    costs[step].append(cost)
                problems += run.problems
        for step in options.steps if len(options.accounts) > 1 else ():
            show(f"{step} {upgrade}", projected(costs[step], options.project), "PROJECTED")
    print(*problems or ["every check passed"], sep="\n")
    return CHECK_FAILED if problems else 0


if __name__ == "__main__":
    sys.exit(main())
