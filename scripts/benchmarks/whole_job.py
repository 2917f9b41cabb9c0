#!/usr/bin/env python3
"""Times a whole upgrade: snapshot, rehearsal, second snapshot, migration under load, and audit.

The second validator is away for the migration, and comes back with an empty disk.
The network is a folder that `stepwise deploy init` wrote, and validators are numbered by its urls.txt.

  validator  runs one validator, on its own machine
  client     does the job, and prints a line for each step. It exits with 3 if a check fails
  local      does all of that on this machine

The client removes the state in genesis/, since its snapshot takes that one's place.
docs/reference/performance.md has the machines and the figures.
"""

import argparse
import contextlib
import json
import mmap
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from bad_day import NOTICE_BLOCKS, Day, fates, outages
from migration import BUILT, ROOT, figures
from network import evict, folder_bytes, wait

SAMPLE_SECONDS = 0.1
DATA = ("state", "history", "consensus")


def scratch_bytes(pid: int, folder: Path) -> int:
    """The disk that a process's scratch files in `folder` take, with those that have no name."""
    unnamed = {}
    with contextlib.suppress(OSError):
        for link in Path(f"/proc/{pid}/fd").iterdir():
            with contextlib.suppress(OSError):
                if "stepwise-scratch-" in str(link.readlink()) and not (file := link.stat()).st_nlink:
                    unnamed[file.st_ino] = file.st_blocks * 512
    return sum(unnamed.values()) + sum(map(folder_bytes, folder.glob("stepwise-scratch-*")))


def own_bytes(folder: Path) -> int:
    """The disk that a folder takes, without the files that it shares."""
    files = (path.stat() for path in folder.rglob("*") if path.is_file())
    return sum(file.st_blocks * 512 for file in files if file.st_nlink == 1)


def on_cores(count: int, share: int = 0) -> list[str]:
    """The words that pin a command to one share of this process's cores."""
    cores = sorted(os.sched_getaffinity(0))
    return ["taskset", "-c", ",".join(map(str, cores[share * count :][:count] or cores))]


