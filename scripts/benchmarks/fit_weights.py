#!/usr/bin/env python3
"""Fits the weight table of calls to the time that full blocks take, and says how honest it is.

    cargo build --release -p stepwise -p stepwise-offline --bins --example block_costs
    scripts/benchmarks/fit_weights.py prepare DIR     # ledgers of each layout, about 5 GB
    scripts/benchmarks/fit_weights.py measure DIR     # on two idle cores; it adds to DIR/costs.jsonl
    scripts/benchmarks/fit_weights.py judge DIR       # exits with 3 if a kind costs over 1.2 times the standard
    scripts/benchmarks/fit_weights.py fit DIR         # rewrites the table

The table is protocol, so fit it only for one that is not released.
"""

import argparse
import json
import math
import re
import subprocess
import sys
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path
from statistics import median

ROOT = Path(__file__).resolve().parents[2]
RELEASE = ROOT / "target/release"
MODULES = ROOT / "runtimes/dist"
TABLE = ROOT / "crates/ledger/engine/src/weight/prices.rs"
PRICE = re.compile(r"^    (\w+): ([\d_]+),$", re.MULTILINE)

# A little under the unit, so that a block holds its capacity also of transfers with longer amounts.
STANDARD_WEIGHT = 99_000
STANDARD = ("v1", "transfers")
DEAREST = 1.2

# The usual traffic has busy accounts. It should weigh no more than this a call, so that the default holds a payday.
MIXED = ("v1", "mixed")
MIXED_WEIGHT = 76_000

# The fit aims lower, since the next measurement will differ.
AIM = 1.08

# Each kind is also judged without its signatures, since a scheduled call has none.
UNSIGNED = " unsigned"

# The cases that end in this read their entries from the disk, and also pay the second table.
ON_DISK = " on disk"

# Processors with AVX-512 IFMA check signatures four times as fast, and the table must be honest on both.
IFMA_GAIN = 4

# Each case has its ledger, the module that its first block enacts, and its kinds of call.
CASES = {
    "v1": ("v1", None, "transfers,mixed,hot,failing,missing,long-lived,payment-ids,opens"),
    "v1 holds": ("v1", None, "holds,releases,memos,big-memos,escapes,padded"),
    "v1 to v2": ("v1", "marrow-v2", "transfers,mixed,failing,holds"),
    "v2.1": ("v2", "marrow-v2.1", "transfers,hot,batches,escapes"),
    "v2 to v3": ("v2", "marrow-v3", "transfers,mixed,holds"),
    "v3 to v4": ("v3", "marrow-v4", "transfers,opens"),
    "v4.1": ("v4", "marrow-v4.1", "transfers,hot,opens,holds,batches"),
    "large v1": ("large-v1", None, "holds,releases"),
    "large v2 to v3": ("large-v2", "marrow-v3", "transfers"),
    "large v1 on disk": ("large-v1", None, "holds,releases"),
    "large v2 to v3 on disk": ("large-v2", "marrow-v3", "transfers"),
}

Prices = dict[str, float]


@dataclass(frozen=True)
class Row:
    """One call of a kind in a case, in its median block."""

    name: tuple[str, str]
    usage: dict[str, float]
    # Its time in standard transfers, on a processor without IFMA and on one with it. A shared machine's speed changes
    # by the second, so each block is held against the standard one that ran just after it.
    times: tuple[float, float]
    # What the second table adds.
    disk_weight: float

    def weight(self, prices: Prices) -> float:
        return self.disk_weight + weight_of(self.usage, prices)


def weight_of(usage: dict[str, float], prices: Prices) -> float:
    return sum(count * prices.get(name, 0) for name, count in usage.items()) / 100


