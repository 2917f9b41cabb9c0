#!/usr/bin/env python3
"""Prints where the time of a bad day went, as Markdown.

It reads each validator's node.log and usage.jsonl, which bad_day.py leaves in its home.
Copy them under one folder, each validator's into a folder of its own.
"""

import argparse
import json
import math
import re
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from datetime import datetime
from itertools import pairwise
from pathlib import Path
from statistics import mean, median
from typing import Any

GIB = 1 << 30

# A module reaches all validators within this time.
UPLOAD_SECONDS = 30


class Validator:
    def __init__(self, home: Path) -> None:
        self.name = home.name
        self.usage = [json.loads(line) for line in (home / "usage.jsonl").read_text().splitlines()]
        lines = re.findall(r"(?m)^(\d{4}-\S+Z) +(.*)", (home / "node.log").read_text())
        self.log = [(datetime.fromisoformat(stamp).timestamp(), text) for stamp, text in lines]
        self.blocks: list[dict[str, float]] = [
            {"time": at} | {name: int(number) for name, number in re.findall(r"(\w+)=(\d+)", text)}
            for at, text in self.log
            if " committed " in text
        ]

    def logged(self, words: str, after: float) -> float:
        return next((at for at, text in self.log if at >= after and words in text), math.inf)

    def reached(self, height: float) -> float:
        return next((it["time"] for it in self.blocks if it["height"] >= height), math.inf)

    def seconds(self, start: float, end: float) -> Iterator[tuple[Any, Any]]:
        """Neighbouring notes of one process."""
        notes = (it for it in self.usage if start <= it["time"] <= end)
        return (pair for pair in pairwise(notes) if pair[0]["pid"] == pair[1]["pid"])


@dataclass
class Phase:
    name: str
    start: float
    ends: dict[Validator, float]

    def done(self, share: float) -> float:
        return sorted(self.ends.values())[math.ceil(share * len(self.ends)) - 1]

    def row(self) -> str:
        times = [self.done(share) - self.start for share in (0.5, 0.9, 1)]
        last = sorted(self.ends, key=lambda it: -self.ends[it])[:3]
        cells = [f"{it:.1f} s" if it < math.inf else "Never" for it in times]
        return row(self.name, len(self.ends), *cells, ", ".join(it.name for it in last))

    def used(self, validators: list[Validator]) -> Counter[str]:
        """Sums from the start until 90% have finished. `cores` is all core-seconds."""
        sums = Counter[str]()
        for validator in validators:
            for before, now in validator.seconds(self.start, self.done(0.9)):
                states = {state: now["cores"][state] - it for state, it in before["cores"].items()}
                sums.update(states | {"cores": sum(states.values()), "seconds": now["time"] - before["time"]})
                sums["sent"] += now["sent"] - before["sent"]
                for name, thread in now["threads"].items():
                    sums.update({f"thread {name}": thread.get("ticks", 0) / 100})
                    sums.update({kind: thread.get(kind, 0) for kind in ("read", "written")})
        return sums

    def shares(self, whose: str, validators: list[Validator]) -> str:
        sums = self.used(validators)
        if not (cores := sums["cores"]):
            return row(self.name, whose, *["-"] * 7)
        threads = {name[7:]: it for name, it in sums.most_common() if name.startswith("thread ")}
        node, waits = sum(threads.values()), [sums[state] for state in ("iowait", "steal", "idle")]
        parts = ", ".join(f"{name} {it / cores:.0%}" for name, it in threads.items() if it > cores / 100)
        rates = "; ".join(f"{sums[kind] / sums['seconds'] / 1e6:.1f}" for kind in ("read", "written", "sent"))
        shares = (f"{it / cores:.0%}" for it in (cores - node - sum(waits), *waits))
        return row(
            self.name, whose, f"{node / cores:.0%}: {parts}", *shares, rates, f"{cores / len(validators):.0f}"
        )


