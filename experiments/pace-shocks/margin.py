#!/usr/bin/env python3
"""Replays 60 validators' block times: how many calls would a full block hold at each margin, and how long would it take?"""

import csv
import statistics
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path

PARTS = ["signatures_ms", "execution_ms", "commit_ms"]
FIRST, ENACTMENT, FLOOR_MS, FIXED_CALLS = 3, 18, 100, 200

Blocks = dict[int, dict[str, int]]
Samples = list[tuple[float, float]]


def below_top(samples: Samples, part: int) -> float:
    spare = sum(weight for _, weight in samples) / part
    for value, weight in sorted(samples, reverse=True):
        spare -= weight
        if spare < 0:
            return value
    return 0


def per_call(block: dict[str, int], part: str) -> float:
    return block[part] / (block["transactions"] + FIXED_CALLS)


def window(blocks: Blocks, height: int, part: str) -> Samples:
    """The last eight blocks, newest first. Of the six after a start or an enactment, only the last counts."""
    start = ENACTMENT if height > ENACTMENT else FIRST
    warmed = min(height - 1, start + 5)
    heights = range(height - 1, max(height - 8, start) - 1, -1)
    return [
        (per_call(blocks[max(it, warmed)], part), blocks[it]["transactions"] * (7 / 8) ** age)
        for age, it in enumerate(heights)
    ]


def worst(margin: float) -> Callable[[Samples], float]:
    def read(samples: Samples) -> float:
        high = below_top(samples, 5)
        return max(below_top(samples, 2) * margin, min(max(samples[0][0], high * 9 / 8), high * 3 / 2))

    return read


def main() -> None:
    validators: dict[str, Blocks] = defaultdict(dict)
    with Path(__file__).with_name("sixty.csv").open() as file:
        for row in csv.DictReader(file):
            validators[row["validator"]][int(row["height"])] = {key: int(value) for key, value in row.items()}
    rules: dict[str, tuple[Callable[[Samples], float], int]] = {
        "0.2.0": (lambda samples: below_top(samples, 5), 1600)
    }
    rules |= {f"margin {margin}": (worst(margin), 1900) for margin in [1.2, 1.33, 1.4, 1.5]}
    for title, heights in [("before the fold", range(8, ENACTMENT)), ("its backlog", range(30, 59))]:
        print(title)
        for name, (read, limit_ms) in rules.items():
            calls, times = [], []
            for height in heights:
                dearest = max(
                    sum(read(window(it, height, part)) for part in PARTS) for it in validators.values()
                )
                slowest = max(sum(per_call(it[height], part) for part in PARTS) for it in validators.values())
                calls.append((limit_ms - FLOOR_MS) / dearest)
                times.append(FLOOR_MS + calls[-1] * slowest)
            print(
                f"  {name:12} {statistics.mean(calls):6.0f} calls, slowest validator {statistics.median(times):.0f} ms, at most {max(times):.0f}"
            )


if __name__ == "__main__":
    main()
