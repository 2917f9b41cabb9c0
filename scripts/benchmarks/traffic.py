"""Runs checked traffic on four validators, and measures its cost and latency.

docs/reference/performance.md explains the figures.
"""

import contextlib
import os
import signal
import statistics
import time
from collections import Counter
from pathlib import Path
from typing import Any

from network import Network, Process

CODE = Path(__file__).resolve().parents[2] / "runtimes/dist/marrow-v2.wasm"
OUTAGE_SECONDS = 60
CALLS_PER_TRANSFER = 1.1
SLOW_MS = 10_000

# The blocks that pass before anything is counted or struck, and those that are measured.
WARM_BLOCKS = 3
BLOCKS = 8


class Traffic(Network):
    """A new chain, loaded from its first blocks on."""

    rate = 0

    def measure(self, accounts: int, rate: int, event: str) -> tuple[Any, dict[str, Any]]:
        """Gives the load's report, and its main figures. `event` is one of EVENTS."""
        self.call(f"genesis generate --profile standin --accounts {accounts} --seed 1 --out genesis")
        self.rate = rate
        self.found()
        self.spawn_validators()
        down = ["--down", self.apis[-1]] if event == "kill" else []
        load = self.load(rate, 1, "--duration", "24h", *down)
        loaded = (block for block in self.blocks() if block["transactions"])
        for _ in range(WARM_BLOCKS):
            next(loaded)
        figures = EVENTS[event](self)
        load.send_signal(signal.SIGINT)
        report = self.finish(load)
        return report, figures | latency(report)

    def steady(self) -> dict[str, Any]:
        """The processor time of a validator for each call in the chain, in all and by the names of its threads."""
        before = sum(map(processor_seconds, self.validators), Counter[str]())
        calls = sum(block["transactions"] for _, block in zip(range(BLOCKS), self.blocks(), strict=False))
        spent = sum(map(processor_seconds, self.validators), Counter[str]()) - before
        each = {name: 1e6 * seconds / calls / len(self.validators) for name, seconds in spent.most_common()}
        return {"core_us_a_call": {name: round(micros, 1) for name, micros in each.items()}}

    def migration(self) -> dict[str, Any]:
        height = self.authorize(CODE)
        for block in self.blocks():
            if block["height"] >= height and block["migration"]["phase"] != "migrating":
                break
        return {}

    def kill(self) -> dict[str, Any]:
        """One validator dies, and stays dead."""
        self.apis.pop()
        self.validators.pop().kill()
        return self.steady()

    def outage(self) -> dict[str, Any]:
        """All validators die in the middle of a slot, and start again a minute later."""
        time.sleep(3)
        last = self.height()
        for process in self.validators:
            process.kill()
        killed, calls = time.monotonic(), 0
        time.sleep(OUTAGE_SECONDS)
        self.spawn_validators()
        # Until the chain holds as many calls as have fallen due since.
        for block in self.blocks(last):
            calls += block["transactions"]
            if calls >= CALLS_PER_TRANSFER * self.rate * (time.monotonic() - killed - 3):
                break
        return {}


EVENTS = {
    event.__name__: event for event in (Traffic.steady, Traffic.migration, Traffic.kill, Traffic.outage)
}


def latency(report: Any) -> dict[str, Any]:
    blocks = [block for block in report["blocks"] if block["finality_ms"]]
    p99s = [block["finality_ms"]["p99"] for block in blocks]
    return {
        "calls_a_block": {
            "median": statistics.median_low(block["transactions"] for block in blocks),
            "most": max(block["transactions"] for block in blocks),
        },
        "block_p99_ms": {"first": p99s[0], "median": statistics.median_low(p99s), "worst": max(p99s)},
        "blocks_over_10_s": sum(p99 > SLOW_MS for p99 in p99s),
        "slowest_payment_ms": max(block["finality_ms"]["max"] for block in blocks),
        "peak_memory_gb": round(report["peak_rss_bytes"] / 1e9, 2),
        "failed_checks": sorted({problem["check"] for problem in report["problems"]}),
    }


def processor_seconds(process: Process) -> Counter[str]:
    """A process's time so far, as `all`, and that of its living threads by their names without numbers."""
    folder, seconds = Path(f"/proc/{process.pid}"), Counter[str]()
    for stat in [folder / "stat", *folder.glob("task/*/stat")]:
        with contextlib.suppress(OSError):
            name, _, fields = stat.read_text().partition("(")[2].rpartition(")")
            ticks = sum(map(int, fields.split()[11:13]))
            seconds["all" if stat.parent == folder else name.rstrip("-0123456789")] += ticks
    return Counter({name: ticks / os.sysconf("SC_CLK_TCK") for name, ticks in seconds.items()})
