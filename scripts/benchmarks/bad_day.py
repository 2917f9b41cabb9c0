#!/usr/bin/env python3
"""Times migrations on a bad day: a quarter of the validators is away, more crash, and one runs at half speed.

Each machine causes its own validator's faults, by watching the chain on the first validator.

  prepare    writes a genesis, operators' keys, and a folder for each machine, which `stepwise deploy up --no-start` seeds
  validator  runs one validator, on its own machine. Validators are numbered by hosts/urls.txt
  client     sends the traffic, makes the changes, and judges the run. It exits with 3 if a check fails
  local      does all of that on this machine, at a small size

--to lists the changes, in order:

  v2, v3, v4  an upgrade to that module
  v2:p        the same, but provisional
  return      the return from a provisional upgrade
  1s, 500ms   a new block time. There are no faults after it

Each validator leaves node.log and usage.jsonl in its home, for time_table.py.
docs/reference/performance.md has the machines, the links and the figures.
"""

import argparse
import contextlib
import json
import math
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from itertools import repeat
from pathlib import Path
from statistics import median
from typing import Any

from migration import BUILT, ROOT, figures
from network import Process, get, wait
from uneven import PERIOD_MS, wander, withhold
from usage import note

CRASH_SECONDS = 30
PAYDAY_SECONDS = 120
NOTICE_BLOCKS = 14

# The fields of /v1/upgrade that advise a notice.
NOTICE = "trial_notice_blocks"
LONGER_NOTICES = {"marrow-v3": "fold_notice_blocks", "marrow-v4": "register_notice_blocks"}

# The region goes this many blocks before the enactment.
LEAD_BLOCKS = 3

# How often a machine looks at the chain, and so about how much its times differ from the client's.
POLL_SECONDS = 0.5

# The longest that a validator is waited for. The judge says whether it was in time.
RETURN_SECONDS = 600


def answers(url: str) -> Iterator[Any]:
    """What a URL gives from now on, with None for a refusal."""
    while True:
        try:
            yield get(url)
        except OSError:
            yield None
        time.sleep(POLL_SECONDS)


def on_bad_day(observer: str) -> Iterator[Any]:
    """The chain's status from now on, with None once its block time has changed."""
    statuses = filter(None, answers(f"{observer}/v1/status"))
    first = next(statuses)["block_time_ms"]
    yield from (it if it["block_time_ms"] == first else None for it in statuses)


def end_with_bad_day(observer: str, ended: threading.Event) -> None:
    next(1 for status in on_bad_day(observer) if not status or ended.is_set())
    ended.set()


def await_vote(url: str, deadline: float) -> float:
    """Gives the time at which a validator is seen to vote, or infinity if the deadline comes first."""
    next(1 for it in answers(f"{url}/v1/node") if (it and it["voting"]) or time.time() > deadline)
    return time.time() if time.time() <= deadline else math.inf


def outages(fate: str, observer: str) -> Iterator[None]:
    """Yields when a validator with this fate is to be killed, when it is to start again, and so on."""
    statuses = filter(None, on_bad_day(observer))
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


