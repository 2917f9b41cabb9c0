"""Validators on one Linux machine, each on cores of its own if there are enough, and the commands that drive them."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
from collections.abc import Callable, Iterable, Iterator
from itertools import count
from pathlib import Path
from typing import Any

from driver import Folder, poll, request

VALIDATORS = 4
STALL_SECONDS = 120

Process = subprocess.Popen[bytes]


class Network:
    """Runs `binary` in `folder`, on the ledger in its `genesis`. `cleanup` ends every process."""

    def __init__(
        self,
        binary: Path,
        each: int,
        folder: Path,
        cleanup: contextlib.ExitStack,
        validators: int = VALIDATORS,
    ) -> None:
        self.binary, self.folder, self.cleanup = binary, folder, cleanup
        # What sends and judges the load. It may be a later release than the validators.
        self.client = binary
        self.block_time = "6s"
        # Transfers a second, if not the default.
        self.capacity: int | None = None
        cores = sorted(os.sched_getaffinity(0))
        # Too many validators share sets of cores, and leave one to the clients.
        sets = validators if validators * each <= len(cores) else max(1, len(cores) // each - 1)
        self.validator_cores = [cores[index % sets * each :][:each] for index in range(validators)]
        self.client_cores = cores[sets * each :] or cores
        self.log = cleanup.enter_context((folder / "stderr.log").open("w"))
        self.apis: list[str] = []
        self.homes: list[Path] = []
        self.validators: list[Process] = []
        self.cgroups: list[Path] = []

    def limit_memory(self, parent: Path, limit_bytes: int) -> None:
        """Gives each validator a new cgroup under `parent`. The limit includes its page cache."""
        try:
            for number in range(len(self.validator_cores)):
                group = parent / f"stepwise-{os.getpid()}-{number}"
                group.mkdir()
                self.cleanup.callback(group.rmdir)
                limits = [group / name for name in ("memory.max", "memory.limit_in_bytes")]
                if not (limit := next(filter(Path.exists, limits), None)):
                    sys.exit(f"{parent} is not a cgroup whose children have the memory controller")
                limit.write_text(str(limit_bytes))
                self.cgroups.append(group)
        except OSError as error:
            sys.exit(f"cannot limit memory under {parent}: {error}")

    def spawn(self, command: Iterable[object], cores: Iterable[int], **streams: Any) -> Process:
        streams = {"stdout": subprocess.PIPE, "stderr": self.log, **streams}
        process = subprocess.Popen([*pin(cores), *map(str, command)], cwd=self.folder, **streams)
        self.cleanup.callback(process.wait)
        self.cleanup.callback(process.kill)
        return process

    def spawn_as(self, validator: int, command: Iterable[object], **streams: Any) -> Process:
        """Starts a command on a validator's cores, and under its memory limit."""
        if self.cgroups:
            command = [
                "sh",
                "-c",
                'echo $$ >"$0"/cgroup.procs && exec "$@"',
                self.cgroups[validator],
                *command,
            ]
        return self.spawn(command, self.validator_cores[validator], **streams)

    def start(self, line: str, *more: object, cores: Iterable[int] | None = None) -> Process:
        return self.spawn([self.binary, "--json", *line.split(), *more], cores or self.client_cores)

    def finish(self, process: Process) -> Any:
        """A command's JSON. One whose check failed still gives its report."""
        output, _ = process.communicate()
        if process.returncode not in (0, 3):
            sys.exit(f"{process.args!r} ended with {process.returncode}: {output.decode()}")
        return json.loads(output)

    def call(self, line: str, *more: object, cores: Iterable[int] | None = None) -> Any:
        return self.finish(self.start(line, *more, cores=cores or os.sched_getaffinity(0)))

    def on(self, cores: Iterable[int]) -> Folder:
        """Gives the devnet's commands, on some cores."""
        return Folder(self.folder, *pin(cores), self.binary)

    def take_genesis(self, folder: Path | None, accounts: int) -> None:
        """Uses a genesis folder, or else makes one with so many accounts."""
        if folder:
            (self.folder / "genesis").symlink_to(folder.resolve())
        else:
            self.on(os.sched_getaffinity(0)).generate(accounts)

    def found(self) -> None:
        """Writes the validators' homes."""
        # A devnet sizes its threads by the cores that it sees.
        devnet = self.on(core for own in self.validator_cores for core in own)
        plan = [f"--block-time={self.block_time}", f"--validators={len(self.validator_cores)}"]
        plan += [f"--capacity={self.capacity}"] if self.capacity else []
        nodes = devnet.up("--genesis=genesis", *plan)["nodes"]
        devnet.down()
        os.sync()
        self.apis, self.homes = [node["api"] for node in nodes], [Path(node["home"]) for node in nodes]

    def spawn_validator(self, number: int) -> Process:
        with (self.homes[number] / "node.log").open("a") as log:
            command = [self.binary, "node", "--home", self.homes[number], "--stop-with-stdin"]
            return self.spawn_as(number, command, stdin=subprocess.PIPE, stdout=log, stderr=log)

    def spawn_validators(self) -> None:
        self.validators = [self.spawn_validator(number) for number in range(len(self.homes))]
        for api in self.apis:
            wait(f"{api}/v1/node", lambda node: node["voting"])

    def load(self, rate: int, seed: int, *more: object) -> Process:
        line = f"--json load --dir net --snapshot genesis --rate {rate} --seed {seed}"
        return self.spawn([self.client, *line.split(), *more], self.client_cores)

    def authorize(self, code: Path, *options: str) -> int:
        """Schedules an upgrade, and gives its height."""
        return int(self.on(self.client_cores).schedule("--code", code, *options)["height"])

    def migrate(self, code: Path, rate: int) -> tuple[Any, list[dict[str, int]]]:
        """Upgrades under load until the sweep ends. Gives the load's report, and a sample for each block."""
        load, samples = self.load(rate, 1, "--duration", "24h"), []
        upgrade = self.authorize(code)
        for block in self.blocks():
            samples.append(self.sample(block))
            if block["height"] >= upgrade and block["migration"]["phase"] != "migrating":
                break
        load.send_signal(signal.SIGINT)
        return self.finish(load), samples

    def height(self) -> int:
        return int(wait(f"{self.apis[0]}/v1/status")["height"])

    def blocks(self, after: int | None = None) -> Iterator[Any]:
        """Each block from now on, or after some height, as it becomes final."""
        for height in count((after or self.height()) + 1):
            yield wait(f"{self.apis[0]}/v1/blocks/{height}?wait=20")

    def sample(self, block: Any) -> dict[str, int]:
        nodes = [wait(f"{api}/v1/node") for api in self.apis]
        return {
            "height": block["height"],
            "disk": max(map(folder_bytes, self.homes)),
            "history": folder_bytes(self.homes[0] / "history"),
            "rss": max(node["peak_rss_bytes"] for node in nodes),
            "pool": max(node["pool_transactions"] for node in nodes),
        }

    def audit(self) -> Any:
        """Runs `verify` against the first validator. The others go, to make room on the disk."""
        finish = self.call(f"status --node {self.apis[0]}")["migration"]["finish_height"]
        for process, home in zip(self.validators[1:], self.homes[1:], strict=True):
            process.kill()
            process.wait()
            shutil.rmtree(home)
        return self.call(
            f"verify --snapshot genesis --node {self.apis[0]}" + (f" --until {finish}" if finish else "")
        )


