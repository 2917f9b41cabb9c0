#!/usr/bin/env python3
"""Takes four validators, one of them slow, through a first load, outages, restarts on cold caches, and upgrades."""

import argparse
import json
import os
import re
import signal
import subprocess
import time
import urllib.request
from collections import defaultdict
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]


class Network:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options, self.folder = options, options.scratch / "net"
        self.nodes: list[subprocess.Popen[bytes]] = []
        self.run(
            "devnet",
            "up",
            "--dir",
            self.folder,
            "--genesis",
            options.genesis,
            "--block-time",
            f"{options.block_seconds}s",
        )
        self.run("devnet", "down", "--dir", self.folder)
        self.api = json.loads((self.folder / "devnet.json").read_text())["nodes"][0]["api"]

    def run(self, *arguments: object) -> None:
        cores = ",".join(self.options.cores)
        subprocess.run(
            ["taskset", "-c", cores, self.options.binary[0], *map(str, arguments)],
            check=True,
            stdout=subprocess.DEVNULL,
        )

    def start(self) -> None:
        for index, cores in enumerate(self.options.cores):
            binary = self.options.binary[index % len(self.options.binary)]
            with (self.options.scratch / f"{index}.log").open("a") as log:
                command = [
                    "taskset",
                    "-c",
                    cores,
                    binary,
                    "node",
                    "--home",
                    self.folder / f"node{index}",
                    "--threads",
                    "0",
                ]
                self.nodes.append(subprocess.Popen(command, stdout=log, stderr=log))

    def kill(self) -> None:
        while self.nodes:
            node = self.nodes.pop()
            node.kill()
            node.wait()

    def drop_caches(self) -> None:
        for path in self.folder.glob("node*/**/*"):
            if path.is_file():
                with path.open("rb") as file:
                    os.fsync(file)
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def status(self, path: str = "status") -> dict:
        while True:
            try:
                return json.load(urllib.request.urlopen(f"{self.api}/v1/{path}", timeout=5))
            except OSError:
                time.sleep(0.5)

    def wait(self, blocks: int) -> None:
        end = self.status()["height"] + blocks
        while self.status()["height"] < end:
            time.sleep(0.2)

    def upgrade(self, name: str) -> None:
        self.run("devnet", "upgrade", "--dir", self.folder, "--code", ROOT / f"runtimes/dist/{name}.wasm")

    def pause(self, *indexes: int) -> None:
        """Waits for a gap between blocks, since a block that is paused counts the whole pause."""
        self.wait(1)
        time.sleep(self.options.block_seconds / 3)
        for index in indexes:
            self.nodes[index].send_signal(signal.SIGSTOP)

    def resume(self, index: int, after_blocks: float) -> None:
        time.sleep(after_blocks * self.options.block_seconds)
        self.nodes[index].send_signal(signal.SIGCONT)

    def restart(self) -> None:
        self.kill()
        self.drop_caches()
        time.sleep(2 * self.options.block_seconds)
        self.start()

    def play(self, phase: str) -> None:
        match phase:
            case "start":
                self.wait(8)
            case "restart":
                self.restart()
                self.wait(12)
            case "v2" | "v3":
                self.upgrade(f"marrow-{phase}")
                while self.status()["migration"]["phase"] != "migrating":
                    self.wait(1)
                self.wait(5)
            case "finish":
                while self.status()["migration"]["phase"] == "migrating":
                    self.wait(1)
            case "away":  # The slow one misses seven blocks.
                self.pause(3)
                self.resume(3, after_blocks=7)
                self.wait(6)
            case "split":  # No quorum, and then the slow one is the last to be back.
                self.pause(2, 3)
                self.resume(2, after_blocks=7)
                self.resume(3, after_blocks=2)
                self.wait(3)
            case "cut":  # All lose power, and the slow one has not run the last block.
                self.pause(3)
                self.wait(1)
                self.restart()
                self.wait(10)
            case _:
                raise SystemExit(f"no phase is called {phase}")


def print_blocks(scratch: Path) -> None:
    blocks: dict[int, dict[int, dict[str, str]]] = defaultdict(dict)
    for index in range(4):
        for line in (scratch / f"{index}.log").read_text().splitlines():
            if "committed" in line:
                fields = dict(re.findall(r"(\w+)=(\w+)", line))
                blocks[int(fields["height"])][index] = fields
    print("height calls steps | total of each | the slow one's sweep, signatures, execution, commit")
    for height, nodes in sorted(blocks.items()):
        last = nodes[max(nodes)]
        totals = " ".join(
            f"{it['total_ms']:>4}{'*' if it['led'] == 'true' else ' '}" for it in nodes.values()
        )
        parts = " ".join(last[f"{part}_ms"] for part in ["sweep", "signatures", "execution", "commit"])
        print(f"{height:3} {last['transactions']:>6} {last['steps']:>3} | {totals} | {parts}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", nargs="+", required=True, help="the validators take these in turn")
    parser.add_argument("--genesis", type=Path, required=True)
    parser.add_argument("--scratch", type=Path, required=True, help="a new folder on a real disk")
    parser.add_argument("--cores", nargs=4, required=True, help="each validator's cores, as for taskset")
    parser.add_argument("--load-cores", required=True)
    parser.add_argument("--rivals", default="", help="the cores that get a busy loop each, such as 6,7")
    parser.add_argument("--rival-nice", default="0", help="0 halves a core's speed, and 3 takes a third")
    parser.add_argument("--rate", type=int, default=3000)
    parser.add_argument("--block-seconds", type=int, default=6)
    parser.add_argument("--phases", nargs="+", default=["start", "restart", "v2", "finish", "v3", "start"])
    options = parser.parse_args()
    options.scratch.mkdir(parents=True)
    network = Network(options)
    spin = ["nice", "-n", options.rival_nice, "sh", "-c", "while :; do :; done"]
    rivals = [subprocess.Popen(["taskset", "-c", core, *spin]) for core in options.rivals.split(",") if core]
    load = None
    try:
        network.start()
        network.wait(3)
        command = [
            "taskset",
            "-c",
            options.load_cores,
            options.binary[0],
            "load",
            "--json",
            "--dir",
            network.folder,
        ]
        command += [
            "--snapshot",
            options.genesis,
            "--rate",
            str(options.rate),
            "--seed",
            "1",
            "--duration",
            "60m",
        ]
        load = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        for phase in options.phases:
            print(phase, "after block", network.status()["height"], flush=True)
            network.play(phase)
        load.send_signal(signal.SIGINT)
        report = json.loads(load.communicate()[0])
        print(
            {
                key: report[key]
                for key in ["block_ms", "over_budget_blocks", "finality_ms", "writes", "roots_agree"]
            }
        )
    finally:
        network.kill()
        for process in [*rivals, *filter(None, [load])]:
            process.kill()
        print_blocks(options.scratch)


if __name__ == "__main__":
    main()
