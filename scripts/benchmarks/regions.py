#!/usr/bin/env python3
"""Runs the bad day on one machine, with what makes it hard on sixty. Needs an idle Linux machine.

Thirteen validators stand in four regions, with the round trips of docs/reference/wide-area.md. One region is away
from before the upgrade until after it, and then returns at once. Another validator crashes. The last one's speed wanders
between a quarter and a half. The run starts with a backlog.

It exits with 3 if a block exceeds its budget, waits included, or a payment expires or stays out. It also does if a
block's finality p99 exceeds 10 s, outside the payday and the first blocks, which take the backlog.
"""

import argparse
import contextlib
import json
import os
import re
import signal
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

from bad_day import Day, traffic_options
from migration import BUILT
from network import Process
from traffic import SLOW_MS

HERE = Path(__file__).resolve().parent
VALIDATORS = 13
ROUND_TRIP_MS = [[1, 25, 80, 180], [25, 1, 95, 160], [80, 95, 1, 210], [180, 160, 210, 1]]
PEER_PORT, FIRST_DOOR = 8700, 9000

# The sender stops for so long, and then sends all that has fallen due. That is excused for so many loaded blocks.
BACKLOG_SECONDS = 12
BACKLOG_BLOCKS = 6


def region(number: int) -> int:
    return min(number // (VALIDATORS // 4), 3)


def door(caller: int, number: int) -> int:
    """The port at which the region `caller` reaches a validator."""
    return FIRST_DOOR + 4 * number + caller


class Regions(Day):
    def begin(self, load: Process) -> None:
        super().begin(load)
        load.send_signal(signal.SIGSTOP)
        time.sleep(BACKLOG_SECONDS)
        load.send_signal(signal.SIGCONT)

    def place(self, number: int, cores: list[int]) -> None:
        """Starts a validator on its own cores, and puts distance between it and the others."""
        config, own = self.folder / f"hosts/127.0.0.1/node{number}/config.toml", region(number)
        settings = re.sub(
            r'(?m)^("?[0-9a-f]{64}"? = "127\.0\.0\.1:)(\d+)',
            lambda peer: f"{peer[1]}{door(own, int(peer[2]) - PEER_PORT)}",
            config.read_text(),
        )
        config.write_text(re.sub(r"(?m)^threads = .*", f"threads = {len(cores)}", settings))
        doors = (f"{door(caller, number)}:{ms}" for caller, ms in enumerate(ROUND_TRIP_MS[own]))
        self.spawn(sys.executable, HERE / "distance.py", PEER_PORT + number, *doors)
        pinned = ["taskset", "-c", ",".join(map(str, cores))]
        self.spawn_machine(number, ["--wander"] * (number == VALIDATORS - 1), *pinned)

    def run(self) -> bool:
        cores, each = sorted(os.sched_getaffinity(0)), self.options.cores
        self.prepare([f"127.0.0.1 {VALIDATORS}"], "6s", "--cores", each, seed=self.options.seed)
        self.call("deploy up --dir hosts/127.0.0.1 --genesis genesis --no-start")
        os.sched_setaffinity(0, cores[VALIDATORS * each :] or cores)
        for number in range(VALIDATORS):
            self.place(number, cores[number * each : (number + 1) * each])
        is_right = self.client()
        misses = self.misses(json.loads((self.folder / "report.json").read_text()))
        print("missed:", ", ".join(misses) or "nothing")
        return is_right and not misses

    def misses(self, report: Any) -> list[str]:
        loaded = [it for it in report["blocks"] if it["finality_ms"]][BACKLOG_BLOCKS:]
        end = report["finish_height"] if self.options.payday else None
        calm = [it["finality_ms"]["p99"] for it in loaded if not end or it["height"] <= end]
        counts = {
            "blocks over the budget": report["over_budget_with_waits"],
            "payments that expired": report["writes"]["lost"],
            "payments that stayed out": report["writes"]["never_accepted"],
            f"blocks with a p99 over 10 s, up to {max(calm) / 1000:.0f}": sum(ms > SLOW_MS for ms in calm),
            "backlog that did not drain": int(loaded[-1]["finality_ms"]["p99"] > 2 * SLOW_MS),
        }
        return [f"{count} {what}" for what, count in counts.items() if count]


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter, parents=[traffic_options()]
    )
    parser.set_defaults(to=["v2"])
    parser.add_argument("--binary", type=Path, default=BUILT, help="the program (this build)")
    parser.add_argument("--cores", type=int, default=2, help="each validator's cores (%(default)s)")
    parser.add_argument("--accounts", type=int, default=5_000_000, help="accounts (%(default)s)")
    parser.add_argument("--seed", type=int, default=0, help="of the accounts (%(default)s)")
    parser.add_argument("--dir", type=Path, help="an empty folder, which keeps the homes and the report")
    options = parser.parse_args()
    if VALIDATORS * options.cores > len(os.sched_getaffinity(0)):
        parser.error(f"each of {VALIDATORS} validators takes --cores of its own")

    with contextlib.ExitStack() as cleanup:
        options.dir = options.dir or Path(
            cleanup.enter_context(tempfile.TemporaryDirectory(prefix="stepwise-"))
        )
        return 0 if Regions(options, cleanup).run() else 3


if __name__ == "__main__":
    sys.exit(main())
