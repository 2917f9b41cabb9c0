#!/usr/bin/env python3
"""Upgrades many validators that share machines. A tenth are killed in the migration, and later a quarter are cut off.

  prepare  writes genesis/, operators/ and hosts/. Copy each folder in hosts/ to the same place on its machine
  machine  runs one machine's validators, once `stepwise deploy up --no-start` has seeded them
  client   sends the traffic, proposes the upgrade, and judges the answers
  collect  saves one machine's roots and logs
  summary  compares what all machines have saved
  local    does all of that on this machine, and pauses the quarter in place of the cut

The client says when to cut the second quarter of the machines off from the others. Append the Unix time to its cut.txt
before the cut, and again after the repair. A role exits with 3 if a check fails.
"""

import argparse
import contextlib
import json
import lzma
import os
import re
import signal
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from bad_day import NOTICE_BLOCKS, Day, answers, outages
from migration import BUILT, ROOT, figures
from network import Process
from peers import GROWTH

# About so many validators get the traffic. The others are judged by their roots and logs.
LOADED = 100

BUDGET_MS = 2000
CUT_SECONDS = 60
COST_SECONDS = 30
SETTLING_SECONDS = 24

# The longest wait for validators to vote, and for the cut and its repair.
PATIENCE_SECONDS = 240

# A machine may see a block this much earlier than the client does.
SKEW_SECONDS = 2


def say(text: object) -> None:
    print(time.strftime("%T"), text, flush=True)


