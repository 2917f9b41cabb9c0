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
from collections.abc import Callable, Iterable, Iterator
from functools import partial
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import cut

# Each upgrade's H, and the blocks from its proposal to that. They are over twice the trial of 5 million accounts.
V2, FOLD, NOTICE = 35, 77, 30
REPLACED_AT, NEWCOMER_VOTES_AT = FOLD + 24, FOLD + 44
HARMS = ("overwrite", "overwrite unseen", "cut", "remove")

# The final block at which it is due, the validators that are hit, a name, and what strikes them.
Fault = tuple[int, Iterable[int], str, Callable[[], None]]


def ask(url: str, path: str) -> Any:
    with contextlib.suppress(OSError):
        return json.load(urllib.request.urlopen(url + path, timeout=2))


def note(event: str, **fields: Any) -> None:
    status = ask(OPTIONS.follower, "/v1/status") or {}
    place = {"tip": status.get("height"), "phase": status.get("migration", {}).get("phase")}
    print(json.dumps({"event": event, "at": time.time(), **place, **fields}), flush=True)


def spoil(file: Path, how: str) -> None:
    was = file.stat()
    start = was.st_size // 2
    if how == "remove":
        file.unlink()
    elif how == "cut":
        os.truncate(file, start)
    else:
        with file.open("r+b") as opened:
            opened.seek(start)
            opened.write(os.urandom(min(65536, was.st_size - start)))
    if how == "overwrite unseen":
        os.utime(file, ns=(was.st_atime_ns, was.st_mtime_ns))
    note("damaged", file=file.name, start=start, size=was.st_size)


def wait(blocks: float) -> None:
    time.sleep(blocks * OPTIONS.block_seconds)


class Validator:
    def __init__(self) -> None:
        self.home: Path = OPTIONS.home
        self.start()

    def start(self) -> None:
        """Every tenth validator converts nothing during a notice."""
        command = [OPTIONS.stepwise, "node", "--home", self.home]
        command += ["--staging-gib", "0"] * (OPTIONS.number in every(10, 9))
        with OPTIONS.log.open("a") as log:
            self.process = subprocess.Popen(command, stderr=log, stdout=log)

    def kill(self, blocks: float = 0, meanwhile: Callable[[], object] = lambda: None) -> None:
        self.process.kill()
        self.process.wait()
        meanwhile()
        wait(blocks)
        self.start()

    def pause(self, blocks: float) -> None:
        self.process.send_signal(signal.SIGSTOP)
        wait(blocks)
        self.process.send_signal(signal.SIGCONT)

    def lose_power(self, height: int) -> None:
        """Stops the node at, or just after, its first answer at a height. The power is then cut from outside.

        Every fifth validator runs until then. Of the rest, a quarter die at once, and the others within 1.5 s.
        """
        answer = cut.first_answer(OPTIONS.api, height)
        answered = time.time()
        if OPTIONS.number % 5:
            time.sleep(0 if OPTIONS.number % 5 == 1 else 1.5 * (OPTIONS.number / OPTIONS.validators) ** 2)
            self.process.kill()
        control = self.home.with_name(f"unsynced-{height}")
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
        """The validator is gone for good, and a newcomer starts on its machine with nothing."""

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
        while (ask(OPTIONS.follower, "/v1/status") or {}).get("height", 0) < NEWCOMER_VOTES_AT:
            time.sleep(0.5)

    def damage(self, how: str, *, is_index: bool = False, is_stopped: bool = False) -> None:
        """Damages the index of staged work, or the largest segment that it names and no manifest does."""

        def strike() -> None:
            index = self.home / "state/staged"
            if not index.exists():
                return note("missed")
            named, committed = (
                index.read_bytes(),
                b"".join(map(Path.read_bytes, index.parent.glob("manifest*"))),
            )
            numbers = {file: int(file.stem).to_bytes(4, "little") for file in index.parent.glob("*.segment")}
            segments = [
                file for file, number in numbers.items() if number in named and number not in committed
            ]
            if not (file := index if is_index else max(segments, key=os.path.getsize, default=None)):
                return note("missed")
            spoil(file, how)

        self.kill(0, strike) if is_stopped else strike()


def shift_clock(seconds: int) -> None:
    time.clock_settime(time.CLOCK_REALTIME, time.time() + seconds)
    wait(8)
    time.clock_settime(time.CLOCK_REALTIME, time.time() - seconds)


