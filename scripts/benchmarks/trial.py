#!/usr/bin/env python3
"""Times the validators' full trial and shadow run, and what they cost payments. Needs an idle Linux machine.

cases:
  tried     an upgrade under checked traffic
  skipped   the same with --unsafe-skip-trial, to compare with
  bad-item  no traffic, and one hold that the module cannot convert
"""

import argparse
import contextlib
import json
import signal
import statistics
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

from migration import BUILT, ROOT, figures
from network import Network, wait

ACCOUNT = "DE50100000000000000001"


def propose(network: Network, module: str, notice: int, *more: str) -> None:
    notice += wait(f"{network.apis[0]}/v1/upgrade")["trial_notice_blocks"]
    code = f"--node {network.apis[0]} --code {ROOT}/runtimes/dist/{module}.wasm"
    network.finish(
        network.start(f"upgrade propose {code} --height +{notice} --key net/operators --yes", *more)
    )
    network.finish(network.start(f"upgrade upload {code}"))


def follow(network: Network) -> dict[str, list[int]]:
    """Waits for the upgrade's end, and gives the notice's heights by what the first validator did in them."""
    heights: dict[str, list[int]] = {}
    start = time.monotonic()
    for block in network.blocks():
        if not (upgrade := wait(f"{network.apis[0]}/v1/status")["upgrade"]):
            if block["migration"]["phase"] != "migrating":
                break
            continue
        is_complete = upgrade["trial"] and upgrade["trial"]["coverage"]["complete"]
        work = "no trial" if upgrade["terms"]["skip_trial"] else "shadow run" if is_complete else "both runs"
        if is_complete and work not in heights:
            print(f"full trial done within {time.monotonic() - start:.0f} s")
        heights.setdefault(work, []).append(block["height"])
    return heights


def times(blocks: list[Any]) -> str:
    work = [ms for block in blocks for ms in block["work_ms"] if ms is not None]
    p50, p99 = ([it["finality_ms"][rank] for it in blocks if it["finality_ms"]] for rank in ("p50", "p99"))
    return (
        f"{len(blocks)} blocks of {statistics.median(work):.0f} ms, worst {max(work):.0f}; "
        f"finality p50 {statistics.median(p50):.0f} ms, p99 {statistics.median(p99):.0f}, worst p99 {max(p99):.0f}"
    )


def run(options: argparse.Namespace, network: Network) -> bool:
    network.call(f"genesis generate --profile standin --accounts {options.accounts} --out genesis")
    network.found()
    network.spawn_validators()
    if options.to == "v3":
        network.authorize(ROOT / "runtimes/dist/marrow-v2.wasm")
        follow(network)
    if options.case == "bad-item":
        hold = {"place_hold": {"account": ACCOUNT, "hold": str(2**62), "amount": "424242"}}
        network.call(f"tx send --node {network.apis[0]} --key genesis/keys", json.dumps(hold))
        propose(network, f"faulty/marrow-{options.to}-trap-one", options.notice)
        follow(network)
        problems = []
    else:
        load = network.load(options.rate, 1, "--duration", "24h")
        skip = ["--unsafe-skip-trial"] if options.case == "skipped" else []
        propose(network, f"marrow-{options.to}", options.notice, *skip)
        heights = follow(network)
        load.send_signal(signal.SIGINT)
        report = network.finish(load)
        for work, own in heights.items():
            print(f"{work}: {times([block for block in report['blocks'] if block['height'] in own])}")
        problems = report["problems"]
        print(*figures(report), *problems[:3], sep="\n")
    ended = wait(f"{network.apis[0]}/v1/upgrade")["ended"]
    first = ended["upgrade"]["validators"][0]
    print(
        f"{ended['ending']}, {ended['upgrade']['ready']} ready; tried {first['tried']}; {first['obstacle']}"
    )
    return not problems and ended["ending"] == ("lapsed" if options.case == "bad-item" else "enacted")


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("case", choices=["tried", "skipped", "bad-item"])
    parser.add_argument("--to", choices=["v2", "v3"], default="v2", help="the upgrade (%(default)s)")
    parser.add_argument("--cores", type=int, default=2, help="each of four validators' cores (%(default)s)")
    parser.add_argument("--accounts", type=int, default=10_000_000, help="accounts (%(default)s)")
    parser.add_argument("--rate", type=int, default=3000, help="transfers a second (%(default)s)")
    parser.add_argument("--notice", type=int, default=20, help="blocks after the trial (%(default)s)")
    options = parser.parse_args()
    with contextlib.ExitStack() as cleanup:
        folder = Path(cleanup.enter_context(tempfile.TemporaryDirectory(prefix="stepwise-bench-")))
        return 0 if run(options, Network(BUILT, options.cores, folder, cleanup)) else 3


if __name__ == "__main__":
    sys.exit(main())
