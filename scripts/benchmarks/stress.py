"""Timed upgrade scenarios: four validators on their own cores, 6 s blocks, checked load.

Each scenario rehearses the upgrade, runs it live and audits it. It exits with 3 if a block passes its
budget, an answer is wrong, or the rehearsal misses the duration or the peak disk by more than 25%.
It needs Linux, a built `stepwise` and an otherwise idle machine.
"""

import argparse
import base64
import contextlib
import math
import os
import random
import shutil
import signal
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

from network import VALIDATORS, Network, evict, failed_checks, get, peak_disk

ROOT = Path(__file__).resolve().parents[2]
BLOCK_SECONDS = 6
SURGE_BLOCKS = 10
FLOOD_BLOCKS = 15
FLOOD_FACTOR = 10
LARGEST_MEMO = 16_384
TOLERANCE = 0.25
LONGEST_WAIT_BLOCKS = 10
FAULT_BLOCK = 3
KILLED_P99_MS = 11_000
BACKLOG_BLOCKS = 8

SCENARIOS = {
    "steady": "standard traffic on the standin profile",
    "large-items": "the cursor moves from tiny items into a long run of the largest",
    "giant": "the cursor moves into 2 million entries of one account",
    "fold": "v3 restructures 20 million accounts, of which the busiest has 2 million holds",
    "slow-gas": "holds take 20 times as long as accounts, for the same gas",
    "heavy": "the marrow profile, with a conversion of 120 microseconds an account",
    "surge": f"traffic doubles for {SURGE_BLOCKS} blocks at H",
    "half-speed": "one validator of four shares each of its cores with a busy loop",
    "overload": f"{FLOOD_FACTOR} times the traffic for {FLOOD_BLOCKS} blocks from H",
    "killed": "a validator is killed for good in a surge",
    "restart": "every validator is killed, and starts again with nothing in the page cache",
}
MODULES = {
    "slow-gas": "faulty/marrow-v2-slow.wasm",
    "heavy": "marrow-v2-padded.wasm",
    "fold": "marrow-v3.wasm",
}

# The blocks from H for which a scenario lasts at least, and its extra traffic as a multiple of the usual.
EXTRAS = {
    "surge": (SURGE_BLOCKS, 1),
    "killed": (SURGE_BLOCKS, 1),
    "overload": (FLOOD_BLOCKS, FLOOD_FACTOR - 1),
    "restart": (FAULT_BLOCK + BACKLOG_BLOCKS + 2, 0),
}

# A rehearsal knows nothing of extra traffic. For a slower peer it gives only the time to plan for.
PREDICTABLE = {"steady", "large-items", "giant", "slow-gas", "heavy"}


def parts_of(work: Any) -> str:
    return "+".join(f"{work[f'{part}_ms']:.0f}" for part in ("sweep", "signatures", "execution", "commit"))


