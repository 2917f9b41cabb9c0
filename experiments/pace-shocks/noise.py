#!/usr/bin/env python3
"""Models full blocks on the ten slowest machines: how many calls does each margin give, and how many overruns?"""

import math
import random
from collections.abc import Callable
from itertools import pairwise

from margin import FLOOR_MS, below_top, worst

BLOCKS, TARGET_MS, LIMIT_MS, BUDGET_MS = 20_000, 1500, 1900, 2000

# Each machine's cost and the deviation of its logarithm, and then the part of the noise that lasts into the next block.
CALM = [(1 - index / 50, 0.10) for index in range(10)]
NOISY = [(1.2, 0.17), (1.1, 0.15), (1.1, 0.13), *CALM[3:]]
CROWDS = {"calm": (CALM, 0), "three noisy": (NOISY, 0), "in spells": (NOISY, 0.5)}

# Gives the worst cost from a machine's costs, and from each as a multiple of the usual cost before it.
Rule = Callable[[list[float], list[float]], float]


def window(costs: list[float]) -> list[tuple[float, float]]:
    return [(cost, (7 / 8) ** age) for age, cost in enumerate(costs[:-9:-1])]


def fixed(margin: float) -> Rule:
    return lambda costs, _: worst(margin)(window(costs))


def surprised(rank: int, above: float, most: float) -> Rule:
    """The margin is somewhat above the highest or second highest surprise of 32 blocks."""

    def read(costs: list[float], surprises: list[float]) -> float:
        margin = sorted(surprises[-32:])[-rank] * above
        return worst(min(max(margin, 1.33), most))(window(costs))

    return read


def highest(rank: int, above: float) -> Rule:
    """The worst cost is somewhat above the highest or second highest of 32 blocks."""

    def read(costs: list[float], _: list[float]) -> float:
        margin = sorted(costs[-32:])[-rank] * above / below_top(window(costs), 2)
        return worst(min(max(margin, 1.33), 1.6))(window(costs))

    return read


def swinging(costs: list[float], _: list[float]) -> float:
    """The node's rule: the margin grows with the mean change from one block to the next."""
    swing = 0.09
    for before, after in pairwise(costs[-128:]):
        swing += (min(2 * abs(after - before) / (after + before), 0.4) - swing) / 32
    return worst(min(1.33 + 4 * max(swing - 0.12, 0), 1.55))(window(costs))


def run(crowd: list[tuple[float, float]], lasting: float, rule: Rule) -> str:
    draw = random.Random(1)
    pasts, noises = [([cost] * 8, [1.0] * 2) for cost, _ in crowd], [0.0] * len(crowd)
    calls, over = 0.0, 0
    for _ in range(BLOCKS):
        usual = [below_top(window(costs), 2) for costs, _ in pasts]
        size = min(
            (TARGET_MS - FLOOR_MS) / max(usual), (LIMIT_MS - FLOOR_MS) / max(rule(*it) for it in pasts)
        )
        for index, ((cost, deviation), (costs, surprises)) in enumerate(zip(crowd, pasts, strict=True)):
            noises[index] = noises[index] * lasting + draw.gauss(0, deviation * math.sqrt(1 - lasting**2))
            costs.append(cost * math.exp(noises[index]))
            surprises.append(costs[-1] / usual[index])
        calls += size / BLOCKS
        over += FLOOR_MS + size * max(costs[-1] for costs, _ in pasts) > BUDGET_MS
    return f"{calls:5.0f} calls, {1000 * over / BLOCKS:5.2f} of 1,000 over"


if __name__ == "__main__":
    rules = {f"margin {margin}": fixed(margin) for margin in [1.33, 1.5]}
    rules |= {"surprise": surprised(2, 1.125, 1.6), "highest": highest(2, 1.2), "swing": swinging}
    for name, rule in rules.items():
        print(f"{name:12}", " | ".join(f"{title}: {run(*crowd, rule)}" for title, crowd in CROWDS.items()))
