#!/usr/bin/env python3
"""Hits one two-core validator of a loaded devnet with a fault, and prints its log from then on. See README.md."""

import argparse
import ctypes
import json
import os
import re
import shutil
import subprocess
import time
from pathlib import Path

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("stepwise")
parser.add_argument("genesis")
parser.add_argument("scratch", type=Path)
parser.add_argument("faults", help="any of quiet, cut, old, power and damage, with commas")
parser.add_argument("--cores", required=True, help="of the validator that is hit")
parser.add_argument("--other-cores", required=True)
parser.add_argument("--validators", type=int, default=4)
parser.add_argument("--rate", type=int, default=3000)
parser.add_argument("--seconds", type=int, default=45, help="that a fault lasts")
parser.add_argument(
    "--upgrades", nargs="+", default=[], help="modules; the faults meet the last one's migration"
)
parser.add_argument("--steps", type=int, default=1000, help="a ceiling on that migration's steps in a block")
parser.add_argument("--disk", type=Path, help="a folder on another device, for that validator's home")
parser.add_argument("--cgroup", type=Path, help="a cgroup for that validator, which may cap the device")
args = parser.parse_args()
net = args.scratch / "net"
home = net / "node0"
log = args.scratch / "node0.log"

# Only the links of the validator that is hit use this address, so one routing rule cuts them.
APART = "127.0.0.2"
CLONE_NEWNET = 0x40000000


def start(
    *words: object, cores: str = args.other_cores, to: Path = args.scratch / "clients.log"
) -> subprocess.Popen[bytes]:
    with to.open("ab") as out:
        command = ["taskset", "-c", cores, args.stepwise, *map(str, words)]
        return subprocess.Popen(command, stdout=out, stderr=out)


def validator(index: int) -> subprocess.Popen[bytes]:
    cores = args.other_cores if index else args.cores
    node = start("node", "--home", net / f"node{index}", cores=cores, to=args.scratch / f"node{index}.log")
    if args.cgroup and not index:
        (args.cgroup / "cgroup.procs").write_text(str(node.pid))
    return node


def end(process: subprocess.Popen[bytes]) -> None:
    process.kill()
    process.wait()


def ip(words: str) -> None:
    subprocess.run(["ip", *words.split()], check=True)


def wait_for(pattern: str, offset: int) -> None:
    while not re.search(pattern, log.read_text()[offset:]):
        time.sleep(0.1)


def uncache() -> None:
    for file in [*home.glob("state/*"), *home.glob("history/*")]:
        with file.open("rb") as cached:
            os.fsync(cached.fileno())
            os.posix_fadvise(cached.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def configure() -> list[str]:
    own = re.findall(r'listen = "127.0.0.1:(\d+)', (home / "config.toml").read_text())[0]
    for config in net.glob("node*/config.toml"):
        top, peers = re.sub(r"threads = \d+", "threads = 2", config.read_text()).split("[peers]")
        port = "" if config.parent == home else own
        top = top.replace('listen = "127.0.0.1', 'listen = "0.0.0.0')
        config.write_text(top + "[peers]" + peers.replace(f"127.0.0.1:{port}", f"{APART}:{port}"))
    return [node["api"] for node in json.loads((net / "devnet.json").read_text())["nodes"]]


def upgrade(module: str, is_last: bool) -> None:
    offset, code = len(log.read_text()), ["--code", module, "--node", apis[1]]
    motion = ["--height", "+8", "--key", net / "operators", "--yes"]
    start("upgrade", "propose", *code, *motion, "--steps-per-block", args.steps if is_last else 1000).wait()
    start("upgrade", "upload", *code).wait()
    wait_for(r"(?s)steps=[1-9].*steps=" + ("[1-9]" if is_last else "0"), offset)


def hit(fault: str) -> None:
    if fault == "cut":
        ip(f"rule add pref 1 to {APART} blackhole")
        time.sleep(args.seconds)
        ip("rule del pref 1")
    elif fault == "old":
        time.sleep(args.seconds)
        end(nodes[0])
        for folder in ("state", "history", "consensus"):
            shutil.rmtree(home / folder)
            shutil.copytree(args.scratch / "backup" / folder, home / folder)
        nodes[0] = validator(0)
    elif fault == "power":
        for node in nodes:
            end(node)
        uncache()
        nodes[:] = map(validator, range(len(nodes)))
    elif fault == "damage":
        time.sleep(2)
        for file in sorted(home.glob("state/*.segment"))[-3:]:
            file.touch()
    if fault in ("cut", "old", "power"):
        print("repaired at", time.strftime("%H:%M:%S"), flush=True)
        wait_for("caught up", len(log.read_text()))
    time.sleep(args.seconds if fault in ("quiet", "power") else 15)


if ctypes.CDLL(None).unshare(CLONE_NEWNET):
    raise SystemExit("it needs root, for a network of its own")
for words in ("link set lo up", "rule add pref 2 lookup local", "rule del pref 0"):
    ip(words)
args.scratch.mkdir(parents=True)
start("devnet", "up", "--dir", net, "--genesis", args.genesis, "--validators", args.validators).wait()
start("devnet", "down", "--dir", net).wait()
apis = configure()
if "old" in args.faults:
    shutil.copytree(home, args.scratch / "backup")
if args.disk:
    home.symlink_to(shutil.move(home, args.disk))
nodes = [validator(index) for index in range(len(apis))]
wait_for("committed", 0)
traffic = start("load", "--dir", net, "--rate", args.rate, "--duration", "1h")
try:
    time.sleep(18)
    for module in args.upgrades:
        upgrade(module, is_last=module == args.upgrades[-1])
    for fault in args.faults.split(","):
        offset = len(log.read_text())
        print(f"{fault} (process {nodes[0].pid})", flush=True)
        hit(fault)
        print(re.sub(r"(?m)^\S+T|stepwise\S+|_ms", "", log.read_text()[offset:]), flush=True)
finally:
    for process in [traffic, *nodes]:
        end(process)
