"""Times the commands and requests that a user waits for. journal/decisions/tool-times.md explains the columns."""

import http.client
import json
import os
import random
import shutil
import signal
import socket
import statistics
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from itertools import pairwise
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from driver import poll

GIANT = "DE77100000000000000000"
BLOCK_TIME = "2s"
REQUESTS = 300
CHECK_FAILED = 3

# Ends a run in which a node never gets there.
HANG_SECONDS = 900


class Bench:
    """Runs `program` in `folder`, on one generated ledger, and prints a row for each wait."""

    def __init__(self, program: Path, code: Path, folder: Path, profile: str, accounts: int) -> None:
        self.program, self.code, self.folder = program, code, folder
        self.kept_budget = True
        self.accounts, self.seed = accounts, random.randrange(1 << 32)
        print(f"{accounts:,} {profile} accounts, seed {self.seed}, {len(os.sched_getaffinity(0))} cores")
        print(f"{'':30}{'wall s':>8}{'cores':>6}{'MiB':>6}{'silent s':>9}")
        recipe = f"--profile {profile} --accounts {accounts} --seed {self.seed}"
        self.root = self.time("genesis generate", f"genesis generate {recipe} --out old")["ledger_root"]

    def time(self, name: str | None, arguments: str, rows: str | None = None) -> Any:
        """Runs a command that must succeed. Gives its JSON, unless it writes `rows`.

        A load that failed only on the budget fails the benchmark too, but once everything is timed.
        """
        command = [str(self.program), *arguments.split(), *([] if rows else ["--json"])]
        output = self.folder / (rows or f"{time.monotonic_ns()}.json")
        with output.open("w") as file:
            moments, said = [time.monotonic()], []
            process = subprocess.Popen(command, cwd=self.folder, stdout=file, stderr=subprocess.PIPE)
        for line in process.stderr or ():
            moments.append(time.monotonic())
            said.append(line.decode())
        _, status, usage = os.wait4(process.pid, 0)
        moments.append(time.monotonic())
        process.returncode = os.waitstatus_to_exitcode(status)
        is_judged = process.returncode == CHECK_FAILED and arguments.startswith("load ")
        problems = json.loads(output.read_text())["problems"] if is_judged else []
        if {problem["check"] for problem in problems} == {"budget"}:
            self.kept_budget = False
            print(f"OVER BUDGET: {problems[0]['detail']}, the first of {len(problems)} listed")
        elif process.returncode:
            report = "" if rows else output.read_text()[:2000]
            sys.exit(f"{report}\n{''.join(said[-10:])}{arguments} ended with {process.returncode}")
        if name:
            row(name, moments[-1] - moments[0], usage.ru_utime + usage.ru_stime, usage.ru_maxrss, moments)
        return None if rows else json.loads(output.read_text())

    def remove(self, *names: str) -> None:
        for path in (self.folder / name for name in names):
            shutil.rmtree(path) if path.is_dir() else path.unlink()

    def offline(self, rate: int) -> None:
        """The commands that need no network. Every import must give the generated root."""
        for form, header_lines in (("jsonl", 0), ("csv", 1)):
            self.time(f"export {form}", f"export --snapshot old --format {form}", rows="rows")
            for order in ("ordered", "shuffled"):
                if order == "shuffled":
                    shuffle = f"(head -n {header_lines}; shuf) <rows >shuffled && mv shuffled rows && sync"
                    subprocess.run(shuffle, shell=True, cwd=self.folder, check=True)
                root = self.time(f"import {form}, {order}", "genesis import rows --out again")["ledger_root"]
                if root != self.root:
                    sys.exit(f"the import gave the root {root}, not {self.root}")
                self.remove("again")
            self.remove("rows")
        self.time("migrate", f"migrate --snapshot old --code {self.code} --out new")
        self.remove("new")
        self.time("rehearse", f"rehearse --snapshot old --code {self.code} --rate {rate}")

    def network(self, rate: int) -> None:
        """The rest, on four validators. What needs no quiet is timed under load, in mid-migration."""
        up = f"devnet up --dir net --genesis old --block-time {BLOCK_TIME}"
        try:
            self.on_devnet(self.time("devnet up", up), f"load --dir net --snapshot old --rate {rate}")
        finally:
            self.time(None, "devnet down --dir net")

    def on_devnet(self, devnet: Any, load: str) -> None:
        api, victim = devnet["nodes"][0]["api"], devnet["nodes"][3]
        self.time("load for 1 s", f"{load} --duration 1s --record short")
        self.follower(devnet)
        self.time("node seed", "node seed --home follower --genesis old")
        self.remove("follower")
        # The ceiling keeps a small ledger's migration open for long enough.
        self.time(
            None, f"devnet upgrade --dir net --code {self.code} --items-per-block {self.accounts // 100}"
        )
        with ThreadPoolExecutor(1) as background:
            until(lambda: ask(api, "/v1/status")["migration"]["phase"] == "migrating")
            first = ask(api, "/v1/status")["height"]
            loading = background.submit(self.time, None, f"{load} --until-finished --record record")
            until(lambda: loading.done() or len(ask(api, f"/v1/feed?from={first}")["calls"]) >= 1000)
            self.queries(api, devnet["chain_id"], first)
            self.time("snapshot save", f"snapshot save --node {api} --out saved")
            with self.node("state sync", "follower", self.follower(devnet)):
                pass
            os.kill(victim["pid"], signal.SIGKILL)
            until(lambda: not is_listening(victim["api"]))
            with self.node("restart after a kill", victim["home"], victim["api"]):
                if ask(api, "/v1/status")["migration"]["phase"] != "migrating":
                    sys.exit("the migration ended before the restart")
                self.time(None, "devnet pace --dir net")
                writes = loading.result()["writes"]["submitted"]
        self.time(f"load --judge, {writes:,} calls", "load --judge record")
        self.time("verify", f"verify --snapshot old --node {api}")
        self.time("snapshot status", "snapshot status saved")
        self.remove("follower")
        self.follower(devnet)
        self.time("snapshot restore", "snapshot restore saved --home follower")
        self.time("export in mid-migration", "export --snapshot saved", rows="rows")

    def follower(self, devnet: Any) -> str:
        """Writes an empty follower's home, and gives its URL."""
        with socket.create_server(("127.0.0.1", 0)) as free:
            address = f"127.0.0.1:{free.getsockname()[1]}"
        upstream = ",".join(node["api"] for node in devnet["nodes"])
        chain = f"--upstream {upstream} --chain-id {devnet['chain_id']}"
        self.time(None, f"node follow --home follower {chain} --api {address}")
        return f"http://{address}"

    @contextmanager
    def node(self, name: str, home: str, api: str) -> Iterator[None]:
        """Times a node from its start until it is ready, and stops it after the block."""
        start, command = time.monotonic(), [str(self.program), "node", "--home", home]
        with (self.folder / f"{name}.log").open("w") as log:
            process = subprocess.Popen(
                command,
                cwd=self.folder,
                env=os.environ | {"STEPWISE_API_OPEN": "true"},
                stdout=log,
                stderr=log,
            )
        try:
            until(lambda: process.poll() is not None or ask(api, "/v1/status"))
            peak = ask(api, "/v1/node")["peak_rss_bytes"]
            ticks = sum(map(int, Path(f"/proc/{process.pid}/stat").read_text().split()[13:15]))
            row(name, time.monotonic() - start, ticks / os.sysconf("SC_CLK_TCK"), peak >> 10, [])
            yield
        finally:
            process.terminate()
            process.wait()

    def queries(self, api: str, chain_id: str, height: int) -> None:
        """Asks for other accounts and holds each time, over one connection and then by command."""

        def giant_holds() -> dict[str, Any]:
            after = random.randrange(self.accounts // 10 * 7 + 1)
            return {"holds": {"account": GIANT, "after": str(after), "limit": 100}}

        def giant_hold() -> dict[str, Any]:
            return {"hold": {"account": GIANT, "hold": str(random.randrange(self.accounts // 10 * 8 + 1))}}

        def account() -> dict[str, Any]:
            number = 10**17 + random.randrange(self.accounts)
            return {"account": {"account": f"DE{98 - (number * 10**6 + 131_400) % 97:02}{number}"}}

        kinds: dict[str, Callable[[], Any]] = {
            "account": account,
            "giant": lambda: {"account": {"account": GIANT}},
            "giant's hold": giant_hold,
            "100 of its holds": giant_holds,
        }
        print(f"{'':30}{'HTTP ms':>8}{'p99':>6}{'CLI':>6}")
        for verb, route in (("query", "query"), (f"proof get --chain-id {chain_id}", "proof")):
            for name, request in kinds.items():
                command = [*verb.split(), json.dumps(request())]
                self.requests(f"{route} {name}", api, f"/v1/{route}", request, command)
        feed = ["feed", "--from", str(height)]
        self.requests("feed, 1,000 calls", api, f"/v1/feed?from={height}", lambda: None, feed)

    def requests(self, name: str, api: str, path: str, body: Callable[[], Any], command: list[str]) -> None:
        connection, line = connect(api), [str(self.program), *command, "--node", api]
        over_http = milliseconds(REQUESTS, lambda: exchange(connection, path, body()))
        by_command = milliseconds(5, lambda: subprocess.run(line, stdout=subprocess.DEVNULL, check=True))
        median, p99 = statistics.median(over_http), statistics.quantiles(over_http, n=100)[-1]
        print(f"{name:30}{median:8.2f}{p99:6.1f}{statistics.median(by_command):6.0f}", flush=True)


def row(name: str, wall: float, processor: float, peak_kib: int, lines_at: list[float]) -> None:
    silence = max((f"{later - earlier:9.1f}" for earlier, later in pairwise(lines_at)), key=float, default="")
    print(f"{name:30}{wall:8.1f}{processor / wall:6.1f}{peak_kib >> 10:6}{silence}", flush=True)


def milliseconds(count: int, action: Callable[[], object]) -> list[float]:
    times = []
    for _ in range(count):
        start = time.monotonic()
        action()
        times.append((time.monotonic() - start) * 1000)
    return times


def connect(api: str) -> http.client.HTTPConnection:
    return http.client.HTTPConnection(urlsplit(api).netloc, timeout=HANG_SECONDS)


def exchange(connection: http.client.HTTPConnection, path: str, body: Any = None) -> bytes:
    connection.request("POST" if body else "GET", path, body and json.dumps(body).encode())
    answer = connection.getresponse()
    text = answer.read()
    if answer.status >= http.HTTPStatus.MULTIPLE_CHOICES:
        raise ConnectionError(f"{path} gave {answer.status}: {text.decode()}")
    return text


def ask(api: str, path: str) -> Any:
    return json.loads(exchange(connect(api), path))


def is_listening(api: str) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex((urlsplit(api).hostname, urlsplit(api).port)) == 0


def until(holds: Callable[[], object]) -> None:
    """Waits for a condition. A node that is away or refuses has not met it."""

    def look() -> object:
        try:
            return holds()
        except ConnectionError:
            return None

    if not poll(look, HANG_SECONDS, 0.05):
        sys.exit(f"gave up after {HANG_SECONDS} s")