def every(step: int, first: int) -> list[int]:
    """Validators' numbers, and never more than may be faulty."""
    return list(range(first % OPTIONS.validators, OPTIONS.validators, step))[: (OPTIONS.validators - 1) // 3]


def one(number: int) -> list[int]:
    return [number % OPTIONS.validators]


def damages(node: Validator, height: int, victims: list[int], *, is_stopped: bool) -> Iterator[Fault]:
    """Each harm to a segment, and then three to the index."""
    harms = [(how, False) for how in HARMS] + [(how, True) for how in HARMS if "unseen" not in how]
    for victim, (how, is_index) in zip(victims, harms, strict=True):
        name = f"{how}, staged {'index' if is_index else 'segment'}, at {height}"
        yield (
            height,
            one(victim),
            name,
            partial(node.damage, how, is_index=is_index, is_stopped=is_stopped),
        )


def faults(node: Validator) -> list[Fault]:
    """A power loss is due a block before the answer that it follows."""
    everyone = range(OPTIONS.validators)
    clocks = [
        (FOLD + 23, every(10, 1), "clock ahead", partial(shift_clock, 3600)),
        (FOLD + 23, every(10, 6), "clock behind", partial(shift_clock, -3600)),
    ]
    return [
        (V2 - 25, everyone, "power loss in a notice", partial(node.lose_power, V2 - 24)),
        (V2 - 17, one(3) + one(33), "back up", node.back_up),
        *damages(node, V2 - 14, [0, 8, 16, 24, 32, 40, 48], is_stopped=True),
        (V2 - 11, one(33), "old disk in a notice", node.put_back),
        (V2 - 11, one(44), "empty disk in a notice", partial(node.kill, 0, node.wipe)),
        *damages(node, V2 - 3, [5, 13, 20, 27, 36, 45, 53], is_stopped=False),
        (V2 - 1, everyone, "power loss at H", partial(node.lose_power, V2)),
        (FOLD - 26, every(3, 1), "kill f in a trial", partial(node.kill, 3)),
        *damages(node, FOLD - 14, [2, 11, 18, 26, 35, 42, 56], is_stopped=False),
        *damages(node, FOLD - 6, [6, 12, 21, 30, 37, 46, 54], is_stopped=True),
        (FOLD - 2, every(3, 2), "kill f across H", partial(node.kill, 5)),
        (FOLD + 3, one(22), "remove staged", partial(node.damage, "remove")),
        (FOLD + 3, one(48), "overwrite staged unseen", partial(node.damage, "overwrite unseen")),
        (FOLD + 7, everyone, "power loss in the fold", partial(node.lose_power, FOLD + 8)),
        (FOLD + 14, every(3, 0), "pause f", partial(node.pause, 5)),
        (FOLD + 22, one(3), "old disk", node.put_back),
        (FOLD + 22, one(50), "empty disk", partial(node.kill, 0, node.wipe)),
        *(clocks if OPTIONS.set_clocks else []),
        (REPLACED_AT, one(10), "replace", node.replace),
    ]


def run() -> None:
    for folder in Path(os.environ["STEPWISE_MEMORY_DIR"]).glob("stepwise-*"):
        shutil.rmtree(folder)
    node = Validator()
    note("started")
    while True:
        time.sleep(0.5)
        if node.process.poll() is not None:
            note("exited", code=node.process.returncode)
            node.start()
        if not (status := ask(OPTIONS.follower, "/v1/status")):
            continue
        for height, victims, name, fault in faults(node):
            done = OPTIONS.scratch / name
            if status["height"] >= height and OPTIONS.number in victims and not done.exists():
                done.touch()
                note("begin", fault=name)
                fault()
                note("end", fault=name)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--number", type=int, required=True, help="this validator's, from 0")
    parser.add_argument("--validators", type=int, default=60, help="fewer, for a rehearsal")
    parser.add_argument("--block-seconds", type=float, default=6)
    parser.add_argument("--set-clocks", action="store_true", help="only on a machine of its own, as root")
    parser.add_argument("--home", type=Path, required=True)
    parser.add_argument("--api", default="http://127.0.0.1:7700", help="this validator's URL")
    parser.add_argument("--log", type=Path, required=True, help="where the node's output goes")
    parser.add_argument("--scratch", type=Path, required=True, help="an empty folder on another disk")
    parser.add_argument("--follower", required=True, help="the URL of a node that no fault hits")
    parser.add_argument("--newcomer", type=Path, required=True, help="a folder from `ceremony card`")
    parser.add_argument("--stepwise", default="stepwise")
    OPTIONS = parser.parse_args()
    run()
