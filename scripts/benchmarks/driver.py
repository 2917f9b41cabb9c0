"""Drives the program and its devnets, for the benchmarks and the tests. It needs only the standard library."""

import fcntl
import json
import os
import signal
import subprocess
import time
import urllib.parse
import urllib.request
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any, TypeVar

Found = TypeVar("Found")


def attempt(command: Iterable[object], **options: Any) -> subprocess.CompletedProcess[str]:
    """Runs a command, and gives the ended process."""
    return subprocess.run(list(map(str, command)), capture_output=True, text=True, check=False, **options)


def report(command: Iterable[object], **options: Any) -> Any:
    """Runs a command that must succeed, and gives its JSON."""
    ended = attempt(command, **options)
    assert ended.returncode == 0, f"{' '.join(ended.args)}\n{ended.stderr}"
    return json.loads(ended.stdout)


def request(url: str, body: bytes | None = None) -> str:
    """Gives a node's answer, or raises OSError. A password in the URL is sent as the token."""
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    token = urllib.parse.urlsplit(url).password
    headers = {"Authorization": f"Bearer {token}"} if token else {}
    asked = urllib.request.Request(url.replace(f":{token}@", ""), body, headers)
    with direct.open(asked, timeout=30) as answer:
        return str(answer.read().decode())


def poll(look: Callable[[], Found], seconds: float, pause: float) -> Found:
    """Gives the first true result of `look`, or its last if there is none in so many seconds."""
    deadline = time.monotonic() + seconds
    while not (found := look()) and time.monotonic() < deadline:
        time.sleep(pause)
    return found


@contextmanager
def frozen(pid: int) -> Iterator[None]:
    """Keeps a process from running until the block ends."""
    os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(pid, signal.SIGCONT)


def stop(home: Path, ending: signal.Signals = signal.SIGTERM) -> None:
    """Stops the node of a home, and waits until it has let go of it."""
    with open(home / "node.pid") as lock:
        os.kill(int(lock.read()), ending)
        fcntl.flock(lock, fcntl.LOCK_SH)


class Folder:
    """A folder with a ledger in `genesis` and a devnet in `net`. `program` is the start of every command in it."""

    def __init__(self, folder: Path, *program: object) -> None:
        self.folder, self.program = folder, program

    def run(self, *arguments: object) -> Any:
        return report([*self.program, "--json", *arguments], cwd=self.folder)

    def generate(self, accounts: int, *options: object) -> None:
        self.run(
            "genesis", "generate", "--profile=standin", f"--accounts={accounts}", "--out=genesis", *options
        )

    def up(self, *options: object) -> Any:
        """Founds the devnet, or starts its nodes again. Gives its manifest."""
        return self.run("devnet", "up", "--dir=net", *options)

    def down(self) -> None:
        self.run("devnet", "down", "--dir=net")

    def schedule(self, *options: object) -> Any:
        """Has the devnet's operators authorize an upgrade, and gives its terms."""
        return self.run("devnet", "upgrade", "--dir=net", *options)
