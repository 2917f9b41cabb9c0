"""Replays recorded block costs under several ways of reserving time for them."""

import csv
import statistics
import sys
from collections import defaultdict
from collections.abc import Callable, Iterable

BUDGET, TARGET, WARM_UP = 2000, 1500, 4
PARTS = ("signatures_ms", "execution_ms", "commit_ms")

Row = dict[str, int]
Estimator = Callable[[list[float]], float]


def decaying_peak(samples: list[float]) -> float:
    peak = 0.0
    for sample in samples:
        peak = max(sample, 0.75 * peak + 0.25 * sample)
    return peak


ESTIMATORS: dict[str, Estimator] = {
    "last sample": lambda samples: samples[-1],
    "median of 5": lambda samples: statistics.median(samples[-5:]),
    "last, or second highest of 5": lambda samples: max(samples[-1], sorted(samples[-5:])[-2]),
    "decaying peak": decaying_peak,
    "highest of 8": lambda samples: max(samples[-8:]),
}


def replay(blocks: Iterable[list[Row]], estimate: Estimator) -> str:
    seen: dict[tuple[int, str], list[float]] = defaultdict(list)
    sweeps, totals, caused = [], [], 0

    def reserve(row: Row, part: str) -> float:
        if row["led"] and part == "signatures_ms":
            return row[part]
        return estimate(seen[row["node"], part]) * row["transactions"]

    for index, rows in enumerate(blocks):
        if index >= WARM_UP:
            sweep = max(0, min(TARGET - sum(reserve(row, part) for part in PARTS) for row in rows))
            sweeps.append(sweep)
            for cost in (sum(row[part] for part in PARTS) for row in rows):
                totals.append(cost + sweep)
                caused += cost <= BUDGET < cost + sweep
        for row in rows:
            for part in PARTS[row["led"] :]:
                seen[row["node"], part].append(row[part] / row["transactions"])
    p90 = statistics.quantiles(totals, n=10)[-1]
    return (
        f"sweep {statistics.mean(sweeps):4.0f} ms, p90 {p90:4.0f} ms, pushed over {caused} of {len(totals)}"
    )


for path in sys.argv[1:]:
    heights = defaultdict(list)
    with open(path) as file:
        for row in csv.DictReader(file):
            heights[row["height"]].append({key: int(value) for key, value in row.items()})
    for name, estimate in ESTIMATORS.items():
        print(f"{path:16} {name:30} {replay(heights.values(), estimate)}")
