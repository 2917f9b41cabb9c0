"""Runs one validator of 60, and injects its share of a fixed list of faults, each at its block.

Start it beside every validator, and again after a power loss. Partitions and power losses come from outside.
"""

import argparse
import contextlib
import json
import os
import shutil
import signal
import subprocess
import time
import urllib.request
from collections.abc import Callable, Iterable
from functools import partial
from pathlib import Path
from typing import Any


def ask(url: str, path: str) -> Any:
    with contextlib.suppress(OSError):
        return json.load(urllib.request.urlopen(url + path, timeout=2))


def note(event: str, **fields: Any) -> None:
    status = ask(OPTIONS.follower, "/v1/status") or {}
    place = {"tip": status.get("height"), "phase": status.get("migration", {}).get("phase")}
    print(json.dumps({"event": event, "at": time.time(), **place, **fields}), flush=True)


class Validator:
    def __init__(self) -> None:
        self.home: Path = OPTIONS.home
        self.start()

    def start(self) -> None:
        with OPTIONS.log.open("a") as log:
            self.process = subprocess.Popen(
                [OPTIONS.stepwise, "node", "--home", self.home], stderr=log, stdout=log
            )

    def kill(self, seconds: float = 0, meanwhile: Callable[[], object] = lambda: None) -> None:
        self.process.kill()
        self.process.wait()
        meanwhile()
        time.sleep(seconds)
        self.start()

    def pause(self, seconds: float) -> None:
        self.process.send_signal(signal.SIGSTOP)
        time.sleep(seconds)
        self.process.send_signal(signal.SIGCONT)

    def back_up(self) -> None:
        self.kill(0, lambda: shutil.copytree(self.home, OPTIONS.scratch / "backup"))

    def put_back(self) -> None:
        def swap() -> None:
            shutil.rmtree(self.home)
            shutil.copytree(OPTIONS.scratch / "backup", self.home)

        self.kill(0, swap)

    def wipe(self) -> None:
        for name in ("state", "history", "consensus"):
            shutil.rmtree(self.home / name)

    def replace(self) -> None:
        """The validator is gone for good, and a newcomer starts on its machine with nothing."""

        def join() -> None:
            self.wipe()
            old, self.home = self.home, self.home.with_name("newcomer")
            chain = ask(OPTIONS.follower, "/v1/status")["chain_id"]
            command = [OPTIONS.stepwise, "node", "join", "--home", self.home, "--keys", OPTIONS.newcomer]
            command += ["--peers", old / "config.toml", "--node", OPTIONS.follower, "--chain-id", chain]
            subprocess.run([*command, "--api", "0.0.0.0:7700"], check=True, stdout=subprocess.DEVNULL)

        self.kill(0, join)

    def damage(self, how: str) -> None:
        """Damages what the store appends in the idle time after a commit, which is staged work."""

        def sizes() -> dict[Path, int]:
            return {Path(file.path): file.stat().st_size for file in os.scandir(self.home / "state")}

        while True:
            with contextlib.suppress(FileNotFoundError):
                manifest = self.home / "state/manifest"
                committed, before = manifest.stat().st_mtime_ns, sizes()
                time.sleep(0.5)
                after = sizes()
                time.sleep(0.7)
                file = max(after, key=lambda file: after[file] - before.get(file, 0))
                start = before.get(file, 0)
                if after[file] - start > 65536 and manifest.stat().st_mtime_ns == committed:
                    break
        was = file.stat()
        if how == "remove":
            file.unlink()
        elif how == "cut":
            os.truncate(file, start)
        else:
            with file.open("r+b") as segment:
                segment.seek(start)
                segment.write(os.urandom(65536))
        if how == "overwrite unseen":
            os.utime(file, ns=(was.st_atime_ns, was.st_mtime_ns))
        note("damaged", file=file.name, start=start, size=after[file])


def shift_clock(seconds: int) -> None:
    time.clock_settime(time.CLOCK_REALTIME, time.time() + seconds)
    time.sleep(48)
    time.clock_settime(time.CLOCK_REALTIME, time.time() - seconds)


def faults(node: Validator) -> list[tuple[int, int, Iterable[int], str, Callable[[], None]]]:
    """The layout, the final block counted from its H, the validators that are hit, a name, and the fault."""
    return [
        (1, 2, [3], "back up", node.back_up),
        (2, 1, [5], "overwrite staged", partial(node.damage, "overwrite")),
        (2, 1, [20], "cut staged", partial(node.damage, "cut")),
        (2, 11, range(1, 58, 3), "kill f", partial(node.kill, 18)),
        (3, -2, range(2, 59, 3), "kill f across H", partial(node.kill, 30)),
        (3, 14, range(0, 57, 3), "pause f", partial(node.pause, 30)),
        (3, 27, [3], "old disk", node.put_back),
        (3, 27, [50], "empty disk", partial(node.kill, 0, node.wipe)),
        (3, 27, [22], "remove staged", partial(node.damage, "remove")),
        (3, 27, [37], "overwrite staged unseen", partial(node.damage, "overwrite unseen")),
        (3, 30, range(1, 60, 10), "clock ahead", partial(shift_clock, 3600)),
        (3, 30, range(6, 60, 10), "clock behind", partial(shift_clock, -3600)),
        (3, 56, [10], "replace", node.replace),
    ]


def run() -> None:
    node, enacted = Validator(), {1: 0}
    note("started")
    while True:
        time.sleep(0.5)
        if node.process.poll() is not None:
            note("exited", code=node.process.returncode)
            node.start()
        if not (status := ask(OPTIONS.follower, "/v1/status")):
            continue
        if status["upgrade"]:
            enacted[status["upgrade"]["terms"]["layout"]] = status["upgrade"]["terms"]["height"]
        elif status["layout"] > 1:
            enacted[status["layout"]] = status["migration"]["enactment_height"]
        for layout, offset, victims, name, fault in faults(node):
            done = OPTIONS.scratch / name
            due = layout in enacted and status["height"] >= enacted[layout] + offset
            if due and OPTIONS.number in victims and not done.exists():
                done.touch()
                note("begin", fault=name)
                fault()
                note("end", fault=name)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--number", type=int, required=True, help="this validator's, from 0 to 59")
    parser.add_argument("--home", type=Path, required=True)
    parser.add_argument("--log", type=Path, required=True, help="where the node's output goes")
    parser.add_argument("--scratch", type=Path, required=True, help="an empty folder on another disk")
    parser.add_argument("--follower", required=True, help="the URL of a node that no fault hits")
    parser.add_argument("--newcomer", type=Path, required=True, help="a folder from `ceremony card`")
    parser.add_argument("--stepwise", default="stepwise")
    OPTIONS = parser.parse_args()
    run()