class Ballast:
    """Holds the memory that a tool and the page cache are not to have."""

    PIECE_BYTES = 128 << 20

    def __init__(self) -> None:
        self.pieces: list[mmap.mmap] = []

    def leave(self, gib: float) -> None:
        lines = dict(line.split(":") for line in Path("/proc/meminfo").read_text().splitlines())
        more = int((int(lines["MemAvailable"].split()[0]) * 1024 - gib * 2**30) // self.PIECE_BYTES)
        del self.pieces[: max(-more, 0)]
        with ThreadPoolExecutor() as pool:
            flags = mmap.MAP_PRIVATE | mmap.MAP_POPULATE
            self.pieces += pool.map(lambda _: mmap.mmap(-1, self.PIECE_BYTES, flags), range(more))


class Job(Day):
    state_bytes = 1
    ballast = Ballast()

    def step(self, name: str, line: str, *more: object, writes: str = "", reads: str = "") -> Any:
        """Runs a tool and prints its cost. Under a memory limit, the folder that it `reads` starts uncached."""
        command = [
            *on_cores(self.options.cores),
            self.options.binary.resolve(),
            "--json",
            *line.split(),
            *more,
        ]
        if reads and self.options.memory:
            evict(self.folder / reads)
            self.ballast.leave(self.options.memory)
        started, room, report = time.monotonic(), 0, self.folder / f"{name}.json"
        with report.open("w") as out, (self.folder / f"{name}.log").open("w") as log:
            process = self.spawn(*command, stdout=out, stderr=log)
        while not (ended := os.wait4(process.pid, os.WNOHANG))[0]:
            room = max(room, scratch_bytes(process.pid, self.folder))
            time.sleep(SAMPLE_SECONDS)
        seconds, usage = time.monotonic() - started, ended[2]
        process.returncode = os.waitstatus_to_exitcode(ended[1])
        if process.returncode not in (0, 3):
            sys.exit(f"{name} ended with {process.returncode}: {report.read_text()}")
        room += own_bytes(self.folder / writes) if writes else 0
        self.state_bytes = max(self.state_bytes, folder_bytes(self.folder / "genesis/state"))
        print(
            f"{name:9} {seconds:7.1f} s, cpu {usage.ru_utime + usage.ru_stime:6.0f} s, "
            f"memory {usage.ru_maxrss / 2**20:4.1f} GiB, room {room / self.state_bytes:.3f}, "
            f"read {usage.ru_inblock * 512 / self.state_bytes:.1f}, "
            f"wrote {usage.ru_oublock * 512 / self.state_bytes:.1f} of {self.state_bytes / 1e9:.2f} GB",
            flush=True,
        )
        return json.loads(report.read_text())

    def validator(self, number: int, *, is_slow: bool = False, wanders: bool = False) -> None:
        (home,) = self.folder.glob(f"hosts/*/node{number}")
        log = self.cleanup.enter_context((self.folder / f"node{number}.log").open("a"))
        command = [self.options.binary.resolve(), "node", "--home", home, "--stop-with-stdin"]
        node = self.spawn(*command, stdin=subprocess.PIPE, stdout=log, stderr=log)
        if fates(len(self.urls)).get(number) == "away":
            next(changes := outages("away", self.urls[0]))
            node.kill()
            node.wait()
            for name in DATA:
                shutil.rmtree(home / name)
            next(changes)
            node = self.spawn(*command, stdin=subprocess.PIPE, stdout=log, stderr=log)
        node.wait()

    def rehearse(self, snapshot: str) -> list[str]:
        threads = self.options.cores
        line = f"rehearse --snapshot {snapshot} --threads {threads} --rate {self.options.rate} {self.accepted} --code"
        return list(self.step("rehearse", line, self.options.code.resolve(), reads=snapshot)["problems"])

    @property
    def accepted(self) -> str:
        return " ".join(f"--accept {kind}" for kind in self.options.accept)

    def client(self) -> bool:
        (self.folder / "faults.jsonl").touch()
        self.state_bytes = folder_bytes(self.folder / "genesis/state")
        shutil.rmtree(self.folder / "genesis/state")
        for url in self.urls:
            wait(f"{url}/v1/node")
        if not self.options.released:
            self.call("deploy found --dir hosts")
        self.await_votes()
        save = f"snapshot save --node {','.join(self.urls)} --out"
        self.step("snapshot", f"{save} before", writes="before")
        problems = self.rehearse("before")

        if self.options.memory:
            self.ballast.leave(self.options.memory * (len(self.urls) + 1))
        threading.Thread(target=self.list_faults, args=("away",), daemon=True).start()
        line = f"load --keys genesis --snapshot before --rate {self.options.rate} --seed 1 --duration 24h"
        load = self.start(f"{line} --record load.jsonl --node", ",".join(self.urls))
        wait(f"{self.urls[0]}/v1/node", lambda node: node["pool_transactions"])
        if not self.options.released:
            time.sleep(self.options.between)
            self.step("again", f"{save} again --base before", writes="again")
            shutil.rmtree(self.folder / "again")
        self.upgrade(self.options.code.resolve())
        self.await_votes()
        load.send_signal(signal.SIGINT)
        load.communicate()
        report = self.call(
            "load --snapshot before --judge load.jsonl"
            + " --faults faults.jsonl" * (not self.options.released)
        )
        (self.folder / "load.json").write_text(json.dumps(report))
        print(*(() if self.options.released else figures(report)), sep="\n", flush=True)
        problems += [it["detail"] for it in report["problems"]]
        line = f"verify --snapshot before {self.accepted} --node {self.urls[0]}"
        problems += self.step("verify", line, reads="before")["problems"]
        print(*problems or ["every check passed"], sep="\n")
        return not problems

    def local(self) -> bool:
        options = self.options
        line = f"genesis generate --profile {options.profile} --accounts {options.accounts} --out genesis"
        self.step("generate", line, writes="genesis")
        if not options.validators:
            print(*(problems := self.rehearse("genesis")) or ["every check passed"], sep="\n")
            return not problems
        (self.folder / "hosts.txt").write_text(f"127.0.0.1 {options.validators}")
        self.call("keys new --count 4 --out operators")
        founders = "--hosts hosts.txt --genesis genesis --operators operators/public.txt"
        cores = max(len(os.sched_getaffinity(0)) // options.validators, 1)
        ports = f"--api 127.0.0.1:{options.port} --peer-port {options.port + 1000}"
        self.call(
            f"deploy init {founders} {ports} --out hosts --notice-blocks {NOTICE_BLOCKS} --cores {cores}"
        )
        restore = "snapshot restore genesis --home hosts/127.0.0.1/node"
        self.step("seed", f"{restore}0", writes="hosts")
        for number in range(1, options.validators):
            self.call(f"{restore}{number}")
        for number in range(options.validators):
            common = ["--dir", self.folder, "--binary", options.binary.resolve()]
            self.spawn(*on_cores(cores, number), sys.executable, __file__, *common, "validator", number)
        return self.client()


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--dir", type=Path, help="holds hosts/, and a client's genesis/ and operators/")
    parser.add_argument("--binary", type=Path, default=BUILT, help="the program (this build)")
    job = argparse.ArgumentParser(add_help=False)
    job.add_argument(
        "--code", type=Path, default=ROOT / "runtimes/dist/marrow-v2.wasm", help="the module (marrow-v2)"
    )
    job.add_argument(
        "--accept", nargs="*", default=[], metavar="KIND", help="changes that it is meant to bring"
    )
    job.add_argument("--rate", type=int, default=3000, help="transfers a second (%(default)s)")
    job.add_argument(
        "--between",
        type=float,
        default=12,
        help="seconds of traffic before the second snapshot (%(default)s)",
    )
    job.add_argument("--cut", type=float, default=3600, help="seconds to give the upgrade (%(default)s)")
    job.add_argument(
        "--memory", type=float, metavar="GIB", help="fill the machine's memory but for this much a program"
    )
    job.add_argument("--cores", type=int, default=len(os.sched_getaffinity(0)), help="of each tool (all)")
    job.add_argument("--released", action="store_true", help="leave out what 0.6.0 lacks")
    roles = parser.add_subparsers(dest="role", required=True)
    roles.add_parser("client", parents=[job])
    roles.add_parser("validator").add_argument("number", type=int)
    local = roles.add_parser("local", parents=[job])
    local.add_argument(
        "--validators", type=int, default=4, help="4 or more, or 0 to only rehearse (%(default)s)"
    )
    local.add_argument("--accounts", type=int, default=1_000_000, help="accounts (%(default)s)")
    local.add_argument("--profile", default="standin", help="their shape (%(default)s)")
    local.add_argument("--port", type=int, default=7700, help="the first API's (%(default)s)")
    options = parser.parse_args()

    with contextlib.ExitStack() as cleanup:
        if options.role == "local":
            options.dir = cleanup.enter_context(
                tempfile.TemporaryDirectory(prefix="stepwise-bench-", dir=options.dir)
            )
        options.dir = Path(options.dir or ".")
        whole = Job(options, cleanup)
        if options.role == "validator":
            whole.validator(options.number)
            return 1
        return 0 if (whole.local() if options.role == "local" else whole.client()) else 3


if __name__ == "__main__":
    sys.exit(main())
