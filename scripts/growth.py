#!/usr/bin/env python3
"""Print what one block costs a validator, from the metrics of running nodes."""

import argparse
import statistics
import sys
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor

Sample = dict[str, float]

# A label, its metric, the metric's unit, and whether it is counted for each block.
ROWS = [
    ("connections", "connected_peers", 1, False),
    ("peak memory, MiB", "peak_resident_bytes", 2**20, False),
    ("CPU a block, ms", "cpu_seconds_total", 0.001, True),
    ("sent a block, kB", "peer_sent_bytes_total", 1000, True),
    ("received a block, kB", "peer_received_bytes_total", 1000, True),
    ("block interval, s", "block_seen", 1, True),
]


def scrape(url: str) -> Sample | None:
    """A node's unlabelled metrics, or None if it does not answer or is not ready."""
    try:
        with urllib.request.urlopen(f"{url}/metrics", timeout=20) as answer:
            lines = answer.read().decode().splitlines()
    except OSError:
        return None
    pairs = (line.split() for line in lines if line.startswith("stepwise_") and "{" not in line)
    sample = {name.removeprefix("stepwise_"): float(value) for name, value in pairs}
    if not sample.get("ready"):
        return None
    return sample | {"block_seen": time.monotonic() - sample["last_block_age_seconds"]}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("urls", nargs="+", help="the nodes' APIs, such as http://127.0.0.1:7700")
    parser.add_argument(
        "--seconds", type=float, default=60, help="use a multiple of the block time (default: 60)"
    )
    options = parser.parse_args()
    with ThreadPoolExecutor(32) as pool:
        start = time.monotonic()
        before = list(pool.map(scrape, options.urls))
        time.sleep(max(0, start + options.seconds - time.monotonic()))
        after = list(pool.map(scrape, options.urls))
    pairs = [
        (old, new, new["finalized_height"] - old["finalized_height"])
        for old, new in zip(before, after)
        if old and new
    ]
    pairs = [(old, new, blocks) for old, new, blocks in pairs if blocks > 0]
    if not pairs:
        sys.exit("no node was ready both times and had made a block")
    print(
        f"{len(pairs)} of {len(options.urls)} nodes, {statistics.median(pair[2] for pair in pairs):.0f} blocks"
    )
    print(f"{'':22}{'median':>10}{'highest':>10}")
    for label, name, unit, is_per_block in ROWS:
        values = [
            ((new[name] - old[name]) / blocks if is_per_block else new[name]) / unit
            for old, new, blocks in pairs
        ]
        print(f"{label:22}{statistics.median(values):10.1f}{max(values):10.1f}")


if __name__ == "__main__":
    main()
