#!/usr/bin/env python3
"""Kills one of four validators under load, again and again, and times its return. Needs root and cgroup v1.

That one has a small machine's memory and disk, and comes back with each of the programs in turn. The others keep their
files in memory, and run the first program. It exits with 3 if a check of the load fails.
"""

import argparse
import contextlib
import os
import re
import shutil
import signal
import sys
import tempfile
import time
from collections.abc import Iterator
from datetime import datetime
from pathlib import Path

from memory import CGROUPS, slow_disk, table
from migration import BUILT
from network import Network, evict, wait

BUDGET_MS = 2000


def own_memory_group() -> Path:
    """Groups below this one stay within any limit that this process has."""
    (path,) = re.findall(r":memory:/(.*)", Path("/proc/self/cgroup").read_text())
    return CGROUPS / "memory" / str(path)


class Victim:
    """The first validator."""

    def __init__(self, network: Network, folder: Path, disk: Path) -> None:
        self.network, self.disk = network, disk
        self.home = Path(shutil.move(network.homes[0], folder))
        network.homes[0].symlink_to(self.home)
        evict(self.home)

    def start(self, program: Path) -> Iterator[tuple[float, str]]:
        """Gives each line of its log as it comes, with the seconds since the start."""
        began = time.time()
        with (self.home / "node.log").open("a") as log, (self.home / "node.log").open() as lines:
            lines.seek(0, os.SEEK_END)
            slowed = ["sh", "-c", 'echo $$ >"$0"/cgroup.procs && exec "$@"', self.disk]
            command = [*slowed, program, "node", "--home", self.home]
            self.process = self.network.spawn_as(0, command, stdout=log, stderr=log)
            while self.process.poll() is None:
                if stamp := re.match(r"\d{4}-\S+", line := lines.readline()):
                    yield datetime.fromisoformat(stamp[0]).timestamp() - began, line
                elif not line:
                    time.sleep(0.1)
        last = (self.home / "node.log").read_text().splitlines()[-5:]
        sys.exit("\n".join([f"the validator ended with {self.process.returncode}:", *last]))

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()

    def come_back(self, program: Path, later_blocks: int) -> None:
        """Starts it, and prints how its return went. It goes on for some blocks after that."""
        blocks: list[tuple[float, int]] = []
        replayed, level = 0, None
        for seconds, line in self.start(program):
            fields = dict(re.findall(r"(\w+)=(\d+)", line))
            if " committed " in line:
                blocks.append((seconds, int(fields["total_ms"]) + int(fields["recovery_ms"])))
            elif " caught up " in line and level is None:
                replayed, level = len(blocks), seconds
                read = table(Path(f"/proc/{self.process.pid}/io"))["read_bytes"]
            if level is not None and len(blocks) >= replayed + later_blocks:
                break
        times = [str(ms) for _, ms in blocks]
        heap = table(Path(f"/proc/{self.process.pid}/status"))["RssAnon"]
        print(
            f"{program.name}: first block after {blocks[0][0]:.1f} s, level after {level:.1f} s and {read >> 20} MiB read,"
            f" {sum(ms > BUDGET_MS for _, ms in blocks)} overruns, heap {heap >> 10} MiB;"
            f" ms: {' '.join(times[:replayed])} | {' '.join(times[replayed:])}",
            flush=True,
        )


def run(options: argparse.Namespace, network: Network, folder: Path, disk: Path) -> bool:
    network.take_genesis(options.genesis, options.accounts)
    network.found()
    victim, programs = Victim(network, folder, disk), [it.resolve() for it in options.programs]
    for number, group in list(enumerate(network.cgroups))[1:]:
        (group / "memory.limit_in_bytes").write_text("-1")
        network.spawn_validator(number)
    next(line for _, line in victim.start(programs[0]) if "warmed the caches" in line)
    wait(f"{network.apis[0]}/v1/node", lambda node: node["voting"])
    line = f"--json load --keys genesis --snapshot genesis --rate {options.rate} --seed {options.seed}"
    load = network.spawn(
        [network.binary, *line.split(), "--duration=24h", "--node", ",".join(network.apis[1:])],
        network.client_cores,
    )
    next(block for block in network.blocks() if block["transactions"])
    for program in programs * options.rounds:
        victim.kill()
        if options.reboot:
            evict(victim.home)
        time.sleep(options.away)
        victim.come_back(program, options.after)
    load.send_signal(signal.SIGINT)
    problems = [it["detail"] for it in network.finish(load)["problems"]]
    print(*problems[:5] or ["every answer was right"], sep="\n")
    return not problems


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("programs", type=Path, nargs="*", default=[BUILT], help="the programs (this build)")
    parser.add_argument("--reboot", action="store_true", help="empty its page cache before each start")
    parser.add_argument("--rounds", type=int, default=3, help="returns for each program (%(default)s)")
    parser.add_argument("--away", type=float, default=30, help="seconds until each start (%(default)s)")
    parser.add_argument("--after", type=int, default=4, help="blocks after each return (%(default)s)")
    parser.add_argument("--accounts", type=int, default=20_000_000, help="accounts (%(default)s)")
    parser.add_argument("--genesis", type=Path, help="a genesis folder in /dev/shm, in place of a new one")
    parser.add_argument("--mib", type=int, default=7680, help="what an 8 GiB machine leaves (%(default)s)")
    parser.add_argument("--rate", type=int, default=3000, help="transfers a second (%(default)s)")
    parser.add_argument("--seed", type=int, default=1, help="of the traffic (%(default)s)")
    parser.add_argument("--scratch", type=Path, help="a folder on the disk to use (the temporary one)")
    options = parser.parse_args()
    with contextlib.ExitStack() as cleanup:
        scratch = tempfile.TemporaryDirectory(prefix="stepwise-bench-", dir=options.scratch)
        folder = Path(cleanup.enter_context(scratch)).resolve()
        others = cleanup.enter_context(tempfile.TemporaryDirectory(prefix="stepwise-bench-", dir="/dev/shm"))
        network = Network(options.programs[0].resolve(), 2, Path(others), cleanup)
        network.client_cores = sorted(os.sched_getaffinity(0))[2:]
        disk = slow_disk(folder, cleanup)
        network.limit_memory(own_memory_group(), options.mib << 20)
        return 0 if run(options, network, folder, disk) else 3


if __name__ == "__main__":
    sys.exit(main())
