#!/usr/bin/env python3
"""Checks that a validator shows no block before its disk holds it, under power cuts that you cause.

  prepare    writes a network to --dir, which you then copy to the disk under test of every machine
  validator  runs one validator. Run it again after each cut. It exits with 3 if the disk has lost a block that it showed
  client     sends traffic through a migration, and judges the run. It exits with 3 if a check fails
  local      does all of that on this machine, with kills in place of power cuts

A validator notes each block that its node shows in --notes, which must be on another file system. Before it starts the
node again, it reads the history's files itself, so no peer can have repaired them. If the cuts also erase the memory of
more than f validators, give them remote witnesses or vouch for them, as docs/operate/witness.md says.
"""

import argparse
import contextlib
import os
import struct
import subprocess
import sys
import tempfile
import threading
import time
import zlib
from pathlib import Path

from bad_day import Day
from migration import BUILT, ROOT
from network import Process, failed_checks, get, wait

# As crates/node/chain/src/history/segment.rs writes them.
MAGIC_BYTES, PREFIX = 8, struct.Struct("<QIII")


def holds(history: Path, log: str, height: int) -> bool:
    """Whether one of the history's three logs has an intact record of a block."""
    files = [it for it in sorted(history.glob(f"{log}-*.log")) if int(it.stem.split("-")[1]) <= height]
    data, start = files[-1].read_bytes() if files else b"", MAGIC_BYTES
    while start + PREFIX.size <= len(data):
        found, length, checksum, _ = PREFIX.unpack_from(data, start)
        start += PREFIX.size + length
        if found == height:
            return bool(zlib.crc32(data[start - length : start]) == checksum)
    return False


class Cuts(Day):
    def watch(self, number: int, notes: Path, nodes: list[Process]) -> bool:
        """Checks the disk, and then runs the node until that ends. The node is added to `nodes`."""
        (home,) = self.folder.glob(f"hosts/*/node{number}")
        shown = max(map(int, notes.read_text().split()), default=0) if notes.exists() else 0
        if shown:
            lost = [
                log for log in ("headers", "bodies", "receipts") if not holds(home / "history", log, shown)
            ]
            print(
                f"validator {number} showed block {shown}:",
                f"LOST its {lost}" if lost else "kept",
                flush=True,
            )
            if lost:
                return False
        with (home / "node.log").open("a") as log, notes.open("a") as noted:
            command = [self.options.binary.resolve(), "node", "--home", home, "--stop-with-stdin"]
            nodes.append(node := self.spawn(*command, stdin=subprocess.PIPE, stdout=log, stderr=log))
            while node.poll() is None:
                try:
                    # A query is answered from a block before the node has written its state.
                    shown = get(
                        f"{self.urls[number]}/v1/query?min_height={shown + 1}", b'{"account":{"account":"a"}}'
                    )["height"]
                    print(shown, file=noted, flush=True)
                    os.fsync(noted.fileno())
                except OSError:
                    time.sleep(0.1)
        return True

    def judge(self) -> bool:
        self.found()
        load, terms = (
            self.load(1, self.options.seconds),
            ["--code", self.options.code.resolve(), "--node", self.urls[0]],
        )
        ahead = 25 + wait(f"{self.urls[0]}/v1/upgrade")["trial_notice_blocks"]
        self.call(
            f"upgrade propose --yes --key operators --height +{ahead} --steps-per-block {self.options.steps}",
            *terms,
        )
        self.call("upgrade upload", *terms)
        print("the cuts can begin", flush=True)
        (self.folder / "begun").touch()
        load.communicate()
        self.await_votes()
        report = self.call("load --snapshot genesis --judge load-1.jsonl")
        print("writes", report["writes"], "reads", report["reads"], "items", report["items"])
        print(*(problems := failed_checks(report, self.audit())) or ["passed, with verify"], sep="\n")
        return not problems

    def rehearse(self) -> bool:
        self.prepare(["127.0.0.1 4"], self.options.block_time)
        self.call("deploy up --dir hosts/127.0.0.1 --genesis genesis --no-start")
        nodes: list[Process] = []

        def keep_running(number: int) -> None:
            while self.watch(number, self.folder / f"notes-{number}", nodes) and not over.is_set():
                pass

        def kill_all() -> None:
            while not (self.folder / "begun").exists():
                time.sleep(1)
            for _ in range(3):
                time.sleep(self.options.seconds / 6)
                for node in nodes.copy():
                    node.kill()

        over = threading.Event()
        watchers = [threading.Thread(target=keep_running, args=(it,), daemon=True) for it in range(4)]
        for thread in [*watchers, threading.Thread(target=kill_all, daemon=True)]:
            thread.start()
        try:
            return self.judge() and all(it.is_alive() for it in watchers)
        finally:
            over.set()


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--dir", type=Path, default=Path(), help="the network's folder")
    parser.add_argument("--binary", type=Path, default=BUILT, help="the program (this build)")
    parser.add_argument("--accounts", type=int, default=200_000, help="accounts (%(default)s)")
    parser.add_argument("--block-time", default="500ms", help="the block time (%(default)s)")
    parser.add_argument(
        "--code", type=Path, default=ROOT / "runtimes/dist/marrow-v2.wasm", help="the upgrade"
    )
    parser.add_argument(
        "--steps", type=int, default=1, help="its steps in a block, so that it lasts (%(default)s)"
    )
    parser.add_argument("--rate", type=int, default=500, help="transfers a second (%(default)s)")
    parser.add_argument("--seconds", type=int, default=240, help="of traffic (%(default)s)")
    roles = parser.add_subparsers(dest="role", required=True)
    roles.add_parser("prepare").add_argument("hosts", nargs="+", help="one machine for each validator")
    validator = roles.add_parser("validator")
    validator.add_argument("number", type=int)
    validator.add_argument("--notes", type=Path, required=True, help="a file on another file system")
    roles.add_parser("client")
    roles.add_parser("local")
    options = parser.parse_args()

    with contextlib.ExitStack() as cleanup:
        if options.role == "local":
            options.dir = Path(cleanup.enter_context(tempfile.TemporaryDirectory(prefix="stepwise-bench-")))
        options.dir.mkdir(parents=True, exist_ok=True)
        cuts = Cuts(options, cleanup)
        if options.role == "prepare":
            cuts.prepare(options.hosts, options.block_time)
            return 0
        if options.role == "validator":
            if not options.notes.exists():
                (home,) = cuts.folder.glob(f"hosts/*/node{options.number}")
                cuts.call("deploy up --genesis genesis --no-start --dir", home.parent)
                os.sync()
            return 1 if cuts.watch(options.number, options.notes, []) else 3
        return 0 if (cuts.rehearse() if options.role == "local" else cuts.judge()) else 3


if __name__ == "__main__":
    sys.exit(main())
