"""Finds whether some validators carry a rate of standard traffic, with every answer checked.

They run marrow-v2, or with `--migrate` they migrate to it. The figures leave out the first blocks, in which
caches are cold. With `--salaries`, one member pays a file beside that traffic. docs/reference/performance.md has the results.
"""

import argparse
import contextlib
import itertools
import json
import re
import shutil
import signal
import statistics
import sys
import tempfile
import threading
import time
from collections import Counter
from pathlib import Path
from typing import Any

from driver import request
from network import VALIDATORS, Network
from traffic import CALLS_PER_TRANSFER, CODE, processor_seconds
from uneven import PERIOD_MS, withhold

PARTS = ["transactions", "total_ms", "signatures_ms", "execution_ms", "commit_ms", "ahead_ms", "ahead_bytes"]


class Capacity(Network):
    has_slow = False
    # Options of `load`.
    packing: tuple[str, ...] = ()
    salaries = 0

    def prepare(self, accounts: int, is_converted: bool) -> None:
        generate = f"genesis generate --profile standin --accounts {accounts} --seed 1 --out"
        self.call(generate, "old" if is_converted else "genesis")
        if is_converted:
            self.call("migrate --snapshot old --out genesis --code", CODE)
            shutil.copytree(self.folder / "old/keys", self.folder / "genesis/keys")
            shutil.rmtree(self.folder / "old")

    def write_salaries(self) -> None:
        """Has a rich account pay a cent to each of the first ones.

        The richest is passed over. Its member sends 4% of the standard traffic, which waits behind its own file.
        """
        export = self.spawn([self.binary, "export", "--snapshot", "genesis"], self.client_cores)
        assert export.stdout
        accounts = (json.loads(line) for line in export.stdout if b'"owner"' in line)
        rows = list(itertools.islice(accounts, self.salaries))
        export.kill()
        payer = sorted(rows, key=lambda row: int(row["balance"]))[-2]["account"]
        lines = (f"{payer},{row['account']},0.01\n" for row in rows)
        (self.folder / "salaries.csv").write_text("from,to,amount\n" + "".join(lines))

    def pay_salaries(self) -> None:
        began, line = (
            time.monotonic(),
            "tx send --file salaries.csv --decimals 2 --payment-id salaries --key genesis/keys",
        )
        output, _ = self.start(line, "--node", ",".join(self.apis)).communicate()
        seconds, report = time.monotonic() - began, json.loads(output)
        counts = ", ".join(f"{report[it]} {it}" for it in ("succeeded", "failed", "unknown"))
        print(f"salaries: {counts}, {seconds:.0f} s from the command's start to its end", flush=True)

    def run(self, rate: int, warm_blocks: int, blocks: int | None) -> tuple[Any, range, Counter[str]]:
        """Measures some `blocks`, or else a migration. Gives the report, their heights, and the threads' seconds."""
        self.found()
        self.spawn_validators()
        if self.has_slow:
            ended = threading.Event()
            self.cleanup.callback(ended.set)
            threading.Thread(target=withhold, args=(self.validators[-1], PERIOD_MS // 2, ended)).start()
        load = self.load(rate, 1, "--duration", "24h", *self.packing)
        chain = (block for block in self.blocks() if block["transactions"] or load.poll() is not None)
        last = list(itertools.islice(chain, warm_blocks))[-1]
        first = last["height"] + 1 if blocks else self.authorize(CODE)
        while last["height"] < first - 1:
            last = next(chain)
        before = sum(map(processor_seconds, self.validators), Counter[str]())
        sent = self.sent_bytes()
        paying = threading.Thread(target=self.pay_salaries if self.salaries else None)
        paying.start()
        last = next(chain)
        while (
            last["height"] < first + (blocks or 0) - 1
            or last["migration"]["phase"] == "migrating"
            or paying.is_alive()
        ):
            last = next(chain)
        spent = sum(map(processor_seconds, self.validators), Counter[str]()) - before
        sent = self.sent_bytes() - sent
        load.send_signal(signal.SIGINT)
        heights = range(first, last["height"] + 1)
        print(f"a validator sent its peers {sent / len(heights) / len(self.apis) / 1e6:.1f} MB a block")
        # After an overload, the report takes minutes.
        votes = self.votes(heights)
        medians = (f"{part}={statistics.median_low(it.get(part, 0) for it in votes)}" for part in PARTS)
        print("a voter's median block:", *medians, flush=True)
        return self.finish(load), heights, spent

    def sent_bytes(self) -> float:
        metrics = "".join(request(f"{api}/metrics") for api in self.apis)
        return sum(map(float, re.findall(r"(?m)^stepwise_peer_sent_bytes_total (\S+)", metrics)))

    def votes(self, heights: range) -> list[dict[str, int]]:
        """What those blocks took on the validators that did not lead them."""
        lines = (line for home in self.homes for line in (home / "node.log").read_text().splitlines())
        voted = (re.findall(r"(\w+)=(\d+)", line) for line in lines if "led=false" in line)
        blocks = ({name: int(value) for name, value in fields} for fields in voted)
        return [block for block in blocks if block["height"] in heights]


def show(report: Any, heights: range, spent: Counter[str], validators: int) -> None:
    loaded = [block for block in report["blocks"] if block["finality_ms"]]
    each = (f"{it['transactions'] // 1000}/{it['finality_ms']['p99'] / 1000:.1f}" for it in loaded)
    print("thousand calls and p99 of each block:", *each)
    measured = [block for block in loaded if block["height"] in heights]
    calls, p99s = sum(it["transactions"] for it in measured), [it["finality_ms"]["p99"] for it in measured]
    stamps = {block["height"]: block["time_ms"] for block in report["blocks"]}
    seconds = (stamps[heights[-1]] - stamps[heights[0] - 1]) / 1000
    print(
        f"{len(heights)} blocks in {seconds:.0f} s carried {calls / CALLS_PER_TRANSFER / seconds:.0f} transfers a "
        f"second; p99 {statistics.median(p99s):.0f} ms in the median block and {max(p99s):.0f} in the worst"
    )
    costs = (f"{name}={1e6 * time / calls / validators:.1f}" for name, time in spent.most_common(7))
    print("core µs a call:", *costs)
    problems = Counter(problem["check"] for problem in report["problems"])
    print(
        f"writes {report['writes']['final']} of {report['writes']['submitted']}, reads {report['reads']['checked']}; "
        f"overruns {report['over_budget_blocks']}; peak {report['peak_rss_bytes'] / 2**30:.1f} GiB; "
        f"failed checks {dict(problems)}"
    )


def main() -> int:
    built = CODE.parents[2] / "target/release/stepwise"
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rate", type=int, default=20_000, help="transfers a second (%(default)s)")
    parser.add_argument(
        "--capacity", type=int, help="the chain's, which must hold that rate (the default one)"
    )
    parser.add_argument("--validators", type=int, default=VALIDATORS, help="validators (%(default)s)")
    parser.add_argument("--cores", type=int, default=2, help="for each validator (%(default)s)")
    parser.add_argument("--migrate", action="store_true", help="measure the blocks from H to F")
    parser.add_argument("--envelopes", action="store_true", help="send each member's calls together")
    parser.add_argument("--payment-ids", action="store_true", help="give each envelope or call an id")
    parser.add_argument(
        "--salaries", type=int, default=0, help="rows of one member's file of payments (none)"
    )
    parser.add_argument("--genesis", type=Path, help="a genesis folder with its keys, in place of a new one")
    parser.add_argument("--slow", action="store_true", help="stop one validator for half of the time")
    parser.add_argument("--accounts", type=int, default=10_000_000, help="accounts (%(default)s)")
    parser.add_argument("--warm-blocks", type=int, default=8, help="blocks that are left out (%(default)s)")
    parser.add_argument("--blocks", type=int, default=10, help="blocks that are measured (%(default)s)")
    parser.add_argument("--binary", type=Path, default=built, help="the validators' program (this build)")
    parser.add_argument("--client", type=Path, help="what sends and judges the load (the same program)")
    options = parser.parse_args()

    with contextlib.ExitStack() as cleanup:
        folder = Path(cleanup.enter_context(tempfile.TemporaryDirectory(prefix="stepwise-bench-")))
        network = Capacity(options.binary.resolve(), options.cores, folder, cleanup, options.validators)
        network.client = (options.client or options.binary).resolve()
        network.has_slow, network.capacity = options.slow, options.capacity
        network.packing = ("--envelopes",) * options.envelopes + ("--payment-ids",) * options.payment_ids
        if options.genesis:
            network.take_genesis(options.genesis, options.accounts)
        else:
            network.prepare(options.accounts, is_converted=not options.migrate)
        if options.salaries:
            network.salaries = options.salaries
            network.write_salaries()
        blocks = None if options.migrate else options.blocks
        report, heights, spent = network.run(options.rate, options.warm_blocks, blocks)
        show(report, heights, spent, options.validators)
    return 3 if report["problems"] else 0


if __name__ == "__main__":
    sys.exit(main())
