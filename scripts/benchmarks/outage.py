#!/usr/bin/env python3
"""Kills all four validators for a minute under checked traffic, and reports what became of the payments.

It needs an idle Linux machine with ten cores, and exits with 3 if a payment never ran.
"""

import argparse
import contextlib
import signal
import sys
import tempfile
from itertools import islice
from pathlib import Path
from typing import Any

from migration import BUILT, ROOT
from network import wait
from traffic import WARM_BLOCKS, Traffic, latency

# A ceiling makes the fold last so many blocks, so that it outlasts the backlog.
FOLD_BLOCKS = 100


class Outage(Traffic):
    """A chain that is loaded from its first blocks on, and may be folding when it stops."""

    def run(self, accounts: int, runtimes: Path | None) -> Any:
        """Gives the load's report. With `runtimes`, the outage comes in the fold to their marrow-v3."""
        first = "v1" if runtimes else "genesis"
        self.call(f"genesis generate --profile standin --accounts {accounts} --seed 1 --out {first}")
        if runtimes:
            self.call("migrate --snapshot v1 --out genesis --code", runtimes / "marrow-v2.wasm")
            (self.folder / "v1/keys").rename(self.folder / "genesis/keys")
        self.found()
        self.spawn_validators()
        load = self.load(self.rate, 1, "--duration", "24h")
        list(islice((block for block in self.blocks() if block["transactions"]), WARM_BLOCKS))
        if runtimes:
            line = f"devnet upgrade --dir net --items-per-block {2 * accounts // FOLD_BLOCKS} --code"
            enactment = self.finish(self.start(line, runtimes / "marrow-v3.wasm"))["height"]
            next(block for block in self.blocks() if block["height"] >= enactment + 2)
        self.outage()
        if runtimes and wait(f"{self.apis[0]}/v1/status")["migration"]["phase"] != "migrating":
            sys.exit("the fold ended before the backlog did")
        load.send_signal(signal.SIGINT)
        return self.finish(load)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--fold", action="store_true", help="stop the validators in the fold to marrow-v3")
    parser.add_argument("--binary", type=Path, default=BUILT, help="the validators' program (this build)")
    parser.add_argument("--client", type=Path, help="what sends and judges the load (the same program)")
    parser.add_argument("--runtimes", type=Path, default=ROOT / "runtimes/dist", help="the modules' folder")
    parser.add_argument("--accounts", type=int, default=3_000_000, help="accounts (%(default)s)")
    parser.add_argument("--rate", type=int, default=3000, help="transfers a second (%(default)s)")
    options = parser.parse_args()

    with contextlib.ExitStack() as cleanup:
        folder = Path(cleanup.enter_context(tempfile.TemporaryDirectory(prefix="stepwise-bench-")))
        network = Outage(options.binary.resolve(), 2, folder, cleanup)
        network.rate, network.client = options.rate, (options.client or options.binary).resolve()
        report = network.run(options.accounts, options.runtimes.resolve() if options.fold else None)
    writes, figures = report["writes"], latency(report)
    late = [it for it in report["blocks"] if it["finality_ms"] and it["finality_ms"]["max"] > 20_000]
    print(
        "calls and slowest second:",
        *(f"{it['transactions']}/{it['finality_ms']['max'] / 1000:.0f}" for it in late[:12]),
    )
    print(
        f"slowest payment {figures['slowest_payment_ms'] / 1000:.1f} s; of {writes['submitted']}, "
        f"{writes['lost']} were accepted and expired, and {writes['never_accepted']} others never ran; "
        f"overruns {report['over_budget_blocks']}; peak {figures['peak_memory_gb']} GB; "
        f"failed checks {figures['failed_checks']}"
    )
    return 3 if writes["lost"] + writes["never_accepted"] else 0


if __name__ == "__main__":
    sys.exit(main())
