"""Times the state sync of an emptied validator whose links all pass through a delaying proxy.

Usage: python3 scripts/benchmarks/state_sync.py --genesis DIR --work DIR [--migrate] [--rate 3000]
       [--link-mib 90] [--disk-mib 125]
"""

import argparse
import contextlib
import json
import os
import queue
import re
import shutil
import socket
import subprocess
import threading
import time
from datetime import datetime
from pathlib import Path
from typing import Any

from driver import report
from network import folder_bytes, get, wait

PIECE_BYTES = 256 << 10


class Wire:
    """A link that all connections share, in both directions."""

    def __init__(self, mib_per_second: float) -> None:
        self.rate, self.free_at, self.lock = mib_per_second * 2**20, 0.0, threading.Lock()

    def send(self, size: int) -> float:
        """Gives the time at which so many more bytes have passed."""
        with self.lock:
            self.free_at = max(self.free_at, time.monotonic()) + size / self.rate
            return self.free_at


def carry(
    source: socket.socket, sink: socket.socket, round_trip: float, window_bytes: int, wire: Wire
) -> None:
    """One direction of a connection. Like TCP, it has at most a window on its way in each round trip."""
    delayed: queue.SimpleQueue[tuple[float, bytes]] = queue.SimpleQueue()

    def deliver() -> None:
        with contextlib.suppress(OSError):
            while (piece := delayed.get())[1]:
                time.sleep(max(0, piece[0] - time.monotonic()))
                sink.sendall(piece[1])
            sink.shutdown(socket.SHUT_RDWR)

    threading.Thread(target=deliver, daemon=True).start()
    unacknowledged: list[tuple[float, int]] = []
    with contextlib.suppress(OSError):
        while data := source.recv(PIECE_BYTES):
            while unacknowledged and sum(size for _, size in unacknowledged) + len(data) > window_bytes:
                time.sleep(max(0, unacknowledged.pop(0)[0] - time.monotonic()))
            now = time.monotonic()
            sent = wire.send(len(data))
            unacknowledged = [it for it in unacknowledged if it[0] > now] + [(sent + round_trip, len(data))]
            delayed.put((sent + round_trip / 2, data))
    delayed.put((0, b""))


def proxy(target: str, options: argparse.Namespace) -> str:
    """Starts forwarding to `target`, and gives the address to dial instead."""
    listener = socket.create_server(("127.0.0.1", 0))
    host, port = target.split(":")

    def accept() -> None:
        while True:
            near, _ = listener.accept()
            try:
                far = socket.create_connection((host, int(port)))
            except OSError:
                near.close()
                continue
            for ends in ((near, far), (far, near)):
                ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                link = (options.round_trip_ms / 1000, options.window_mib << 20, options.wire)
                threading.Thread(target=carry, args=(*ends, *link), daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    return f"127.0.0.1:{listener.getsockname()[1]}"


def move_away(homes: list[Path], options: argparse.Namespace) -> None:
    """Puts the proxy between the last validator and each of the others."""
    listen = re.findall(r'listen = "(.*)"', (homes[-1] / "config.toml").read_text())[0]
    for home in homes:
        head, peers = (home / "config.toml").read_text().split("[peers]")
        for address in re.findall(r"127\.0\.0\.1:\d+", peers):
            if (address == listen) != (home == homes[-1]):
                peers = peers.replace(f'"{address}"', f'"{proxy(address, options)}"')
        (home / "config.toml").write_text(f"{head}[peers]{peers}")


def slow_disk(options: argparse.Namespace) -> dict[str, str]:
    """The environment that gives a node a disk of `--disk-mib`."""
    if not options.disk_mib:
        return {}
    source, library = Path(__file__).with_name("slow_disk.c"), options.work.resolve() / "slow_disk.so"
    subprocess.run(
        ["cc", "-shared", "-fPIC", f"-DDISK_MIB={options.disk_mib}", source, "-o", library], check=True
    )
    return {"LD_PRELOAD": str(library)}


def logged_at(log: str, message: str) -> float:
    stamp = re.findall(rf"^(\S+) .*{message}", log, re.MULTILINE)[0]
    return datetime.fromisoformat(stamp).timestamp()


def measure(options: argparse.Namespace, cleanup: contextlib.ExitStack) -> dict[str, object]:
    folder = options.work / "net"

    def command(*words: object) -> list[str]:
        return [str(word) for word in (options.binary, "--json", *words, "--dir", folder)]

    def call(*words: object) -> Any:
        return report(command(*words))

    def start(line: list[str], **streams: Any) -> None:
        process = subprocess.Popen(line, **{"stdout": subprocess.DEVNULL, **streams})
        cleanup.callback(process.wait)
        cleanup.callback(process.kill)

    nodes = call("devnet", "up", "--genesis", options.genesis, "--validators", options.validators)["nodes"]
    cleanup.callback(shutil.rmtree, folder)
    cleanup.callback(call, "devnet", "down")
    call("devnet", "down")
    homes = [Path(node["home"]) for node in nodes]
    move_away(homes, options)
    nodes = call("devnet", "up")["nodes"]
    first, last, home = nodes[0]["api"], nodes[-1]["api"], homes[-1]
    if options.rate:
        start(command("load", "--rate", options.rate, "--duration", "1h"), stderr=subprocess.DEVNULL)
    enactment = call("devnet", "upgrade")["height"] if options.migrate else 2
    wait(f"{first}/v1/status", lambda status: status["height"] >= enactment)

    subprocess.run(["kill", "-KILL", str(nodes[-1]["pid"])], check=True)
    time.sleep(1)
    for name in ("state", "history", "consensus"):
        shutil.rmtree(home / name)
    log = cleanup.enter_context((home / "node.log").open("w"))
    started = time.monotonic()
    start([str(options.binary), "node", "--home", str(home)], stderr=log, env=os.environ | slow_disk(options))
    wait(f"{last}/v1/node", lambda node: node["applied_height"] > 0)
    state_mib = folder_bytes(home / "state") / 2**20
    status = wait(f"{last}/v1/status")
    level = time.monotonic() - started
    text = Path(shutil.copy(home / "node.log", options.work / "synced.log")).read_text()
    seconds = logged_at(text, "fetched the state") - logged_at(text, "fetching the state")
    return {
        "state_mib": round(state_mib),
        "sync_seconds": round(seconds, 1),
        "mib_per_second": round(state_mib / seconds),
        "level_seconds": round(level, 1),
        "phase_when_level": status["migration"]["phase"],
        "peak_rss_mib": status["node"]["peak_rss_bytes"] >> 20,
        "servers_over_budget": sum(get(f"{it['api']}/v1/node")["over_budget_blocks"] for it in nodes[:-1]),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=Path("target/release/stepwise"))
    parser.add_argument("--genesis", type=Path, required=True, help="a genesis folder")
    parser.add_argument("--work", type=Path, required=True, help="a folder with room for every validator")
    parser.add_argument("--validators", type=int, default=4)
    parser.add_argument("--round-trip-ms", type=int, default=180)
    parser.add_argument("--window-mib", type=int, default=4, help="of TCP; Linux sends 4 at most by default")
    parser.add_argument(
        "--link-mib", dest="wire", type=lambda it: Wire(float(it)), default="inf", help="a second"
    )
    parser.add_argument("--disk-mib", type=int, help="a second, by a model of a disk")
    parser.add_argument("--rate", type=int, default=0, help="transfers a second")
    parser.add_argument("--migrate", action="store_true", help="empty it as a migration starts")
    with contextlib.ExitStack() as cleanup:
        print(json.dumps(measure(parser.parse_args(), cleanup)))


if __name__ == "__main__":
    main()
