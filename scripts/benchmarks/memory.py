#!/usr/bin/env python3
"""Upgrades four validators under load, of which one has a small machine's memory and disk. Needs root and cgroup v1.

The others keep their files in memory. It prints each block's time, that one's memory, and what its threads read and compute.
It exits with 3 if a check of the load fails, or the peak exceeds 4 GiB.
"""

import argparse
import contextlib
import os
import shutil
import signal
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

from migration import BUILT, ROOT, figures
from network import Network, evict, failed_checks, wait

CGROUPS = Path("/sys/fs/cgroup")
DISK_BYTES, DISK_OPERATIONS = 125 << 20, 3000
MOST_PEAK_BYTES = 4 << 30


def table(path: Path) -> dict[str, int]:
    """The first number on each line of a kernel's table."""
    rows = (line.replace(":", " ").split() for line in path.read_text().splitlines())
    return {row[0]: int(row[1]) for row in rows if row[1:] and row[1].isdigit()}


def spent(pid: int) -> dict[tuple[str, str], tuple[int, int]]:
    """What each thread has read from the disk, and its processor's nanoseconds, by its name without digits and its id."""
    found = {}
    for task in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(OSError):
            name = (task / "comm").read_text().strip().rstrip("-0123456789")
            nanoseconds = int((task / "schedstat").read_text().split()[0])
            found[name, task.name] = table(task / "io")["read_bytes"], nanoseconds
    return found


def propose(options: argparse.Namespace, network: Network, code: Path) -> int:
    """Schedules an upgrade, and gives its height."""
    height, node = network.height() + options.notice, network.apis[0]
    line = f"upgrade propose --yes --key net/operators --height {height} --node {node} --code"
    network.call(line, code, *["--unsafe-skip-trial"] * options.skip_trial)
    network.call(f"upgrade upload --node {node} --code", code)
    return height


def follow(options: argparse.Namespace, network: Network, code: Path) -> None:
    """Prints a line for each block of one upgrade."""
    pid = network.validators[0].pid
    enactment, before = propose(options, network, code), spent(pid)
    deadline, after = time.monotonic() + options.cut, 0
    print(f"{code.stem}: H={enactment}\nheight calls steps  MiB: heap cache  by thread: MiB read, core-s")
    for block in network.blocks():
        used, now = table(network.cgroups[0] / "memory.stat"), spent(pid)
        read, busy = Counter[str](), Counter[str]()
        for thread, counts in now.items():
            for total, count, earlier in zip((read, busy), counts, before.get(thread, (0, 0)), strict=True):
                total[thread[0]] += count - earlier
        threads = [name for name in sorted(busy) if read[name] or busy[name] > 1e8]
        print(
            f"{block['height']:6} {block['transactions']:5} {block['sweep_steps']:5}"
            f" {used['rss'] >> 20:10} {used['cache'] >> 20:5}",
            *(f" {name} {read[name] / 2**20:.0f}, {busy[name] / 1e9:.1f}" for name in threads),
            flush=True,
        )
        before = now
        after += block["height"] >= enactment and block["migration"]["phase"] != "migrating"
        if after > options.after or time.monotonic() > deadline:
            return


def slow_disk(folder: Path, cleanup: contextlib.ExitStack) -> Path:
    """A group whose processes get a cloud disk's speed from the device of `folder`."""
    group, device = CGROUPS / f"blkio/stepwise-{os.getpid()}", folder.stat().st_dev
    group.mkdir()
    cleanup.callback(group.rmdir)
    for way in ("read", "write"):
        for unit, most in [("bps", DISK_BYTES), ("iops", DISK_OPERATIONS)]:
            limit = f"{os.major(device)}:{os.minor(device)} {most}"
            (group / f"blkio.throttle.{way}_{unit}_device").write_text(limit)
    return group


def run(options: argparse.Namespace, network: Network, folder: Path, disk: Path) -> bool:
    network.take_genesis(options.genesis, options.accounts)
    network.found()
    moved = Path(shutil.move(network.homes[0], folder))
    network.homes[0].symlink_to(moved)
    evict(moved)
    for group in network.cgroups[1:]:
        (group / "memory.limit_in_bytes").write_text("-1")
    network.spawn_validators()
    pid, api = network.validators[0].pid, network.apis[0]
    while "warmed the caches" not in (network.homes[0] / "node.log").read_text():
        time.sleep(1)
    (disk / "cgroup.procs").write_text(str(pid))
    load = network.load(options.rate, 1, "--duration", "24h")
    for code in options.code:
        follow(options, network, code.resolve())
    peak = wait(f"{api}/v1/node")["peak_rss_bytes"]
    load.send_signal(signal.SIGINT)
    report = network.finish(load)
    print("ms:", *(f"{it['height']}:{it['work_ms'][0] or 0:.0f}" for it in report["blocks"]))
    print(*figures(report), f"peak {peak / 2**30:.2f} GiB", sep="\n")
    problems = failed_checks(report, {"problems": []})
    print(*problems[:5] or ["every answer was right"], sep="\n")
    return not problems and peak <= MOST_PEAK_BYTES


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--binary", type=Path, default=BUILT, help="the program (this build)")
    parser.add_argument(
        "--code", type=Path, nargs="+", default=[ROOT / "runtimes/dist/marrow-v2.wasm"], help="the upgrades"
    )
    parser.add_argument("--notice", type=int, default=36, help="blocks from proposal to H (%(default)s)")
    parser.add_argument(
        "--skip-trial", action="store_true", help="stage from the upload on, in a short notice"
    )
    parser.add_argument("--accounts", type=int, default=20_000_000, help="accounts (%(default)s)")
    parser.add_argument("--genesis", type=Path, help="a genesis folder in /dev/shm, in place of a new one")
    parser.add_argument("--mib", type=int, default=7680, help="what an 8 GiB machine leaves (%(default)s)")
    parser.add_argument("--rate", type=int, default=3000, help="transfers a second (%(default)s)")
    parser.add_argument("--after", type=int, default=6, help="blocks to go on after the end (%(default)s)")
    parser.add_argument("--cut", type=float, default=900, help="seconds to give each upgrade (%(default)s)")
    parser.add_argument("--scratch", type=Path, help="a folder on the disk to use (the temporary one)")
    options = parser.parse_args()
    with contextlib.ExitStack() as cleanup:
        scratch = tempfile.TemporaryDirectory(prefix="stepwise-bench-", dir=options.scratch)
        folder = Path(cleanup.enter_context(scratch)).resolve()
        others = cleanup.enter_context(tempfile.TemporaryDirectory(prefix="stepwise-bench-", dir="/dev/shm"))
        network, disk = (
            Network(options.binary.resolve(), 2, Path(others), cleanup),
            slow_disk(folder, cleanup),
        )
        network.client_cores = sorted(os.sched_getaffinity(0))[2:]
        network.limit_memory(CGROUPS / "memory", options.mib << 20)
        return 0 if run(options, network, folder, disk) else 3


if __name__ == "__main__":
    sys.exit(main())