def row(*cells: object) -> str:
    return "| " + " | ".join(map(str, cells)) + " |"


def heading(*cells: str) -> str:
    return f"\n{row(*cells)}\n{'|---' * len(cells)}|"


def phases(validators: list[Validator], enactment: int, finish: int) -> Iterator[Phase]:
    start = min(it.reached(enactment) for it in validators)
    first = [at for at, text in validators[0].log if at < start and "tried the authorized code" in text]
    upload = min(it.logged("tried the authorized code", first[-1] - UPLOAD_SECONDS) for it in validators)
    yield Phase("Upload to a full trial", upload, {it: it.logged("covered=all", upload) for it in validators})
    stayed = [it for it in validators if it.reached(enactment - 1) < start]
    yield Phase(f"Upload to H = {enactment}", upload, {it: it.reached(enactment - 1) for it in stayed})
    yield Phase(f"H to F = {finish}", start, {it: it.reached(finish) for it in stayed})
    away = [it for it in validators if it not in stayed]
    if away and (back := min(it.logged(" started ", start) for it in away)) < math.inf:
        yield Phase("Return to level", back, {it: it.logged("caught up", back) for it in away})


def block_times(name: str, blocks: list[dict[str, float]]) -> str:
    spent = sorted(it["total_ms"] + it["recovery_ms"] for it in blocks)
    parts = ("transactions", "signatures_ms", "execution_ms", "sweep_ms", "commit_ms", "discarded_ms")
    medians = [f"{median(it[part] for it in blocks):.0f}" for part in parts]
    # Logs from before 0.10.0 have no work ahead.
    medians.append(f"{median(it.get('ahead_ms', 0) for it in blocks):.0f}")
    medians.append(f"{mean(it.get('ahead_bytes', 0) for it in blocks) / 1000:.0f}")
    return row(name, len(spent), f"{median(spent):.0f}", spent[len(spent) * 99 // 100], spent[-1], *medians)


def tables(validators: list[Validator], enactment: int, finish: int) -> Iterator[str]:
    found = list(phases(validators, enactment, finish))
    yield heading("Phase", "Machines", "Half", "90%", "Last", "The last three")
    yield from (it.row() for it in found)
    columns = ("The node computes", "Other work, such as sending", "Waits for the disk", "Stolen", "Idle")
    yield heading("Up to the 90%", "Whose", *columns, "MB/s read; written; sent", "Core-s each")
    slowest = max(found[0].ends, key=lambda it: found[0].ends[it])
    for phase in found:
        machines = list(phase.ends)
        yield phase.shares("All", machines)
        if slowest in machines:
            yield phase.shares(slowest.name, [slowest])
    parts = ("Calls", "Signatures", "Execution", "Sweep", "Commit", "Discarded", "Ahead", "Its mean kB")
    yield heading("Blocks, in ms", "Count", "Median", "p99", "Worst", *parts)
    for phase in found[1:]:
        machines = list(phase.ends)
        blocks = [it for one in machines for it in one.blocks if phase.start <= it["time"] <= phase.done(1)]
        if blocks:
            yield block_times(phase.name, blocks)
    notes = [
        it for one in validators for it in one.usage if found[0].start <= it["time"] <= found[-1].done(1)
    ]
    resident, cached = max(it["resident"] for it in notes) / GIB, min(it["cached"] for it in notes) / GIB
    yield f"\nThe largest node held {resident:.1f} GiB, and the smallest page cache {cached:.1f} GiB."


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("folder", type=Path)
    parser.add_argument("enactment", type=int, help="the height H")
    parser.add_argument("finish", type=int, help="the height F")
    options = parser.parse_args()
    homes = sorted(
        (it.parent for it in options.folder.rglob("usage.jsonl")), key=lambda it: (len(it.name), it.name)
    )
    print(*tables([Validator(it) for it in homes], options.enactment, options.finish), sep="\n")


if __name__ == "__main__":
    main()
