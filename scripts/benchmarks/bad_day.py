#!/usr/bin/env python3
"""Times migrations on a bad day: a quarter of the validators is away, more crash, and one runs at half speed.

The network is a folder that `stepwise deploy init` wrote, and validators are numbered by its urls.txt.
Each machine causes its own validator's faults, by watching the chain on the first validator.

  validator  runs one validator, on its own machine
  client     sends the traffic, proposes the upgrades, and judges the run. It exits with 3 if a check fails
  local      does all of that on this machine, at a small size

docs/reference/performance.md has the machines, the links and the figures.
"""

import argparse
import contextlib
import json
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from migration import BUILT, ROOT, figures
from network import Process, get, wait
from uneven import PERIOD_MS, withhold

CRASH_SECONDS = 30
PAYDAY_SECONDS = 120
NOTICE_BLOCKS = 14

# The region goes this many blocks before the enactment.
LEAD_BLOCKS = 3

# How often a machine looks at the chain, and so about how much its times differ from the client's.
POLL_SECONDS = 0.5

# The longest that a validator is waited for. The judge says whether it was in time.
RETURN_SECONDS = 400


def answers(url: str) -> Iterator[Any]:
    """What a URL gives from now on, with None for a refusal."""
    while True:
        try:
            yield get(url)
        except OSError:
            yield None
        time.sleep(POLL_SECONDS)


def outages(fate: str, observer: str) -> Iterator[None]:
    """Yields when a validator with this fate is to be killed, when it is to start again, and so on."""
    statuses = filter(None, answers(f"{observer}/v1/status"))
    while True:
        enactment = next(it for it in statuses if it["upgrade"])["upgrade"]["terms"]["height"]
        start = enactment - LEAD_BLOCKS if fate == "away" else enactment
        next(it for it in statuses if it["height"] >= start)
        yield
        if fate == "away":
            next(
                it for it in statuses if it["height"] >= enactment and it["migration"]["phase"] == "finished"
            )
        else:
            time.sleep(CRASH_SECONDS)
        yield