class Run(Network):
    """One scenario's folder and processes."""

    def __init__(
        self, name: str, options: argparse.Namespace, folder: Path, cleanup: contextlib.ExitStack
    ) -> None:
        super().__init__(options.binary, options.cores, folder, cleanup)
        self.name, self.options = name, options
        self.code = ROOT / "runtimes/dist" / MODULES.get(name, "marrow-v2.wasm")

    def make_genesis(self) -> None:
        scale = self.options.scale * self.options.cores
        if self.name == "large-items":
            self.import_rows(int(500_000 * scale), int(80_000 * self.options.scale), LARGEST_MEMO)
        elif self.name == "giant":
            self.import_rows(int(1_000_000 * scale), 2_000_000, 12)
        elif self.name == "fold":
            accounts = int(20_000_000 * self.options.scale)
            self.call(f"genesis generate --profile standin --accounts {accounts} --seed 1 --out v1")
            self.call("migrate --snapshot v1 --out genesis --code", ROOT / "runtimes/dist/marrow-v2.wasm")
            (self.folder / "v1/keys").rename(self.folder / "genesis/keys")
            shutil.rmtree(self.folder / "v1")
        elif self.name == "heavy":
            accounts = int(100_000 * scale)
            self.call(f"genesis generate --profile marrow --accounts {accounts} --seed 1 --out genesis")
        else:
            accounts = int({"slow-gas": 250_000, "overload": 1_000_000}.get(self.name, 2_000_000) * scale)
            self.call(f"genesis generate --profile standin --accounts {accounts} --seed 1 --out genesis")

    def import_rows(self, accounts: int, holds: int, memo_bytes: int) -> None:
        """Accounts without holds, and one with them all."""
        self.call("keys new --count 200 --out keys")
        owners, source = (self.folder / "keys/public.txt").read_text().split(), random.Random(1)
        with open(self.folder / "rows.jsonl", "w") as rows:
            for number in range(accounts):
                owner = owners[number % len(owners)]
                rows.write(f'{{"account":"a{number}","owner":"{owner}","balance":1000000000000}}\n')
            for number in range(holds):
                memo = base64.b64encode(source.randbytes(memo_bytes * 3 // 4)).decode()
                rows.write(f'{{"account":"a0","hold":{number},"amount":5,"memo":"{memo}"}}\n')
        self.call("genesis import rows.jsonl --out genesis")
        (self.folder / "rows.jsonl").unlink()
        (self.folder / "keys").rename(self.folder / "genesis/keys")

    def rehearse(self) -> Any:
        """Rehearses on every validator's cores at once, since they will share the disk and the caches too."""
        line = f"rehearse --snapshot genesis --rate {self.options.rate} --code"
        started = [self.start(line, self.code, cores=own) for own in self.validator_cores]
        slowest = max(map(self.finish, started), key=lambda report: report["blocks"])
        print("rehearsed  calls steps  sweep+signatures+execution+commit")
        for cost in slowest["costs"]:
            print(f"{cost['height']:9} {cost['transactions']:6} {cost['steps']:5}  {parts_of(cost)}")
        return slowest

    def strike(self) -> None:
        """Injects the scenario's fault, halfway through a slot."""
        time.sleep(BLOCK_SECONDS / 2)
        for process in self.validators[-1:] if self.name == "killed" else self.validators:
            process.kill()
            process.wait()
        if self.name == "killed":
            self.apis.pop()
        else:
            evict(self.folder / "net")
            self.spawn_validators()

    def play(self) -> tuple[Any, list[dict[str, int]]]:
        """Runs the upgrade under load. Gives the load's report, and the nodes' state at each block."""
        rate, samples, extra = self.options.rate, [], None
        if self.name == "half-speed":
            for core in self.validator_cores[-1]:
                self.spawn([sys.executable, "-c", "while True: pass"], [core])
        down = ["--down", self.apis[-1]] if self.name == "killed" else []
        load = self.load(rate, 1, "--duration", "2h", *down)
        upgrade = self.authorize(self.code)
        extra_blocks, factor = EXTRAS.get(self.name, (0, 0))
        for block in self.blocks():
            height = block["height"]
            samples.append(self.sample(block))
            if factor and height == upgrade - 2:
                # Preparing takes a few seconds, so its first transactions reach block H.
                time.sleep(BLOCK_SECONDS / 2)
                extra = self.load(rate * factor, 2, "--duration", "2h")
            if self.name in ("killed", "restart") and height == upgrade + FAULT_BLOCK:
                self.strike()
            if extra and height == upgrade + extra_blocks:
                extra.kill()
            if height >= upgrade + extra_blocks and block["migration"]["phase"] != "migrating":
                break
        load.send_signal(signal.SIGINT)
        return self.finish(load), samples

    def show_blocks(self, report: Any, samples: list[dict[str, int]]) -> None:
        """Prints each block, with the parts of its slowest validator's time."""
        print(
            "height  calls steps remaining p99 final  ms on each validator",
            "  slowest: sweep+signatures+execution+commit",
        )
        by_height = {sample["height"]: sample for sample in samples}
        for point in report["blocks"]:
            height = point["height"]
            if height < report["enactment_height"] - 2 or height not in by_height:
                continue
            times = [round(ms or 0) for ms in point["work_ms"]]
            slowest = max(range(len(self.apis)), key=times.__getitem__)
            work = get(f"{self.apis[slowest]}/v1/blocks/{height}")["work"]
            sample = by_height[height]
            print(
                f"{height:6} {point['transactions']:6} {point['sweep_steps']:5}",
                f"{point['items']['remaining']:9} {(point['finality_ms'] or {}).get('p99', 0):9.0f} ",
                *(f"{ms:4}" for ms in times),
                f"  {parts_of(work)}{' led' if work['led'] else ''}" if work else "",
                f"  pool {sample['pool']}, peak RSS {sample['rss'] >> 20} MiB"
                if self.name == "overload"
                else "",
            )


def problems_of(name: str, report: Any, audit: Any) -> list[str]:
    # An overload is meant to be refused.
    problems = [
        it for it in failed_checks(report, audit) if name != "overload" or not it.startswith("capacity:")
    ]
    blocks = {point["height"]: point for point in report["blocks"]}
    start, end = report["enactment_height"], report["finish_height"]
    if name == "surge":
        usual = blocks[start - 2]["transactions"]
        surge = sum(blocks[start + offset]["transactions"] for offset in range(1, SURGE_BLOCKS + 1))
        if surge < 1.8 * usual * SURGE_BLOCKS:
            problems.append(f"blocks held only {surge / usual / SURGE_BLOCKS:.1f} times the usual traffic")
    if name == "fold":
        # A payment that waits for no account is final within one block of being sent.
        slowest = max((point["finality_ms"] or {}).get("max", 0) for point in report["blocks"])
        wait = math.ceil(slowest / 1000 / BLOCK_SECONDS) - 1
        print(f"fold: the slowest payment took {slowest / 1000:.1f} s, so it waited {wait} blocks at most")
        if wait > LONGEST_WAIT_BLOCKS:
            problems.append(f"a payment waited {wait} blocks")
        # Some calls are meant to fail, and the books judge those. These are the ones that they cannot judge.
        for kind in ("never_accepted", "set_aside", "unchecked"):
            if report["writes"][kind]:
                problems.append(f"{report['writes'][kind]} payments were {kind.replace('_', ' ')}")
    if name == "overload" and report["writes"]["refused"] == 0:
        problems.append("nothing was refused, so this was no overload: raise --rate")
    if name == "killed" and (p99 := report["finality_ms"]["worst_window_p99"]) > KILLED_P99_MS:
        problems.append(f"finality p99 was {p99:.0f} ms over ten blocks")
    if name == "restart":
        later = blocks[start + FAULT_BLOCK + BACKLOG_BLOCKS]["finality_ms"]
        if not later or later["p99"] > 2000 * BLOCK_SECONDS:
            problems.append(f"the backlog was not cleared {BACKLOG_BLOCKS} blocks after the restart")
    idle = [height for height in range(start, end or start) if blocks[height]["sweep_steps"] == 0]
    return problems + ([f"the sweep stood still in blocks {idle}"] if idle else [])


def run_scenario(name: str, options: argparse.Namespace) -> bool:
    print(f"== {name}: {SCENARIOS[name]}", flush=True)
    with contextlib.ExitStack() as cleanup:
        folder = Path(tempfile.mkdtemp(prefix="stepwise-stress-", dir=options.scratch))
        if not options.keep:
            cleanup.callback(shutil.rmtree, folder)
        run = Run(name, options, folder, cleanup)
        run.make_genesis()
        rehearsal: Any = run.rehearse() if name in {*PREDICTABLE, "half-speed"} else None
        run.found()
        run.spawn_validators()
        report, samples = run.play()
        run.show_blocks(report, samples)
        problems = problems_of(name, report, run.audit())

    times, writes, finality = report["block_ms"], report["writes"], report["finality_ms"]
    print(
        f"{name}: {report['items']['total']} items in {report['migration_seconds']} s;",
        f"block p50 {times['p50']:.0f} ms, p99 {times['p99']:.0f} ms,",
        f"max {times['max']:.0f} ms, {report['over_budget_blocks']} over {report['budget_ms']} ms;",
        f"{writes['final']} writes final, {writes['refused']} refused; finality p99",
        f"{finality['before_p99']:.0f} ms before, {finality['during_p99']:.0f} ms during,",
        f"{finality['worst_window_p99']:.0f} ms in the worst ten blocks;",
        f"peak RSS {report['peak_rss_bytes'] >> 20} MiB",
    )
    if rehearsal:
        planned, took = rehearsal["planning_seconds"], report["migration_seconds"]
        print(
            f"{name}: rehearsal said {rehearsal['migration_seconds']:.0f} to {planned:.0f} seconds, live {took:.0f}"
        )
        if name == "half-speed" and took > planned:
            problems.append("the migration took longer than the rehearsal said to plan for")
    if name in PREDICTABLE:
        disk = peak_disk(samples, report["enactment_height"])
        for what, predicted, live in [
            ("seconds", rehearsal["migration_seconds"], report["migration_seconds"]),
            ("MB of disk", rehearsal["peak_disk_bytes"] / 1e6, disk / 1e6),
        ]:
            miss = predicted / live - 1
            print(f"{name}: rehearsal predicted {predicted:.0f} {what}, live {live:.0f} ({miss:+.0%})")
            if abs(miss) > TOLERANCE:
                problems.append(f"the rehearsal missed the {what} by {miss:+.0%}")
    print("\n".join(f"{name}: PROBLEM {problem}" for problem in problems) or f"{name}: PASSED", flush=True)
    return not problems


def main() -> None:
    listing = "\n".join(f"  {name:12} {text}" for name, text in SCENARIOS.items())
    parser = argparse.ArgumentParser(
        prog="scripts/stress",
        description=__doc__,
        epilog=f"scenarios:\n{listing}",
        formatter_class=argparse.RawTextHelpFormatter,
    )
    available = len(os.sched_getaffinity(0))
    parser.add_argument("scenarios", nargs="*", metavar="SCENARIO", help="default: all")
    parser.add_argument("--cores", type=int, default=2 if available >= 12 else 1, help="for each validator")
    parser.add_argument("--rate", type=int, help="transfers a second (default: 1,000 for each core)")
    parser.add_argument("--scale", type=float, default=1, help="multiplies the data")
    parser.add_argument(
        "--binary", type=lambda path: Path(path).resolve(), default=ROOT / "target/release/stepwise"
    )
    parser.add_argument("--scratch", help="where the data goes: up to 16 GB")
    parser.add_argument("--keep", action="store_true", help="keep the folder, with one validator's home")
    options = parser.parse_args()
    options.rate = options.rate or 1000 * options.cores
    if unknown := set(options.scenarios) - set(SCENARIOS):
        parser.error(f"no such scenario: {', '.join(sorted(unknown))}")
    if not 1 <= options.cores <= available // VALIDATORS:
        parser.error(f"{VALIDATORS} validators cannot have {options.cores} of the {available} cores each")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
    spare = available - VALIDATORS * options.cores
    clients = f"the load has {spare} others" if spare else "the load shares them"
    print(f"{options.cores} core(s) for each validator, and {clients}; {options.rate} transfers a second")
    print(f"The validators share one disk. Load average at the start: {os.getloadavg()[0]:.1f}")
    results = [run_scenario(name, options) for name in options.scenarios or SCENARIOS]
    sys.exit(0 if all(results) else 3)


if __name__ == "__main__":
    main()
