"""A model of many noisy validators: should a leader follow the lowest report, or a low rank?"""

import math
import random
import statistics

TARGET_MS, LIMIT_MS, BUDGET_MS = 1450, 1700, 2000
WINDOW, NOISE = 9, 0.2


def run(validators: int, rest_ms: float, skipped_share: float) -> str:
    """`rest_ms` is what a block costs the fastest machine besides its sweep. The slowest takes twice that."""
    source = random.Random(1)
    slowness = [2 ** source.random() for _ in range(validators)]
    spells = [0.0] * validators
    history: list[list[float]] = [[] for _ in slowness]
    sweeps, totals = [], []
    for _ in range(300):
        spells = [spell / 2 + source.gauss(0, NOISE * 0.6) for spell in spells]
        now = [slow * math.exp(spell) for slow, spell in zip(slowness, spells, strict=True)]
        speeds = [slow * math.exp(source.gauss(0, NOISE * 0.5)) for slow in now]
        rests = [rest_ms * slow * math.exp(source.gauss(0, NOISE * 0.72)) for slow in now]
        if len(history[0]) == WINDOW:
            known = [(sorted(past)[-2], speed) for past, speed in zip(history, speeds, strict=True)]
            reports = sorted((TARGET_MS - high) / speed for high, speed in known)
            limit = min((LIMIT_MS - high) / speed for high, speed in known)
            sweeps.append(max(0, min(reports[int(validators * skipped_share)], limit)))
            totals += [sweeps[-1] * speed + rest for speed, rest in zip(speeds, rests, strict=True)]
        history = [[*past, rest][-WINDOW:] for past, rest in zip(history, rests, strict=True)]
    p99, over = statistics.quantiles(totals, n=100)[-1], sum(total > BUDGET_MS for total in totals)
    return f"sweep {statistics.mean(sweeps):.0f} ms on the fastest, p99 {p99:.0f} ms, {over} over"


for count in (60, 1000):
    for name, share in (("lowest", 0), ("5th percentile", 0.05)):
        print(f"{count} validators, {name}: {run(count, 350, share)}")
