"""Runs one validator of 60, and injects its share of a fixed list of faults, each at its block.

Start it beside every validator, and again after a power loss. Partitions and power losses come from outside.
Each start erases the marks in STEPWISE_MEMORY_DIR, as a reboot would, so no other node may use that folder.
"""

import argparse
import contextlib
import json
import os
import shutil
import signal
import subprocess
import time
import tomllib
import urllib.request
from collections.abc import Callable, Iterable
from functools import partial
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import cut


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
        self.enacted = {1: 0}  # Each layout's H.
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

    def lose_power(self, layout: int, offset: int) -> None:
        """Stops the node at, or just after, its first answer at a height. The power is then cut from outside.

        Every fifth validator runs until then. Of the rest, a quarter die at once, and the others within 1.5 s.
        """
        answer = cut.first_answer(OPTIONS.api, self.enacted[layout] + offset)
        answered = time.time()
        if OPTIONS.number % 5:
            time.sleep(0 if OPTIONS.number % 5 == 1 else 1.5 * (OPTIONS.number / 60) ** 2)
            self.process.kill()
        control = self.home.with_name(f"unsynced-{layout}")
        control.write_bytes(cut.UNSYNCED)
        print(json.dumps({"event": "answered", "at": answered}), flush=True)
        (OPTIONS.scratch / "answer").write_text(json.dumps({"answer": answer, "control": str(control)}))
        self.process.wait()
        raise SystemExit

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
        """The validator is gone for good, and a newcomer starts on its machine with nothing. It is to vote from H + 44."""

        def join() -> None:
            self.wipe()
            old, self.home = self.home, self.home.with_name("newcomer")
            chain = ask(OPTIONS.follower, "/v1/status")["chain_id"]
            command = [OPTIONS.stepwise, "node", "join", "--home", self.home, "--keys", OPTIONS.newcomer]
            command += ["--peers", old / "config.toml", "--node", OPTIONS.follower, "--chain-id", chain]
            settings = tomllib.loads((old / "config.toml").read_text())
            command += ["--witness", settings["witness"], "--witness-key", settings["witness_key"]]
            subprocess.run([*command, "--api", api], check=True, stdout=subprocess.DEVNULL)
            config = self.home / "config.toml"
            config.write_text(config.read_text().replace("api_open = false", "api_open = true"))

        api = f"0.0.0.0:{urlsplit(OPTIONS.api).port}"
        self.kill(0, join)
        while (ask(OPTIONS.follower, "/v1/status") or {}).get("height", 0) < self.enacted[3] + 44:
            time.sleep(0.5)

    def damage(self, how: str) -> None:
        """Damages what the store appends in the idle time after a commit, which is staged work."""

        def sizes() -> dict[Path, int]:
            return {Path(file.path): file.stat().st_size for file in os.scandir(self.home / "state")}

        def last_commit() -> int:
            return max(file.stat().st_mtime_ns for file in self.home.glob("state/manifest*"))

        end = time.time() + 15
        while True:
            if time.time() > end:
                return note("missed")
            with contextlib.suppress(FileNotFoundError):
                earlier = last_commit()
                while last_commit() == earlier and time.time() < end:
                    time.sleep(0.01)
                time.sleep(0.1)  # A checkpoint writes both manifests.
                committed, before = last_commit(), sizes()
                time.sleep(1.2)
                after = sizes()
                file = max(after, key=lambda file: after[file] - before.get(file, 0))
                start = before.get(file, 0)
                if after[file] - start > 65536 and last_commit() == committed:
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
        (2, -1, [5], "overwrite staged", partial(node.damage, "overwrite")),
        (2, -1, [20], "cut staged", partial(node.damage, "cut")),
        (2, 2, range(60), "power loss in v2", partial(node.lose_power, 2, 3)),
        (2, 6, range(1, 58, 3), "kill f", partial(node.kill, 18)),
        (3, -2, range(2, 59, 3), "kill f across H", partial(node.kill, 30)),
        (3, 3, [22], "remove staged", partial(node.damage, "remove")),
        (3, 3, [48], "overwrite staged unseen", partial(node.damage, "overwrite unseen")),
        (3, 7, range(60), "power loss in the fold", partial(node.lose_power, 3, 8)),
        (3, 14, range(0, 57, 3), "pause f", partial(node.pause, 30)),
        (3, 22, [3], "old disk", node.put_back),
        (3, 22, [50], "empty disk", partial(node.kill, 0, node.wipe)),
        (3, 23, range(1, 60, 10), "clock ahead", partial(shift_clock, 3600)),
        (3, 23, range(6, 60, 10), "clock behind", partial(shift_clock, -3600)),
        (3, 24, [10], "replace", node.replace),
    ]


def run() -> None:
    for folder in Path(os.environ["STEPWISE_MEMORY_DIR"]).glob("stepwise-*"):
        shutil.rmtree(folder)
    node = Validator()
    enacted = node.enacted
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
    parser.add_argument("--api", default="http://127.0.0.1:7700", help="this validator's URL")
    parser.add_argument("--log", type=Path, required=True, help="where the node's output goes")
    parser.add_argument("--scratch", type=Path, required=True, help="an empty folder on another disk")
    parser.add_argument("--follower", required=True, help="the URL of a node that no fault hits")
    parser.add_argument("--newcomer", type=Path, required=True, help="a folder from `ceremony card`")
    parser.add_argument("--stepwise", default="stepwise")
    OPTIONS = parser.parse_args()
    run()