def prepare(folder: Path, program: Path, accounts: int) -> None:
    def run(*arguments: object) -> None:
        subprocess.run([program, *map(str, arguments)], cwd=folder, check=True, stdout=subprocess.DEVNULL)

    for prefix, profile, count, last in [
        ("", "standin", accounts, 4),
        ("large-", "marrow", accounts // 50, 2),
    ]:
        run("genesis", "generate", f"--profile={profile}", f"--accounts={count}", f"--out={prefix}v1")
        for layout in range(2, last + 1):
            old, code = f"{prefix}v{layout - 1}", MODULES / f"marrow-v{layout}.wasm"
            run("migrate", "--snapshot", old, "--code", code, f"--out={prefix}v{layout}")


def measure(folder: Path, cases: list[str], transfers: int) -> None:
    has_ifma = "avx512ifma" in Path("/proc/cpuinfo").read_text()
    for case in cases:
        ledger, module, kinds = CASES[case]
        command = [str(RELEASE / "examples/block_costs"), ledger, ".", "--standard=v1", f"--kinds={kinds}"]
        # The ledger of large accounts has few, and a fold converts each only once.
        size = transfers // 10 if case.startswith("large v2 to v3") else transfers
        command += ["--on-disk"] if case.endswith(ON_DISK) else []
        command += [f"--transfers={size}", *([f"--code={MODULES / module}.wasm"] if module else [])]
        lines = subprocess.run(command, cwd=folder, check=True, stdout=subprocess.PIPE, text=True).stdout
        with (folder / "costs.jsonl").open("a") as costs:
            for line in lines.splitlines():
                print(json.dumps({"case": case, "has_ifma": has_ifma, **json.loads(line)}), file=costs)


def times_of(block: dict[str, float], calls: int, has_ifma: bool) -> list[float]:
    """A call's microseconds without IFMA, with it, and without its signature."""
    slow = block["signatures_us"] * (IFMA_GAIN if has_ifma else 1)
    return [(block["execution_us"] + signatures) / calls for signatures in (slow, slow / IFMA_GAIN, 0)]


def read(folder: Path) -> dict[tuple[str, str], Row]:
    groups, disk_weights = defaultdict(list), defaultdict(list)
    for block in map(json.loads, (folder / "costs.jsonl").read_text().splitlines()):
        calls, case, kind = block["usage"]["calls"], block["case"], block["kind"]
        usage = {name: count / calls for name, count in block["usage"].items()}
        plain, wide, unsigned = times_of(block, calls, block["has_ifma"])
        usual = times_of(block["standard"], block["standard"]["calls"], block["has_ifma"])
        disk_weights[case, kind].append(block["disk_weight"] / calls * case.endswith(ON_DISK))
        groups[case, kind].append((usage, (plain / usual[0], wide / usual[1])))
        groups[case, kind + UNSIGNED].append(
            (usage | {"signatures": 0}, (unsigned / usual[0], unsigned / usual[1]))
        )
    rows = {}
    for name, blocks in groups.items():
        usage = {counter: median(usage[counter] for usage, _ in blocks) for counter in blocks[0][0]}
        times = (median(times[0] for _, times in blocks), median(times[1] for _, times in blocks))
        rows[name] = Row(name, usage, times, median(disk_weights[name[0], name[1].removesuffix(UNSIGNED)]))
    return rows


def dearness(row: Row, standard: Row, prices: Prices) -> list[float]:
    """Its time for a unit of weight against the standard's, on each kind of processor."""
    return [time * standard.weight(prices) / row.weight(prices) for time in row.times]


def fit(rows: dict[tuple[str, str], Row], start: Prices) -> Prices:
    """A kind that is too cheap wastes capacity, but one that is too dear breaks the budget, so that counts far more."""

    def loss(prices: Prices) -> float:
        logs = [math.log(max(dearness(row, rows[STANDARD], prices))) for row in rows.values()]
        off_standard = math.log(rows[STANDARD].weight(prices) / STANDARD_WEIGHT)
        over_mixed = max(math.log(rows[MIXED].weight(prices) / MIXED_WEIGHT), 0)
        # What no block has measured keeps its price.
        drift = sum(math.log(prices[name] / start[name]) ** 2 for name in start)
        misfit = sum(it**2 + 300 * max(it - math.log(AIM), 0) ** 2 for it in logs)
        return misfit + 300 * off_standard**2 + 400 * over_mixed**2 + drift / 20

    prices, step = dict(start), 0.5
    # Raising one price often pays only if another falls.
    moves = [(up, down) for up in [None, *start] for down in [None, *start] if up != down]
    while step > 0.002:
        best = before = loss(prices)
        for up, down in moves:
            tried = {k: v * (1 + step) ** ((k == up) - (k == down)) for k, v in prices.items()}
            if (lost := loss(tried)) < best:
                prices, best = tried, lost
        step /= 2 if best > before * 0.999 else 1
    scale = STANDARD_WEIGHT / rows[STANDARD].weight(prices)
    return {name: max(round(float(f"{price * scale:.3g}")), 1) for name, price in prices.items()}


def judge(rows: dict[tuple[str, str], Row], prices: Prices) -> bool:
    print(
        "| Case | Kind | Weight | Time in transfers | Against the standard | The same with IFMA |\n|---|---|---|---|---|---|"
    )
    for row in rows.values():
        plain, wide = dearness(row, rows[STANDARD], prices)
        cells = [
            *row.name,
            f"{row.weight(prices):,.0f}",
            f"{row.times[1]:.2f}",
            f"{plain:.2f}",
            f"{wide:.2f}",
        ]
        print("|", " | ".join(cells), "|")
    return all(max(dearness(row, rows[STANDARD], prices)) <= DEAREST for row in rows.values())


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("step", choices=["prepare", "measure", "judge", "fit"])
    parser.add_argument("folder", type=Path)
    parser.add_argument("--program", type=Path, default=RELEASE / "stepwise", help="makes the ledgers")
    parser.add_argument("--accounts", type=int, default=4_000_000, help="of each ledger (%(default)s)")
    parser.add_argument(
        "--transfers", type=int, default=20_000, help="a block's weight in them (%(default)s)"
    )
    parser.add_argument(
        "--cases", nargs="+", choices=CASES, default=list(CASES), help="those to measure (all)"
    )
    options = parser.parse_args()
    if options.step == "prepare":
        options.folder.mkdir(parents=True, exist_ok=True)
        prepare(options.folder, options.program.resolve(), options.accounts)
        return 0
    if options.step == "measure":
        measure(options.folder, options.cases, options.transfers)
        return 0
    table = TABLE.read_text()
    prices: Prices = {name: int(price) for name, price in PRICE.findall(table)}
    rows = read(options.folder)
    if options.step == "fit":
        prices = fit(rows, prices)
        table = PRICE.sub(lambda found: f"    {found[1]}: {prices[found[1]]:_},", table)
        TABLE.write_text(table)
    return 0 if judge(rows, prices) else 3


if __name__ == "__main__":
    sys.exit(main())
