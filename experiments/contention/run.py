#!/usr/bin/env python3
"""Times one two-core validator's blocks while it does other work. See journal/block-first.md."""

import argparse
import contextlib
import json
import os
import re
import shutil
import statistics
import subprocess
import time
from pathlib import Path

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("stepwise")
parser.add_argument("genesis")
parser.add_argument("scratch", type=Path)
parser.add_argument("--cores", nargs="+", required=True, help="for each validator; the first is measured")
parser.add_argument("--client-cores", required=True)
parser.add_argument("--phases", default="quiet,snapshots,catch-up,sync,overload")
parser.add_argument("--overload", type=int, default=30_000, help="transfers a second in that phase")
args = parser.parse_args()
net = args.scratch / "net"


def start(cores: str, *words: object, log: Path = args.scratch / "clients.log") -> subprocess.Popen[bytes]:
    command = ["taskset", "-c", cores, args.stepwise, *map(str, words)]
    with log.open("ab") as out:
        return subprocess.Popen(command, stdout=out, stderr=out)


def validator(index: int) -> subprocess.Popen[bytes]:
    home = net / f"node{index}"
    return start(args.cores[index], "node", "--home", home, log=home / "node.log")


def load(rate: int, nodes: list[str]) -> subprocess.Popen[bytes]:
    words = ["--dir", net, "--node", ",".join(nodes), "--rate", rate, "--duration", "1h"]
    for record in net.glob("load-*.jsonl"):
        record.unlink()
    return start(args.client_cores, "load", *words)


def end(process: subprocess.Popen[bytes]) -> None:
    process.kill()
    process.wait()


def renice(pid: int, niceness: int) -> None:
    """Sets the niceness of the threads that answer clients."""
    for task in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(OSError):
            if (task / "comm").read_text() == "api\n":
                os.setpriority(os.PRIO_PROCESS, int(task.name), niceness)


def blocks() -> list[dict[str, int]]:
    lines = [line for line in (net / "node0/node.log").read_text().splitlines() if "committed" in line]
    return [{key: int(value) for key, value in re.findall(r"(\w+)=(\d+)", line)} for line in lines]


def report(phase: str, first: int, note: str = "") -> None:
    busy = [block for block in blocks()[first:] if block["transactions"] > 2000]
    each = [1000 * block["total_ms"] / block["transactions"] for block in busy]
    slowest = max(block["total_ms"] for block in busy)
    print(
        f"{phase}: {len(busy)} blocks, us a transaction median {statistics.median(each):.1f}"
        f" worst {max(each):.1f}, slowest {slowest} ms {note}",
        flush=True,
    )


args.scratch.mkdir(parents=True, exist_ok=True)
shutil.rmtree(net, ignore_errors=True)
start(
    args.client_cores,
    "devnet",
    "up",
    "--dir",
    net,
    "--genesis",
    args.genesis,
    "--validators",
    len(args.cores),
).wait()
start(args.client_cores, "devnet", "down", "--dir", net).wait()
for config in net.glob("node*/config.toml"):
    config.write_text(re.sub(r"threads = \d+", "threads = 2", config.read_text()))
apis = [node["api"] for node in json.loads((net / "devnet.json").read_text())["nodes"]]
nodes = [validator(index) for index in range(len(apis))]
time.sleep(8)
traffic = load(3000, apis)
try:
    time.sleep(36)
    for phase in args.phases.split(","):
        first, began, note = len(blocks()), time.time(), ""
        if phase == "quiet":
            time.sleep(42)
        elif phase == "snapshots":
            saved = 0
            while time.time() < began + 42:
                save = ["snapshot", "save", "--node", apis[0], "--out", args.scratch / "copy"]
                saved += start(args.client_cores, *save).wait() == 0
                shutil.rmtree(args.scratch / "copy", ignore_errors=True)
            note = f"({saved} saved in {time.time() - began:.0f} s)"
        elif phase in ("catch-up", "sync"):
            end(nodes[0])
            if phase == "sync":
                for folder in ("state", "history"):
                    shutil.rmtree(net / "node0" / folder)
            time.sleep(42 if phase == "catch-up" else 1)
            for file in (net / "node0").glob("state/*"):
                with file.open("rb") as cached:
                    os.posix_fadvise(cached.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            nodes[0] = validator(0)
            time.sleep(20 if phase == "catch-up" else 40)
        elif phase.startswith("reads-at-"):
            words = ["--node", apis[0], "--snapshot", args.genesis, "--rate", 100_000, "--duration", "1h"]
            readers = start(args.client_cores, "load", *words, "--record", net / f"load-{first}.jsonl")
            while time.time() < began + 30:
                renice(nodes[0].pid, int(phase.removeprefix("reads-at-")))
                time.sleep(0.2)
            end(readers)
        elif phase == "overload":
            end(traffic)
            traffic = load(args.overload, apis)
            time.sleep(120)
        report(phase, first, note)
finally:
    for process in [traffic, *nodes]:
        end(process)