class Crowd(Day):
    """One machine's part."""

    def __init__(self, options: argparse.Namespace, cleanup: contextlib.ExitStack) -> None:
        super().__init__(options, cleanup)
        self.nodes: dict[str, list[Process]] = {}

    @property
    def hosts(self) -> list[str]:
        return list(dict.fromkeys(urlsplit(url).hostname or "" for url in self.urls))

    @property
    def killed(self) -> list[str]:
        return self.hosts[9::10]

    @property
    def region(self) -> list[str]:
        quarter = len(self.hosts) // 4
        return self.hosts[quarter : 2 * quarter]

    def urls_on(self, hosts: list[str]) -> list[str]:
        return [url for url in self.urls if urlsplit(url).hostname in hosts]

    def write_homes(self, hosts: list[str], api: str) -> None:
        (self.folder / "hosts.txt").write_text("".join(f"{host} {self.options.each}\n" for host in hosts))
        self.call(f"genesis generate --profile standin --accounts {self.options.accounts} --out genesis")
        self.call("keys new --count 4 --out operators")
        founders = "--hosts hosts.txt --genesis genesis --operators operators/public.txt"
        self.call(f"deploy init {founders} --out hosts --notice-blocks {NOTICE_BLOCKS} --api {api}")

    def start_nodes(self, host: str) -> None:
        self.nodes[host] = []
        for home in self.folder.glob(f"hosts/{host}/node*"):
            with (home / "node.log").open("a") as log:
                command = [self.options.binary.resolve(), "node", "--home", home, "--stop-with-stdin"]
                self.nodes[host].append(self.spawn(*command, stdin=subprocess.PIPE, stdout=log, stderr=log))

    def machine(self, host: str) -> None:
        # Huge pages cost each validator much more memory.
        os.environ["_RJEM_MALLOC_CONF"] = "thp:never"
        self.start_nodes(host)
        if host in self.killed:
            changes = outages("crash", self.urls_on([host])[0])
            next(changes)
            for node in self.nodes[host]:
                node.kill()
            next(changes)
            self.start_nodes(host)
        for node in self.nodes[host]:
            node.wait()

    def await_all(self, urls: list[str], field: str) -> None:
        """Waits until each node has shown that field of its status to be true, and says how long they took."""
        start, waits = time.monotonic(), []
        with ThreadPoolExecutor(100) as pool:
            while urls and time.monotonic() < start + PATIENCE_SECONDS:
                nodes = list(pool.map(lambda url: next(answers(f"{url}/v1/node")), urls))
                urls = [url for url, node in zip(urls, nodes, strict=True) if not (node and node[field])]
                waits += [time.monotonic() - start] * (len(nodes) - len(urls))
                time.sleep(2 * bool(urls))
        times = f"median {statistics.median(waits or [0]):.0f} s, last {max(waits, default=0):.0f} s"
        say(f"{len(waits)} showed `{field}`: {times}. {len(urls)} did not: {urls[:5]}")

    def start_measuring(self) -> Process:
        return self.spawn(sys.executable, GROWTH, f"--seconds={COST_SECONDS}", *self.urls[::3])

    def await_return(self, hosts: list[str], kind: str, start: float, end: float) -> None:
        fault = {"kind": kind, "from": start, "until": end}
        with (self.folder / "faults.jsonl").open("a") as file:
            file.writelines(json.dumps(fault | {"node": url}) + "\n" for url in self.urls_on(hosts))
        say(f"{len(hosts)} machines return after {end - start:.0f} s")
        self.await_all(self.urls_on(hosts), "voting")

    def cut(self) -> tuple[str, float, float]:
        """Gives the kind of the region's fault, its start and its end."""
        if local := [node for host in self.region for node in self.nodes.get(host, [])]:
            start = time.time()
            for sign, seconds in ((signal.SIGSTOP, CUT_SECONDS), (signal.SIGCONT, 0)):
                for node in local:
                    node.send_signal(sign)
                time.sleep(seconds)
            return "pause", start, time.time()
        (path := self.folder / "cut.txt").touch()
        say(f"cut off {self.region[0]} to {self.region[-1]} now, for {CUT_SECONDS} s")
        while len(times := path.read_text().split()) < 2:
            time.sleep(0.2)
        return "outage", float(times[0]), float(times[1])

    def follow_faults(self) -> None:
        changes = outages("crash", self.urls[0])
        next(changes)
        start = time.time() - SKEW_SECONDS
        say("the migration begins")
        self.start_measuring()
        next(changes)
        self.await_return(self.killed, "outage", start, time.time())
        self.await_return(self.region, *self.cut())

    def keep(self, name: str, report: Any) -> bool:
        (self.folder / f"{name}.json").write_text(json.dumps(report))
        say(f"{name}: {report['problems'] or 'passed'}")
        return not report["problems"]

    def client(self) -> bool:
        (self.folder / "faults.jsonl").touch()
        self.await_all(self.urls, "version")
        # It may be repeated, and among so many a request can be lost.
        for _ in range(3):
            self.start("deploy found --dir hosts").communicate()
        self.await_all(self.urls, "voting")
        loaded = ",".join(self.urls[:: len(self.urls) // LOADED + 1])
        traffic = f"--rate {self.options.rate} --seed 1 --duration 24h --node {loaded}"
        load = self.start(f"load --keys genesis --snapshot genesis --faults faults.jsonl {traffic}")
        faults = threading.Thread(target=self.follow_faults, daemon=True)
        with ThreadPoolExecutor() as pool:
            try:
                time.sleep(SETTLING_SECONDS)
                self.start_measuring().wait()
                faults.start()
                self.upgrade(self.options.runtimes.resolve() / "marrow-v2.wasm")
                say("the upgrade has ended")
                audit = pool.submit(self.audit)
                faults.join(2 * PATIENCE_SECONDS)
            finally:
                load.send_signal(signal.SIGINT)
                say("the traffic ends")
                has_passed = self.keep("load", report := json.loads(load.communicate()[0]))
            has_passed &= self.keep("verify", audit.result())
        print(*figures(report), sep="\n", flush=True)
        return has_passed and report["finish_height"] is not None and not faults.is_alive()

    def collect(self, host: str, out: Path) -> None:
        for log in self.folder.glob(f"hosts/{host}/node*/node.log"):
            (out / f"{log.parent.name}.log.xz").write_bytes(lzma.compress(log.read_bytes()))
        digests = self.start("digest --node", ",".join(self.urls_on([host]))).communicate()[0]
        (out / f"{host}.digests").write_bytes(digests)

    def summary(self, out: Path) -> bool:
        logs, blocks = list(out.rglob("*.log.xz")), []
        for log in logs:
            for line in re.findall(r"committed.*", lzma.decompress(log.read_bytes()).decode()):
                blocks.append({name: int(value) for name, value in re.findall(r"(\w+)=(\d+)", line)})
        for part in ("total_ms", "signatures_ms", "execution_ms", "commit_ms", "sweep_ms", "recovery_ms"):
            times = sorted(block[part] for block in blocks if block.get("transactions"))
            median, high = times[len(times) // 2], times[len(times) * 99 // 100]
            print(f"{part:14} median {median:5}, p99 {high:5}, highest {times[-1]:5}")
        # A restart loses a node's times on earlier blocks, and its log does not.
        overruns = sum(block.get("total_ms", 0) > BUDGET_MS for block in blocks)
        with_waits = sum(it.get("total_ms", 0) + it.get("recovery_ms", 0) > BUDGET_MS for it in blocks)
        print(f"overruns: {overruns} of {len(blocks)} times, and {with_waits} with the waits for staging")
        roots = self.call("digest --compare", *out.resolve().rglob("*.digests"))
        print(roots)
        return roots["roots_agree"] and roots["nodes"] == len(logs) and not overruns

    def local(self) -> bool:
        hosts = [f"127.0.0.{number + 1}" for number in range(self.options.machines)]
        self.write_homes(hosts, "127.0.0.1:7700")
        for host in hosts:
            self.call(f"deploy up --dir hosts/{host} --genesis genesis --no-start")
        for host in hosts:
            threading.Thread(target=self.machine, args=(host,), daemon=True).start()
        has_passed = self.client()
        for host in hosts:
            self.collect(host, self.folder)
        return self.summary(self.folder) and has_passed


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--dir", type=Path, default=Path(), help="the run's folder on this machine")
    parser.add_argument("--binary", type=Path, default=BUILT, help="the program (this build)")
    size, traffic = argparse.ArgumentParser(add_help=False), argparse.ArgumentParser(add_help=False)
    size.add_argument("--each", type=int, default=5, help="validators on a machine (%(default)s)")
    size.add_argument("--accounts", type=int, default=100_000, help="accounts (%(default)s)")
    traffic.add_argument("--runtimes", type=Path, default=ROOT / "runtimes/dist", help="the modules' folder")
    traffic.add_argument("--rate", type=int, default=1500, help="transfers a second (%(default)s)")
    traffic.add_argument("--cut", type=float, default=600, help="seconds to give the upgrade (%(default)s)")
    roles = parser.add_subparsers(dest="role", required=True)
    roles.add_parser("prepare", parents=[size]).add_argument("hosts", nargs="+")
    roles.add_parser("machine").add_argument("host")
    roles.add_parser("client", parents=[traffic])
    collect = roles.add_parser("collect")
    collect.add_argument("host")
    for role in (collect, roles.add_parser("summary")):
        role.add_argument("out", type=Path)
    local = roles.add_parser("local", parents=[size, traffic])
    local.add_argument("--machines", type=int, default=10, help="ten or more (%(default)s)")
    return parser.parse_args()


def run(options: argparse.Namespace, cleanup: contextlib.ExitStack) -> bool:
    if options.role == "local":
        options.dir = Path(cleanup.enter_context(tempfile.TemporaryDirectory(prefix="stepwise-bench-")))
    crowd = Crowd(options, cleanup)
    match options.role:
        case "prepare":
            crowd.write_homes(options.hosts, "0.0.0.0:7700")
        case "machine":
            crowd.machine(options.host)
        case "collect":
            crowd.collect(options.host, options.out)
        case "summary":
            return crowd.summary(options.out)
        case "client":
            return crowd.client()
        case "local":
            return crowd.local()
    return True


if __name__ == "__main__":
    with contextlib.ExitStack() as stack:
        sys.exit(0 if run(parse(), stack) else 3)
