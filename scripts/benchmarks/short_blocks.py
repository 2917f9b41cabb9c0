#!/usr/bin/env python3
"""Times a migration under checked traffic at some block time, and counts syncs. Needs an idle Linux machine and gcc.

Four validators get cores of their own. Each of their syncs takes --sync-ms longer than the disk needs,
so put --scratch in memory to model a disk exactly. It exits with 3 if a check does not hold.
"""

import argparse
import contextlib
import re
import statistics
import subprocess
import sys
import tempfile
from collections import Counter
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

from migration import BUILT, ROOT, Migrations, figures
from network import Process, failed_checks

PARTS = ("total", "sweep", "signatures", "execution", "commit", "discarded", "staging")


class SlowSyncs(Migrations):
    def spawn_as(self, validator: int, command: Iterable[object], **streams: Any) -> Process:
        return super().spawn_as(validator, ["env", f"LD_PRELOAD={self.folder}/syncs.so", *command], **streams)


def costs(log: str, first: int, last: int) -> Iterator[str]:
    """What one validator's log says of the blocks from `first` to `last`."""
    lines = [it for it in re.finditer(r"committed height=(\d+).*", log) if first <= int(it[1]) <= last]
    blocks = [{name: int(value) for name, value in re.findall(r"(\w+)=(\d+)", it[0])} for it in lines]
    times = ((part, [block[f"{part}_ms"] for block in blocks]) for part in PARTS)
    yield "median/most ms: " + ", ".join(
        f"{part} {statistics.median_low(ms)}/{max(ms)}" for part, ms in times
    )
    folders = Counter(re.findall(r"synced .*/node\d+/?(\w*)", log[lines[0].end() : lines[-1].end()]))
    each = {folder: count / max(len(lines) - 1, 1) for folder, count in folders.items()}
    yield (
        f"median steps {statistics.median_low(block['steps'] for block in blocks)}; "
        f"syncs a block {sum(each.values()):.1f}: "
        + ", ".join(f"{name} {count:.1f}" for name, count in each.items())
    )


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("block_time", help="such as 500ms")
    parser.add_argument("--sync-ms", type=float, default=4, help="added to each sync (%(default)s)")
    parser.add_argument("--binary", type=Path, default=BUILT, help="the validators' program (this build)")
    parser.add_argument(
        "--code", type=Path, default=ROOT / "runtimes/dist/marrow-v2.wasm", help="the upgrade"
    )
    parser.add_argument("--cores", type=int, default=2, help="each validator's cores (%(default)s)")
    parser.add_argument("--accounts", type=int, default=10_000_000, help="accounts (%(default)s)")
    parser.add_argument("--genesis", type=Path, help="a genesis folder, in place of a new one")
    parser.add_argument("--rate", type=int, default=3000, help="transfers a second (%(default)s)")
    parser.add_argument("--cut", type=float, default=600, help="seconds to give the migration (%(default)s)")
    parser.add_argument("--verify", action="store_true", help="compare the result with the offline migration")
    parser.add_argument("--scratch", type=Path, help="a folder for the network (the temporary one)")
    options = parser.parse_args()

    with contextlib.ExitStack() as cleanup:
        scratch = tempfile.TemporaryDirectory(prefix="stepwise-bench-", dir=options.scratch)
        folder = Path(cleanup.enter_context(scratch)).resolve()
        delay, source = (
            f"-DSYNC_MICROSECONDS={options.sync_ms * 1000:.0f}",
            Path(__file__).with_name("slow_syncs.c"),
        )
        subprocess.run(["gcc", "-shared", "-fPIC", delay, "-o", folder / "syncs.so", source], check=True)
        network = SlowSyncs(options.binary.resolve(), options.cores, folder, cleanup)
        network.client, network.block_time = BUILT, options.block_time
        network.take_genesis(options.genesis, options.accounts)
        report, has_finished = network.measure(
            [options.code.resolve()], options.rate, lambda _: None, options.cut
        )
        (migration,) = report["migrations"]
        log = (network.homes[0] / "node.log").read_text()
        print(*figures(report), sep="\n")
        print(f"p99 {migration['finality_p99_ms']:.0f} ms; writes {report['writes']}")
        print(*costs(log, migration["enactment_height"], migration["finish_height"] or sys.maxsize), sep="\n")
        is_audited = options.verify and has_finished
        problems = failed_checks(report, network.audit() if is_audited else {"problems": []})
        print(*problems[:3] or ["passed, with verify" if is_audited else "passed"], sep="\n")
        return 3 if problems else 0


if __name__ == "__main__":
    sys.exit(main())