def waits(report: Any, payday_seconds: int) -> Iterator[str]:
    """How long payments waited in each migration's worst blocks, and in the payday."""
    migrations = report["migrations"]
    for it in migrations:
        worst, giant = ((it[f"{whose}worst_window_p99_ms"] or math.nan) / 1000 for whose in ("", "giant_"))
        yield f"H={it['enactment_height']}, the worst ten blocks: p99 {worst:.1f} s, the giant's {giant:.1f} s"
    if payday_seconds and migrations and migrations[0]["finish_height"]:
        end = migrations[1]["enactment_height"] if migrations[1:] else math.inf
        blocks = [it for it in report["blocks"] if migrations[0]["finish_height"] < it["height"] < end]
        yield (
            f"payday: the fullest block held {max(it['transactions'] for it in blocks)} calls; slowest payment "
            f"{max(it['finality_ms']['max'] for it in blocks if it['finality_ms']) / 1000:.1f} s"
        )
    phases = {it: report["finality_ms"][f"{it}_p99"] or math.nan for it in ("before", "during", "after")}
    yield "finality p99: " + ", ".join(f"{ms / 1000:.1f} s {phase}" for phase, ms in phases.items())
    typical = median(it["finality_ms"]["p50"] for it in report["blocks"] if it["finality_ms"])
    yield f"the typical payment of the typical block took {typical / 1000:.1f} s"
    writes, reads = report["writes"], report["reads"]
    yield (
        f"of {writes['submitted']} calls, {writes['lost']} expired, {writes['never_accepted']} stayed out and "
        f"{writes['unchecked']} went unchecked; {reads['checked']} reads were checked, and {reads['unchecked']} not"
    )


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
        return self.finish(self.start(line, *more))

    def finish(self, process: Process) -> Any:
        output, _ = process.communicate()
        if process.returncode not in (0, 3):
            sys.exit(f"{process.args!r} ended with {process.returncode}: {output.decode()}")
        return json.loads(output)

    def validator(self, number: int, *, is_slow: bool, wanders: bool) -> None:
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
            threading.Thread(target=note, args=(node, home / "usage.jsonl"), daemon=True).start()
            if is_slow:
                threading.Thread(target=withhold, args=(node, PERIOD_MS // 2, ended), daemon=True).start()
                threading.Thread(target=end_with_bad_day, args=(self.urls[0], ended), daemon=True).start()
            if wanders:
                threading.Thread(target=wander, args=(node, ended), daemon=True).start()
            if not changes:
                node.wait()
                return
            next(changes)
            ended.set()
            node.kill()
            next(changes)

    def await_votes(self) -> None:
        deadline = time.time() + RETURN_SECONDS
        for url in self.urls:
            await_vote(url, deadline)

    def await_backlog(self) -> None:
        """The usual traffic goes on until payments wait for two blocks at most, or the time is up."""
        deadline = time.monotonic() + self.options.cut
        for status in filter(None, answers(f"{self.urls[0]}/v1/status")):
            wait_ms = status["payments"]["now"]["wait_ms"] or math.inf
            if wait_ms <= 2 * status["block_time_ms"] or time.monotonic() > deadline:
                return

    def list_faults(self, fate: str) -> None:
        victims = [self.urls[number] for number, its in fates(len(self.urls)).items() if its == fate]
        changes = outages(fate, self.urls[0])
        for _ in changes:
            fault = {"kind": "outage", "from": time.time() - 2 * POLL_SECONDS}
            next(changes)
            until = time.time()
            with (self.folder / "faults.jsonl").open("a") as file:
                file.writelines(json.dumps(fault | {"node": url, "until": until}) + "\n" for url in victims)
            with ThreadPoolExecutor(len(self.urls)) as pool:
                votes = pool.map(await_vote, victims, repeat(until + RETURN_SECONDS))
                if seconds := [f"{at - until:.0f}" for at in sorted(votes)]:
                    print(f"{fate}: voted again after {' '.join(seconds)} s", flush=True)

    def load(self, seed: int, seconds: int, *more: object) -> Process:
        line = f"--json load --keys genesis --snapshot genesis --rate {self.options.rate} --seed {seed}"
        line += f" --duration {seconds}s --record load-{seed}.jsonl --node {','.join(self.urls)}"
        line += " --envelopes --payment-ids" * self.options.envelopes
        return self.spawn(self.options.binary.resolve(), *line.split(), *more, stdout=subprocess.PIPE)

    def move(self, motion: str, *more: object, notice: str = "") -> None:
        """Has the operators pass a motion for the earliest height that leaves them three blocks beside its trial."""
        founding_ms = wait(f"{self.urls[0]}/v1/genesis")["params"]["block_time_ms"]
        blocks = (NOTICE_BLOCKS + 3) * founding_ms // wait(f"{self.urls[0]}/v1/status")["block_time_ms"]
        if notice:
            upgrade = wait(f"{self.urls[0]}/v1/upgrade")
            blocks = max(blocks, upgrade.get(notice, upgrade.get(NOTICE, 0)) + 3)
        self.call(f"upgrade {motion} --yes --key operators --height +{blocks} --node", self.urls[0], *more)

    def upgrade(self, code: Path, *more: object) -> None:
        """Returns when the migration has finished, or has had its time."""
        self.move("propose", "--code", code, *more, notice=LONGER_NOTICES.get(code.stem, NOTICE))
        uploaded = time.monotonic()
        self.call("upgrade upload --code", code, "--node", self.urls[0])
        self.follow()
        print(f"{code.stem}: from the upload to its end: {time.monotonic() - uploaded:.0f} s")

    def follow(self) -> None:
        """Notes each block's status until nothing is pending or migrating, or the time is up."""
        deadline = time.monotonic() + self.options.cut
        with (self.folder / "status.jsonl").open("a") as file:
            while time.monotonic() < deadline:
                print(json.dumps(status := wait(f"{self.urls[0]}/v1/status")), file=file, flush=True)
                timing = status.get("block_time_change")
                is_pending = status["upgrade"] or (timing and not timing["ending"])
                if not is_pending and status["migration"]["phase"] != "migrating":
                    return
                wait(f"{self.urls[0]}/v1/blocks/{status['height'] + 1}?wait=20")

    def change(self, name: str) -> bool:
        """Makes one change of `--to`, and says whether it has finished in time."""
        if name.startswith("v"):
            code = self.options.runtimes.resolve() / f"marrow-{name.removesuffix(':p')}.wasm"
            self.upgrade(code, *["--provisional"] * name.endswith(":p"))
        else:
            self.move(name if name == "return" else f"block-time {name}")
            self.follow()
        status = wait(f"{self.urls[0]}/v1/status")
        migration = status["migration"]
        print(
            f"{name}: at height {status['height']}, the layout is {status['layout']} and blocks take "
            f"{status['block_time_ms']} ms; H={migration['enactment_height']}, F={migration['finish_height']}",
            flush=True,
        )
        return not status["upgrade"] and not status["lapsed_upgrade"] and migration["phase"] != "migrating"

    def prepare(self, hosts: list[str], block_time: str, *more: object, seed: int = 0) -> None:
        (self.folder / "hosts.txt").write_text("\n".join(hosts))
        self.call(f"genesis generate --accounts {self.options.accounts} --seed {seed} --out genesis")
        self.call("keys new --count 4 --out operators")
        line = "deploy init --hosts hosts.txt --genesis genesis --operators operators/public.txt --out hosts"
        self.call(f"{line} --notice-blocks {NOTICE_BLOCKS} --block-time {block_time}", *more)

    def found(self) -> None:
        for url in self.urls:
            wait(f"{url}/v1/node")
        self.call("deploy found --dir hosts")
        self.await_votes()

    def audit(self) -> Any:
        chain = wait(f"{self.urls[0]}/v1/status")["chain_id"]
        return self.call(f"verify --snapshot genesis --chain-id {chain} --node", self.urls[0])

    def begin(self, load: Process) -> None:
        """Waits for the first loaded block."""
        for status in filter(None, answers(f"{self.urls[0]}/v1/status")):
            if (
                load.poll() is not None
                or wait(f"{self.urls[0]}/v1/blocks/{status['height']}")["transactions"]
            ):
                return

    def client(self) -> bool:
        (self.folder / "faults.jsonl").touch()
        self.found()
        for fate in ("away", "crash"):
            threading.Thread(target=self.list_faults, args=(fate,), daemon=True).start()
        payday = self.options.payday
        load = self.load(1, 86_400, "--faults", "faults.jsonl", "--payday", f"{payday}s")
        self.begin(load)
        for name in self.options.to:
            has_finished, finished = self.change(name), time.monotonic()
            if not has_finished:
                break
            if payday:
                time.sleep(payday)
                self.await_backlog()
            self.await_votes()
            payday = 0
        time.sleep(max(4 * POLL_SECONDS, finished + self.options.after - time.monotonic()))
        load.send_signal(signal.SIGINT)
        with ThreadPoolExecutor() as pool:
            audit = pool.submit(self.audit) if has_finished else None
            report = self.finish(load)
            (self.folder / "report.json").write_text(json.dumps(report))
            lines = [*figures(report), *waits(report, self.options.payday)]
            print(*lines, *(it["detail"] for it in report["problems"]), sep="\n", flush=True)
            problems = audit.result()["problems"] if audit else ["a change did not finish in its time"]
        print(*problems or ["verify passed"], sep="\n")
        return not report["problems"] and not problems

    def spawn_machine(self, number: int, options: list[str], *wrapper: str) -> None:
        """Runs a validator's part here. It must end its node itself, which may be stopped just then."""
        common = ["--dir", self.folder, "--binary", self.options.binary.resolve()]
        machine = self.spawn(*wrapper, sys.executable, __file__, *common, "validator", number, *options)
        self.cleanup.callback(machine.wait)
        self.cleanup.callback(machine.terminate)

    def local(self) -> bool:
        validators = self.options.validators
        self.prepare([f"127.0.0.1 {validators}"], "2s")
        self.call("deploy up --dir hosts/127.0.0.1 --genesis genesis --no-start")
        for number in range(validators):
            self.spawn_machine(number, ["--slow"] * (number == validators - 1))
        return self.client()


def traffic_options() -> argparse.ArgumentParser:
    traffic = argparse.ArgumentParser(add_help=False)
    traffic.add_argument("--to", nargs="+", default=["v2", "v3"], help="the changes, in order (v2 v3)")
    traffic.add_argument("--runtimes", type=Path, default=ROOT / "runtimes/dist", help="the modules' folder")
    traffic.add_argument("--rate", type=int, default=3000, help="transfers a second (%(default)s)")
    traffic.add_argument("--envelopes", action="store_true", help="send them in envelopes with payment ids")
    traffic.add_argument(
        "--payday",
        metavar="SECONDS",
        type=int,
        nargs="?",
        default=0,
        const=PAYDAY_SECONDS,
        help="double the traffic as the region returns from the first migration (for %(const)s)",
    )
    traffic.add_argument(
        "--after", type=float, default=0, help="the least seconds of traffic after the last change"
    )
    traffic.add_argument(
        "--cut", type=float, default=600, help="seconds to give a change, or a backlog (%(default)s)"
    )
    return traffic


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument(
        "--dir", type=Path, default=Path(), help="holds hosts/, and a client's genesis/ and operators/"
    )
    parser.add_argument("--binary", type=Path, default=BUILT, help="the program (this build)")
    traffic = traffic_options()
    roles = parser.add_subparsers(dest="role", required=True)
    roles.add_parser("client", parents=[traffic])
    validator, local = roles.add_parser("validator"), roles.add_parser("local", parents=[traffic])
    validator.add_argument("number", type=int)
    validator.add_argument("--slow", action="store_true", help="stop it for half of the time")
    validator.add_argument("--wander", action="store_true", help="stop it for a half to three quarters")
    local.add_argument("--validators", type=int, default=7, help="validators (%(default)s)")
    prepare = roles.add_parser("prepare")
    prepare.add_argument("hosts", nargs="+", help="the machines' names, region by region")
    prepare.add_argument("--accounts", type=int, default=20_000_000, help="accounts (%(default)s)")
    prepare.add_argument("--seed", type=int, default=0, help="of the accounts (%(default)s)")
    prepare.add_argument("--capacity", type=int, help="transfers a second, if not the default")
    local.add_argument("--accounts", type=int, default=1_000_000, help="accounts (%(default)s)")
    options = parser.parse_args()

    with contextlib.ExitStack() as cleanup:
        if options.role == "local":
            options.dir = Path(cleanup.enter_context(tempfile.TemporaryDirectory(prefix="stepwise-bench-")))
        day = Day(options, cleanup)
        if options.role == "prepare":
            capacity = ["--capacity", options.capacity] if options.capacity else []
            day.prepare(options.hosts, "6s", "--api", "0.0.0.0:7700", *capacity, seed=options.seed)
            return 0
        if options.role == "validator":
            signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
            day.validator(options.number, is_slow=options.slow, wanders=options.wander)
            return 1
        return 0 if (day.local() if options.role == "local" else day.client()) else 3


if __name__ == "__main__":
    sys.exit(main())