def pin(cores: Iterable[int]) -> list[str]:
    return ["taskset", "-c", ",".join(map(str, cores))]


def failed_checks(report: Any, audit: Any) -> list[str]:
    return [
        *(f"{problem['check']}: {problem['detail']}" for problem in report["problems"]),
        *audit["problems"],
    ]


def peak_disk(samples: list[dict[str, int]], enactment_height: int) -> int:
    """The largest home, apart from its history from before the enactment."""
    before = [sample for sample in samples if sample["height"] < enactment_height][-1]
    return max(sample["disk"] for sample in samples) - before["history"]


def get(url: str, body: bytes | None = None) -> Any:
    return json.loads(request(url, body))


def wait(url: str, is_ready: Callable[[Any], object] = bool) -> Any:
    """The first answer that is ready. A node that is away or refuses is asked again."""

    def look() -> list[Any]:
        with contextlib.suppress(OSError):
            if is_ready(answer := get(url)):
                return [answer]
        return []

    return (poll(look, STALL_SECONDS, 0.2) or sys.exit(f"the chain made no progress for {STALL_SECONDS} s"))[
        0
    ]


def folder_bytes(folder: Path) -> int:
    """The disk that a folder takes, while its files come and go."""
    total = 0
    for parent, _, names in os.walk(folder):
        for name in names:
            with contextlib.suppress(FileNotFoundError):
                total += os.stat(os.path.join(parent, name)).st_blocks * 512
    return total


def evict(folder: Path) -> None:
    """Drops a folder's files from the page cache, as a reboot would."""
    os.sync()
    for path in filter(Path.is_file, folder.rglob("*")):
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