def fates(validators: int) -> dict[int, str]:
    """The second quarter is away. Up to two of the third crash, as far as f allows."""
    quarter = validators // 4
    crashing = min(2, (validators - 1) // 3 - quarter)
    away = dict.fromkeys(range(quarter, 2 * quarter), "away")
    return away | dict.fromkeys(range(2 * quarter, 2 * quarter + crashing), "crash")


class Day:
    """One machine's part. `cleanup` ends its processes."""

    def __init__(self, options: argparse.Namespace, cleanup: contextlib.ExitStack) -> None:
        self.options, self.cleanup = options, cleanup
        self.folder: Path = options.dir.resolve()

    @property
    def urls(self) -> list[str]:
        return (self.folder / "hosts/urls.txt").read_text().split()

    def spawn(self, *command: object, **streams: Any) -> Process:
        process = subprocess.Popen(list(map(str, command)), cwd=self.folder, **streams)
        self.cleanup.callback(process.wait)
        self.cleanup.callback(process.kill)
        return process

    def start(self, line: str, *more: object) -> Process:
        return self.spawn(
            self.options.binary.resolve(), "--json", *line.split(), *more, stdout=subprocess.PIPE
        )

    def call(self, line: str, *more: object) -> Any:
        process = self.start(line, *more)
        output, _ = process.communicate()
        if process.returncode not in (0, 3):
            sys.exit(f"`{line}` ended with {process.returncode}: {output.decode()}")
        return json.loads(output)

    def validator(self, number: int, *, is_slow: bool) -> None:
        (home,) = self.folder.glob(f"hosts/*/node{number}")
        log = self.cleanup.enter_context((home / "node.log").open("a"))
        command = [self.options.binary.resolve(), "node", "--home", home, "--stop-with-stdin"]
        fate = fates(len(self.urls)).get(number)
        changes = fate and outages(fate, self.urls[0])
        while True:
            node, ended = (
                self.spawn(*command, stdin=subprocess.PIPE, stdout=log, stderr=log),
                threading.Event(),
            )
            if is_slow:
                threading.Thread(target=withhold, args=(node, PERIOD_MS // 2, ended), daemon=True).start()
            if not changes:
                node.wait()
                return
            next(changes)
            ended.set()
            node.kill()
            next(changes)

    def await_votes(self) -> None:
        deadline = time.monotonic() + RETURN_SECONDS
        for url in self.urls:
            next(
                1 for it in answers(f"{url}/v1/node") if (it and it["voting"]) or time.monotonic() > deadline
            )

    def list_faults(self, fate: str) -> None:
        victims = [self.urls[number] for number, its in fates(len(self.urls)).items() if its == fate]
        changes = outages(fate, self.urls[0])
        for _ in changes:
            fault = {"kind": "outage", "from": time.time() - 2 * POLL_SECONDS}
            next(changes)
            with (self.folder / "faults.jsonl").open("a") as file:
                file.writelines(
                    json.dumps(fault | {"node": url, "until": time.time()}) + "\n" for url in victims
                )

    def load(self, seed: int, seconds: int) -> Process:
        line = f"load --keys genesis --snapshot genesis --rate {self.options.rate} --seed {seed}"
        return self.start(
            f"{line} --duration {seconds}s --record load-{seed}.jsonl --node", ",".join(self.urls)
        )

    def upgrade(self, code: Path) -> None:
        """Returns when the migration has finished, or has had its time."""
        terms = ["--code", code, "--node", self.urls[0]]
        self.call(f"upgrade propose --yes --key operators --height +{NOTICE_BLOCKS + 3}", *terms)
        self.call("upgrade upload", *terms)
        deadline = time.monotonic() + self.options.cut
        with (self.folder / "status.jsonl").open("a") as file:
            while time.monotonic() < deadline:
                print(json.dumps(status := wait(f"{self.urls[0]}/v1/status")), file=file, flush=True)
                if not status["upgrade"] and status["migration"]["phase"] != "migrating":
                    return
                wait(f"{self.urls[0]}/v1/blocks/{status['height'] + 1}?wait=20")

    def prepare(self, hosts: list[str], block_time: str) -> None:
        (self.folder / "hosts.txt").write_text("\n".join(hosts))
        self.call(f"genesis generate --profile standin --accounts {self.options.accounts} --out genesis")
        self.call("keys new --count 4 --out operators")
        founders = "--hosts hosts.txt --genesis genesis --operators operators/public.txt"
        self.call(
            f"deploy init {founders} --out hosts --notice-blocks {NOTICE_BLOCKS} --block-time {block_time}"
        )

    def found(self) -> None:
        for url in self.urls:
            wait(f"{url}/v1/node")
        self.call("deploy found --dir hosts")
        self.await_votes()

    def audit(self) -> Any:
        chain = wait(f"{self.urls[0]}/v1/status")["chain_id"]
        return self.call(f"verify --snapshot genesis --chain-id {chain} --node", self.urls[0])

    def client(self) -> bool:
        (self.folder / "faults.jsonl").touch()
        self.found()
        for fate in ("away", "crash"):
            threading.Thread(target=self.list_faults, args=(fate,), daemon=True).start()
        load = self.load(1, 86_400)
        for name in self.options.to:
            self.upgrade(self.options.runtimes.resolve() / f"marrow-{name}.wasm")
            if name == self.options.payday:
                self.load(2, PAYDAY_SECONDS).communicate()
            time.sleep(CRASH_SECONDS)
            self.await_votes()
        load.send_signal(signal.SIGINT)
        load.communicate()
        records = sorted(self.folder.glob("load-*.jsonl"))
        report = self.call("load --snapshot genesis --faults faults.jsonl --judge", *records)
        (self.folder / "report.json").write_text(json.dumps(report))
        print(*figures(report), *(it["detail"] for it in report["problems"]), sep="\n", flush=True)
        audit = self.audit()
        print(*audit["problems"] or ["verify passed"], sep="\n")
        return not report["problems"] and not audit["problems"]

    def local(self) -> bool:
        validators = self.options.validators
        self.prepare([f"127.0.0.1 {validators}"], "2s")
        self.call("deploy up --dir hosts/127.0.0.1 --genesis genesis --no-start")
        for number in range(validators):
            common = ["--dir", self.folder, "--binary", self.options.binary.resolve()]
            slow = ["--slow"] * (number == validators - 1)
            self.spawn(sys.executable, __file__, *common, "validator", number, *slow)
        return self.client()


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument(
        "--dir", type=Path, default=Path(), help="holds hosts/, and a client's genesis/ and operators/"
    )
    parser.add_argument("--binary", type=Path, default=BUILT, help="the program (this build)")
    traffic = argparse.ArgumentParser(add_help=False)
    traffic.add_argument("--to", nargs="+", default=["v2", "v3"], help="the upgrades, in order (v2 v3)")
    traffic.add_argument("--runtimes", type=Path, default=ROOT / "runtimes/dist", help="the modules' folder")
    traffic.add_argument("--rate", type=int, default=3000, help="transfers a second (%(default)s)")
    traffic.add_argument(
        "--payday", metavar="UPGRADE", help="double the traffic for two minutes after this one"
    )
    traffic.add_argument("--cut", type=float, default=600, help="seconds to give an upgrade (%(default)s)")
    roles = parser.add_subparsers(dest="role", required=True)
    roles.add_parser("client", parents=[traffic])
    validator, local = roles.add_parser("validator"), roles.add_parser("local", parents=[traffic])
    validator.add_argument("number", type=int)
    validator.add_argument("--slow", action="store_true", help="stop it for half of the time")
    local.add_argument("--validators", type=int, default=7, help="validators (%(default)s)")
    local.add_argument("--accounts", type=int, default=1_000_000, help="accounts (%(default)s)")
    options = parser.parse_args()

    with contextlib.ExitStack() as cleanup:
        if options.role == "local":
            options.dir = Path(cleanup.enter_context(tempfile.TemporaryDirectory(prefix="stepwise-bench-")))
        day = Day(options, cleanup)
        if options.role == "validator":
            day.validator(options.number, is_slow=options.slow)
            return 1
        return 0 if (day.local() if options.role == "local" else day.client()) else 3


if __name__ == "__main__":
    sys.exit(main())
